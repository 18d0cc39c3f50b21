package stories

import (
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// wantBatches demands that a member's first answer, after any refusals, has these counts.
func wantBatches(c *sim.Cluster, m *sim.Member, want string) {
	c.T.Helper()
	c.Await("the index to be built", 3, func() bool {
		pages, err := indextest.Case{Where: "{}", Query: index.Query{Group: "/batch"}}.Pages(func(q index.Query) (index.Answer, error) {
			answer, _, err := m.Node().Query(c.T.Context(), replica.Session{}, q)
			return answer, err
		})
		if errors.Is(err, index.ErrBuilding) {
			return false
		} else if got := fmt.Sprint(indextest.TallyOf(pages)); got != want || err != nil {
			c.T.Fatalf("%s counts %s (%v), want %s", m, got, err, want)
		}
		return true
	})
}

func TestAnIndexFollowsItsMemberThroughEveryKindOfRefill(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Patch("part/1", `{"batch":0}`, causal.Context{})
		c.Partition(a)
		c.Must(a.Node().DeclareIndex(c.T.Context(), replica.Session{}, index.Declaration{Name: "by-batch", Fields: []string{"/batch"}}))
		wantBatches(c, a, "map[0:1]")
		c.Heal()
		c.Converge()
		wantBatches(c, b, "map[0:1]")
		backup, image := b.Backup(), b.Disk.Image()
		for i, replace := range []func(){func() { b.RollBack(image) }, func() { b.Restore(backup) }, b.Wipe} {
			c.Must(b.Stop())
			a.Patch("part/1", fmt.Sprintf(`{"batch":%d}`, i+1), a.Doc("part/1").Context)
			replace()
			b.Start()
			c.Converge()
			wantBatches(c, b, fmt.Sprintf("map[%d:1]", i+1))
		}
		joined := c.Join(a)
		c.Converge()
		wantBatches(c, joined, "map[3:1]")

		c.Must(joined.Node().DropIndex(c.T.Context(), replica.Session{}, "by-batch"))
		c.Await("the index and its tombstone to go", 40, func() bool {
			return len(b.Disk.Files("/"+index.Dir+"/")) == 0 && b.Status().Tombstones == 0
		})
	})
}

func TestAScrubFindsAndMendsADamagedIndexOrStateFile(t *testing.T) {
	t.Parallel()
	for _, name := range []string{index.Dir, "standing.json", "roster.json"} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				for n := range 300 {
					a.Patch(key(n), `{"batch":0}`, causal.Context{})
				}
				c.Must(a.Node().DeclareIndex(c.T.Context(), replica.Session{}, index.Declaration{Name: "by-batch", Fields: []string{"/batch"}}))
				c.Rounds(40)
				largest := a.Disk.Files("/" + name)[0]
				a.Disk.Flip(largest.Path, largest.Size/4)
				for range 2 { // the second finds nothing more
					scrub(c, a)
					check(c, a.Status().Damage.Found == 1, "it has found damage %d times", a.Status().Damage.Found)
					c.Rounds(2)
				}
				wantBatches(c, a, "map[0:300]")
			})
		})
	}
}
