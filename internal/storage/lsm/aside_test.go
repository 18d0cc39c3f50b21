package lsm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/sstable"
)

// A marginal is a tree on a disk whose sectors fail and recover. It needs fake time.
type marginal struct {
	*subject
	files *disktest.Disk
	local bool // from the next start, no hole leaves the tree

	mu    sync.Mutex
	fails func(path string, offset int64) bool
	pause atomic.Pointer[func(errorfs.Op)]
}

func newMarginal(t *testing.T, seed uint64) *marginal {
	m := &marginal{files: disktest.New()}
	m.subject = newSubject(t, m.options(), seed)
	return m
}

func (m *marginal) options() Options {
	m.files.Before(func(op errorfs.Op) error {
		if pause := m.pause.Load(); pause != nil {
			(*pause)(op)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if op.Kind == errorfs.OpFileReadAt && m.fails != nil && m.fails(op.Path, op.Offset) {
			return syscall.EIO
		}
		return nil
	})
	opts := options(m.files)
	opts.MemtableBytes = 1 << 20 // so that only damage brings a compaction
	opts.SeqNum = func(metadata []byte) uint64 { n, _ := strconv.Atoi(string(metadata)); return uint64(n) }
	if m.local {
		opts.Replicated = Range{}
	}
	return opts
}

func (m *marginal) fail(reads func(path string, offset int64) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fails = reads
}

// failBlock fails a table's nth block. A negative n counts from the end, and fails all that follows too.
func (m *marginal) failBlock(f *file, n int) {
	var offsets []int64
	for b := range f.Blocks(0) {
		offsets = append(offsets, b.Offset)
	}
	table, at := m.opts.path(tableName(f.id)), offsets[(n%len(offsets)+len(offsets))%len(offsets)]
	m.fail(func(path string, offset int64) bool { return path == table && (offset == at || n < 0 && offset > at) })
}

// fill flushes a change to each of the first 900 keys, and returns their table.
func (m *marginal) fill() *file {
	for n := range 900 {
		m.Apply([]sstable.Entry{m.entry(n)})
	}
	m.flush()
	synctest.Wait()
	tables := m.current.partitionOf(key(0)).tables
	return tables[len(tables)-1].file
}

func (m *marginal) restart() {
	m.Close()
	m.files = m.files.Crash(0, 1)
	m.open(m.options())
}

// takeBack ends each hole whose aside can be read, after checking that it has what the keys held at its metadata.
// What has been applied to them since is in the subject's notes, as it would be in a log.
func (m *marginal) takeBack() (ended int) {
	m.t.Helper()
	r := m.ReadAside()
	defer r.Close()
	for _, h := range r.Holes() {
		w, err := r.Walk([]Hole{h}, false)
		must(m.t, err)
		got := map[string]string{}
		for w.Seek(h.From, h.To); w.Valid(); w.Next() {
			got[string(w.Key())] = string(w.Value())
		}
		if errors.As(w.Close(), new(*HoleError)) {
			continue
		}
		must(m.t, w.Err())
		n, _ := strconv.Atoi(string(r.Metadata(h)))
		want := maps.Clone(m.notes[n])
		maps.DeleteFunc(want, func(k, _ string) bool { return !h.span().holds([]byte(k)) })
		if !maps.Equal(got, want) {
			m.t.Fatalf("the aside of %q has %d keys and flush %d had %d, or their values differ", h.Range, len(got), n, len(want))
		}
		m.mendRange(h.Range)
		ended++
	}
	return ended
}

// mendAway deletes those of some keys that are in holes, as a peer's copy might.
func (m *marginal) mendAway(first, end int) {
	keys := span{key(first), key(end)}
	for _, h := range holeList(m.Holes()).overlapping(keys) {
		m.flush()
		part := h.span().within(keys)
		maps.DeleteFunc(m.want, func(k, _ string) bool { return part.holds([]byte(k)) })
		m.replace(part.exported(), nil)
	}
}

// wantAllBack has the disk recover.
func (m *marginal) wantAllBack() {
	m.t.Helper()
	m.fail(nil)
	m.takeBack()
	for range 2 {
		if refused := m.wantRightOrRefused(); refused > 0 {
			m.t.Fatalf("%d keys are still refused, in %v", refused, m.Holes())
		}
		m.flush()
		m.restart()
	}
	if synctest.Wait(); len(m.tables()) != len(m.current.files) {
		m.t.Errorf("the tables %s are left, and %d are in use", m.tables(), len(m.current.files))
	}
}

func TestTheKeysThatAMendLeavesComeBackWithTheirBlockOrTable(t *testing.T) {
	atAStart := func(m *marginal, f *file) { m.failBlock(f, -1); m.restart() }
	for name, story := range map[string]func(*marginal, *file){
		"a block": func(m *marginal, f *file) { m.failBlock(f, 0); m.scrub(); m.mendAway(5, 25) },
		"a block, across a start": func(m *marginal, f *file) {
			m.failBlock(f, 0)
			m.scrub()
			m.mendAway(5, 25)
			m.flush()
			m.restart()
		},
		"a block, after a flush": func(m *marginal, f *file) { m.failBlock(f, 0); m.scrub(); m.edit(300, 900); m.flush() },
		"a block, after a compaction": func(m *marginal, f *file) {
			m.failBlock(f, 0)
			m.scrub()
			must(m.t, m.Compact(context.Background()))
		},
		"a block, after an ingest": func(m *marginal, f *file) { m.failBlock(f, 0); m.scrub(); m.ingest(10) },
		"a table that is mended in more places than a partition may have tables": func(m *marginal, f *file) {
			atAStart(m, f)
			for i := range 2 * depthMax {
				m.mendAway(4*i+1, 4*i+3)
			}
			m.restart()
		},
		"a table": func(m *marginal, f *file) { atAStart(m, f); m.mendAway(0, 300); m.mendAway(400, 600) },
		"a table that a start opens": func(m *marginal, f *file) {
			atAStart(m, f)
			m.mendAway(400, 600)
			m.flush()
			m.fail(nil)
			m.restart()
		},
		"a table that a start opens only at its second try": func(m *marginal, f *file) {
			atAStart(m, f)
			m.mendAway(400, 600)
			m.flush()
			m.Close()
			m.opts.OnDamage = func(error) { m.fail(nil) }
			m.open(m.opts)
		},
		"a table that was open for the mend, and then is not": func(m *marginal, f *file) {
			atAStart(m, f)
			m.flush()
			m.fail(nil)
			m.restart()
			m.mendRange(Range{key(400), key(600)})
			m.flush()
			atAStart(m, f)
			m.wantRightOrRefused()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newMarginal(t, 1)
				story(m, m.fill())
				time.Sleep(time.Minute) // for any compaction
				m.wantAllBack()
			})
		})
	}
}

