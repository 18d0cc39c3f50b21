package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// These stories are about a depot whose one line carries less than all its links would.

// thinRate is 1 Mbit/s.
const thinRate = 125_000

// thinLine puts the first member behind one line, each way, and returns it and the others.
func thinLine(c *sim.Cluster, rate int) (thin *sim.Member, others []*sim.Member) {
	thin, others = c.Members[0], c.Members[1:]
	c.Net.ShareUplink(thin, others, rate)
	c.Net.ShareDownlink(thin, others, rate)
	return thin, others
}

// A crew overwrites one key with random bytes, ten times a round.
type crew struct {
	at   *sim.Member
	rate int // bytes a round
	seen causal.Context
}

const crewWrites = 10

func (w *crew) write() { w.seen = w.at.Put(w.at.Name, randomValue(w.rate/crewWrites), w.seen) }

func work(c *sim.Cluster, rounds int, crews ...*crew) {
	for range rounds * crewWrites {
		for _, w := range crews {
			w.write()
		}
		c.Sleep(c.Config.Round / crewWrites)
	}
}

// getsOut checks that all that a crew has written is everywhere within five rounds, while the work goes on.
func getsOut(c *sim.Cluster, w *crew, more ...*crew) {
	last := w.seen.Mark.Dot
	work(c, 5, append(more, w)...)
	for _, m := range c.Up() {
		check(c, m.Clock().Covers(last), "%s lacks %v after five rounds", m, last)
	}
}

func TestEditsLeaveByALineThatCarriesOneCopy(t *testing.T) {
	t.Parallel()
	for name, inwards := range map[string]int{"alone": crewWrites, "against a stream that overfills it": 2 * thinRate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
				settle(c)
				thin, others := thinLine(c, thinRate)
				own, stream := &crew{at: thin, rate: thinRate * 2 / 5}, &crew{at: others[0], rate: inwards}
				work(c, 1, own, stream)
				for range 8 {
					getsOut(c, own, stream)
				}
				check(c, thin.Says("thin_line") && !others[0].Says("thin_line"), "the wrong line is said to be thin")
			})
		})
	}
}

func TestEditsLeaveByAThinLineThatFlaps(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
		settle(c)
		thin, _ := thinLine(c, thinRate)
		own := &crew{at: thin, rate: thinRate / 5}
		for _, down := range []int{10, 2, 4, 6, 11} {
			work(c, 10, own)
			c.Partition(thin)
			work(c, down, own)
			c.Heal()
			getsOut(c, own)
		}
		c.Converge()
	})
}

func TestAThinLineTakesAnotherOutletWhenItsOwnFails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		settle(c)
		thin, others := thinLine(c, thinRate)
		own := &crew{at: thin, rate: thinRate / 2}
		work(c, 10, own)
		for _, m := range others { // one of them is its outlet
			m.PowerCut()
			work(c, 1, own)
			getsOut(c, own)
			m.Start()
			work(c, 10, own)
		}
		c.Converge()
	})
}

func TestAMemberThatCanReachOnlyAThinOneIsStillServedByIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		settle(c)
		thin, others := thinLine(c, thinRate)
		work(c, 10, &crew{at: thin, rate: thinRate / 2})
		check(c, thin.Says("thin_line"), "its line is not thin")
		for i, m := range others {
			for _, other := range others[:i] {
				c.Net.Cut(m, other)
			}
			m.Put(key(i), "x", causal.Context{})
		}
		thin.Put(wagon, "x", causal.Context{})
		c.Converge()
	})
}

func TestAFastLineIsNotTakenForAThinOneAfterShortCuts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		settle(c)
		m, _ := thinLine(c, 100*thinRate)
		own := &crew{at: m, rate: thinRate}
		for down := range 8 {
			work(c, 5, own)
			c.Partition(m)
			work(c, down, own)
			c.Heal()
		}
		work(c, 5, own)
		check(c, !m.Says("thin_line") && !m.Says("falling_behind"), "it says %v", m.Status().Conditions)
	})
}

func TestALineThatIsSlowerThanTheStreamIsNamedAndBlamesNoSender(t *testing.T) {
	t.Parallel()
	const rate, rounds = thinRate / 4, 90
	sim.Run(t, sim.Config{Members: 5, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		settle(c)
		thin, others := thinLine(c, rate)
		for i := range rounds * crewWrites {
			others[i%len(others)].Put(key(i), randomValue(3*rate/crewWrites), causal.Context{})
			c.Sleep(c.Config.Round / crewWrites)
		}
		s := thin.Status()
		check(c, thin.Says("falling_behind"), "it says only %v", s.Conditions)
		check(c, s.PropagationLagSeconds > rounds/3 && s.PropagationLagSeconds < rounds, "its lag is %v", s.PropagationLagSeconds)
		check(c, s.StreamBytesPerSecond > 2*rate && s.StreamBytesPerSecond < 4*rate, "it needs %v", s.StreamBytesPerSecond)
		for _, m := range others {
			check(c, !m.Says("falling_behind") && m.Status().PropagationLagSeconds < 2, "%s is said to be late", m)
		}
		c.Await("it to catch up", 4*rounds, func() bool { return c.Level() })
		check(c, thin.Status().Repair.StateDeltas > 0 && !c.Said("gave up a state delta"), "it has left a sender, or needed none")
		c.Rounds(sim.ConvergeRounds)
		check(c, !thin.Says("falling_behind") && thin.Status().PropagationLagSeconds == 0, "it still says that it is behind")
	})
}

func TestASenderThatIsLeftFreesItsSnapshotAtOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		away, slow, healthy := abc(c)
		settle(c)
		c.Partition(away)
		fill(healthy, 0, 10_000)
		c.Converge(slow, healthy)
		healthy.ShedOwnEdits()
		c.Net.Shape(away, slow, sim.Delay, 16_000)
		c.Net.Mend(away, slow)
		snapshots := func() int { return len(slow.Node().Replica().Transfers().Snapshots()) }
		c.Await("a snapshot", sim.ConvergeRounds, func() bool { return snapshots() > 0 })
		c.Heal()
		c.Await("it to be left", sim.ConvergeRounds, func() bool { return c.Said("gave up a state delta") })
		c.Await("it to be freed", sim.ConvergeRounds, func() bool { return snapshots() == 0 })
	})
}
