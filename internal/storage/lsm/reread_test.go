package lsm

import (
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

// wantAllBack has the disk recover. A block can be read again only once its table is open.
func (m *marginal) wantAllBack() {
	m.t.Helper()
	m.fail(nil)
	for range 2 {
		_, err := m.Reread(m.t.Context())
		must(m.t, err)
	}
	for range 2 {
		if refused := m.wantRightOrRefused(); refused > 0 {
			m.t.Fatalf("%d keys are still refused, in %v", refused, m.Holes())
		}
		m.flush()
		m.restart()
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
			_, err := m.Mend(key(400), key(600), nil, m.Holes()) // they are all as they should be
			must(m.t, err)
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

// The change of a block that is in the old table and in the new would be made twice, and one that is in neither would be lost.
func TestABlockThatFailsWhileItsTableIsRenewedKeepsItsPlace(t *testing.T) {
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

// Nothing here destroys a byte, so no key may stay refused.
func TestSectorsThatFailAndRecoverAmongMendsAndStartsLoseNothing(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			m := newMarginal(t, seed)
			m.fill()
			for range 40 {
				switch tables := m.current.partitionOf(key(0)).tables; m.random.IntN(8) {
				case 0:
					m.edit(300, 900)
				case 1:
					m.flush()
				case 2, 3:
					if f := tables[m.random.IntN(len(tables))].file; !f.unopened {
						m.failBlock(f, m.random.IntN(5)-1)
					}
					m.scrub()
				case 4, 5:
					first := m.random.IntN(900)
					m.mendAway(first, first+1+m.random.IntN(200))
				case 6:
					m.flush()
					m.restart()
				case 7:
					_, err := m.Reread(t.Context())
					must(t, err)
				}
				m.wantRightOrRefused()
				time.Sleep(time.Minute) // for any compaction
			}
			m.wantAllBack()
		})
	}
}

// Release 1.0 forgets a table's lost blocks if it fails to open one of the table's parts, though it may then open the next.
func TestAManifestNamesNoMendedKeysOfALostBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		f := m.fill()
		for _, block := range []int{0, 2} {
			m.failBlock(f, block)
			m.scrub()
		}
		m.mendAway(25, 900) // some of one block, and all of the other
		m.flush()
		saved, _, err := m.readManifest()
		must(t, err)
		m.Close()
		delete(saved.Lost, f.id)
		must(t, saved.save(m.files, m.opts.Dir))
		m.fail(nil)
		m.open(m.options())
		m.wantRightOrRefused()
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