// A table's last sector holds its summary, and the end of its last block.
func TestATableWhoseLastSectorFailsCostsOneBlockAndOnlyUntilThatRecovers(t *testing.T) {
	for name, meanwhile := range map[string]func(*marginal){
		"nothing": func(*marginal) {},
		"a start": (*marginal).restart,
		"a checkpoint": func(m *marginal) {
			must(m.t, m.Checkpoint(m.t.Context(), m.files, "/checkpoint"))
			copied, opts := *m.subject, m.opts
			opts.Dir, opts.ReadOnly = "/checkpoint", true
			if copied.open(opts); copied.wantRightOrRefused() != m.wantRightOrRefused() || len(copied.Holes()) != len(m.Holes()) {
				m.t.Errorf("its holes are %v, and the tree's %v", copied.Holes(), m.Holes())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newMarginal(t, 1)
				m.fill()
				f := m.fill()
				m.fill()
				m.failBlock(f, -1)
				m.scrub()
				refused := m.wantRightOrRefused()
				time.Sleep(time.Minute) // for any compaction
				if meanwhile(m); refused == 0 || m.wantRightOrRefused() != refused {
					t.Errorf("%d keys were refused, and now %d are", refused, m.wantRightOrRefused())
				}
				m.wantAllBack()
			})
		})
	}
}

func TestABlockThatFailsWhileItsTableIsRewrittenComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f := m.fill()
		m.compactor.compacting.Lock()
		m.failBlock(f, -1)
		m.scrub()
		m.failBlock(f, 1)
		m.compactor.compacting.Unlock()
		time.Sleep(time.Minute)
		m.wantAllBack()
	})
}

func TestWhatAScrubFoundIsKnownAfterAStopThatComesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f := m.fill()
		m.compactor.compacting.Lock() // or it would save the damage soon
		m.failBlock(f, 0)
		m.scrub()
		m.stop(errClosed)
		m.compactor.compacting.Unlock()
		if m.restart(); len(m.Holes()) == 0 {
			t.Error("the damage has been forgotten")
		}
		m.wantAllBack()
	})
}

// Nothing here destroys a byte, so no key may stay refused.
func TestSectorsThatFailAndRecoverAmongMendsAndStartsLoseNothing(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			m := newMarginal(t, seed)
			m.fill()
			for range 40 {
				m.Tree.mu.Lock() // a compaction may be under way, and m.mu is the disk's lock
				tables := m.current.partitionOf(key(0)).tables
				m.Tree.mu.Unlock()
				switch m.random.IntN(8) {
				case 0:
					m.edit(300, 900)
				case 1:
					m.flush()
				case 2, 3:
					if len(tables) > 0 {
						m.failBlock(tables[m.random.IntN(len(tables))].file, m.random.IntN(5)-1)
					}
					m.scrub()
				case 4, 5:
					first := m.random.IntN(900)
					m.mendAway(first, first+1+m.random.IntN(200))
				case 6:
					m.flush()
					m.restart()
				case 7:
					m.takeBack()
				}
				m.wantRightOrRefused()
				time.Sleep(time.Minute) // for any compaction
			}
			m.wantAllBack()
		})
	}
}

