//go:build unported

package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestWritesThatAreLostWithAMissingLogFileAreNamed(t *testing.T) {
	t.Parallel()
	const written = 1000
	missing := map[string]func(segments []sim.File) []sim.File{
		"the newest file": func(s []sim.File) []sim.File { return s[len(s)-1:] },
		"an earlier file": func(s []sim.File) []sim.File { return s[len(s)-2:][:1] },
		"the oldest file": func(s []sim.File) []sim.File { return s[:1] },
		"every file":      func(s []sim.File) []sim.File { return s },
	}
	for name, chosen := range missing {
		for _, spread := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", of which a peer has a copy: ", spread), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: 1 << 20}, func(c *sim.Cluster) {
					a, b, other := abc(c)
					if c.Partition(other); !spread { // so that the log is not trimmed
						c.Partition(a)
					}
					fill(a, 0, written)
					c.Rounds(3)
					c.Must(a.Stop())
					segments := a.Disk.Files("/" + replica.LogDir + "/window/")
					slices.SortFunc(segments, func(f, g sim.File) int { return strings.Compare(f.Path, g.Path) })
					for _, f := range chosen(segments) {
						c.Must(a.Disk.FS().Remove(f.Path))
					}
					a.Start()
					c.Heal()
					for range 2 { // the second time, the sound files have gone too
						c.Rounds(sim.ConvergeRounds)
						c.Converge()
						lost := written - len(b.Items())
						check(c, (lost == 0) == spread && has(a, "log_unreadable") != spread, "%d writes are lost, with the conditions %v", lost, a.Status().Conditions)
						restart(c, a)
					}
				})
			})
		}
	}
}

func TestAcknowledgedWritesLeaveADiskWhoseLogIsDamagedAndThatHasNoRoomAtAll(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		a.Put(key(0), "x", nil)
		fill(a, 1, 100)
		a.PowerCut()
		damageLog(c, a)
		for _, f := range a.Disk.Files("ballast") {
			c.Must(a.Disk.FS().Remove(f.Path))
		}
		a.Disk.SetCapacity(a.Disk.Used())
		a.Start()
		c.Heal()
		c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(0))) > 0 })
	})
}

func TestRecoveredEditsLeaveAndAreNeverHiddenWhileAnotherDepotIsAway(t *testing.T) {
	t.Parallel()
	for name, inReach := range map[string]int{"most are in reach": 4, "one is in reach": 2} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				fit := a.Put(wagon, "fit to run", nil)
				settle(c)
				away := c.Members[inReach:]
				for _, m := range away {
					m.PowerCut()
				}
				c.Partition(a)
				fill(a, 0, 500)
				a.Put(wagon, "cracked axle", fit)
				a.PowerCut()
				damageLog(c, a)
				c.Heal()
				a.Start()

				neverHidden := func(m *sim.Member) {
					if m == a {
						a.Want(wagon, "cracked axle")
					}
				}
				always(c, sim.ConvergeRounds, neverHidden)
				b.Want(wagon, "cracked axle")
				check(c, len(b.Items()) >= 491, "a peer has %d of 501 records, and the damaged block held 10", len(b.Items()))
				for _, m := range away {
					m.Start()
				}
				always(c, sim.ConvergeRounds, neverHidden)
				c.Converge()
			})
		})
	}
}

func TestAMemberThatIsToldToAnswerShowsAllThatItsDamagedLogStillHas(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a)
		strandTwo(c, a, func() {})
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
		a.Want("kept", "x")
	})
}
