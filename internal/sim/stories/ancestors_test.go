package stories

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/sim"
)

// deleteAheadOfAnOldValue has a tablet read a record's last value at b, and delete it at a depot that is cut off and has had none.
// That depot then links with one that has only the value from so many overwrites before, which must not come to be shown.
func deleteAheadOfAnOldValue(t *testing.T, earlier, overwrites int) {
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, pinned)
		var seen causal.Context
		for i := range earlier {
			seen = a.Put(wagon, key(i), seen)
		}
		seen = a.Put(wagon, "pad worn", seen)
		c.Converge(a, b, behind)
		isolate(c, behind)
		for i := range overwrites {
			if seen = a.Put(wagon, key(i), seen); i%3 == 2 { // so that b reads some of its changes at a time
				c.Converge(a, b)
				b.Get(wagon)
			}
		}
		c.Converge(a, b)
		pinned.Delete(wagon, b.Get(wagon).Context)
		pinned.Want(wagon)

		c.Net.Mend(pinned, behind)
		c.Converge(pinned, behind)
		pinned.Want(wagon)
	})
}

func TestADeleteHidesTheLastValuesOfARecordWithALongPast(t *testing.T) {
	for _, overwrites := range []int{2, 8} {
		t.Run(fmt.Sprint(overwrites), func(t *testing.T) {
			t.Parallel()
			deleteAheadOfAnOldValue(t, 100, overwrites)
		})
	}
}

// The context that the tablet reads at b is full of the record's past, which must not crowd out the value that it was shown.
func TestATabletThatWritesWhileCutOffStillHidesTheValueThatItFirstRead(t *testing.T) {
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, cutOff, away := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, away) // so nothing is stable
		var seen causal.Context
		for i := range 100 {
			seen = a.Put(wagon, key(i), seen)
		}
		c.Converge(a, b, cutOff)
		isolate(c, cutOff)
		seen = b.Get(wagon).Context
		for i := range 100 {
			seen = cutOff.Put(wagon, fmt.Sprint(i), seen)
		}
		b.Put(wagon, "fit", seen)
		b.Want(wagon, "fit")
	})
}

// deleteAheadOfAResolvedConflict is deleteAheadOfAnOldValue for one overwrite and a write that resolves its conflict with a rival.
// The rival and that write reach b's tables together, and later than the overwrite.
func deleteAheadOfAResolvedConflict(t *testing.T, rival func(b *sim.Member, first causal.Context)) {
	sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, pinned)
		first := a.Put(wagon, "fit", causal.Context{})
		seen := a.Put(wagon, "pad worn", first)
		c.Converge(a, b, behind)
		isolate(c, behind)
		a.Put(wagon, "pad ordered", seen)
		c.Converge(a, b)
		flush := func() {
			c.Must(b.Stop())
			b.Start()
			c.Converge(a, b)
		}
		flush()
		rival(b, first)
		c.Converge(a, b)
		a.Put(wagon, "pad replaced", a.Get(wagon).Context)
		c.Converge(a, b)
		flush()
		pinned.Delete(wagon, b.Get(wagon).Context)

		c.Net.Mend(pinned, behind)
		c.Converge(pinned, behind)
		pinned.Want(wagon)
	})
}

func TestADeleteHidesTheValuesBeforeAConflictWithAWriteThatHadNoContext(t *testing.T) {
	t.Parallel()
	deleteAheadOfAResolvedConflict(t, func(b *sim.Member, _ causal.Context) { b.Put(wagon, "unseen", causal.Context{}) })
}

func TestADeleteHidesTheValuesBeforeAConflictWithTheReadersOwnDepot(t *testing.T) {
	t.Parallel()
	deleteAheadOfAResolvedConflict(t, func(b *sim.Member, first causal.Context) { b.Put(wagon, "stale", first) })
}

// Each patch loses its fields one at a time, so no version takes the place of a whole one.
func TestADeleteHidesAFieldsValueFromTwoPatchesBeforeTheOneThatWasRead(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, pinned)
		a.Patch(wagon, `{"status":"pad worn","by":"Ann"}`, causal.Context{})
		c.Converge(a, b, behind)
		isolate(c, behind)
		for _, patch := range []string{`{"status":"pad ordered","by":"Bob"}`, `{"status":"pad replaced"}`, `{"by":"Cy"}`} {
			a.Patch(wagon, patch, a.Doc(wagon).Context)
		}
		c.Converge(a, b)
		pinned.Delete(document.Prefix+wagon, b.Doc(wagon).Context)

		c.Net.Mend(pinned, behind)
		c.Converge(pinned, behind)
		pinned.WantDoc(wagon, "")
	})
}

// A past is how a record gets the value that one depot is left with, and how it goes on until a tablet takes a context.
type past struct {
	key   string
	old   func(a *sim.Member)
	later func(c *sim.Cluster, a, b *sim.Member) causal.Context
}

func firstValue(a *sim.Member) { a.Put(wagon, "pad worn", causal.Context{}) }

func countPads(a *sim.Member) { a.Patch(wagon, `{"pads":{"$inc":21}}`, causal.Context{}) }

func overwrite(m *sim.Member, times int, value func(int) string) (seen causal.Context) {
	seen = m.Get(wagon).Context
	for i := range times {
		seen = m.Put(wagon, value(i), seen)
	}
	return seen
}

// wideValue makes its record wide, however it is compressed.
func wideValue(seed int) string {
	value := make([]byte, 40<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(value)
	return string(value)
}

func readAt(c *sim.Cluster, a, b *sim.Member, key string) causal.Context {
	c.Converge(a, b)
	return b.Get(key).Context
}

// makeAgain has a depot delete a key and make it again with no context. A tablet then takes a context from there to one that is cut off.
func makeAgain(t *testing.T, carried func(a *sim.Member, answer causal.Context) causal.Context) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, pinned := c.Members[0], c.Members[1]
		a.Put(wagon, "deleted", causal.Context{})
		settle(c)
		isolate(c, pinned)
		a.Delete(wagon, a.Get(wagon).Context)
		pinned.Put(wagon, "fit", carried(a, a.Put(wagon, "again", causal.Context{})))
		pinned.Want(wagon, "fit")
	})
}

func TestAReadRemembersADeleteThoughTheKeyWasMadeAgainWithNoContext(t *testing.T) {
	t.Parallel()
	makeAgain(t, func(a *sim.Member, _ causal.Context) causal.Context { return a.Get(wagon).Context })
}

func TestAnAnswerRemembersADeleteThoughTheKeyWasMadeAgainWithNoContext(t *testing.T) {
	t.Parallel()
	for name, carried := range map[string]func(a *sim.Member, answer causal.Context) causal.Context{
		"itself": func(_ *sim.Member, answer causal.Context) causal.Context { return answer },
		"a read of what was written with it": func(a *sim.Member, answer causal.Context) causal.Context {
			a.Put(wagon, "next", answer)
			return a.Get(wagon).Context
		},
	} {
		t.Run(name, func(t *testing.T) {
			bugtest.ExpectFailure(t, "Ancestors13", `"deleted"`, func(t *testing.T) { makeAgain(t, carried) })
		})
	}
}
