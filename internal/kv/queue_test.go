package kv_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func enqueue(d *Depot, from, to int) {
	var ops []kv.Op
	for i := from; i < to; i++ {
		ops = append(ops, kv.Op{Key: Numbered(i), Value: []byte("job")})
	}
	d.MustWrite(ops...)
}

// dequeue deletes a page's keys, and returns them.
func dequeue(d *Depot, q kv.Query) (keys []string) {
	page, _, err := d.Scan(d.Context(), q)
	Must(d.T, err)
	var ops []kv.Op
	for _, item := range page.Items {
		ops, keys = append(ops, kv.Op{Key: item.Key, Delete: true, Context: item.Context}), append(keys, item.Key)
	}
	if len(ops) > 0 {
		d.MustWrite(ops...)
	}
	return keys
}

// A poll allocates for each key that it steps over, so allocations count its steps.
func TestAPollDoesNotPayForWhatWasDeletedBeforeIt(t *testing.T) {
	for _, trimmed := range []bool{false, true} {
		for _, reverse := range []bool{false, true} {
			t.Run(fmt.Sprint("trimmed=", trimmed, ",reverse=", reverse), func(t *testing.T) {
				d, q := NewDepot(t, 1, Roomy, Restful), kv.Query{Prefix: "w/", Limit: 100, Reverse: reverse}
				enqueue(d, 0, 5000)
				poll := func() float64 { return testing.AllocsPerRun(3, func() { d.Scan(d.Context(), q) }) }
				first := poll()
				for i := range 45 {
					if keys := dequeue(d, q); len(keys) != 100 {
						t.Fatalf("poll %d found %d jobs", i, len(keys))
					} else if trimmed {
						d.Stabilise()
					}
				}
				if last := poll(); last > first+2000 {
					t.Errorf("a poll made %v allocations at first, and %v after 4,500 deletes", first, last)
				}
			})
		}
	}
}

func TestAListShowsWhateverComesBackAmongDeletedKeys(t *testing.T) {
	const keys = 1500
	for seed := range uint64(8) {
		dice := rand.New(rand.NewPCG(seed, 0))
		d, peer, live := NewDepot(t, 1, Roomy), NewDepot(t, 2, Roomy), map[string]bool{}
		enqueue(d, 0, keys)
		for i := range keys {
			live[Numbered(i)] = true
		}
		for step := range 120 {
			key := Numbered(dice.IntN(keys))
			q := kv.Query{Prefix: "w/", Limit: 1 + dice.IntN(200), Reverse: dice.IntN(2) == 0}
			if dice.IntN(3) == 0 {
				q.After = Numbered(dice.IntN(keys))
			}
			switch dice.IntN(12) {
			case 0, 1, 2:
				live[key] = true
				d.Put(key, "again", causal.Context{})
			case 3:
				live[key] = true
				peer.Put(key, "by a link", causal.Context{})
				d.MustDeliver(peer.LastBatch())
			case 4:
				live[key] = true
				peer.Put(key, "by a state delta", causal.Context{})
				d.Transfer(peer)
			case 5:
				d.Compact()
			default:
				for _, key := range dequeue(d, q) {
					delete(live, key)
				}
			}
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(live)), func(key string) bool { return !q.Keys().Holds(key) })
			if q.Limit = keys; q.Reverse {
				slices.Reverse(want)
			}
			if got, _ := d.ScanAll(q); !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: listed %d keys, want %d", seed, step, len(got), len(want))
			}
		}
	}
}

func TestAListShowsAWriteThatRacedOtherLists(t *testing.T) {
	d, q := NewDepot(t, 1, Roomy), kv.Query{Prefix: "w/", Limit: 1000}
	enqueue(d, 0, 1000)
	dequeue(d, q)
	var others sync.WaitGroup
	for i := range 200 {
		for range 3 {
			others.Go(func() { d.Scan(t.Context(), q) })
		}
		key := Numbered(i * 7 % 1000)
		d.Put(key, "late", causal.Context{})
		others.Wait()
		if keys := dequeue(d, q); !slices.Equal(keys, []string{key}) {
			t.Fatalf("listed %q, want %s", keys, key)
		}
	}
}
