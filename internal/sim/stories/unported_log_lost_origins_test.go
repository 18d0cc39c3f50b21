//go:build unported

package stories

import (
	"bytes"
	"errors"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// Whether the start or the recovery comes to a lost page first is up to the origin that is drawn.
func TestEditsComeBackFromLogsThatWereSetAsideThoughTheRetiredOriginsAreLost(t *testing.T) {
	t.Parallel()
	for name, twice := range map[string]bool{"one log": false, "two logs": true} {
		t.Run(name, func(t *testing.T) {
			for range 4 {
				sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
					a := c.Members[0]
					retireMany(c, a)
					c.Partition(a)
					a.Backup() // which flushes
					if loseAWriteAfterSomeRuns(c, a); twice {
						a.Start()
						c.Rounds(3)
						a.PowerCut()
						damageLog(c, a)
					}
					rotRetiredOrigins(c, a)
					startWithoutOrigins(c, a)
					c.Heal()
					awaitWholeTable(c, a)
					c.Await("it to answer", 3*sim.ConvergeRounds, a.Node().Ready)
					c.Converge()
					for _, m := range c.Members {
						m.Want("after", "x")
						for i := range someRuns {
							m.Want(key(i), "x")
						}
					}
				})
			}
		})
	}
}

func TestEditsThatWerePutBackLongAgoStayDeletedThoughTheRetiredOriginsAreLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Retention: shortRetention, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		putBackAndDelete(c, a)
		c.Must(a.Stop())
		wantStillDeleted(c, a)
	})
}

func TestWritesLeaveADiskThatTakesNoMoreThoughItsRetiredOriginsAreLost(t *testing.T) {
	t.Parallel()
	const whileRunning = "read-only while it runs"
	disks := unwritableDisks()
	disks[whileRunning] = func(c *sim.Cluster, m *sim.Member) {
		m.Start()
		turnReadOnly(c, m)
	}
	for name, spoil := range disks {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				retireMany(c, a)
				c.Partition(a)
				a.Backup() // which flushes
				a.Put("only here", "x", nil)
				writeInSomeRuns(c, b) // whose origins a link must look up
				a.PowerCut()
				spoil(c, a)
				if rotRetiredOrigins(c, a); name != whileRunning {
					a.Start()
				}
				c.Heal()
				c.Await("the write", 3*sim.ConvergeRounds, func() bool { return len(b.Values("only here")) > 0 })
				a.Disk.Mend()
				a.PowerCut()
				startWithoutOrigins(c, a)
				awaitWholeTable(c, a)
				c.Converge()
			})
		})
	}
}

// A restore begins the node state afresh, and leaves the logs that were set aside.
func TestEditsThatABackupHadStayDeletedThoughTheRetiredOriginsAreLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Retention: shortRetention, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		putBackAndDelete(c, a)
		backup := a.Backup()
		c.Must(errors.Join(a.Stop(), disk.RemoveAll(a.Disk.FS(), sim.DataDir+"/store"), disk.RemoveAll(a.Disk.FS(), sim.DataDir+"/log")))
		c.Must(node.RestoreOn(a.Disk.FS(), sim.DataDir, a.Options.Identity, bytes.NewReader(backup)))
		a.Options.AcceptStaleData = true
		wantStillDeleted(c, a)
	})
}

func TestAMemberThatHasLostItsRetiredOriginsTakesNoEditAgainThatCameAsACopy(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]func(m *sim.Member, copied causal.Batch) causal.Batch{
		"that copy":    func(_ *sim.Member, b causal.Batch) causal.Batch { return b },
		"its original": func(_ *sim.Member, b causal.Batch) causal.Batch { return causal.Batch{First: b.Of, Edits: b.Edits} },
		"another copy": func(m *sim.Member, b causal.Batch) causal.Batch {
			return causal.Batch{First: endedRun(m).First, Of: b.Of, Edits: b.Edits}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				var copies []causal.Batch
				for i := range manyRuns {
					copies = append(copies, endedRun(a, lastOfRun(i)))
					copies[i].Of = endedRun(a).First
				}
				deliverRuns(c, a, wagon, copies)
				c.Converge()
				deleteAll(a, lastOfRun)
				awaitShortClocks(c, c.Members...)
				settle(c)
				c.Await("the log to drop the deletes", 100, func() bool { return len(a.Node().Replica().Log().Clock().OfMember(a.ID)) == 0 })
				c.Partition(a)
				a.Backup() // which flushes
				c.Must(a.Stop())
				rotRetiredOrigins(c, a)
				startWithoutOrigins(c, a)
				check(c, a.Node().Replica().Origins().Rebuilt(), "its table is whole")
				for i, b := range copies {
					_, _ = a.Node().Replica().Deliver(c.T.Context(), [][]byte{again(a, b).Append(nil)}) // which refuses many
					check(c, len(a.Values(lastOfRun(i))) == 0, "a deleted value has come back")
				}
			})
		})
	}
}
