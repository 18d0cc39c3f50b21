package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
)

// Most of the node's tests are the stories in internal/sim. These are the
// defects of journal/independent-review.md.

func TestASessionLostLongAgoDoesNotStopACutOffDepot(t *testing.T) {
	for name, prepare := range map[string]func(m *sim.Member) (lose func()){
		"emptied":  func(m *sim.Member) func() { return m.Wipe },
		"restored": func(m *sim.Member) func() { backup := m.Backup(); return func() { m.Restore(backup) } },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, ctx := c.Member("a"), c.T.Context()
				lose := prepare(a)
				a.Put("wagon/7", "x", causal.Context{})
				_, session, err := a.Node().Get(ctx, replica.Session{}, "wagon/7")
				c.Must(err)
				c.Converge()
				lose()
				a.Start()
				c.Converge()
				c.Rounds(1)

				c.Partition(a)
				a.PowerCut()
				a.Start()
				if _, _, err := a.Node().Get(ctx, session, "wagon/7"); !errors.Is(err, replica.ErrSessionLost) {
					c.T.Errorf("the old session got %v, want ErrSessionLost", err)
				}
				a.Want("wagon/7", "x")
			})
		})
	}
}

func TestARemovedMemberLosesItsTransferToo(t *testing.T) {
	for name, askerGoes := range map[string]bool{"as the asker": true, "as the sender": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2, LogLimit: 16 << 10, RepairRate: 8 << 10}, func(c *sim.Cluster) {
				sender, asker := c.Member("a"), c.Member("b")
				c.Partition(asker)
				c.Rounds(10)
				for i := range 1000 {
					value := make([]byte, 500)
					rand.Read(value)
					sender.Put(fmt.Sprint("wagon/", i), string(value), causal.Context{})
				}
				sender.ShedOwnEdits()
				c.Heal()
				c.Await("a state delta", 40, func() bool { return asker.Status().Repair.DeltaRecordsReceived > 0 })

				stays, goes := asker, sender
				if askerGoes {
					stays, goes = sender, asker
				}
				_, err := stays.Node().RemoveMember(c.T.Context(), goes.Name, true)
				c.Must(err)
				c.Rounds(2)
				before := asker.Status().Repair.DeltaRecordsReceived
				c.Rounds(100)
				if after := asker.Status().Repair.DeltaRecordsReceived; after > before {
					c.T.Errorf("%d records passed after the removal", after-before)
				}
				if stays.Node().Replica().Transfers().Incoming() != nil {
					c.T.Error("an incoming delta still waits for the removed member, and holds up trimming")
				}
			})
		})
	}
}

func TestATokenThatFilledTheDiskCanBeRevoked(t *testing.T) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, ctx := c.Member("a"), c.T.Context()
		a.Disk.SetCapacity(a.Disk.Used() + 8<<20)
		var err error
		for i := 0; err == nil; i++ {
			op := replica.Op{Key: fmt.Sprint("junk/", i), Value: make([]byte, 32<<10)}
			rand.Read(op.Value)
			_, _, err = a.Node().Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{op}})
		}
		if !errors.Is(err, replica.ErrDiskFull) {
			c.T.Fatalf("the writes ended with %v", err)
		}
		c.Must(a.Node().Revoke(ctx, "greedy"))
		c.Await("the revocation to spread", sim.ConvergeRounds, func() bool { return c.Member("b").Node().Revoked("greedy") })

		// With no room at all it would never be synced, and scans would wait for it.
		a.Disk.SetCapacity(a.Disk.Used())
		if err := a.Node().Revoke(ctx, "another"); !errors.Is(err, replica.ErrDiskFull) {
			c.T.Errorf("with no room at all, a revocation got %v", err)
		}
	})
}

// A deadProxy takes every call and passes nothing on, as a tunnel does when the
// link behind it is down. Such a call stays dead when the link returns.
type deadProxy struct{ calls atomic.Int64 }

func (p *deadProxy) Dial(context.Context, string) (net.Conn, error) {
	p.calls.Add(1)
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)
	return near, nil
}

func (p *deadProxy) Listen() (net.Listener, error) {
	return &deafListener{closed: make(chan struct{})}, nil
}

type deafListener struct {
	net.Listener
	closed chan struct{}
}

func (l *deafListener) Accept() (net.Conn, error) { <-l.closed; return nil, net.ErrClosed }
func (l *deafListener) Close() error              { close(l.closed); return nil }

func TestACallThatAProxySwallowsIsMadeAgainWellWithinTheBound(t *testing.T) {
	sim.Run(t, sim.Config{Members: 2, Round: 100 * time.Millisecond}, func(c *sim.Cluster) {
		a, proxy := c.Member("a"), &deadProxy{}
		c.Must(a.Stop())
		opts := a.Options
		opts.FS, opts.Network, opts.Logger = a.Disk.FS(), proxy, slog.New(slog.DiscardHandler)
		n, err := node.Start(opts)
		c.Must(err)
		defer n.Close()

		const rounds = sim.ConvergeRounds * 3 / 5 // the rest are for finding the gap, and closing it
		for call := range int64(5) {
			c.Await("another call", rounds, func() bool { return proxy.calls.Load() > call })
		}
	})
}

// A writer that spins keeps fake time from passing, so this would hang.
func TestALinkWithALongLingerEndsWhenItsConnectionDoes(t *testing.T) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Member("a"), c.Member("b")
		c.Must(a.Stop())
		a.Options.Linger = 100 * time.Millisecond
		a.Start()
		b.Put("wagon/7", "x", causal.Context{})
		c.Converge()
		c.Rounds(3)
		c.Must(b.Stop())
		c.Sleep(c.Config.Round / 4)
		if links := a.Status().Neighbours; links != 0 {
			c.T.Errorf("it still has %d links", links)
		}
	})
}

func TestAnotherClustersFolderIsRefused(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Member("a")
		c.Must(a.Stop())
		file, err := nodestate.Load(a.Disk.FS(), sim.DataDir)
		c.Must(err)
		if got, want := file.Get().Cluster, a.Options.Identity.Cluster(); got != want {
			c.T.Fatalf("the folder names cluster %q, want %q", got, want)
		}
		file.Change(func(s *nodestate.State) { s.Cluster = "another" })
		c.Must(file.Save())
		if a.TryStart() == nil {
			c.T.Error("it started")
		}
	})
}

func TestTheSizeOfTheRecordsIsTrueBeforeAFlush(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		const records, valueBytes = 100, 1000
		a, value := c.Member("a"), make([]byte, valueBytes)
		for i := range records {
			rand.Read(value)
			a.Put(fmt.Sprint("wagon/", i), string(value), causal.Context{})
		}
		for _, flushed := range []bool{false, true} {
			if flushed {
				c.Must(a.Stop())
				a.Start()
			}
			s := a.Status()
			if size := s.StoreBytes + s.UnflushedBytes; size < records*valueBytes || size > records*valueBytes*11/10 || flushed != (s.StoreBytes > s.UnflushedBytes) {
				c.T.Errorf("flushed=%v: %d bytes in the store and %d unflushed, for %d of values", flushed, s.StoreBytes, s.UnflushedBytes, records*valueBytes)
			}
		}
	})
}
