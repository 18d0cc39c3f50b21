package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories keep their load on after the fault. A cluster can converge once it is quiet, and yet stay behind for as
// long as crews write.

// A steadyLoad has every running member write, four times a round. Each write replaces a record that all of them
// edit, so origins depend on each other.
type steadyLoad struct {
	c     *sim.Cluster
	each  int // edits in a write
	steps int
	// made has all the edits that had been made at each of the last steps, oldest first.
	made []causal.Clock
}

const stepsPerRound = 4

func (l *steadyLoad) step() {
	made := causal.Clock{}
	for _, m := range l.c.Up() {
		if m.Node().Ready() {
			shared := fmt.Sprint("shared/", l.steps%8)
			m.Write(replica.Op{Key: shared, Value: []byte(m.Name), Context: m.Get(shared).Context})
			writeEmpty(m, fmt.Sprint(m, "/", l.steps, "/"), l.each)
		}
		made.Join(m.Clock())
	}
	l.steps, l.made = l.steps+1, append(l.made[max(0, len(l.made)-stepsPerRound+1):], made)
	l.c.Sleep(l.c.Config.Round / stepsPerRound)
}

func (l *steadyLoad) runFor(rounds int) {
	for range rounds * stepsPerRound {
		l.step()
	}
}

// live reports whether every running member has all that was made over a round ago.
func (l *steadyLoad) live() bool {
	return !slices.ContainsFunc(l.c.Up(), func(m *sim.Member) bool {
		return len(m.Node().Replica().Origins().With(m.Clock()).Lacking(l.made[0])) > 0
	})
}

// wantLiveAgain keeps the load on, and demands that all are live within the bound, and stay so.
func (l *steadyLoad) wantLiveAgain() {
	const staysRounds = 5
	c, began := l.c, time.Now()
	c.T.Helper()
	for calm := 0; calm < staysRounds*stepsPerRound; calm++ {
		if l.step(); !l.live() {
			check(c, time.Since(began) < sim.ConvergeRounds*c.Config.Round, "the cluster stays behind its load")
			calm = -1
		}
	}
	for _, m := range c.Up() {
		check(c, !m.Says("thin_line"), "%s takes its line for thin", m)
	}
	c.Converge()
}

func duplicates(m *sim.Member) uint64  { return m.Status().EditsDuplicate }
func delivered(m *sim.Member) uint64   { return m.Status().EditsDelivered }
func stateDeltas(m *sim.Member) uint64 { return m.Status().Repair.StateDeltas }

func TestAClusterIsLiveAgainUnderItsLoadAfter(t *testing.T) {
	t.Parallel()
	halves := func(c *sim.Cluster, l *steadyLoad) {
		c.Partition(c.Members[:len(c.Members)/2]...)
		l.runFor(20)
		c.Heal()
	}
	for name, s := range map[string]struct {
		config sim.Config
		fault  func(*sim.Cluster, *steadyLoad)
		deltas bool
	}{
		"a split":                          {fault: halves},
		"a split that outlasts the logs":   {sim.Config{LogLimit: tinyLog}, halves, true},
		"a split on link 3":                {sim.Config{Level: format.Previous}, halves, false},
		"a split on link 3, past the logs": {sim.Config{Level: format.Previous, LogLimit: tinyLog}, halves, true},
		"a third were down": {fault: func(c *sim.Cluster, l *steadyLoad) {
			third := c.Members[:len(c.Members)/3]
			for _, m := range third {
				m.PowerCut()
			}
			l.runFor(15)
			for _, m := range third {
				m.Start()
			}
		}},
		"all restart in a split": {fault: func(c *sim.Cluster, l *steadyLoad) {
			halves(c, l)
			for _, m := range c.Members {
				m.PowerCut()
			}
			for _, m := range c.Members {
				m.Start()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.config.Members = 12 // so that some edits are relayed
			sim.Run(t, s.config, func(c *sim.Cluster) {
				l := &steadyLoad{c: c, each: 4}
				c.Converge()
				l.runFor(3)
				s.fault(c, l)
				l.wantLiveAgain()
				deltas, twice, all := total(c.Members, stateDeltas), total(c.Members, duplicates),
					total(c.Members, delivered)
				check(c, deltas > 0 == s.deltas, "there were %d state deltas", deltas)
				check(c, twice < all/20 || s.config.Level == format.Previous, "%d of %d edits came twice", twice, all)
			})
		})
	}
}

// All of the first author's edits wait for the second's, whose link is slow. They are many times what can be parked.
func TestEditsThatWaitForOthersAreNotSentFasterThanTheyCanBeParked(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		const edits = 20_000
		first, second, away := abc(c)
		c.Converge()
		c.Partition(away)
		c.Rounds(10)
		fill(second, 0, 1000)
		second.Put(wagon, "x", causal.Context{})
		c.Converge(first, second)
		first.Put(wagon, "y", first.Get(wagon).Context)
		for i := range edits / 100 {
			writeEmpty(first, fmt.Sprint(i, "/"), 100)
		}
		c.Rounds(3)
		c.Net.Shape(second, away, sim.Delay, 32<<10)
		c.Net.Mend(second, away)
		c.Await("its first link", 10, func() bool { return away.Status().Neighbours == 1 })
		c.Heal()
		c.Converge()
		s := away.Status()
		check(c, s.EditsDropped == 0 && s.EditsDuplicate < edits/20, "%d edits were dropped, and %d came twice",
			s.EditsDropped, s.EditsDuplicate)
	})
}

