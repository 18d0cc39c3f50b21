package stories

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
)

// beforeRaise plays a story in a cluster whose members have all reported release 4.0, at level 3.
func beforeRaise(t *testing.T, members int, story func(*sim.Cluster)) {
	sim.Run(t, sim.Config{Members: members, Level: format.Previous}, func(c *sim.Cluster) {
		for _, m := range c.Members {
			restartAs(c, m, "4.0.0")
		}
		c.Rounds(10)
		story(c)
	})
}

func restartAs(c *sim.Cluster, m *sim.Member, release string) {
	c.Must(m.Stop())
	m.Options.Version = release
	m.Start()
}

func levelOf(m *sim.Member) int { return m.Node().Format().Level() }

func awaitRaise(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	c.Await("the raise", 10, func() bool {
		return !slices.ContainsFunc(members, func(m *sim.Member) bool { return levelOf(m) != format.Current })
	})
}

func TestARaiseReachesMembersThatWereUpDownCutOffOrEmpty(t *testing.T) {
	beforeRaise(t, 5, func(c *sim.Cluster) {
		a, up, down, cut, empty := c.Members[0], c.Members[1], c.Members[2], c.Members[3], c.Members[4]
		c.Must(down.Stop())
		c.Must(empty.Stop())
		c.Partition(cut)
		restartAs(c, a, "4.0.0") // and remembers their releases
		c.Rounds(5)
		wantError(c, "a new feature", a.Node().Format().Require("history"), format.ErrUpgradeRequired)
		c.Must(a.Node().Upgrade(nil))
		c.Must(a.Node().Format().Require("history"))
		awaitRaise(c, up)
		a.Put("wagon/1", "after", causal.Context{})
		cut.Put("wagon/2", "before", causal.Context{})
		check(c, levelOf(cut) == format.Previous, "a member that is cut off has been raised")
		c.Heal()
		down.Start()
		empty.Wipe()
		empty.Start()
		awaitRaise(c, c.Members...)
		c.Converge()
		c.Rounds(10)
		for _, m := range c.Members {
			m.Want("wagon/1", "after")
			m.Want("wagon/2", "before")
		}
		for _, s := range a.Node().Members() {
			check(c, s.Level == format.Current && s.Version == "4.0.0", "a shows %+v", s)
		}
	})
}

func TestARaiseWaitsForEveryMembersReleaseUnlessItIsNamed(t *testing.T) {
	beforeRaise(t, 3, func(c *sim.Cluster) {
		a, b, old := c.Members[0], c.Members[1], c.Members[2]
		restartAs(c, old, "2.0.0")
		c.Await("a condition for release 2.0", 10, func() bool { return a.Says("release_too_old") })
		restartAs(c, old, "3.0.0")
		c.Await("the end of that condition", 10, func() bool { return !a.Says("release_too_old") })
		err := a.Node().Upgrade([]string{b.Name})
		check(c, errors.Is(err, node.ErrNotUpgraded) && strings.Contains(err.Error(), " by "+old.Name+":"), "the raise gave %v", err)
		wantError(c, "a misspelt name", a.Node().Upgrade([]string{old.Name, "nobody"}), node.ErrNoSuchMember)
		s := a.Status().Format
		check(c, s.InUse == format.Previous && slices.Equal(s.Awaits, []string{old.Name}), "the status has %+v", s)
		c.Must(old.Stop())
		c.Rounds(10)
		check(c, !b.Says("protocol_mismatch"), "a member that could link is called a straggler")
		c.Must(a.Node().Upgrade([]string{old.Name}))
		awaitRaise(c, b)
		check(c, b.Says("protocol_mismatch"), "a straggler that is down is not named")
		old.Options.Version = "4.0.0"
		old.Start()
		awaitRaise(c, old)
		c.Await("the end of the condition", 10, func() bool { return !b.Says("protocol_mismatch") })
	})
}

func TestAnEmptyDiskARestoreAndANewMemberRaiseNobody(t *testing.T) {
	beforeRaise(t, 3, func(c *sim.Cluster) {
		a, empty, restored := c.Members[0], c.Members[1], c.Members[2]
		a.Put("wagon/1", "x", causal.Context{})
		backup := a.Backup()
		c.Must(empty.Stop())
		empty.Wipe()
		c.Partition(empty)
		empty.Start()
		c.Rounds(5)
		wantError(c, "a raise at an empty disk", empty.Node().Upgrade([]string{a.Name, restored.Name}), node.ErrSyncing)
		c.Heal()
		c.Converge()
		restored.Restore(backup)
		restored.Start()
		c.Join(a)
		c.Converge()
		for _, m := range c.Members {
			check(c, levelOf(m) == format.Previous, "%s has been raised", m)
		}
	})
}