// Whatever happens while some tables cannot be opened, each key is right or refused, and they all come back.
func TestTablesThatCanBeOpenedAgainComeBack(t *testing.T) {
	regained := 0
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			m := newMarginal(t, seed)
			var unreadable []string
			for range 30 {
				switch m.random.IntN(7) {
				case 0, 1:
					m.edit(300, 900)
					m.flush()
				case 2:
					if tables := m.tables(); len(tables) > 0 {
						unreadable = append(slices.Clip(unreadable), tables[m.random.IntN(len(tables))])
					}
					failing := unreadable
					m.fail(func(path string, at int64) bool { return at > 0 && slices.Contains(failing, path) })
					m.restart()
				case 3:
					m.fail(nil)
					if unreadable = nil; m.random.IntN(2) == 0 {
						m.restart()
					}
				case 4:
					first := m.random.IntN(900)
					m.mendAway(first, first+50)
				case 5:
					must(t, m.Compact(t.Context()))
				}
				regained += m.takeBack()
				m.wantRightOrRefused()
			}
			m.wantAllBack()
		})
	}
	if regained < 5 {
		t.Errorf("only %d tables came back", regained)
	}
}

func TestAnAsideTakesBoundedSpaceHoweverMuchIsWrittenOverIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		m.failBlock(m.fill(), 0)
		m.scrub()
		for range 60 {
			for n := range 900 {
				m.want[string(key(n))] = fmt.Sprintf("%x;", m.random.Uint64())
				m.Apply([]sstable.Entry{{Key: key(n), Value: []byte(m.want[string(key(n))]), Whole: true}})
			}
			m.flush()
			if must(t, m.Compact(t.Context())); len(m.tables()) > 20 {
				t.Fatalf("it has %d tables", len(m.tables()))
			}
		}
		m.wantAllBack()
	})
}

// A log need not hold the edits since the damage was found, unless they were to the hole's keys.
func TestAnAsideStaysUpToDateWhileOnlyOtherKeysChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f := m.fill()
		m.Apply([]sstable.Entry{m.entry(0)})
		m.failBlock(f, 0)
		m.scrub()
		for range 3 * asideFlushesMax {
			m.Apply([]sstable.Entry{m.entry(800)})
			m.flush()
		}
		m.restart()
		r := m.ReadAside()
		if at := r.Metadata(r.Holes()[0]); string(at) != string(m.Metadata()) {
			t.Errorf("the aside is as of flush %s, and the tree of %s", at, m.Metadata())
		}
		r.Close()
		m.wantAllBack()
	})
}

func TestABlockComesBackThoughAnotherTableHasLostItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		older := m.fill()
		m.failBlock(m.fill(), 0)
		must(t, m.files.Remove(m.opts.path(tableName(older.id)))) // it is still open
		m.scrub()
		time.Sleep(time.Minute) // for any compaction
		m.wantAllBack()
	})
}

func TestAHoleCanBeEndedThoughItsAsideIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f := m.fill()
		m.failBlock(f, 0)
		m.scrub()
		m.flush()
		m.Close()
		must(t, m.files.Remove(m.opts.path(tableName(f.id))))
		m.open(m.options())
		if m.takeBack() > 0 {
			t.Error("a table that is gone has been read")
		}
		m.mend()
		m.wantAllBack()
	})
}

// The compaction has read the keys before their hole was opened.
func TestARepairThatEndsDuringACompactionIsNotUndoneByIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		m.fill()
		m.fill()
		goOn, compacted := make(chan struct{}), make(chan error)
		m.pause.Store(new(func(op errorfs.Op) {
			if op.Kind == errorfs.OpCreate && m.pause.Swap(nil) != nil {
				<-goOn
			}
		}))
		go func() { compacted <- m.Compact(context.Background()) }()
		synctest.Wait()
		m.AddHole(Range{key(0), key(100)}, nil)
		m.mendAway(0, 100)
		close(goOn)
		must(t, <-compacted)
		m.wantAllBack()
	})
}

func TestABlockThatFailsOnceItHasBeenRewrittenLeavesNoHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f := m.fill()
		m.installing.Lock() // so the compaction waits with its new table
		compacted := make(chan error)
		go func() { compacted <- m.Compact(t.Context()) }()
		time.Sleep(time.Minute)
		m.failBlock(f, 0)
		m.wantRightOrRefused()
		m.installing.Unlock()
		must(t, <-compacted)
		m.wantAllBack()
	})
}
