package edges_test

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// longOutbox is about what an edge of the recorder gathers in one outage.
	longOutbox = 700
	// crowdedSync is about what a sync takes in the recorder, on crowded cores.
	crowdedSync = 2 * time.Millisecond
)

// duringLongPush tells a story from the moment when a home with the smallest log has begun to make a long outbox.
func duringLongPush(t *testing.T, round time.Duration, tell func(w *edges.World, home *sim.Member)) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, Round: round, LogLimit: wal.LimitMin}, func(w *edges.World) {
		home := w.Members[0]
		w.Converge()
		quarry := w.AddEdge("quarry", held, home)
		quarry.Reach()
		crew := yard{World: w}.crew(quarry.Client())
		for i := range longOutbox {
			crew.put(numbered(i), "pad replaced", "")
		}
		for _, m := range w.Members {
			m.Disk.SlowSyncs("/", crowdedSync)
		}
		quarry.Reach(home)
		w.Await("the first write", edges.SettleRounds, func() bool { return len(home.Values(numbered(0))) > 0 })
		tell(w, home)
		quarry.Settle()
		w.Converge()
		for i := range longOutbox {
			home.Want(numbered(i), "pad replaced")
		}
	})
}

func TestAChangeOfTheRosterDuringAPushHoldsUpNoWrite(t *testing.T) {
	duringLongPush(t, time.Second, func(w *edges.World, home *sim.Member) {
		began := time.Now()
		_, stolen := w.Token(token.Grant{Name: "thief", Rights: []token.Right{token.Admin}})
		w.Must(home.Node().Revoke(w.T.Context(), stolen))
		home.Put(wagon, "inspected", home.Get(wagon).Context)
		if rounds := time.Since(began) / w.Config.Round; rounds > 0 {
			w.T.Errorf("a revocation and a write took %d rounds", rounds)
		}
		if len(home.Values(numbered(longOutbox-1))) > 0 {
			w.T.Error("the push had ended, so nothing was shown")
		}
	})
}

// A home's entries of an outbox are new writes, so the bound counts from the last.
func TestMembersAreLevelWithinTheBoundOfALongOutboxsLastWrite(t *testing.T) {
	t.Parallel()
	const bound, slowSync = 20, 8 * crowdedSync
	edges.Run(t, sim.Config{Members: 5, Round: 100 * time.Millisecond, LogLimit: wal.LimitMin}, func(w *edges.World) {
		home := w.Members[0]
		w.Converge()
		quarry := w.AddEdge("quarry", held, home)
		quarry.Reach()
		crew := yard{World: w}.crew(quarry.Client())
		for i := range longOutbox {
			crew.put(numbered(i), "pad replaced", "")
		}
		for _, m := range w.Members {
			m.Disk.SlowSyncs("/", slowSync)
		}
		quarry.Reach(home)
		entered := func(i int) func() bool { return func() bool { return len(home.Values(numbered(i))) > 0 } }
		w.Await("the first write", edges.SettleRounds, entered(0))
		push := w.Await("the last write", 10*bound, entered(longOutbox-1))
		level := w.Await("one clock", bound, func() bool { return w.Level(w.Members...) })
		w.T.Logf("the outbox took %.1f rounds, and the members were level %.1f later", push, level)
		if push <= bound {
			w.T.Error("the outbox did not outlast the bound, so nothing was shown")
		}
		quarry.Settle()
		w.Converge()
	})
}
