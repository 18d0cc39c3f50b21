package store

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// tablesOf returns the paths of a store's tables, oldest first. Of one flush, the lowest keys come first.
func tablesOf(t *testing.T, opts Options) (paths []string) {
	names, err := opts.FS.List(opts.Dir)
	must(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, disk.TableSuffix) {
			paths = append(paths, opts.FS.PathJoin(opts.Dir, name))
		}
	}
	return paths
}

// spoilFirstBlock damages a table in place, since the store has it open.
func spoilFirstBlock(opts Options, path string) error {
	f, err := opts.FS.OpenReadWrite(path)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{0xff}, 0)
	return errors.Join(err, f.Close())
}

// retirement returns the n-th edit of some origin, which retires more origins than the progress keeps.
func retirement(n uint64) causal.Retirement {
	r := causal.Retirement{By: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: n}}
	for i := range uint64(recentEnds + 1) {
		r.Ends = append(r.Ends, causal.Dropped{Dot: causal.Dot{Origin: causal.NewOrigin(2, n<<16+i), Counter: 9}, Stamp: 5})
	}
	return r
}

// retire delivers a stable retirement, and flushes it.
func retire(t *testing.T, s *Store, r causal.Retirement) {
	b := s.NewBatch()
	b.Retire(r)
	b.RaiseClock(causal.Head{Dot: r.By}, 1, causal.Life{})
	b.RaiseWatermark(causal.Clock{r.By.Origin: r.By.Counter})
	b.Commit(0)
	b = s.NewBatch()
	b.Sweep(causal.Clock{r.Ends[0].Dot.Origin: r.Ends[0].Dot.Counter})
	b.Commit(0)
	must(t, s.Flush(t.Context()))
}

func TestAMendDuringAnIngestForgetsNoRetiredOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		duringFlush := func() {}
		opts := Options{FS: disktest.New(), Dir: "/store", Memory: 8 << 20, BeforeFlushed: func() error { duringFlush(); return nil }}
		s, err := Open(opts)
		must(t, err)
		earlier, later := retirement(1), retirement(2)
		retire(t, s, earlier)

		var mending sync.WaitGroup
		table := tablesOf(t, opts)[0]
		duringFlush = sync.OnceFunc(func() {
			mending.Go(func() {
				spoilErr := spoilFirstBlock(opts, table)
				_, scrubErr := s.Scrub(&Scrub{LastTable: 1 << 30}, 1<<30)
				if mended, err := s.MendTables(); !mended || errors.Join(spoilErr, scrubErr, err) != nil {
					t.Error("nothing was mended:", spoilErr, scrubErr, err)
				}
			})
			time.Sleep(time.Second)
		})
		clock := causal.Clock{later.By.Origin: later.By.Counter}
		must(t, s.Ingest(t.Context(), nil, "/retired", Progress{Clock: clock, Watermark: clock, Retiring: []causal.Retirement{later}}))
		mending.Wait()
		must(t, errors.Join(s.Flush(t.Context()), s.Close()))

		s, err = Open(opts)
		must(t, err)
		defer s.Close()
		if s.RetirementsLost() || !s.Retirements().Has(earlier) || !s.Retirements().Has(later) {
			t.Error("the store has lost a retirement")
		}
	})
}

func TestRetirementsThatAreLostTwiceAreMendedFromMemoryOrKnownToBeLost(t *testing.T) {
	earlier, later, unknown := retirement(1), retirement(2), retirement(3)
	for name, story := range map[string]struct {
		sides           int
		restarted, lost bool
	}{
		"they are in memory":    {sides: 2},
		"one side is sound":     {sides: 1, restarted: true},
		"a start finds nothing": {sides: 2, restarted: true, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			opts := Options{FS: disktest.New(), Dir: "/store", Memory: 8 << 20}
			s, err := Open(opts)
			must(t, err)
			reopen := func() {
				must(t, s.Close())
				s, err = Open(opts)
				must(t, err)
			}
			retire(t, s, earlier)
			before := len(tablesOf(t, opts))
			retire(t, s, later)
			for _, table := range tablesOf(t, opts)[before:][:story.sides] {
				must(t, spoilFirstBlock(opts, table))
			}
			if story.restarted {
				reopen()
			}
			_, err = s.Scrub(&Scrub{LastTable: 1 << 30}, 1<<30)
			if mended, mendErr := s.MendTables(); !mended || errors.Join(err, mendErr) != nil {
				t.Fatal("nothing was mended:", err, mendErr)
			}
			must(t, s.Flush(t.Context()))
			if reopen(); s.RetirementsLost() != story.lost || s.Retirements().Has(later) == story.lost {
				t.Fatalf("it says lost: %t, and has the retirement: %t", s.RetirementsLost(), s.Retirements().Has(later))
			}
			if s.SupplyRetirements([]causal.Retirement{earlier}); s.RetirementsLost() != story.lost {
				t.Error("a peer that is behind has ended the loss")
			}
			s.SupplyRetirements([]causal.Retirement{earlier, later, unknown})
			must(t, s.Flush(t.Context()))
			if reopen(); s.RetirementsLost() || !s.Retirements().Has(later) || s.Retirements().Has(unknown) {
				t.Error("a peer that is ahead has not left it with just what it had")
			}
			must(t, s.Close())
		})
	}
}
