package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// manyRecords is more than a page passes over, so that only the index can list their conflicts in one.
const manyRecords = pageRecordsMax + 10_000

func roomy(o *Options) { o.Memory, o.LogLimit = 64<<20, 64<<20 }

func numbered(i int) string { return fmt.Sprintf("w/%06d", i) }

// putRange writes some numbered keys with no context.
func (d *depot) putRange(from, to int) {
	d.t.Helper()
	for ; from < to; from += 1000 {
		var ops []Op
		for i := from; i < min(from+1000, to); i++ {
			ops = append(ops, Op{Key: numbered(i), Value: []byte("v")})
		}
		d.write(ops...)
	}
}

// rounds lets some pass, in each of which the depot has so many edits of other keys.
func (d *depot) rounds(n, edits int) {
	for range n {
		from := 1<<20 + int(d.Clock().Total())
		d.putRange(from, from+edits)
		time.Sleep(d.opts.Round)
		synctest.Wait()
	}
}

// justChecked has the index make a pass, after which it rests for a round. An idle one would see the next edit at once.
func (d *depot) justChecked() {
	d.rounds(2, 0)
	d.put(fmt.Sprint("other/", d.log.Head()), "v", causal.Context{})
	synctest.Wait()
}

// wantConflicts checks the count, and that the first page is the whole list.
func (d *depot) wantConflicts(prefix string, count int, keys ...string) {
	d.t.Helper()
	page, _, err := d.Scan(d.ctx, Query{Prefix: prefix, Limit: 100, ConflictsOnly: true})
	must(d.t, err)
	var got []string
	for _, item := range page.Items {
		got = append(got, item.Key)
	}
	if !slices.Equal(got, keys) || page.Next != "" || d.Conflicts().Count() != int64(count) {
		d.t.Fatalf("it counts %d, and lists %q and then %q; want %d and %q", d.Conflicts().Count(), got, page.Next, count, keys)
	}
}

func (d *depot) wantExact(exact bool) {
	d.t.Helper()
	if lag := d.Conflicts().Lag(); (lag == 0) != exact {
		d.t.Fatalf("the index lags by %v", lag)
	}
}

func TestTheFirstPageHasEveryConflictOfALargeStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, last := newDepot(t, 1, roomy), numbered(manyRecords-1)
		d.putRange(0, manyRecords)
		d.rounds(3, 0)
		d.wantConflicts("", 0)

		d.justChecked()
		d.put(last, "another", causal.Context{})
		d.wantConflicts("", 0, last) // listed before it is counted
		d.rounds(2, 0)
		d.wantConflicts("w/05", 1, last)
		d.wantConflicts("w/04", 1)

		d = d.crash()
		d.rounds(3, 0)
		d.wantExact(true)
		d.wantConflicts("", 1, last)
		must(t, d.store.Flush(d.ctx))
		d = d.crash()
		synctest.Wait()
		d.wantExact(true) // with no sweep
		d.wantConflicts("", 1, last)

		d.justChecked()
		d.put(last, "resolved", d.get(last).Context)
		d.wantConflicts("", 1) // and gone before it is uncounted
		d.rounds(2, 0)
		d.wantConflicts("", 0)
	})
}

func TestALongListOfConflictsIsPagedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const conflicts = 2*candidatesMax + 1
		d := newDepot(t, 1)
		d.putRange(0, conflicts)
		d.putRange(0, conflicts) // more than the suspects have room for
		d.rounds(4, 0)
		d.wantExact(true)
		listed := 0
		for q, more := (Query{Limit: 10_000, ConflictsOnly: true}), true; more; more = q.After != "" {
			page, _, err := d.Scan(d.ctx, q)
			must(t, err)
			listed, q.After = listed+len(page.Items), page.Next
		}
		if count := d.Conflicts().Count(); listed != conflicts || count != conflicts {
			t.Errorf("of %d conflicts it lists %d, and counts %d", conflicts, listed, count)
		}
	})
}

func TestADocumentWhosePatchesAgreeIsNotListedWhileItIsSuspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		d.justChecked()
		d.write(Op{Key: worldDocument, Value: []byte(`{"a":1}`)})
		d.write(Op{Key: worldDocument, Value: []byte(`{"b":1}`)})
		d.wantConflicts(document.Prefix, 0)
	})
}

// Leeds has not noticed that it is behind, but nearly all that it is sent is late.
func TestADepotThatLagsFlagsItsEdits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, york, leeds, hull := newDepot(t, 1, roomy), newDepot(t, 2), newDepot(t, 3), newDepot(t, 4)
		d.rounds(5, 100)
		york.put(wagon, "v", causal.Context{})
		hull.putRange(0, 100)
		d.replay(york)
		d.rounds(10, 100)
		leeds.replay(hull)
		synctest.Wait()
		leeds.put(wagon, "v", causal.Context{})
		d.replay(leeds)
		d.rounds(2, 100)
		d.wantConflicts("", 1, wagon)
	})
}

func TestAFloodOfLateEditsIsSweptUpAtOnceAndAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 5000 // more than the suspects have room for
		d, york, leeds := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		york.putRange(0, flood)
		york.putRange(flood-1, flood)
		for _, peer := range []*depot{leeds, newDepot(t, 4)} { // a conflict that is left to a routine sweep
			d.rounds(10, 10)
			peer.put(wagon, "v", causal.Context{})
			d.replay(peer)
		}
		d.rounds(2, 10)
		d.replay(york)
		d.rounds(4, 10)
		d.wantConflicts("w/", 1, numbered(flood-1))
	})
}

func TestOnlyRestlessKeysAreLeftWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s suspects
		s.init(4 << 20)
		round := func(all bool, want []string, suspected ...string) {
			t.Helper()
			for i := range 2 * s.calm {
				s.notice(&causal.Edit{Key: fmt.Sprint(time.Now(), i)}, time.Now().UnixMilli())
			}
			for _, key := range suspected {
				s.notice(&causal.Edit{Key: key, Contested: true}, time.Now().UnixMilli())
			}
			time.Sleep(time.Second)
			got := slices.DeleteFunc(s.take(time.Second, all).keys, func(key string) bool { return key != "hot" && key != "cold" })
			if !slices.Equal(got, want) {
				t.Fatalf("it takes %q, want %q", got, want)
			}
		}
		round(false, []string{"cold"}, "hot", "hot", "cold")
		round(false, nil, "hot")
		round(true, []string{"hot"}, "hot")
		round(false, nil, "hot", "hot")
		round(false, []string{"hot"})
	})
}

// Leeds lacks York's edit and does not know it, and both reach this replica promptly, so nothing points to their conflict.
func TestASweepFindsTheConflictThatNothingSuggests(t *testing.T) {
	for name, wait := range map[string]func(*depot) *depot{
		"still busy": func(d *depot) *depot { d.rounds(routineRounds+1, 10); return d },
		"quiet":      func(d *depot) *depot { d.rounds(3, 0); return d },
		"restarted": func(d *depot) *depot {
			must(d.t, d.store.Flush(d.ctx))
			d = d.crash()
			d.rounds(3, 0)
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, york, leeds := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
				for _, peer := range []*depot{york, leeds} {
					d.rounds(10, 10)
					peer.put(wagon, "v", causal.Context{})
					d.replay(peer)
				}
				d.rounds(checkpointRounds+1, 10)
				if d.wantExact(false); d.Conflicts().Count() != 0 {
					t.Fatal("it was found too soon to test the sweep")
				}
				wait(d).wantConflicts("", 1, wagon)
			})
		})
	}
}

func TestAStateDeltaBringsConflictsAndResolvesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := newDepot(t, 1), newDepot(t, 2)
		peer.putRange(0, 1)
		peer.putRange(0, 2)
		d.rounds(3, 0)
		d.transfer(peer)
		d.rounds(2, 0)
		d.wantConflicts("", 1, numbered(0))

		peer.delete(numbered(0))
		peer.putRange(1, 2)
		d.transfer(peer)
		d.rounds(2, 0)
		d.wantConflicts("", 1, numbered(1))
	})
}

// BenchmarkNotice measures all that the index adds to applying an edit, at a busy replica with 1 GiB.
func BenchmarkNotice(b *testing.B) {
	var s suspects
	s.init(1 << 30)
	edits := make([]causal.Edit, 1<<20)
	for i := range edits {
		record := rand.IntN(40_000_000)
		if i%10 == 0 {
			record %= 1000
		}
		edits[i].Key = fmt.Sprintf("wagon/%08d/part/0003", record)
	}
	const perSecond = 25_000
	made := time.Now().UnixMilli()
	for i := 0; b.Loop(); i++ {
		if s.notice(&edits[i%len(edits)], made+int64(i)*1000/perSecond); i%perSecond == 0 {
			s.take(time.Second, true)
		}
	}
}

// The index only says where to look. This document has several patches still, but they no longer disagree.
func TestAPageLeavesOutADocumentWhoseConflictHasJustBeenResolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, other := newDepot(t, 1), newDepot(t, 2)
		d.patch(`{"a":1,"b":1}`, causal.Context{})
		other.patch(`{"a":2,"c":1}`, causal.Context{})
		d.replay(other)
		d.justChecked()
		d.wantConflicts(document.Prefix, 1, worldDocument)
		d.patch(`{"a":3}`, d.get(worldDocument).Context)
		page, _, err := d.Scan(d.ctx, Query{Prefix: document.Prefix, Limit: 10, ConflictsOnly: true})
		if must(t, err); len(page.Items) > 0 {
			t.Errorf("it lists %s", page.Items[0].Document.JSON)
		}
	})
}

// A busy replica reads few of the records that change, and its next sweep is minutes away.
func TestABusyReplicaFindsTheUsualConflictsWithoutASweep(t *testing.T) {
	for name, key := range map[string]string{"value": wagon, "document": worldDocument} {
		set := func(d *depot, value int, seen causal.Context) {
			d.write(Op{Key: key, Value: fmt.Appendf(nil, `{"a":%d}`, value), Context: seen})
		}
		for cause, edit := range map[string]func(york, leeds *depot, send func(*depot), wait func(int)){
			"two at once": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				set(leeds, 2, causal.Context{})
			},
			"an old context": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				send(york)
				wait(10)
				set(york, 2, causal.Context{})
			},
			"a returning depot's edit, still spreading": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				wait(10)
				send(york)
				wait(20)
				set(leeds, 2, causal.Context{})
			},
			"a returning depot": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				wait(10)
				set(leeds, 2, causal.Context{})
				send(leeds)
				wait(10)
			},
		} {
			t.Run(name+"/"+cause, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					d, york, leeds := newDepot(t, 1, roomy), newDepot(t, 2), newDepot(t, 3)
					wait := func(rounds int) { d.rounds(rounds, 100) }
					wait(5)
					edit(york, leeds, func(from *depot) { d.replay(from) }, wait)
					d.replay(york)
					d.replay(leeds)
					wait(10)
					prefix := key[:len(document.Prefix)]
					d.wantConflicts(prefix, 1, key)

					york.replay(leeds)
					set(york, 3, york.get(key).Context)
					d.replay(york)
					wait(2)
					d.wantConflicts(prefix, 0)
				})
			})
		}
	}
}
