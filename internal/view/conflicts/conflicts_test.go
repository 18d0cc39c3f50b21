package conflicts_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/view/conflicts"
)

// manyRecords is more than a page passes over, so that only the index can list their conflicts in one.
const manyRecords = kv.PageRecordsMax + 10_000

// rounds lets some pass, in each of which the depot has so many edits of other keys.
func rounds(d *Depot, n, edits int) {
	for range n {
		from := 1<<20 + int(d.Clock().Total())
		d.PutRange(from, from+edits)
		time.Sleep(d.Opts.Round)
		synctest.Wait()
	}
}

// justChecked has the index make a pass, after which it rests for a round. An idle one would see the next edit at once.
func justChecked(d *Depot) {
	rounds(d, 2, 0)
	d.Put(fmt.Sprint("other/", d.Log().Head()), "v", causal.Context{})
	synctest.Wait()
}

// wantConflicts checks the count, and that the first page is the whole list.
func wantConflicts(d *Depot, prefix string, count int, keys ...string) {
	d.T.Helper()
	page, _, err := d.Scan(d.Context(), kv.Query{Prefix: prefix, Limit: 100, ConflictsOnly: true})
	Must(d.T, err)
	var got []string
	for _, item := range page.Items {
		got = append(got, item.Key)
	}
	if !slices.Equal(got, keys) || page.Next != "" || d.Conflicts().Count() != int64(count) {
		d.T.Fatalf("it counts %d, and lists %q and then %q; want %d and %q", d.Conflicts().Count(), got, page.Next, count, keys)
	}
}

func wantExact(d *Depot, exact bool) {
	d.T.Helper()
	if lag := d.Conflicts().Lag(); (lag == 0) != exact {
		d.T.Fatalf("the index lags by %v", lag)
	}
}

func TestTheFirstPageHasEveryConflictOfALargeStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, last := NewDepot(t, 1, Roomy), Numbered(manyRecords-1)
		d.PutRange(0, manyRecords)
		rounds(d, 3, 0)
		wantConflicts(d, "", 0)

		justChecked(d)
		d.Put(last, "another", causal.Context{})
		wantConflicts(d, "", 0, last) // listed before it is counted
		rounds(d, 2, 0)
		wantConflicts(d, "w/05", 1, last)
		wantConflicts(d, "w/04", 1)

		d = d.Crash()
		rounds(d, 3, 0)
		wantExact(d, true)
		wantConflicts(d, "", 1, last)
		Must(t, d.Store().Flush(d.Context()))
		d = d.Crash()
		synctest.Wait()
		wantExact(d, true) // with no sweep
		wantConflicts(d, "", 1, last)

		justChecked(d)
		d.Put(last, "resolved", d.MustGet(last).Context)
		wantConflicts(d, "", 1) // and gone before it is uncounted
		rounds(d, 2, 0)
		wantConflicts(d, "", 0)
	})
}

func TestALongListOfConflictsIsPagedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const conflicts = 2*conflicts.CandidatesMax + 1
		d := NewDepot(t, 1)
		d.PutRange(0, conflicts)
		d.PutRange(0, conflicts) // more than the suspects have room for
		rounds(d, 4, 0)
		wantExact(d, true)
		listed := 0
		for q, more := (kv.Query{Limit: 10_000, ConflictsOnly: true}), true; more; more = q.After != "" {
			page, _, err := d.Scan(d.Context(), q)
			Must(t, err)
			listed, q.After = listed+len(page.Items), page.Next
		}
		if count := d.Conflicts().Count(); listed != conflicts || count != conflicts {
			t.Errorf("of %d conflicts it lists %d, and counts %d", conflicts, listed, count)
		}
		forwards, _ := d.ScanAll(kv.Query{Limit: 10_000, ConflictsOnly: true})
		backwards, _ := d.ScanAll(kv.Query{Limit: 10_000, ConflictsOnly: true, Reverse: true})
		if slices.Reverse(backwards); !slices.Equal(backwards, forwards) {
			t.Errorf("the %d conflicts that it lists backwards are not the %d that it lists forwards", len(backwards), len(forwards))
		}
	})
}

func TestADocumentWhosePatchesAgreeIsNotListedWhileItIsSuspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		justChecked(d)
		d.MustWrite(kv.Op{Key: WorldDocument, Value: []byte(`{"a":1}`)})
		d.MustWrite(kv.Op{Key: WorldDocument, Value: []byte(`{"b":1}`)})
		wantConflicts(d, document.Prefix, 0)
	})
}

// Leeds has not noticed that it is behind, but nearly all that it is sent is late.
func TestADepotThatLagsFlagsItsEdits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, york, leeds, hull := NewDepot(t, 1, Roomy), NewDepot(t, 2), NewDepot(t, 3), NewDepot(t, 4)
		rounds(d, 5, 100)
		york.Put(Wagon, "v", causal.Context{})
		hull.PutRange(0, 100)
		d.Replay(york)
		rounds(d, 10, 100)
		leeds.Replay(hull)
		synctest.Wait()
		leeds.Put(Wagon, "v", causal.Context{})
		d.Replay(leeds)
		rounds(d, 2, 100)
		wantConflicts(d, "", 1, Wagon)
	})
}

func TestAFloodOfLateEditsIsSweptUpAtOnceAndAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 5000 // more than the suspects have room for
		d, york, leeds := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
		york.PutRange(0, flood)
		york.PutRange(flood-1, flood)
		for _, peer := range []*Depot{leeds, NewDepot(t, 4)} { // a conflict that is left to a routine sweep
			rounds(d, 10, 10)
			peer.Put(Wagon, "v", causal.Context{})
			d.Replay(peer)
		}
		rounds(d, 2, 10)
		d.Replay(york)
		rounds(d, 4, 10)
		wantConflicts(d, "w/", 1, Numbered(flood-1))
	})
}

