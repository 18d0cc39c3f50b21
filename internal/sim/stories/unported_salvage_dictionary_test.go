//go:build unported

package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/store"
)

func TestADictionaryWhoseRecordIsLostEverywhereIsDeclaredAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		teach(c, a, 1)
		speak(a, 1, 300)
		settle(c)
		c.Rounds(10)
		spoilDictionaryRecord(c, a)
		scrub(c, a)
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Rounds(3)
		joiner := c.Join(a)
		c.Converge()
		joiner.Want(proseKey(1, 299), prose(1, 299))
	})
}

func TestADictionaryThatIsLeftOnlyInMemoryIsDeclaredAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		teach(c, a, 1)
		speak(a, 1, 300)
		settle(c)
		c.Rounds(10)
		a.Disk.Flip(dictionaryFiles(a)[0].Path, 0)
		spoilDictionaryRecord(c, a)
		scrub(c, a)
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Rounds(3)
		a.PowerCut()
		a.Start()
		a.Want(proseKey(1, 299), prose(1, 299))
	})
}

func TestTheValuesThatALostDictionaryTakesAreListedAndRemoved(t *testing.T) {
	t.Parallel()
	const written = 600
	for name, lost := range map[string]bool{"every copy is lost": true, "another member has the file": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, learning(sim.Config{Members: 2, MaxSiblings: 1024}), func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				teach(c, a, 1)
				speak(a, 1, written)
				for i := 0; i < written; i += 3 { // which need no dictionary
					a.Put(proseKey(1, i)+"/tag", "x", nil)
				}
				a.Put(proseKey(1, written-1), "a sibling", nil)
				for i := range 400 {
					a.Put("wide", prose(1, i), nil)
				}
				a.Put("z", "x", nil)
				settle(c)
				c.Rounds(10)
				loseDictionary(c, a, true)
				loseDictionary(c, b, lost)
				a.Start()
				b.Start()
				scrub(c, a, b)

				listed, err := a.Node().AcceptLoss(c.T.Context())
				c.Must(err)
				c.Await("the other to copy the result", sim.ConvergeRounds, every(c.Members, sound))
				c.Converge() // which reads every key
				isListed := func(key string) bool {
					return slices.ContainsFunc(listed, func(r store.Range) bool { return r.Holds(key) })
				}
				for i := range written {
					k := proseKey(1, i)
					check(c, slices.Contains(b.Values(k), prose(1, i)) || isListed(k), "%s is gone, and is not in %q", k, listed)
				}
				check(c, !isListed("z") && isListed("wide") == lost && len(listed) <= 65, "it lists %q", listed)
				b.Want(proseKey(1, written-3)+"/tag", "x")
				check(c, (len(b.Values(proseKey(1, written-1))) == 1) == lost, "it shows %q", b.Values(proseKey(1, written-1)))
			})
		})
	}
}
