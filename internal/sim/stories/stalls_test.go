package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// In these stories an ordinary line is taken for a slow one, which must not hold anything up.

// longLineRounds is what docs/guarantees.md adds to the bound on a line whose round trip is up to five rounds.
const longLineRounds = 40

// stallTwice has one member call another, and holds up that opening twice. Each then takes the other for slow.
func stallTwice(c *sim.Cluster, caller, called *sim.Member) {
	const delay = 100 * time.Millisecond
	c.Net.SetUncallable(caller, true)
	c.Rounds(silenceRounds) // in which the first calls have ended
	c.Net.Shape(caller, called, delay, 0)
	c.Net.Reset(caller, called)
	awaitHello(c, caller, called)
	for range 2 {
		c.Net.Cut(caller, called)
		c.Rounds(3)
		c.Net.Mend(caller, called)
		c.Sleep(delay * 3 / 2)
	}
	c.Net.Shape(caller, called, sim.Delay, 0)
	c.Rounds(3)
	links := caller.Status().Neighbours + called.Status().Neighbours
	c.Net.Cut(caller, called)
	c.Rounds(4 * silenceRounds)
	check(c, caller.Status().Neighbours+called.Status().Neighbours == links, "they bear no more silence than usual")
	c.Net.Mend(caller, called)
	c.Rounds(3)
}

// awaitHello returns once a member has begun a handshake with another, to which it had no connection.
func awaitHello(c *sim.Cluster, caller, called *sim.Member) {
	const helloBytesMin = 500
	for before := c.Net.Sent(caller, called); c.Net.Sent(caller, called) < before+helloBytesMin; {
		c.Sleep(time.Millisecond)
	}
}

// outrunLog writes so much that a member which is cut off will need a state delta.
func outrunLog(c *sim.Cluster, writer *sim.Member) {
	for i := range 300 {
		writer.Put(key(i), randomValue(2<<10), causal.Context{})
	}
	c.Rounds(3)
}

func awaitHalfAStateDelta(c *sim.Cluster, asker *sim.Member) {
	c.Await("half a state delta", sim.ConvergeRounds, func() bool {
		up := asker.Status().CatchUp
		return up != nil && 2*up.Done > up.Total
	})
}

func TestAStalledLinkIsReplacedThoughOnlyItsAnsweringEndCanCall(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stallTwice(c, a, b)
		c.Partition(a)
		a.PowerCut()
		c.Net.SetUncallable(a, false)
		c.Net.SetUncallable(b, true)
		a.Start()
		b.Put(wagon, "x", causal.Context{})
		c.Heal()
		c.Converge()
	})
}

// No call to it has ever failed, so that is the way which is tried first.
func TestAStalledPeerThatHasGoneBehindNATIsAskedToCallBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		asker, sender := c.Members[0], c.Members[1]
		stallTwice(c, asker, sender)
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		outrunLog(c, sender)
		c.Heal()
		awaitHello(c, asker, sender)
		c.Net.SetUncallable(asker, false)
		c.Net.SetUncallable(sender, true)
		c.Converge()
	})
}

// The asker calls again at once, when it has no link on which to ask for a call back.
func TestAStalledPeerIsAskedToCallBackOnceItHasALinkAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, RepairRate: 256 << 10}, func(c *sim.Cluster) {
		asker, sender := c.Members[0], c.Members[1]
		stallTwice(c, sender, asker)
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		outrunLog(c, sender)
		c.Heal()
		awaitHalfAStateDelta(c, asker)
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		c.Rounds(2 * silenceRounds)
		c.Heal()
		c.Converge()
	})
}

// The asker's last dial had got through, so it dials first. Its one request for a call back finds no link, and is not made again by itself.
func TestAStalledPeerThatWentBehindNATDuringACutIsAskedToCallBackOnItsNewLink(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, RepairRate: 256 << 10}, func(c *sim.Cluster) {
		asker, sender := c.Members[0], c.Members[1]
		stallTwice(c, sender, asker)
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		outrunLog(c, sender)
		c.Net.SetUncallable(sender, false)
		c.Net.SetUncallable(asker, true) // so that it is the asker who makes the link
		c.Heal()
		awaitHalfAStateDelta(c, asker)
		c.Net.SetUncallable(sender, true)
		c.Net.SetUncallable(asker, false)
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		c.Rounds(2 * silenceRounds)
		c.Heal()
		c.Converge()
	})
}