// The first author's edits all depend on one that no log holds.
func TestALogThatCanGiveLittleOfAGapIsNotReadToItsEnd(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: 256 << 20}, func(c *sim.Cluster) {
		const edits, batchEdits = 60_000, 200
		a, other, away := abc(c)
		writeEmpty(a, "old/", 100)
		c.Converge()
		c.Partition(away)
		c.Partition(a)
		c.Must(other.Stop())
		other.Options.LogLimit = tinyLog
		other.Start()
		c.Must(a.Stop())
		a.Options.LogLimit = tinyLog
		a.Start()
		fill(other, 0, 2000) // which overflows both logs, so that a takes a state delta
		other.Put(wagon, "x", causal.Context{})
		c.Net.Mend(a, other)
		c.Converge(a, other)
		c.Must(other.Stop())
		c.Must(a.Stop())
		a.Options.LogLimit = 256 << 20
		a.Start()
		c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
		a.Put(wagon, "y", a.Get(wagon).Context)
		for i := range edits / batchEdits {
			writeEmpty(a, fmt.Sprint(i, "/"), batchEdits)
		}
		c.Heal()
		c.Converge(a, away)
		read, deltas := a.Status().Repair.LogEditsRead, stateDeltas(away)
		check(c, deltas == 1 && read < edits/2, "it read %d edits of its log, and sent %d state deltas", read, deltas)
	})
}

// The others' disks are so slow that they deliver a small part of what the writer could save. Bulk
// writes slow to about a batch a second and never stop, so the others still fall behind.
func TestAnOverloadedClusterSlowsBulkWritersAndNotCrewsAndSaysThatItIsBehind(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		const rounds, batchEdits, offered = 30, 400, 10 // batches a round
		writer, slow := c.Members[0], c.Members[1:]
		settle(c)
		for _, m := range slow {
			m.Disk.SlowSyncs("/", 2*c.Config.Round)
		}
		batches, slowest := 0, time.Duration(0)
		for end := time.Now().Add(rounds * c.Config.Round); time.Now().Before(end); batches++ {
			ops := make([]replica.Op, batchEdits)
			for i := range ops {
				ops[i] = replica.Op{Key: key(batches*batchEdits + i), Value: noise()}
			}
			_, _, err := writer.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: ops})
			c.Must(err)
			began := time.Now()
			writer.Put(fmt.Sprint("crew/", batches), "x", causal.Context{})
			slowest = max(slowest, time.Since(began))
			c.Sleep(c.Config.Round / offered)
		}
		check(c, batches < rounds*offered/3, "%d batches of %d were saved", batches, rounds*offered)
		check(c, slowest < c.Config.Round/10, "a crew's save took %v", slowest)
		lag := slow[0].Status().PropagationLagSeconds
		check(c, lag > 3, "it says that it is %.1f s behind", lag)
		for _, m := range slow {
			m.Disk.SlowSyncs("/", 0)
		}
		c.Converge()
	})
}
