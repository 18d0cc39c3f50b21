package replication_test

import (
	"errors"
	"log/slog"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// A link's own lookups nearly always fail first, so no story gets this far.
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
			for random := range uint64(10) { // origins whose pages of the table of retired ones are not in memory
				logHeld[causal.NewOrigin(2, 400*random)] = 1
			}
			reported := r.Origins().Total(r.Clock()) + logHeld.Total() + lost
			state := nodestate.New(a.Disk.FS(), sim.DataDir, nodestate.State{Stale: nodestate.DamagedLog, LogHeld: logHeld})
			defer a.Disk.FailReads(sim.EveryRead)()
			replication.HearReported(c.T.Context(), replication.Options{Replica: r, NodeState: state, Logger: slog.New(slog.DiscardHandler)}, reported)
			if !errors.Is(r.Failure(), disk.ErrReadsFail) {
				c.T.Errorf("no read has failed: %v", r.Failure())
			} else if got := state.Get().Stale; got != want {
				c.T.Errorf("with %d edits lost, it is stale because %s", lost, got)
			}
		})
	}
}
