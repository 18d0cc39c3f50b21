package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestAFullDiskStrandsNoOwnEditThatHasLeftTheLog(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				c.Partition(a)
				fill(a, 0, 1000)
				c.Rounds(2)
				a.Disk.SetCapacity(1) // or the room of the edits that have left could end the fullness
				if c.Rounds(2); restart {
					a.PowerCutKeeping(100)
					a.Start()
				}
				c.Heal()
				c.Converge()
				check(c, len(b.Items()) == 1000 && has(a, "disk_full"), "%d of 1,000 edits have left", len(b.Items()))
			})
		})
	}
}

func TestAStartOnAFullDiskServesReadsAndKeepsSessions(t *testing.T) {
	t.Parallel()
	for name, memory := range map[string]int64{"with the memory that it had": 64 << 20, "with more to replay than its memory holds": tinyMemory} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				c.Partition(a) // so that its log is kept
				fill(a, 0, 8000)
				a.Put(wagon, "x", causal.Context{})
				session, err := tryRead(c, a, replica.Session{})
				c.Must(err)
				a.Options.LogLimit, a.Options.Memory = 1<<20, memory
				a.Disk.SetCapacity(1)
				for range 3 {
					a.PowerCut()
					a.Start()
					session, err = tryRead(c, a, session)
					c.Must(err)
					_, err = tryWrite(c, a, "refused")
					wantError(c, "a write", err, replica.ErrDiskFull)
					check(c, len(a.Items()) == 8001 && has(a, "disk_full"), "it shows %d records, or does not say that it is full", len(a.Items()))
				}
				c.Must(a.Stop())
				a.Start()

				a.Disk.Mend()
				c.Await("it to find the room", 2, func() bool { return !has(a, "disk_full") })
				a.Put("taken", "x", causal.Context{})
				_, err = tryRead(c, a, session)
				c.Must(err)
				c.Heal()
				c.Converge()
				b.Want("taken", "x")
			})
		})
	}
}

// Until its store has recorded the new incarnation, such a member gives out sessions that an older copy of its disk holds too.
func TestAfterAStartOnAFullDiskNoEditIsShownUnderAnOldSession(t *testing.T) {
	t.Parallel()
	for name, at := range map[string]int{"a client's edit": 0, "a peer's edit": 1} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a := c.Members[0]
				a.Put("before", "x", causal.Context{})
				c.Converge()
				a.PowerCut()
				a.Disk.SetCapacity(1)
				a.Start()
				old := a.Disk.Image()

				release := a.Disk.HangSyncs(".sst")
				a.Disk.SetCapacity(sim.Roomy)
				c.Await("it to find the room", 5, func() bool { return !has(a, "disk_full") })
				written := make(chan error, 1)
				go func() {
					_, err := tryWrite(c, c.Members[at], wagon)
					written <- err
				}()
				time.AfterFunc(5*c.Config.Round, release)
				var session replica.Session
				c.Await("it to show the edit", 15, func() bool {
					item, now, err := a.Node().Get(c.T.Context(), session, wagon)
					c.Must(err)
					session = now
					return len(item.Siblings) > 0
				})
				c.Must(<-written)

				a.RollBack(old)
				c.Partition(a)
				a.Start()
				_, err := tryRead(c, a, session)
				wantError(c, "the pinned client's read", err, node.ErrSyncing)
			})
		})
	}
}
