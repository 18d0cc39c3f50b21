package replication_test

import (
	"log/slog"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
)

// Counting a replica's edits, with those of its retired origins, must not depend on a disk that fails its reads.
func TestAFailedReadMakesNoDiskOldButOneThatIs(t *testing.T) {
	for lost, want := range map[uint64]string{0: nodestate.DamagedLog, 100: nodestate.PeerHeard} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a := c.Members[0]
			first := a.Node().Replica().Origin()
			restart := func() {
				c.Must(a.Stop())
				a.Start()
			}
			for range 4 {
				a.Put("wagon", "x", causal.Context{})
				restart()
			}
			c.Await("an origin to leave the clock", 60, func() bool { return a.Node().Replica().Clock()[first] == 0 })
			c.Partition(a)
			a.Backup() // which flushes
			restart()

			r, logHeld := a.Node().Replica(), causal.Clock{}
			for random := range uint64(10) {
				logHeld[causal.NewOrigin(2, 400*random)] = 1
			}
			reported := r.Origins().Total(r.Clock()) + logHeld.Total() + lost
			state := nodestate.New(a.Disk.FS(), sim.DataDir, nodestate.State{Stale: nodestate.DamagedLog, LogHeld: logHeld})
			defer a.Disk.FailReads(sim.EveryRead)()
			replication.HearReported(c.T.Context(), replication.Options{Replica: r, NodeState: state, Logger: slog.New(slog.DiscardHandler)}, reported)
			if err := r.Failure(); err != nil {
				c.T.Errorf("counting has failed the replica: %v", err)
			} else if got := state.Get().Stale; got != want {
				c.T.Errorf("with %d edits lost, it is stale because %s", lost, got)
			}
		})
	}
}
