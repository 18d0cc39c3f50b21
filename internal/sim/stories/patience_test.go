package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// These stories are about telling a slow peer from a dead one.

// silenceRounds is the silence that an ordinary link bears, and one round more.
const silenceRounds = 6

func TestWritesCrossALineWhateverMakesItSlow(t *testing.T) {
	t.Parallel()
	for name, line := range map[string]struct {
		members, rate, bytes, rounds int
		delay                        time.Duration
		proxied, uncallable          bool
	}{
		"a trickle":                             {2, 64, 4 << 10, 500, sim.Delay, false, false},
		"too long for a call":                   {2, 4 << 10, 64 << 10, 300, 1200 * time.Millisecond, false, true},
		"longer than a silence":                 {2, 4 << 10, 64 << 10, 400, 8 * time.Second, false, false},
		"quick only for a handshake":            {2, 1 << 10, 64 << 10, 300, sim.Delay, true, true},
		"a queue of many minutes, past a proxy": {9, 1 << 10, 64 << 10, 2500, sim.Delay, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: line.members}, func(c *sim.Cluster) {
				remote, others := c.Members[0], c.Members[1:]
				c.Net.SetProxied(remote, line.proxied)
				c.Net.SetUncallable(remote, line.uncallable)
				settle(c)
				c.Partition(remote)
				c.Rounds(10)
				for _, m := range others {
					c.Net.Shape(remote, m, line.delay, line.rate)
				}
				c.Net.ShareUplink(remote, others, line.rate)
				remote.Put(wagon, randomValue(line.bytes), causal.Context{})
				others[0].Put(key(0), randomValue(line.bytes/2), causal.Context{})
				c.Heal()
				c.Await("them to spread", line.rounds, func() bool { return c.Level() })
			})
		})
	}
}

// These two lines are slower than is supported with rounds of a second. docs/guarantees.md says to make the rounds longer.
const longRound = 16 * time.Second

func TestAWriteCrossesALineOfAFewBytesASecond(t *testing.T) {
	t.Parallel()
	writeOverASlowLine(t, longRound, 16, 1500*time.Second)
}

// That is, more than is borne with rounds of a second.
func TestABacklogLeavesThoughAProxyHoldsMoreOfItThanAnySilenceThatIsBorne(t *testing.T) {
	t.Parallel()
	sendBacklog(t, longRound, true, 768)
}

// Every other cut ends a link that is young, and the rest hold up a handshake.
func TestALineThatIsOftenCutIsNotTakenForASlowOne(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		c.Net.SetUncallable(a, true)
		c.Rounds(silenceRounds) // in which the first calls have ended
		c.Net.Shape(a, b, 100*time.Millisecond, 0)
		for i := range 5 {
			a.Put(key(i), "x", causal.Context{})
			c.Converge()
			c.Partition(a)
			c.Await("the cut to be noticed", silenceRounds, func() bool { return a.Status().Neighbours+b.Status().Neighbours == 0 })
			c.Heal()
			for before := c.Net.Sent(a, b); c.Net.Sent(a, b) == before; {
				c.Sleep(time.Millisecond)
			}
			c.Partition(a)
			c.Rounds(20)
			c.Heal()
		}
	})
}

func TestACallThatAProxyHasSwallowedIsMadeAgainOnceTheLineIsBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		c.Net.SetUncallable(a, true)
		for i := range 5 {
			settle(c)
			c.Net.SetMute(b, true)
			c.Net.Reset(a, b)
			a.Put(key(i), "x", causal.Context{})
			c.Rounds(30 + i)
			c.Net.SetMute(b, false)
			c.Await("the write to spread", silenceRounds, func() bool { return c.Level() })
		}
	})
}

// Nothing tells it that its connection is gone, and its peer cannot call it.
func TestASlowLinkThatHasDiedIsReplacedWithinTheBound(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		remote, other := c.Members[0], c.Members[1]
		c.Net.SetUncallable(remote, true)
		settle(c)
		c.Net.Shape(remote, other, 8*time.Second, 0)
		c.Net.Reset(remote, other)
		remote.Put(key(0), "x", causal.Context{})
		c.Await("a slow link", 300, func() bool { return c.Level() })
		c.Partition(remote)
		other.PowerCut()
		other.Start()
		c.Net.Shape(remote, other, sim.Delay, 0)
		remote.Put(key(1), "x", causal.Context{})
		c.Rounds(silenceRounds)
		check(c, remote.Status().Neighbours == 1, "it bears no more silence than usual")
		c.Heal()
		c.Converge()
	})
}

// A neighbour that takes the call and says nothing may be on a slow line, and know that this disk is old, as in the next story.
func TestASoundMemberAnswersWithinTwoSecondsOrFiveRoundsOfASilentNeighbourTakingItsCall(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		fault func(*sim.Cluster, *sim.Member)
		limit time.Duration
	}{
		"out of reach": {func(c *sim.Cluster, m *sim.Member) { c.Partition(m) }, 2 * time.Second},
		"silent":       {func(c *sim.Cluster, m *sim.Member) { c.Net.SetMute(m, true) }, 5*time.Second + 4*sim.Delay},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				settle(c)
				c.Net.SetUncallable(a, true)
				scene.fault(c, c.Members[1])
				c.Must(a.Stop())
				began := time.Now()
				a.Start()
				a.Node().AwaitGreeting()
				check(c, a.Node().Ready() && time.Since(began) <= scene.limit, "it answered after %v", time.Since(began))
			})
		})
	}
}

// For its first two seconds this start is just like that one: its call is taken at once, and nothing comes.
func TestAnOldDiskWaitsForANeighbourThatIsSilentAtFirst(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, peer := c.Members[0], c.Members[1]
		seen := a.Put(wagon, "fit", causal.Context{})
		settle(c)
		old := a.Disk.Image()
		a.Put(wagon, "cracked wheel", seen)
		settle(c)
		c.Net.SetUncallable(a, true)
		c.Net.Shape(a, peer, sim.Delay, 1200)
		a.RollBack(old)
		a.Start()
		showsOnly(c, a, "cracked wheel")
	})
}
