package edges_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// A busyLine is an answer that lets edits be made before each of its writes.
type busyLine struct {
	io.Writer
	meanwhile func()
}

func (l busyLine) Write(frames []byte) (int, error) {
	l.meanwhile()
	return l.Writer.Write(frames)
}

func (busyLine) Check() error { return nil }
func (busyLine) Compared()    {}

// Every batch gives one number to keys in all the pages, so a view that mixes two moments shows two numbers.
func TestEveryCommitIsOneMomentThoughPagesAreReadAtManyAndTheHubDropsASlowPull(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Memory: 64 << 20}, func(c *sim.Cluster) {
		const records, every = 6000, 100
		a, moment, calls := c.Members[0], 0, 0
		write := func(step, padding int) {
			var ops []replica.Op
			for i := 0; i < records; i += step {
				value := fmt.Appendf(nil, "%d %x%x%s", moment, rand.Uint64(), rand.Uint64(), strings.Repeat(" ", padding))
				ops = append(ops, replica.Op{Key: numbered(i), Value: value, Context: a.Get(numbered(i)).Context})
			}
			a.Write(ops...)
			moment++
		}
		write(1, 100)
		ctx, cancel := context.WithCancel(c.T.Context())
		body, pipe := io.Pipe()
		go func() {
			pipe.CloseWithError(a.Node().Parent().Pull(ctx, &token.Grant{Name: "quarry", Prefixes: held}, &wire.Pull{Prefixes: held}, busyLine{pipe, func() {
				if calls++; calls > 3 && calls%25 != 0 { // so that it catches up, and joins the hub
					return
				}
				for range 16 { // each is a small part of what the hub queues
					write(every, 1000)
					time.Sleep(100 * time.Millisecond)
					write(every, 0)
					time.Sleep(100 * time.Millisecond)
				}
				write(every, 40_000) // which makes wide records
			}}))
		}()
		defer func() {
			cancel()
			io.Copy(io.Discard, body)
		}()
		frames, err := wire.NewReader(body)
		c.Must(err)
		view, commits := map[string]causal.Record{}, 0
		for added := map[causal.Dot]bool{}; commits < 60; {
			frame, err := frames.Next()
			c.Must(err)
			changes, _ := frame.(wire.Changes)
			for _, change := range changes {
				for _, v := range change.Adds {
					if added[v.Dot] {
						c.T.Fatalf("%s came twice", v.Dot)
					}
					added[v.Dot] = true
				}
				view[change.Key] = change.Apply(view[change.Key])
			}
			if _, commit := frame.(wire.Commit); commit {
				var moments []string
				for i := 0; i < records; i += every {
					for _, v := range view[numbered(i)].Versions {
						moments = append(moments, strings.Fields(string(v.Value))[0])
					}
				}
				if commits++; len(view) != records || len(moments) != records/every || len(slices.Compact(moments)) != 1 || moments[0] == "0" {
					c.T.Fatalf("commit %d has %d records, of the moments %q", commits, len(view), moments)
				}
			}
		}
	})
}

// The hub reads the log ahead of the disk, and a pull whose queue is filling is woken before the hub has waited for a sync.
func TestAnEdgeIsSentNoEditThatItsParentCouldStillLose(t *testing.T) {
	story(t, func(y yard) {
		y.settle()
		release := y.a.Disk.HangSyncs("log")
		y.at(y.c).put(numbered(0), strings.Repeat("x", 600_000), "")
		y.Sleep(2 * time.Second)
		if y.a.Clock().Lacks(y.c.Clock()) > 0 {
			y.T.Fatal("the edit has not reached the parent")
		} else if shown := y.atQuarry().get(numbered(0)).Siblings; len(shown) > 0 {
			y.T.Error("the edge shows an edit that its parent has not synced")
		}
		release()
		y.settle()
		y.atQuarry().wantSameAs(y.at(y.c), held...)
	})
}