// The asker has answered a call back, so it cannot knock.
func TestAStateDeltaGoesOnThoughItsStalledSenderRestartsBehindNAT(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, RepairRate: 256 << 10}, func(c *sim.Cluster) {
		asker, sender := c.Members[0], c.Members[1]
		stallTwice(c, sender, asker)
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		outrunLog(c, sender)
		c.Heal()
		awaitHalfAStateDelta(c, asker)
		c.Partition(asker)
		sender.PowerCut()
		sender.Start()
		c.Heal()
		c.Converge()
	})
}

func TestAStalledSenderThatDiesIsLeftForAnother(t *testing.T) {
	t.Parallel()
	for name, await := range map[string]func(c *sim.Cluster, asker *sim.Member){
		"while it sends": awaitHalfAStateDelta,
		"while it is called": func(c *sim.Cluster, asker *sim.Member) {
			awaitHello(c, asker, c.Members[1])
			c.Net.SetUncallable(c.Members[1], true)
			c.Rounds(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RepairRate: 256 << 10}, func(c *sim.Cluster) {
				asker, sender, other := abc(c)
				stallTwice(c, asker, sender)
				c.Partition(asker)
				c.Net.Reset(asker, sender)
				outrunLog(c, sender)
				c.Converge(sender, other)
				c.Net.Mend(asker, sender)
				await(c, asker)
				sender.PowerCut()
				c.Heal()
				c.Converge(asker, other)
			})
		})
	}
}

// The sender has restarted, so only the asker remembers that their line was slow. The asker therefore asks only once for a call back, which meets a cut.
func TestACallBackThatIsLostIsAskedForAgainThoughItsPeerHasBeenSlow(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		asker, sender := c.Members[0], c.Members[1]
		c.Net.SetUncallable(sender, true)
		settle(c)
		c.Net.Shape(asker, sender, 2*time.Second, 0)
		c.Net.Reset(asker, sender)
		sender.Put(wagon, "x", causal.Context{})
		c.Await("a slow link", 300, func() bool { return c.Level() })
		c.Partition(asker)
		c.Net.Reset(asker, sender)
		c.Net.Shape(asker, sender, sim.Delay, 0)
		fill(sender, 0, 1000)
		c.Rounds(silenceRounds)
		sender.ShedOwnEdits()
		c.Must(sender.Stop())
		c.Heal()
		sender.Start()
		for sender.Status().Neighbours == 0 {
			c.Sleep(sim.Delay)
		}
		c.Net.SetUncallable(asker, true)
		c.Rounds(silenceRounds)
		c.Net.SetUncallable(asker, false)
		check(c, !c.Level(), "it has needed no call back")
		c.Await("them to converge", sim.ConvergeRounds, func() bool { return c.Level() })
	})
}

// A knock takes two round trips, so on this line longer than it is between two of them.
func TestDeadCallsAreGivenUpOnALineWithALongRoundTrip(t *testing.T) {
	t.Parallel()
	cutALongLine(t, 850*time.Millisecond, 0)
}

func TestDeadCallsAreGivenUpThoughAKnockTakesLongerThanAHandshakeMay(t *testing.T) {
	t.Parallel()
	cutALongLine(t, 1350*time.Millisecond, longLineRounds)
	cutALongLine(t, 2400*time.Millisecond, longLineRounds)
}

func cutALongLine(t *testing.T, delay time.Duration, extraRounds int) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		c.Net.Shape(a, b, delay, 0)
		c.Rounds(sim.ConvergeRounds)
		for _, mute := range []bool{true, false} {
			c.Net.SetMute(a, mute)
			c.Net.SetMute(b, mute)
			if mute {
				c.Net.Reset(a, b)
				c.Rounds(40)
			}
		}
		a.Put(wagon, "x", causal.Context{})
		t.Logf("%.1f rounds", c.Await("them to converge", extraRounds+sim.ConvergeRounds, func() bool { return c.Level() }))
	})
}
