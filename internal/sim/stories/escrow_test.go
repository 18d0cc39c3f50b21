package stories

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// In these stories a state delta passes a head that no member in reach can judge (R32).

func inEscrow(m *sim.Member) bool { return len(m.Disk.Files("/escrow-")) > 0 }

// The sender has had the author's edits by a state delta itself, and every member with their hashes is cut off.
func TestMembersThatWereOnlyCutOffConvergeWithoutTheKeepers(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, LogLimit: tinyLog}, func(c *sim.Cluster) {
		author, keeper, asker, sender, away := c.Members[0], c.Members[1], c.Members[2], c.Members[3], c.Members[4]
		author.Put("zero", "x", causal.Context{})
		c.Converge()
		isolate(c, away)
		isolate(c, sender)
		author.Put("first", "x", causal.Context{})
		c.Converge(author, keeper, asker)
		isolate(c, asker)
		fill(author, 0, 600)
		c.Converge(author, keeper)
		author.ShedOwnEdits()
		c.Net.Mend(author, sender)
		c.Await("the sender to catch up", 2*sim.ConvergeRounds, func() bool { return c.Level(author, sender) })
		isolate(c, sender)
		c.Net.Mend(asker, sender)
		c.Converge(asker, sender)
		check(c, inEscrow(asker), "the head was judged, so the story shows nothing")

		mend(c)
		c.Await("the escrow to go", sim.ConvergeRounds, func() bool { return !slices.ContainsFunc(c.Members, inEscrow) })
		check(c, !has(asker, "hashes_awaited") && !forked(asker), "the asker is not well")
	})
}

// twoLivesAtNonKeepers leaves each of two lives at one member that keeps none of their hashes, and the second at a
// keeper too. The second life goes on to write keys that the first wrote, so a state delta sends those.
func twoLivesAtNonKeepers(c *sim.Cluster) (asker, sender, keeper *sim.Member) {
	a := c.Members[0]
	keepers, others := keepersOf(c, a)
	asker, sender, keeper = others[0], others[1], keepers[0]
	snapshot := commonPast(c)
	c.Converge()
	isolate(c, a, asker)
	life{"first", 0, 100}.play(a)
	c.Converge(a, asker)
	c.Partition(a)
	a.Revert(snapshot)
	isolate(c, sender, keeper)
	c.Net.Mend(a, sender)
	c.Net.Mend(a, keeper)
	life{"second", 600, 20}.play(a)
	a.Put("first", "unaware", causal.Context{})
	a.Patch(wagon, `{"by":"Ann"}`, causal.Context{})
	c.Await("those to spread", 2*sim.ConvergeRounds, func() bool { return c.Level(a, sender, keeper) })
	a.PowerCut()
	sender.Put(wagon, "over the second", sender.Get(wagon).Context)
	isolate(c, keeper)
	return asker, sender, keeper
}

// salvageBothLives plays the operator once the links are back, and demands every write of the first life.
func salvageBothLives(c *sim.Cluster, asker, sender *sim.Member) {
	c.T.Helper()
	c.Heal()
	c.Await("the fork to be found", 3*sim.ConvergeRounds, func() bool { return forked(asker) })
	rest := slices.DeleteFunc(slices.Clone(c.Members), func(m *sim.Member) bool { return m == sender })
	totals := salvageFork(c, sender, rest...)
	check(c, slices.Contains(totals, 1100), "the totals that are listed are %v", totals)
	for _, m := range c.Members {
		m.Want("first", "unaware", "x")
		m.Want("second", "x")
		check(c, slices.Contains(m.Values(wagon), "first"), "%s lacks the first life's write", m)
	}
}

func TestAStateDeltaThatJoinsTwoBranchesLosesNoWrite(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 9, LogLimit: tinyLog}, func(c *sim.Cluster) {
		asker, sender, _ := twoLivesAtNonKeepers(c)
		c.Net.Mend(asker, sender)
		c.Await("a state delta", 2*sim.ConvergeRounds, func() bool { return c.Level(asker, sender) })
		asker.Want("first", "unaware") // so only the escrow has the other value
		fill(sender, 1000, 600)        // which turns the log over
		c.Rounds(3 * sim.ConvergeRounds)
		restart(c, asker)
		salvageBothLives(c, asker, sender)
	})
}

