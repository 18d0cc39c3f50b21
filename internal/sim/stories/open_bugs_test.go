package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// These stories are the cases that a fix has left open. Each is expected to fail.

func TestABackupThatHoldsAPeersUnknownOriginDoesNotStopThatPeer(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Ops7b", `the sound member has stopped`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			b.Put("spread", "x", causal.Context{})
			c.Converge()
			isolate(c, a)
			restartAndAwait(c, a)
			a.Put(wagon, "only in the backup", causal.Context{})
			backup := a.Backup()
			a.Wipe()
			c.Heal()
			a.Start()
			c.Converge()
			b.Restore(backup)
			b.Start()
			c.Rounds(3 * sim.ConvergeRounds)
			check(c, a.Node().Ready(), "the sound member has stopped")
			c.Converge()
			a.Want(wagon, "only in the backup")
		})
	})
}

func TestARestoredMemberTakesNoTokenThatItHadRevoked(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Resumed7", `it takes the token`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a := c.Members[0]
			backup := a.Backup()
			c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
			c.Converge()
			c.Partition(a)
			a.Restore(backup)
			a.Start()
			check(c, a.Node().Revoked("stolen"), "it takes the token")
		})
	})
}

func TestAFolderThatHasAGivenUpRangeWholeBringsItBack(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Rescue1", `the record is only listed`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, kept := c.Members[0], key(stocked/2)
			stock(c)
			want := a.Values(kept)
			got := a.Salvage(giveUpWhileAway(c, kept))
			if slices.Equal(got.Values(kept), want) {
				c.T.Fatal("the record is only listed")
			}
			a.Want(kept, want...)
		})
	})
}
