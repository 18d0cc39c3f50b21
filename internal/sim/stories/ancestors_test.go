package stories

import (
	"fmt"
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

func TestADeleteHidesTheValuesBeforeTheOneThatWasReadAtAThirdDepot(t *testing.T) {
	for _, overwrites := range []int{2, causal.AncestorsMax, 3 * causal.AncestorsMax} {
		t.Run(fmt.Sprint(overwrites), func(t *testing.T) {
			t.Parallel()
			deleteAheadOfAnOldValue(t, 0, overwrites)
		})
	}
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
		first := a.Put(wagon, "fit", nil)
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
	deleteAheadOfAResolvedConflict(t, func(b *sim.Member, _ causal.Context) { b.Put(wagon, "unseen", nil) })
}

// A depot's own version has ancestors that it does not wait for, so a write that has met it inherits nothing further.
func TestADeleteHidesTheValuesBeforeAConflictWithTheReadersOwnDepot(t *testing.T) {
	bugtest.ExpectFailure(t, "C14", `is \["pad worn"\]`, func(t *testing.T) {
		deleteAheadOfAResolvedConflict(t, func(b *sim.Member, first causal.Context) { b.Put(wagon, "stale", first) })
	})
}

func TestADeleteHidesAValueFromTheMiddleOfALongLine(t *testing.T) {
	bugtest.ExpectFailure(t, "C14", `is \["pad worn"\]`, func(t *testing.T) {
		deleteAheadOfAnOldValue(t, 2*causal.AncestorsMax, 2*causal.AncestorsMax)
	})
}

// Each patch loses its fields one at a time, so no version takes the place of a whole one, and inherits its line.
func TestADeleteHidesAFieldsValueFromTwoPatchesBeforeTheOneThatWasRead(t *testing.T) {
	bugtest.ExpectFailure(t, "C14", `pad worn`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
			a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
			settle(c)
			isolate(c, pinned)
			a.Patch(wagon, `{"status":"pad worn","by":"Ann"}`, nil)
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
	})
}