func TestABackupCarriesTheLevel(t *testing.T) {
	beforeRaise(t, 2, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		c.Partition(a)
		c.Must(a.Node().Upgrade(nil))
		b.Restore(a.Backup())
		b.Start()
		check(c, levelOf(b) == format.Current, "a backup of level 4 was restored at level %d", levelOf(b))
	})
}

func TestARemovedMemberRaisesNobody(t *testing.T) {
	beforeRaise(t, 3, func(c *sim.Cluster) {
		a, b, stolen := c.Members[0], c.Members[1], c.Members[2]
		c.Partition(stolen)
		_, err := a.Node().RemoveMember(c.T.Context(), stolen.Name, true)
		c.Must(err)
		c.Converge(a, b)
		c.Rounds(3)
		c.Must(stolen.Node().Upgrade(nil))
		c.Heal()
		c.Rounds(20)
		check(c, levelOf(a) == format.Previous && levelOf(b) == format.Previous, "a removed member has raised the cluster")
	})
}

func TestAPowerCutAtAnyStepOfAnAdoptionLosesNothing(t *testing.T) {
	for step := 1; step <= 4; step++ {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			beforeRaise(t, 2, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				c.Partition(b)
				b.Put("wagon/2", "before", causal.Context{})
				c.Must(a.Node().Upgrade(nil))
				a.Put("wagon/1", "after", causal.Context{})
				begun := false
				b.Disk.CutPowerAt(sim.Nth(step, func(op sim.Op) bool {
					begun = begun || strings.Contains(op.Path, "format-in-use")
					return begun
				}), 50)
				c.Heal()
				c.Await("the power cut", 20, func() bool { return !b.Up() })
				c.Partition(b)
				b.Start()
				c.Rounds(5)
				check(c, len(b.Values("wagon/1")) == 0 || levelOf(b) == format.Current, "an edit of level 4 is in a folder of level 3")
				c.Heal()
				awaitRaise(c, b)
				c.Converge()
				a.Want("wagon/2", "before")
				b.Want("wagon/1", "after")
			})
		})
	}
}

func TestADiskThatRefusesTheMarkerSendsItsEditsAndTakesNone(t *testing.T) {
	for name, spoil := range map[string]func(*sim.Disk){
		"read-only": func(d *sim.Disk) { d.SetReadOnly(true) },
		"only the marker": func(d *sim.Disk) {
			d.RefuseFrom(func(op sim.Op) bool { return strings.Contains(op.Path, "format-in-use") }, syscall.EIO)
		},
	} {
		t.Run(name, func(t *testing.T) {
			beforeRaise(t, 2, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				c.Partition(b)
				b.Put("wagon/2", "before", causal.Context{})
				c.Must(a.Node().Upgrade(nil))
				a.Put("wagon/1", "after", causal.Context{})
				spoil(b.Disk)
				c.Heal()
				c.Await("its edit", 20, func() bool { return len(a.Values("wagon/2")) == 1 })
				check(c, levelOf(b) == format.Previous && b.Says("disk_failed"), "it is at level %d, or hides its failure", levelOf(b))
				check(c, !b.Clock().CoversAll(a.Clock()), "it has taken an edit of level 4")
				b.PowerCut()
				b.Disk.Mend()
				b.Disk.SetReadOnly(false)
				b.Start()
				awaitRaise(c, b)
				c.Converge()
				b.Want("wagon/1", "after")
			})
		})
	}
}

func TestAFullDiskAdoptsTheLevel(t *testing.T) {
	beforeRaise(t, 2, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		b.Disk.SetCapacity(b.Disk.Used())
		b.Disk.UseUpInodes()
		c.Must(a.Node().Upgrade(nil))
		awaitRaise(c, b)
	})
}

// Its values may be in forms that release 3.0 cannot read, and a salvage makes edits of them as they are.
func TestAFolderOfAHigherLevelIsSalvagedOnlyAfterTheRaise(t *testing.T) {
	beforeRaise(t, 2, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		c.Partition(b)
		c.Must(b.Node().Upgrade(nil))
		b.Put("wagon/2", "unsent", causal.Context{})
		folder := b.SetAside()
		c.Heal()
		c.Converge()
		_, err := b.TrySalvage(b.Bring(folder), nil)
		wantError(c, "a salvage before the raise", err, format.ErrUpgradeRequired)
		c.Must(a.Node().Upgrade(nil))
		awaitRaise(c, b)
		c.Converge()
		b.Salvage(folder)
		c.Converge()
		a.Want("wagon/2", "unsent")
	})
}
