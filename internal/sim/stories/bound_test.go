package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

// These stories count the rounds to agreement where syncs take time. With the smallest log, each kilobyte
// of edits then costs three syncs in a row, while a state delta of any size costs about twenty.

// smallLogs is the recorder's hardest setting.
var smallLogs = sim.Config{Members: 5, Round: 100 * time.Millisecond, LogLimit: wal.LimitMin, Memory: 16 << 20}

// crowdedSync is about what a sync takes in the recorder, on crowded cores.
const crowdedSync = 2 * time.Millisecond

func slowEverySync(members ...*sim.Member) {
	for _, m := range members {
		m.Disk.SlowSyncs("/", crowdedSync)
	}
}

func TestMembersWithSmallLogsTakeOfflineEditsWithinTheBound(t *testing.T) {
	t.Parallel()
	for _, edits := range []int{1900, 8000} { // only the second is paced as a backlog
		t.Run(fmt.Sprint(edits), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, smallLogs, func(c *sim.Cluster) {
				a, _, away := abc(c)
				settle(c)
				c.Partition(away)
				c.Rounds(60)
				fill(away, 0, edits)
				fill(a, edits, 100)
				c.Rounds(10)
				slowEverySync(c.Members...)
				c.Heal()
				t.Logf("%.1f rounds", c.Converge())
			})
		})
	}
}

func TestABurstThatIsSpooledBehindAStateDeltaDoesNotBreakTheBound(t *testing.T) {
	t.Parallel()
	config := smallLogs
	config.Members = 2
	sim.Run(t, config, func(c *sim.Cluster) {
		a, small := c.Members[0], c.Members[1]
		c.Must(a.Stop())
		a.Options.LogLimit = 64 << 20
		a.Start()
		c.Converge()
		fill(a, 0, 100)
		settle(c)
		small.Wipe()
		release := small.Disk.HangSyncs("/" + replica.IncomingDir + "/000000")
		small.Start()
		c.Await("its state delta", sim.ConvergeRounds, func() bool { return small.Status().CatchUp != nil })
		fill(a, 1000, 8000)
		c.Rounds(3)
		slowEverySync(small)
		release()
		t.Logf("%.1f rounds", c.Converge())
		check(c, small.Status().Repair.SpooledEdits > 0, "nothing was spooled")
	})
}

// Every peer has a fast line, and so wins a probe, but is as slow as the last to take a snapshot.
func TestAnAskerDoesNotGoRoundSendersThatAreAllStarved(t *testing.T) {
	t.Parallel()
	for _, syncRounds := range []time.Duration{3, 12} { // so that a sender seems slow, or hung
		t.Run(fmt.Sprint(int(syncRounds)), func(t *testing.T) {
			t.Parallel()
			resync := func(canChoose bool) (rounds float64) {
				sim.Run(t, sim.Config{Members: 9, Retention: shortRetention}, func(c *sim.Cluster) {
					away, senders := c.Members[0], c.Members[1:]
					c.Partition(away)
					fill(senders[0], 0, 500)
					c.Rounds(90)
					settle(c, senders...)
					for _, m := range senders {
						m.Disk.SlowSyncs("/"+replica.SnapshotsDir, syncRounds*c.Config.Round)
						defer m.Disk.SlowSyncs("/"+replica.SnapshotsDir, 0)
						if canChoose || m == senders[0] {
							c.Net.Mend(away, m)
						}
					}
					rounds = c.Await("its resync", 1000, func() bool { return away.Status().FullResyncs > 0 })
				})
				return rounds
			}
			alone, among := resync(false), resync(true)
			t.Logf("%.0f rounds with one sender, and %.0f with a choice", alone, among)
			if among > 3*alone {
				t.Errorf("a resync takes %.0f rounds with one sender, and %.0f with a choice", alone, among)
			}
		})
	}
}

// healAllApart heals members that each need the edits of four others, and take one state delta at a time.
func healAllApart(t *testing.T, syncTime time.Duration) {
	sim.Run(t, smallLogs, func(c *sim.Cluster) {
		settle(c)
		for _, m := range c.Members {
			c.Partition(m)
		}
		c.Rounds(60)
		for i, m := range c.Members {
			fill(m, 1000*i, 1000)
			m.Disk.SlowSyncs("/", syncTime)
		}
		c.Heal()
		t.Logf("%.1f rounds", c.Converge())
	})
}

func TestMembersWithSmallLogsThatWereAllApartAgreeWithinTheBound(t *testing.T) {
	t.Parallel()
	healAllApart(t, crowdedSync)
}

func TestMembersWithSmallLogsAndSlowDisksAgreeWithinTheBound(t *testing.T) {
	t.Parallel()
	healAllApart(t, smallLogs.Round/8)
}

// A try to connect may take half a second, which is several short rounds. The next does not wait for it.
func TestLinksReturnWithinFourShortRoundsWheneverACutEnds(t *testing.T) {
	t.Parallel()
	sim.Run(t, smallLogs, func(c *sim.Cluster) {
		away := c.Members[0]
		for rounds := 60; rounds < 66; rounds++ {
			settle(c)
			c.Partition(away)
			c.Rounds(rounds)
			c.Heal()
			c.Await("its links", 4, func() bool { return away.Status().Neighbours == len(c.Members)-1 })
		}
	})
}
