package store_test

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

var (
	absenceRecords = flag.Int("absence-records", 50_000, "records at the start of TestAnAbsenceCosts")
	absenceEdits   = flag.Int("absence-edits", 30, "edits for each of those records")
)

// A mix says what the edits of an absence do.
type mix int

const (
	// updatesOnly replaces values.
	updatesOnly mix = iota
	// standardMix is the lab's. One edit in 20 adds a key, and one deletes one of the first keys, which its next update brings back.
	standardMix
	// turnover has as many deletes and new keys, but no deleted key is written again. The count of live records stays the same.
	turnover
)

func TestAnAbsenceCostsARunningStoreLittleUnderUpdates(t *testing.T) { compareAbsence(t, updatesOnly) }

func TestAnAbsenceCostsARunningStoreLittleUnderTheStandardMix(t *testing.T) {
	compareAbsence(t, standardMix)
}

func TestAnAbsenceCostsARunningStoreLittleUnderTurnover(t *testing.T) { compareAbsence(t, turnover) }

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
}

// compareAbsence gives the same edits to two stores, one with all members present and one with a member away,
// and compares their greatest sizes. Neither store is told to compact until those have been taken.
func compareAbsence(t *testing.T, m mix) {
	const ratioMax, tombstoneBytesMax = 1.6, 50 // D57
	skipIfShort(t)
	t.Parallel()
	var present, away footprint
	synctest.Test(t, func(t *testing.T) { present = runMix(t, m, true) })
	synctest.Test(t, func(t *testing.T) { away = runMix(t, m, false) })
	t.Logf("all present: %+v", present)
	t.Logf("one away: %+v", away)
	if m == turnover { // the other mixes leave few deleted keys, and get no allowance for them
		away.peakBytes -= (tombstoneBytesMax*away.tombstones + 2*away.deletedKeyBytes) / *absenceRecords
	}
	ratio := float64(away.peakBytes) / float64(present.peakBytes)
	if t.Logf("at its peak the store is %.2f times as large, and compacted %.2f times", ratio, float64(away.compactedBytes)/float64(present.compactedBytes)); ratio > ratioMax {
		t.Errorf("an absence makes the store %.2f times as large, want at most %.1f", ratio, ratioMax)
	}
}

// A footprint is what a store has come to. Its sizes are for each of the first records, and deletedKeyBytes is for all the deletes.
type footprint struct{ peakBytes, compactedBytes, liveRecords, tombstones, deletedKeyBytes int }

// A ledger makes the edits of a mix, as the engine would apply them, and knows each key's latest.
type ledger struct {
	*fleet
	mix     mix
	present bool
	slots   []slot         // those beyond the catalog's records are never edited
	queued  []store.Queued // since the last trim
	created map[records.Key]bool

	deletedKeyBytes int
}

type slot struct {
	key     records.Key
	writer  serial // zero until the key is written
	deleted bool
}

func runMix(t *testing.T, m mix, present bool) (size footprint) {
	const frameEdits = 2000 // with all present, each frame is stable before the next
	count := *absenceRecords
	s, err := store.Open(store.Options{FS: vfs.Default, Dir: t.TempDir(), Memory: *steadyMemory * int64(count)})
	check(t, err)
	defer s.Close()
	s.HashHistory.Keep([]causal.MemberID{}) // it is the same in both stores, and would flatter the ratio
	l := ledger{fleet: newFleet(count, false), mix: m, present: present, slots: make([]slot, count), created: map[records.Key]bool{}}
	for done := 0; done < count*(1+*absenceEdits); {
		time.Sleep(frameEdits * time.Second / fleetRate)
		for eased, stalled := s.WriteStall(); stalled; eased, stalled = s.WriteStall() {
			<-eased
		}
		b, filling := s.NewBatch(), done < count
		for end := done + frameEdits; done < end; done = int(l.next) {
			if done < count {
				l.slots[done].key = l.catalog.Key(done)
				l.write(b, &l.slots[done], false)
			} else {
				l.step(b)
			}
		}
		if b.Commit(uint64(l.next)); present || filling {
			l.trim(s)
		}
		size.peakBytes = max(size.peakBytes, int(s.Size())/count)
	}
	check(t, s.Compact(t.Context()))
	size.compactedBytes, size.liveRecords = int(s.Size())/count, l.audit(t, s)
	size.deletedKeyBytes = l.deletedKeyBytes
	size.tombstones, _, _, err = s.CountQueue("", 1<<30, func() {})
	check(t, err)
	return size
}

// step makes the next edit, or a delete and a creation, which are each a twentieth of the edits.
func (l *ledger) step(b *store.Batch) {
	const updatesPerPair = 18
	i := l.random.IntN(l.catalog.Records)
	if l.mix == updatesOnly || l.random.IntN(updatesPerPair+1) > 0 {
		l.write(b, &l.slots[i], false)
		return
	}
	l.write(b, &l.slots[i], !l.slots[i].deleted)
	if l.mix == standardMix {
		i, l.slots = len(l.slots), append(l.slots, slot{})
	}
	l.slots[i] = slot{key: l.unusedKey()}
	l.write(b, &l.slots[i], false)
}

func (l *ledger) unusedKey() records.Key {
	for {
		if key := l.catalog.NewKey(l.random.IntN(l.catalog.Records), l.random.Uint64()); !l.created[key] {
			l.created[key] = true
			return key
		}
	}
}

func (l *ledger) write(b *store.Batch, at *slot, deletes bool) {
	l.next++
	key, v := at.key.String(), l.version(l.next)
	if deletes {
		v.Value, v.Tombstone = nil, true
		l.deletedKeyBytes += len(key)
		if b.Enqueue(v.Dot, key); l.present {
			l.queued = append(l.queued, store.Queued{Dot: v.Dot, Key: key})
		}
	}
	c := causal.Change{Adds: []causal.Version{v}}
	if at.writer > 0 {
		old := l.version(at.writer)
		if c.Removes, c.Gone = []causal.Dot{old.Dot}, []causal.Dropped{{Dot: old.Dot, Stamp: old.Time}}; at.deleted {
			b.Dequeue(old.Dot)
		}
	}
	b.Change(key, c)
	b.RaiseClock(causal.Head{Dot: v.Dot, Digest: 1}, 1, causal.Life{Last: v.Time})
	at.writer, at.deleted = l.next, deletes
}

// trim makes every edit stable, and drops the tombstones as the collector does.
func (l *ledger) trim(s *store.Store) {
	b := s.NewBatch()
	b.RaiseWatermark(s.Progress().Clock)
	for _, q := range l.queued {
		b.Change(q.Key, causal.Change{})
		b.Dequeue(q.Dot)
	}
	b.Commit(0)
	l.queued = l.queued[:0]
}

// audit checks the value of every live record, and counts them.
func (l *ledger) audit(t *testing.T, s *store.Store) (live int) {
	for _, at := range l.slots {
		r, err := s.Get(at.key.String())
		check(t, err)
		got, want := r.Siblings(), l.version(at.writer)
		if at.deleted && len(got) == 0 {
			continue
		} else if at.deleted || len(got) != 1 || got[0].Dot != want.Dot || string(got[0].Value) != string(want.Value) {
			t.Fatalf("%s has %v, want %+v", at.key, got, at)
		}
		live++
	}
	return live
}