func TestAFaultWhileAnEscrowIsTakenLosesNoWrite(t *testing.T) {
	t.Parallel()
	for n := 1; n <= 22; n += 3 {
		t.Run(fmt.Sprint("the power is cut at step ", n), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 9, LogLimit: tinyLog}, func(c *sim.Cluster) {
				asker, sender, _ := twoLivesAtNonKeepers(c)
				asker.Disk.CutPowerAt(sim.Nth(n, sim.On("", "/escrow-")), 50*(n%3))
				c.Net.Mend(asker, sender)
				c.Rounds(sim.ConvergeRounds)
				asker.Disk.Mend()
				asker.PowerCut()
				asker.Start()
				c.Await("a state delta", 3*sim.ConvergeRounds, func() bool { return c.Level(asker, sender) })
				salvageBothLives(c, asker, sender)
			})
		})
	}
}

// Both lives gave one dot to one key. The asker's backlog replaces that write, and crosses the link before any state delta.
func TestABacklogThatCrossesAnUnjudgedLinkLosesNoWriteOfTheOtherLife(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 9, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a := c.Members[0]
		keepers, others := keepersOf(c, a)
		behind, ahead, keeper := others[0], others[1], keepers[0]
		twoHalves(c, [2]life{{"first", 0, 100}, {"second", 600, 20}}, [2][]*sim.Member{{behind}, {ahead, keeper}})
		behind.Put(wagon, "over the first", behind.Get(wagon).Context)
		isolate(c, keeper)
		c.Net.Mend(behind, ahead)
		c.Await("the backlog", sim.ConvergeRounds, func() bool { return c.Level(behind, ahead) })
		ahead.Want(wagon, "over the first")

		isolate(c, behind)
		c.Net.Mend(ahead, keeper)
		c.Await("the fork to be found", 2*sim.ConvergeRounds, func() bool { return has(ahead, "writes_in_escrow") })
		keeper.Want(wagon, "over the first")
		check(c, ahead.Node().Ready(), "it has stopped serving")
		req := ahead.Bring()
		req.Force = true
		check(c, slices.Contains(ahead.SalvageAs(req).Values(wagon), "second"), "the second life's write is not listed")
		deleteEscrows(c, ahead)
		c.Await("the condition to end", 3, func() bool { return !has(ahead, "writes_in_escrow") })
	})
}

func deleteEscrows(c *sim.Cluster, m *sim.Member) {
	for _, f := range m.Disk.Files("/escrow.json") {
		c.Must(disk.RemoveAll(m.Disk.FS(), path.Dir(f.Path)))
	}
}

// Among so many members, few neighbours of the one that returns keep any one author's hashes.
func TestAReturnToALargeClusterLeavesNoEscrowBehind(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 20, LogLimit: tinyLog}, func(c *sim.Cluster) {
		away, rest := c.Members[0], c.Members[1:]
		for _, m := range c.Members {
			m.Put(m.Name, "before", causal.Context{})
		}
		c.Converge()
		isolate(c, away)
		for i, m := range rest {
			m.Put(m.Name, "meanwhile", m.Get(m.Name).Context)
			fill(m, 100*i, 30)
		}
		c.Converge(rest...)
		c.Heal()
		c.Await("an escrow", sim.ConvergeRounds, func() bool { return inEscrow(away) })
		c.Converge()
		c.Await("the escrows to go", sim.ConvergeRounds, func() bool { return !slices.ContainsFunc(c.Members, inEscrow) })
	})
}

// The escrow that it cannot keep must not hold its edits back.
func TestAFullDiskSendsItsEditsAcrossAGap(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 9, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a := c.Members[0]
		_, others := keepersOf(c, a)
		full, peer := others[0], others[1]
		a.Put("first", "x", causal.Context{})
		c.Converge()
		isolate(c, full)
		full.Put("unsent", "x", causal.Context{})
		fill(a, 0, 600)
		c.Converge(a, peer)
		leaveFree(c, full, 0)
		c.Net.Mend(full, peer)
		c.Await("its edit", sim.ConvergeRounds, func() bool { return len(peer.Values("unsent")) > 0 })
		full.Disk.Mend()
		mend(c)
	})
}
