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

func sweep(t *testing.T, s *Store, entries causal.Clock) {
	b := s.NewBatch()
	must(t, b.Sweep(entries))
	b.Commit(0)
	must(t, s.Flush(t.Context()))
}

func TestAMendDuringAnIngestForgetsNoRetiredOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		duringFlush := func() {}
		opts := Options{FS: disktest.New(), Dir: "/store", Memory: 8 << 20, BeforeFlushed: func() error { duringFlush(); return nil }}
		s, err := Open(opts)
		must(t, err)
		earlier, later := causal.NewOrigin(1, 7), causal.NewOrigin(2, 7) // which share a page
		sweep(t, s, causal.Clock{earlier: 5})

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
		must(t, s.Ingest(t.Context(), nil, "/retired", Progress{Clock: causal.Clock{causal.NewOrigin(3, 1): 1}, Retiring: causal.Clock{later: 9}}))
		mending.Wait()
		must(t, errors.Join(s.Flush(t.Context()), s.Close()))

		s, err = Open(opts)
		must(t, err)
		defer s.Close()
		if last, err := s.Retired().Last(later); last != 9 || err != nil {
			t.Errorf("the store has %d of a retired origin's 9 edits (%v)", last, err)
		}
	})
}

func TestAPageOfRetiredOriginsThatIsLostTwiceIsTrustedOnlyIfItIsKnownToBeWhole(t *testing.T) {
	earlier, later := causal.NewOrigin(1, 7), causal.NewOrigin(2, 7) // which share a page
	for name, story := range map[string]struct {
		restarted bool
		lost      causal.Clock
		known     bool
	}{
		"it is in memory":              {false, causal.Clock{later: 9}, true},
		"an older one lies beneath":    {true, causal.Clock{later: 9}, false},
		"the blocks had nothing of it": {true, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			opts := Options{FS: disktest.New(), Dir: "/store", Memory: 8 << 20}
			s, err := Open(opts)
			must(t, err)
			sweep(t, s, causal.Clock{earlier: 5})
			before := len(tablesOf(t, opts))
			b := s.NewBatch()
			b.set([]byte{tableRetired}, nil) // so that the blocks span all the pages
			b.set([]byte{tableRetired + 1}, []byte("x"))
			b.Commit(0)
			if sweep(t, s, story.lost); story.restarted {
				must(t, s.Close())
				s, err = Open(opts)
				must(t, err)
			}
			defer s.Close()
			for _, table := range tablesOf(t, opts)[before:] {
				must(t, spoilFirstBlock(opts, table))
			}
			last, err := s.Retired().Last(later)
			if _, mendErr := s.MendTables(); mendErr != nil || story.known != (err == nil) || err == nil && last != story.lost[later] {
				t.Fatalf("the origin was retired at %d (%v, %v)", last, err, mendErr)
			}
			_, err = s.Scrub(&Scrub{LastTable: 1 << 30}, 1<<30)
			must(t, err)
			if _, err := s.Retired().All(); story.known != (err == nil) {
				t.Errorf("reading the whole table gave %v", err)
			}
		})
	}
}
