package stories

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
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
			makeAgain(t, carried)
		})
	}
}

func TestADeleteHidesTheValuesBeforeTheOneThatWasReadAtAThirdDepot(t *testing.T) {
	for _, overwrites := range []int{2, 16, 48} {
		t.Run(fmt.Sprint(overwrites), func(t *testing.T) {
			t.Parallel()
			deleteAheadOfAnOldValue(t, 0, overwrites)
		})
	}
}

func TestADeleteHidesAValueFromTheMiddleOfALongLine(t *testing.T) {
	t.Parallel()
	deleteAheadOfAnOldValue(t, 32, 32)
}

// Only the generations that a depot lacks count, however long the record's past.
func TestADepotThatLacksOnlyTheLastValuesOfALongLineTakesAWriteOverThem(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, pinned, away := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, away) // so nothing is stable
		overwrite(a, 256, key)
		c.Converge(a, b, pinned)
		isolate(c, pinned)
		overwrite(a, 128, key)
		pinned.Put(wagon, "fit", readAt(c, a, b, wagon))
		pinned.Want(wagon, "fit")
	})
}

var longPasts = map[string]past{
	"a long line": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		overwrite(a, 129, key)
		return readAt(c, a, b, wagon)
	}},
	"a writer who never reads": {wagon, firstValue, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
		return overwrite(a, 129, key)
	}},
	"a wide record": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		overwrite(a, 3, wideValue)
		return readAt(c, a, b, wagon)
	}},
	"a conflict of many": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		for i := range 32 {
			a.Put(wagon, key(i), causal.Context{})
		}
		overwrite(a, 2, key)
		return readAt(c, a, b, wagon)
	}},
	"a field's long line": {document.Prefix + wagon, func(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, causal.Context{}) }, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		for i := range 129 {
			a.Patch(wagon, fmt.Sprintf(`{"status":%d}`, i), a.Doc(wagon).Context)
		}
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"a field whose writer never reads": {document.Prefix + wagon, func(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, causal.Context{}) }, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
		seen := a.Doc(wagon).Context
		for i := range 129 {
			seen = a.Patch(wagon, fmt.Sprintf(`{"status":%d}`, i), seen)
		}
		return seen
	}},
	"a counter that has been set": {document.Prefix + wagon, countPads, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"a counter that the tablet has set": {document.Prefix + wagon, countPads, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
		return a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
	}},
	"a counter that has gone on and been set": {document.Prefix + wagon, countPads, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		countPads(a)
		a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"a counter that has gone on": {document.Prefix + wagon, countPads, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		countPads(a)
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"many conflicts": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		for range 6 {
			seen := a.Get(wagon).Context
			for i := range 18 {
				a.Put(wagon, key(i), seen)
			}
			overwrite(a, 1, key)
		}
		return readAt(c, a, b, wagon)
	}},
	"many fields": {document.Prefix + wagon, firstStatus, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		for i := range 400 {
			a.Patch(wagon, fmt.Sprintf(`{"status%.*s":%d}`, i%8, "abcdefg", i), a.Doc(wagon).Context)
		}
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"a hundred patches with no read": {document.Prefix + wagon, firstStatus, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
		seen := a.Doc(wagon).Context
		for i := range 100 {
			seen = a.Patch(wagon, fmt.Sprintf(`{"status":%d}`, i), seen)
		}
		return seen
	}},
}

// eachPast plays a scene with every long past: as a store keeps it, and with a floor and baselines in place of nearly all of Gone.
func eachPast(t *testing.T, scene func(*sim.Cluster, past)) {
	for name, p := range longPasts {
		for _, goneMax := range []int{0, 1} {
			t.Run(fmt.Sprint(name, "/", goneMax), func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 4, GoneMax: goneMax, TickRounds: 2 * goneMax}, func(c *sim.Cluster) { scene(c, p) })
			})
		}
	}
}

// The depot has only the record's old value.
func TestADepotThatIsCutOffTakesAnyContext(t *testing.T) {
	eachPast(t, func(c *sim.Cluster, p past) {
		a, b, cutOff := abc(c)
		p.old(a)
		settle(c)
		isolate(c, cutOff)
		cutOff.Delete(p.key, p.later(c, a, b))
		check(c, !cutOff.Get(p.key).Exists(), "the tablet has deleted the record, and is shown an older value")
		c.Heal()
		c.Converge()
		check(c, !a.Get(p.key).Exists(), "the record is back")
	})
}

// The depot has had none of the record's values, and then links with one that has only the old value.
func TestADeleteAheadOfALongPastHidesEveryOlderValue(t *testing.T) {
	eachPast(t, func(c *sim.Cluster, p past) {
		a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, pinned)
		p.old(a)
		c.Converge(a, b, behind)
		isolate(c, behind)
		pinned.Delete(p.key, p.later(c, a, b))

		c.Net.Mend(pinned, behind)
		c.Converge(pinned, behind)
		item, err := pinned.Get(p.key).Whole()
		c.Must(err)
		check(c, !item.Exists(), "the tablet has deleted the record, and is shown an older value")
		c.Heal()
		c.Converge()
		check(c, !pinned.Get(p.key).Exists(), "the record is back")
	})
}

// Nothing remembers what a stable version replaced, since every member has it. One that has expired does not, and may not know.
func TestAnExpiredDepotRefusesADeleteOfAValueThatIsStableWithoutIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		firstValue(a)
		settle(c)
		isolate(c, away)
		overwrite(a, 2, key)
		c.Await("those edits to be stable", 200, func() bool { return b.Watermark().CoversAll(a.Clock()) })
		before, deletion := away.Clock(), replica.Op{Key: wagon, Delete: true, Context: b.Get(wagon).Context}
		_, _, err := away.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{deletion}})
		wantError(c, "the delete", err, causal.ErrLacksStable)
		check(c, before.CoversAll(away.Clock()), "the refusal has made an edit")
		away.Delete(wagon, away.Get(wagon).Context)
		away.Want(wagon)
	})
}
