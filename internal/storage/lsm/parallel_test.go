package lsm

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// onCoresIf lets late compactions run together.
func onCoresIf(many bool, opts Options) Options {
	if many {
		opts.Budget = &budget.Budget{Cores: 4}
	}
	return opts
}

// A backlog is a tree of many partitions, whose compactions have been held up until all are late.
type backlog struct {
	*subject
	held              chan struct{}
	folding, mostSeen atomic.Int32
}

func newBacklog(t *testing.T, files vfs.FS, cores float64) *backlog {
	const keys = 3000
	b, opts := &backlog{held: make(chan struct{})}, options(files)
	var holding atomic.Bool
	opts.MemtableBytes, opts.Budget = 4<<10, &budget.Budget{Cores: cores}
	opts.BeforeCompaction = func(ctx context.Context) {
		if holding.Load() {
			select {
			case <-b.held:
			case <-ctx.Done():
			}
		}
	}
	opts.OperatorUnder = func([]byte) MergeOperator {
		return func(folded []byte, changes [][]byte, whole bool) ([]byte, error) {
			b.mostSeen.Store(max(b.mostSeen.Load(), b.folding.Add(1)))
			defer b.folding.Add(-1)
			time.Sleep(time.Microsecond)
			return concatenate(folded, changes, whole)
		}
	}
	b.subject = newSubject(t, opts, 1)
	for round := range 4 {
		for n := range keys {
			b.Apply([]sstable.Entry{b.entry(n)})
		}
		if b.flush(); round == 0 {
			time.Sleep(time.Second)
			must(t, b.Compact(t.Context()))
			time.Sleep(time.Second)
			holding.Store(true)
		}
	}
	b.mostSeen.Store(0)
	return b
}

// catchUp lets the compactions run, and waits for the last.
func (b *backlog) catchUp() {
	close(b.held)
	time.Sleep(time.Hour)
}

func TestLateCompactionsTakeEveryCoreButOne(t *testing.T) {
	for cores, want := range map[float64]int32{1: 1, 2: 1, 3.5: 2, 4: 3, 64: workersMax} {
		synctest.Test(t, func(t *testing.T) {
			b := newBacklog(t, vfstest.NewMem(), cores)
			b.catchUp()
			v := b.useCurrent()
			defer v.release()
			if most := b.mostSeen.Load(); most != want || b.compactor.excess(v, l0Percent) > 0 {
				t.Errorf("on %v cores %d ran at once, and left %d bytes over %d", cores, most, v.l0Bytes, v.baseBytes)
			}
			wantAll(t, b.Walk(), b.want)
		})
	}
}

func TestCompactionsRunTogetherOnlyInHalfOfTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, vfstest.NewMem(), 8)
		v := b.useCurrent()
		defer v.release()
		due := job{partition: v.partitionOf(key(0))}
		for room := int64(0); room < 2*v.fileBytes; room += v.fileBytes / 20 {
			var taken int64
			jobs := b.compactor.withCompanions(due, v, room)
			for _, j := range jobs {
				taken += j.bytes()
			}
			if len(jobs) > 1 && taken > room/2 || room > 3*v.fileBytes/2 && len(jobs) != workersMax {
				t.Errorf("%d jobs take %d bytes, with room for %d", len(jobs), taken, room)
			}
		}
	})
}

func TestAPowerCutAmongCompactionsThatRunTogetherLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		b := newBacklog(t, files, 4)
		cuts := files.CutEverywhere(new(atomic.Uint64), b.catchUp)
		if b.mostSeen.Load() < 2 {
			t.Fatal("no two ran together")
		}
		for i := 0; i < len(cuts); i += 1 + len(cuts)/200 {
			opts := options(cuts[i].Disk)
			opts.ReadOnly = true
			tree, err := Open(opts)
			must(t, err)
			wantAll(t, tree.Walk(), b.want)
			tree.Close()
		}
	})
}