// Leeds lacks York's edit and does not know it, and both reach this replica promptly, so nothing points to their conflict.
func TestASweepFindsTheConflictThatNothingSuggests(t *testing.T) {
	for name, wait := range map[string]func(*Depot) *Depot{
		"still busy": func(d *Depot) *Depot { rounds(d, conflicts.RoutineRounds+1, 10); return d },
		"quiet":      func(d *Depot) *Depot { rounds(d, 3, 0); return d },
		"restarted": func(d *Depot) *Depot {
			Must(d.T, d.Store().Flush(d.Context()))
			d = d.Crash()
			rounds(d, 3, 0)
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, york, leeds := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
				for _, peer := range []*Depot{york, leeds} {
					rounds(d, 10, 10)
					peer.Put(Wagon, "v", causal.Context{})
					d.Replay(peer)
				}
				rounds(d, conflicts.CheckpointRounds+1, 10)
				if wantExact(d, false); d.Conflicts().Count() != 0 {
					t.Fatal("it was found too soon to test the sweep")
				}
				wantConflicts(wait(d), "", 1, Wagon)
			})
		})
	}
}

func TestAStateDeltaBringsConflictsAndResolvesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		peer.PutRange(0, 1)
		peer.PutRange(0, 2)
		rounds(d, 3, 0)
		d.Transfer(peer)
		rounds(d, 2, 0)
		wantConflicts(d, "", 1, Numbered(0))

		peer.Delete(Numbered(0))
		peer.PutRange(1, 2)
		d.Transfer(peer)
		rounds(d, 2, 0)
		wantConflicts(d, "", 1, Numbered(1))
	})
}

// The sweep that follows an install cannot have run, since no time passes.
func TestAStateDeltasConflictsAreListedAsSoonAsItIsInstalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		peer.Put("at the sender", "x", causal.Context{})
		peer.Put("at the sender", "y", causal.Context{})
		peer.Put("between them", "x", causal.Context{})
		peer.Put("none", "x", causal.Context{})
		peer.Patch(`{"a":1}`, causal.Context{})
		d.Put("between them", "y", causal.Context{})
		d.Patch(`{"b":1}`, causal.Context{})
		rounds(peer, 3, 0)
		justChecked(d)
		d.Transfer(peer)
		var listed []string
		Must(t, d.Store().Conflicts().Each(store.Range{}, func(key string) bool {
			listed = append(listed, key)
			return true
		}))
		if want := []string{"at the sender", "between them"}; !slices.Equal(listed, want) {
			t.Errorf("it lists %q, want %q", listed, want)
		}
		rounds(d, 3, 0)
		wantConflicts(d, "", 2, "at the sender", "between them")
	})
}

// The index only says where to look. This document has several patches still, but they no longer disagree.
func TestAPageLeavesOutADocumentWhoseConflictHasJustBeenResolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, other := NewDepot(t, 1), NewDepot(t, 2)
		d.Patch(`{"a":1,"b":1}`, causal.Context{})
		other.Patch(`{"a":2,"c":1}`, causal.Context{})
		d.Replay(other)
		justChecked(d)
		wantConflicts(d, document.Prefix, 1, WorldDocument)
		d.Patch(`{"a":3}`, d.MustGet(WorldDocument).Context)
		page, _, err := d.Scan(d.Context(), kv.Query{Prefix: document.Prefix, Limit: 10, ConflictsOnly: true})
		if Must(t, err); len(page.Items) > 0 {
			t.Errorf("it lists %s", page.Items[0].Document.JSON)
		}
	})
}

// A busy replica reads few of the records that change, and its next sweep is minutes away.
func TestABusyReplicaFindsTheUsualConflictsWithoutASweep(t *testing.T) {
	for name, key := range map[string]string{"value": Wagon, "document": WorldDocument} {
		set := func(d *Depot, value int, seen causal.Context) {
			d.MustWrite(kv.Op{Key: key, Value: fmt.Appendf(nil, `{"a":%d}`, value), Context: seen})
		}
		for cause, edit := range map[string]func(york, leeds *Depot, send func(*Depot), wait func(int)){
			"two at once": func(york, leeds *Depot, send func(*Depot), wait func(int)) {
				set(york, 1, causal.Context{})
				set(leeds, 2, causal.Context{})
			},
			"an old context": func(york, leeds *Depot, send func(*Depot), wait func(int)) {
				set(york, 1, causal.Context{})
				send(york)
				wait(10)
				set(york, 2, causal.Context{})
			},
			"a returning depot's edit, still spreading": func(york, leeds *Depot, send func(*Depot), wait func(int)) {
				set(york, 1, causal.Context{})
				wait(10)
				send(york)
				wait(20)
				set(leeds, 2, causal.Context{})
			},
			"a returning depot": func(york, leeds *Depot, send func(*Depot), wait func(int)) {
				set(york, 1, causal.Context{})
				wait(10)
				set(leeds, 2, causal.Context{})
				send(leeds)
				wait(10)
			},
		} {
			t.Run(name+"/"+cause, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					d, york, leeds := NewDepot(t, 1, Roomy), NewDepot(t, 2), NewDepot(t, 3)
					wait := func(n int) { rounds(d, n, 100) }
					wait(5)
					edit(york, leeds, func(from *Depot) { d.Replay(from) }, wait)
					d.Replay(york)
					d.Replay(leeds)
					wait(10)
					prefix := key[:len(document.Prefix)]
					wantConflicts(d, prefix, 1, key)

					york.Replay(leeds)
					set(york, 3, york.MustGet(key).Context)
					d.Replay(york)
					wait(2)
					wantConflicts(d, prefix, 0)
				})
			})
		}
	}
}
