package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func firstStatus(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, causal.Context{}) }

// patchAhead has a tablet carry a context to a depot that is cut off from all others, and patch one of the two fields that it saw.
// It returns what another tablet then reads there, which is only that patch.
func patchAhead(c *sim.Cluster, from, cutOff *sim.Member) causal.Context {
	settle(c)
	isolate(c, cutOff)
	from.Patch(wagon, `{"by":"Ann","status":"pad worn"}`, causal.Context{})
	cutOff.Patch(wagon, `{"status":"pad ordered"}`, from.Doc(wagon).Context)
	return cutOff.Doc(wagon).Context
}

func TestAContextOfAPatchThatWasMadeAheadReplacesOnlyWhatThatCut(t *testing.T) {
	for name, story := range map[string]struct {
		at    int
		shows string
	}{"where its parent is": {0, `{"by":"Ann"}`}, "where that has yet to come": {2, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, cutOff := abc(c)
				m := c.Members[story.at]
				m.Delete(document.Prefix+wagon, patchAhead(c, a, cutOff))
				m.WantDoc(wagon, story.shows)
				c.Heal()
				c.Converge()
				b.WantDoc(wagon, `{"by":"Ann"}`)
			})
		})
	}
}

// The depot has the increments that the first set replaced, and not that set. Another field can be written meanwhile, and more is added.
func TestASetOverOneThatHasNotComeIsExact(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, cutOff := abc(c)
		countPads(cutOff)
		settle(c)
		isolate(c, cutOff)
		a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		cutOff.Patch(wagon, `{"pads":{"$inc":1}}`, causal.Context{})
		seen := cutOff.Patch(wagon, `{"status":"fit"}`, a.Doc(wagon).Context)
		cutOff.WantDoc(wagon, `{"pads":22,"status":"fit"}`)
		cutOff.Patch(wagon, `{"pads":5}`, seen)
		cutOff.WantDoc(wagon, `{"pads":6,"status":"fit"}`)
		c.Heal()
		c.Converge()
		b.WantDoc(wagon, `{"pads":6,"status":"fit"}`)
	})
}

// The tablet's set has gone from the record, and its next answer must still have seen what that replaced.
func TestAPatchsContextDoesNotLoseTheSetBeforeIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, cutOff := abc(c)
		countPads(a)
		settle(c)
		isolate(c, cutOff)
		seen := a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		countPads(a)
		a.Patch(wagon, `{"pads":200}`, a.Doc(wagon).Context)
		seen = a.Patch(wagon, `{"status":"fit"}`, seen)
		cutOff.Delete(document.Prefix+wagon, seen)
		check(c, !cutOff.Get(document.Prefix+wagon).Exists(), "the tablet has deleted the document, and is shown increments that it had replaced")
	})
}

// The first patch at b was made ahead of the value that it replaced.
func TestADeleteLeavesNoValueFromBeforeAnAncestorThatWasMadeAhead(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		settle(c)
		isolate(c, b)
		firstStatus(a)
		c.Converge(a, third)
		b.Patch(wagon, `{"status":"pad ordered"}`, a.Doc(wagon).Context)
		b.Patch(wagon, `{"status":"pad replaced"}`, b.Doc(wagon).Context)
		third.Delete(document.Prefix+wagon, b.Doc(wagon).Context)
		check(c, !third.Get(document.Prefix+wagon).Exists(), "the tablet has deleted the document, and is shown an older value")
	})
}

// Tablets carry the contexts of 5,000 edits from a depot that is cut off, and then expires. Nobody can tell whether it is lost.
func TestBansOfALostDepotCostNoResyncAndStillHoldWhenItReturns(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog, Retention: 10 * shortRetention, Memory: 16 << 20}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		home := []*sim.Member{a, b, c.Members[3]}
		banned := func(m *sim.Member) (keys int) {
			for i := range 5000 {
				keys += len(m.Get(key(i)).Context.Bans)
			}
			return keys
		}
		c.Partition(away)
		fill(away, 0, 5000)
		deletes := make([]replica.Op, 5000)
		for i := range deletes {
			deletes[i] = replica.Op{Key: key(i), Delete: true, Context: away.Get(key(i)).Context}
		}
		for batch := range slices.Chunk(deletes, 100) {
			a.Write(batch...)
		}
		c.Must(away.Stop())
		expire(c, away, home...)
		settle(c, home...)

		c.Must(b.Stop())
		fill(a, 5000, 2000)
		c.Converge(a, c.Members[3])
		a.ShedOwnEdits()
		b.Start()
		c.Converge(home...)
		status := b.Status()
		check(c, status.Repair.StateDeltas > 0 && fullResyncs(b) == 0, "it took %d state deltas, and %d were full resyncs", status.Repair.StateDeltas, fullResyncs(b))
		check(c, banned(b) == len(deletes), "it bans %d", banned(b))

		c.Heal()
		away.Start()
		c.Await("the expiry to be lifted", sim.ConvergeRounds, nobodyIsExpired(c))
		settle(c)
		for _, m := range c.Members {
			check(c, len(m.Items()) == 2000 && banned(m) == 0, "%s has %d records, and %d bans", m, len(m.Items()), banned(m))
		}
	})
}

// The third depot has neither the patch nor what that cut.
func TestAContextOfAPatchThatWasMadeAheadIsTakenAtAThirdDepot(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, cutOff := abc(c)
		b.Delete(document.Prefix+wagon, patchAhead(c, a, cutOff))
		c.Heal()
		c.Converge()
		b.WantDoc(wagon, `{"by":"Ann"}`)
	})
}

// The first life's set replaced a sum whose dot the second has given to another increment.
func TestASetOverOneOfALostLifeSparesTheIncrementsOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a)
		a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
		a.Patch(wagon, `{"km":7}`, a.Doc(wagon).Context)
		set := replica.Op{Key: document.Prefix + wagon, Value: []byte(`{"km":5}`), Context: a.Doc(wagon).Context}
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
		c.Heal()
		c.Converge()
		_, _, err := a.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{set}})
		wantError(c, "the set", err, replica.ErrOtherLife)
		b.WantDoc(wagon, `{"km":1020}`)
	})
}
