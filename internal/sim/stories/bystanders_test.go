package stories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/sim"
)

// These stories are about what one member's trouble, or its large values, cost the edits of the others.

// fullRate is 100 Mbit/s.
const fullRate = 12_500_000

// A yard is a cluster on lines of fullRate, whose crews edit a few thousand records, some far more often than others.
type yard struct {
	*sim.Cluster
	dice *rand.Rand
}

func newYard(c *sim.Cluster) yard {
	for i, m := range c.Members {
		others := slices.Delete(slices.Clone(c.Members), i, i+1)
		for _, other := range others {
			c.Net.Shape(m, other, 2*time.Millisecond, fullRate)
		}
	}
	for i, m := range c.Members {
		c.Net.ShareUplink(m, slices.Delete(slices.Clone(c.Members), i, i+1), fullRate)
	}
	c.Rounds(8) // for the routes to settle
	return yard{c, rand.New(rand.NewPCG(1, 0))}
}

// A spread is the times that edits took to reach some members, by the member that made them.
type spread map[*sim.Member][]time.Duration

// p99 is over the edits of some members.
func (s spread) p99(origins ...*sim.Member) time.Duration {
	var all []time.Duration
	for _, m := range origins {
		all = append(all, s[m]...)
	}
	slices.Sort(all)
	return all[len(all)*99/100]
}

// work has every member's crews edit, beside some troubles. After a warm-up, it times the edits among the members that are timed.
func (y yard) work(warmUp, lasts time.Duration, timed []*sim.Member, troubles ...func(context.Context)) spread {
	const tick = 10 * time.Millisecond
	type sent struct {
		from *sim.Member
		dot  causal.Dot
		at   time.Time
	}
	ctx, stop := context.WithTimeout(y.T.Context(), warmUp+lasts)
	defer stop()
	var running sync.WaitGroup
	defer running.Wait()
	for _, trouble := range troubles {
		running.Go(func() { trouble(ctx) })
	}
	times, timedFrom, keys := spread{}, time.Now().Add(warmUp), rand.NewZipf(y.dice, 1.01, 10, 3000)
	for pending := []sent{}; ctx.Err() == nil || len(pending) > 0; y.Sleep(tick - sim.SyncTime) {
		if m, key := y.Members[y.dice.IntN(len(y.Members))], fmt.Sprint("wagon/", keys.Uint64()); ctx.Err() == nil {
			made := m.Write(replica.Op{Key: key, Value: []byte("checked"), Context: m.Get(key).Context})
			if slices.Contains(timed, m) && time.Now().After(timedFrom) {
				pending = append(pending, sent{m, made[0].Dot, time.Now()})
			}
		}
		pending = slices.DeleteFunc(pending, func(s sent) bool {
			if slices.ContainsFunc(timed, func(m *sim.Member) bool { return !m.Node().Delivered().Covers(s.dot) }) {
				if time.Since(s.at) > sim.ConvergeRounds*y.Config.Round {
					y.T.Fatalf("%s's edit %s has yet to spread", s.from, s.dot)
				}
				return false
			}
			times[s.from] = append(times[s.from], time.Since(s.at))
			return true
		})
	}
	return times
}

// flap cuts a member's line and mends it, over and over. It stays apart from the others that flap.
func (y yard) flap(m *sim.Member, steady []*sim.Member, after, down, up time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		for wait := after; signal.Sleep(ctx, wait); wait = up {
			y.Partition(m)
			signal.Sleep(ctx, down)
			for _, other := range steady {
				y.Net.Mend(m, other)
			}
		}
	}
}

func TestMembersThatKeepComingAndGoingHardlyDelayTheOthers(t *testing.T) {
	t.Parallel()
	// The first cut is too short to end a link, and the second is not.
	for _, down := range []time.Duration{3 * time.Second, 6 * time.Second} {
		t.Run(down.String(), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 16}, func(c *sim.Cluster) {
				const up = 3 * time.Second
				y, steady, cycle := newYard(c), c.Members[:12], down+up
				var troubles []func(context.Context)
				for i, m := range c.Members[len(steady):] {
					troubles = append(troubles, y.flap(m, steady, 2*c.Config.Round+time.Duration(i)*cycle/4, down, up))
				}
				// Each member's first two failures are what shows that it flaps.
				got := y.work(2*c.Config.Round+2*cycle, cycle, steady, troubles...).p99(steady...)
				t.Log("p99", got)
				check(c, got < 100*time.Millisecond, "the others' p99 is %v, and a lost relay costs over 600ms", got)
			})
		})
	}
}

func TestALargeValueHoldsUpOtherMembersEditsForOnlyOneCopysTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 16, Memory: 64 << 20}, func(c *sim.Cluster) {
		const photos, photoBytes, apart = 3, 1_000_000, 2 * time.Second
		const oneCopy = photoBytes * time.Second / fullRate
		y, writer := newYard(c), c.Members[0]
		before := c.Net.Total()
		got := y.work(apart/2, photos*apart, c.Members, func(context.Context) {
			for i := range photos {
				time.Sleep(apart / 2)
				writer.Put(fmt.Sprint("photo/", i), randomValue(photoBytes), causal.Context{})
				time.Sleep(apart / 2)
			}
		})
		others, copies := got.p99(c.Members[1:]...), float64(c.Net.Total()-before)/photos/photoBytes
		t.Log("p99", others, got.p99(writer), copies)
		// An edit may meet the value on each of its hops.
		check(c, others < 3*oneCopy, "the others' p99 is %v, and one copy takes %v", others, oneCopy)
		check(c, copies < 1.5*float64(len(c.Members)), "each value was sent %.1f times", copies)
		c.Converge()
	})
}

// Each writer's batch waits for the sync in progress, and then for its own.
func TestASlowDiskIsNotTakenForASlowLineByBulkWriters(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) {
		const syncTime, writers, batches, batchOps = 200 * time.Millisecond, 8, 12, 250
		slow := c.Members[0]
		settle(c)
		slow.Disk.Slow(syncTime)
		began := time.Now()
		var bulk sync.WaitGroup
		for writer := range writers {
			bulk.Go(func() {
				time.Sleep(time.Duration(writer) * syncTime / writers)
				for batch := range batches {
					ops := make([]replica.Op, batchOps)
					for i := range ops {
						ops[i] = replica.Op{Key: fmt.Sprint("bulk/", writer, "/", batch, "/", i), Value: make([]byte, 400)}
					}
					slow.Write(ops...)
				}
			})
		}
		bulk.Wait()
		syncs := float64(time.Since(began)) / float64(syncTime) / batches
		t.Log("syncs", syncs)
		check(c, syncs < 3, "a batch took the time of %.1f syncs", syncs)
	})
}
