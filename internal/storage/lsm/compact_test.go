package lsm

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// faults are the two ways in which a table's first block is lost.
var faults = map[string]func(*marginal, *file){
	"a sector fails": func(m *marginal, f *file) { m.failBlock(f, 0) },
	"a byte changes": func(m *marginal, f *file) {
		table, err := m.files.OpenReadWrite(m.opts.path(tableName(f.id)))
		must(m.t, err)
		_, err = table.WriteAt([]byte("spoilt"), 8)
		must(m.t, errors.Join(err, table.Close()))
	},
}

// moments name the files that a compaction syncs once it has read its blocks.
var moments = map[string]string{"during the merge": disk.TableSuffix, "during the install": manifestNames[0]}

// amidACompaction runs a story for each fault and moment. The compaction stays there until the story has ended, or waits for it.
func amidACompaction(t *testing.T, local bool, story func(m *marginal, fault func())) {
	for how, fault := range faults {
		for when, synced := range moments {
			t.Run(how+" "+when, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m := newMarginal(t, 1)
					m.local = local
					m.restart()
					f := m.fill()
					m.pause.Store(new(func(op errorfs.Op) {
						if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, synced) {
							m.pause.Store(nil)
							time.Sleep(time.Hour)
						}
					}))
					compacted := make(chan error, 1)
					go func() { compacted <- m.Compact(t.Context()) }()
					if time.Sleep(time.Minute); m.pause.Load() != nil || len(compacted) > 0 {
						t.Fatal("the compaction has not paused")
					}
					story(m, func() { fault(m, f) })
					must(t, <-compacted)
					time.Sleep(time.Minute) // for any other
					m.wantAllBack()
				})
			})
		}
	}
}

// removals returns what deletes the keys that can be seen below one.
func (m *marginal) removals(end int) (entries []sstable.Entry, err error) {
	w := m.Walk()
	w.Lenient = true
	for w.Seek(key(0), key(end)); w.Valid(); w.Next() {
		entries = append(entries, sstable.Entry{Key: bytes.Clone(w.Key()), Whole: true})
	}
	return entries, w.Close()
}

// doubtAll makes a hole of the caller's over the keys that fill has changed.
func (m *marginal) doubtAll() {
	m.AddHole(Range{key(0), key(900)}, nil)
}

func TestAMendIsNotUndoneByACompactionThatReadABlockBeforeItWasLost(t *testing.T) {
	amidACompaction(t, true, func(m *marginal, fault func()) {
		m.doubtAll()
		fault()
		for known := m.Holes(); len(known) > 0; known = m.Holes() {
			entries, err := m.removals(900)
			if err == nil {
				err = m.Mend(Range{key(0), key(900)}, entries, known)
			}
			if !errors.Is(err, ErrMoreDamage) {
				must(m.t, err)
			}
		}
		clear(m.want)
	})
}

func TestDamageThatAScrubHasMetIsAHoleOrGone(t *testing.T) {
	amidACompaction(t, false, func(m *marginal, fault func()) {
		fault()
		_, err := m.Scrub(&Scrub{LastTable: m.lastID.Load()}, 1<<30)
		must(m.t, err)
		entries, err := m.removals(900)
		if must(m.t, err); len(entries) < len(m.want) && len(m.Holes()) == 0 {
			m.t.Errorf("a walk has found %d keys of %d, and there is no hole", len(entries), len(m.want))
		}
		m.mend()
	})
}

func TestALenientWalkFailsAtABlockThatHasBeenCompactedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f, w := m.fill(), m.Walk()
		w.Lenient = true
		must(t, m.Compact(t.Context()))
		m.failBlock(f, 1)
		for w.Seek(key(0), nil); w.Valid(); w.Next() {
		}
		if err := w.Close(); !errors.Is(err, disk.ErrReadsFail) || !errors.Is(err, ErrMoreDamage) || len(m.Holes()) > 0 {
			t.Errorf("it has ended with %v, and the holes are %v", err, m.Holes())
		}
		m.wantAllBack()
	})
}

// It might otherwise never end, on a disk that goes on losing blocks.
func TestACompactionIsNotDroppedForABlockThatItFindsDamagedItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f := m.fill()
		faults["a byte changes"](m, f)
		must(t, m.Compact(t.Context()))
		v := m.useCurrent()
		defer v.release()
		if v.files[f.id] != nil || m.wantRightOrRefused() == 0 {
			t.Errorf("the table is still in use, or has lost nothing: %v", m.Holes())
		}
	})
}

// A walk that was made before a block was lost still reads it.
func TestKnownDamageDoesNotWaitForACompactionsInstall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f, w := m.fill(), m.Walk()
		faults["a byte changes"](m, f)
		m.pause.Store(new(func(op errorfs.Op) {
			if strings.Contains(op.Path, manifestNames[0]) {
				m.pause.Store(nil)
				time.Sleep(time.Hour)
			}
		}))
		_, err := m.Scrub(&Scrub{LastTable: m.lastID.Load()}, 1<<30)
		must(t, err)
		compacted := make(chan error, 1)
		go func() { compacted <- m.Compact(t.Context()) }()
		if time.Sleep(time.Minute); m.pause.Load() != nil {
			t.Fatal("no compaction has paused")
		}
		began := time.Now()
		for w.Seek(key(0), nil); w.Valid(); w.Next() {
		}
		if err := w.Close(); !errors.As(err, new(*HoleError)) || time.Since(began) > 0 {
			t.Errorf("the walk has ended with %v, after %v", err, time.Since(began))
		}
		must(t, <-compacted)
	})
}
