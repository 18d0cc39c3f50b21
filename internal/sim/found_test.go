package sim_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

// Each test here is a bug that a random schedule found: see
// journal/simulate-whole-clusters.md.

// holdUpFlushes starts a write whose sync takes a minute. No flush of the store
// can end before that does.
func holdUpFlushes(c *sim.Cluster, m *sim.Member) (wait func()) {
	var writer sync.WaitGroup
	n := m.Node()
	m.Disk.Slow(time.Minute)
	writer.Go(func() {
		_, _, _ = n.Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: "wagon/7"}}})
	})
	c.Sleep(time.Millisecond)
	m.Disk.Slow(sim.SyncTime)
	return writer.Wait
}

func giveUpOnABackup(c *sim.Cluster, m *sim.Member) {
	ctx, cancel := context.WithTimeout(c.T.Context(), time.Second)
	defer cancel()
	if m.Node().Backup(ctx, io.Discard) == nil {
		c.T.Fatal("a backup did not wait for the log")
	}
}

// A flush that spins keeps fake time from passing, so this would hang.
func TestAFlushRestsWhileTheNodeStops(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Member("a")
		defer holdUpFlushes(c, a)()
		giveUpOnABackup(c, a)
		c.Must(a.Stop())
	})
}

func TestSnapshotsThatWaitForASlowDiskDoNotStallTheStore(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Member("a")
		defer holdUpFlushes(c, a)()
		for range 30 {
			giveUpOnABackup(c, a)
		}
	})
}

func TestAPowerCutWhileTheStoreChangesManifestDamagesNothing(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Member("a")
		a.Put("wagon/7", "pad replaced", causal.Context{})
		for range 50 {
			a.PowerCut()
			renamed := false // the cut comes before the folder is synced
			a.Disk.CutPowerAt(func(op sim.Op) bool {
				renamed = renamed || sim.On("rename", "MANIFEST")(op)
				return renamed && op.Kind == "sync"
			}, 50)
			if a.Start(); a.Up() {
				c.T.Fatal("the store did not change its manifest at this start")
			}
			a.Start()
			a.Want("wagon/7", "pad replaced")
		}
	})
}

func TestAStoreThatCannotFlushRefusesWritesAndLetsTheNodeStop(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1, Memory: 1 << 20}, func(c *sim.Cluster) {
		a := c.Member("a")
		defer holdUpFlushes(c, a)()
		request := replica.Request{Ops: []replica.Op{{Key: "scan/7", Value: make([]byte, 100<<10)}}}
		_, _ = rand.Read(request.Ops[0].Value) // or it would be stored in a few bytes
		err := replica.ErrOutcomeUnknown
		for i := 0; i < 15 && errors.Is(err, replica.ErrOutcomeUnknown); i++ {
			ctx, cancel := context.WithTimeout(c.T.Context(), time.Second)
			_, _, err = a.Node().Write(ctx, replica.Session{}, request)
			cancel()
		}
		if !errors.Is(err, replica.ErrOverloaded) {
			c.T.Fatalf("a write to a store that is full of unflushed edits got %v, want ErrOverloaded", err)
		}
		c.Must(a.Stop())
	})
}

func TestACallUnderWayWhenAMemberIsRemovedMakesNoLink(t *testing.T) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Member("a"), c.Member("b")
		c.Partition(a)
		c.Must(a.Stop())
		a.Start() // and calls b, which cannot hear yet
		_, err := a.Node().RemoveMember(c.T.Context(), b.Name, true)
		c.Must(err)
		c.Sleep(c.Config.Round * 9 / 10)
		c.Net.Mend(a, b)
		c.Rounds(10)
		if links := a.Status().Neighbours; links > 0 {
			c.T.Fatalf("a has %d links, and no peer but one that it has removed", links)
		}
	})
}

func TestAnAuthorThatCannotFinishItsResyncHoldsUpNobodyElse(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3, LogLimit: wal.LimitMin}, func(c *sim.Cluster) {
		a, author, other := c.Member("a"), c.Member("b"), c.Member("c")
		c.Partition(a)
		for i := range 2000 { // more than a log holds, on disk or in memory
			author.Put(fmt.Sprint("wagon/", i), rand.Text(), causal.Context{})
		}
		c.Converge(author, other)
		c.Partition(author)
		author.Wipe()
		author.Start()
		author.Disk.SetCapacity(author.Disk.Used())
		c.Net.Mend(a, author)
		c.Rounds(5)
		c.Heal()
		c.Converge(a, other)
	})
}

func TestAStartThatFailsLeavesNoCompactionRunning(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Member("a")
		for a.Up() { // each start flushes two tables, until they are due to be compacted
			c.Must(a.Stop())
			a.Disk.Mend()
			a.Disk.CutPowerAt(sim.Nth(3, sim.On("create", ".sst")), 0)
			a.Start()
			c.Sleep(time.Millisecond)
		}
		for range 20 {
			a.Disk.FailAt(sim.On("rename", "MANIFEST"))
			if a.TryStart() == nil {
				c.T.Fatal("the start did not fail")
			}
			c.Sleep(time.Millisecond)
		}
		a.Start()
	})
}
