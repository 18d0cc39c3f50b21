package index_test

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

const indexesDir, storeDir = "/data/" + index.Dir, "/data/store"

var byDigit = indextest.Case{Where: "{}", Query: index.Query{Group: "/digit"}}

// filesIn returns the paths in a folder that end with a suffix.
func (d *depot) filesIn(dir, suffix string) (paths []string) {
	names, err := d.Files.List(dir)
	must(d.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, path.Join(dir, name))
		}
	}
	return paths
}

// storeReads counts the reads of the store's tables from now on.
func (d *depot) storeReads() *atomic.Int64 {
	var reads atomic.Int64
	d.Files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, storeDir) {
			reads.Add(1)
		}
		return nil
	})
	return &reads
}

func TestNeitherPlainEditsNorCountsReadDocuments(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-digit", "/digit", "/n")
		var reads *atomic.Int64
		d.indexes.Paused(func() {
			d.fill(500)
			for n := range 500 {
				d.patch(fmt.Sprintf("%04d", n), []string{`{"digit":"none"}`, `{"n":null}`, `{"uses":{"$inc":1}}`, `{"digit":[1,2]}`, ""}[n%5])
			}
			d.Compact()
			reads = d.storeReads()
		})
		_, err := byDigit.Pages(d.ask)
		if must(t, err); reads.Load() > 2 { // of the declarations
			t.Errorf("following 1,000 edits and counting took %d reads of the store", reads.Load())
		}
		d.check(byDigit)
	})
}

func TestRowsAreReadManyAtOnceFromASlowDisk(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(200)
		d.declare("by-digit", "/digit")
		d.flushIndexes()
		var reading, overlapped atomic.Int64
		d.indexes.Paused(func() {
			for n := range 200 { // each key twice running
				d.patch(fmt.Sprintf("%04d", n/2), fmt.Sprintf(`{"digit":%d}`, n))
			}
			d.Files.Before(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, indexesDir) {
					overlapped.Add(min(reading.Add(1)-1, 1))
					time.Sleep(time.Millisecond)
					reading.Add(-1)
				}
				return nil
			})
		})
		if d.check(byDigit); overlapped.Load() < 80 {
			t.Errorf("of the reads of 100 rows, %d began during another", overlapped.Load())
		}
	})
}

func TestDocumentsThatMustBeReadAreReadManyAtOnce(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(200)
		d.declare("by-uses", "/uses")
		var reading, overlapped atomic.Int64
		d.indexes.Paused(func() {
			d.Compact()
			for n := range 100 { // no increment says what its counter comes to
				d.patch(fmt.Sprintf("%04d", n), fmt.Sprintf(`{"uses":{"$inc":%d}}`, n+1))
			}
			d.Files.Before(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, storeDir) {
					overlapped.Add(min(reading.Add(1)-1, 1))
					time.Sleep(time.Millisecond)
					reading.Add(-1)
				}
				return nil
			})
		})
		byUses := indextest.Case{Where: "{}", Query: index.Query{Group: "/uses"}}
		if _, err := byUses.Pages(d.ask); err != nil || overlapped.Load() < 80 {
			t.Errorf("of the reads of 100 documents, %d began during another: %v", overlapped.Load(), err)
		}
		d.Files.Before(nil)
		d.check(byUses)
	})
}

func TestAPageWaitsOnceForASlowDisk(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		const readTime = time.Second / 8
		d.fill(1000)
		d.declare("by-digit", "/digit")
		d.Compact()
		time.Sleep(time.Second) // which saves up a head start
		d.Files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, storeDir) {
				time.Sleep(readTime)
			}
			return nil
		})
		began := time.Now() // of the fake clock
		page, err := d.ask(where(`{"/digit":7}`, index.Query{Limit: 100}))
		if must(t, err); len(page.Items) != 100 || time.Since(began) < readTime || time.Since(began) > 5*readTime {
			t.Errorf("%d documents took as long as %d reads", len(page.Items), time.Since(began)/readTime)
		}
	})
}

func TestARestartGoesOnFromTheLogThoughItsEditsAreStable(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-digit", "/digit")
		d.fill(3000)
		d.flushIndexes()
		d.patch("0001", `{"digit":7}`)
		d.Stabilise()
		d.Compact()
		time.Sleep(10 * time.Second)
		d = d.crash()
		if d.check(byDigit); d.built()[0].Documents != 0 {
			t.Errorf("the restart read %d documents", d.built()[0].Documents)
		}
		time.Sleep(time.Minute)
		if _, err := d.Log().From(2).Next(); err == nil {
			t.Error("the log is kept, though the index has saved all of it")
		}
	})
}

func TestAPowerCutAtAnyMomentLeavesAnIndexRight(t *testing.T) {
	t.Parallel()
	var cuts []disktest.Cut
	var options replica.Options
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		options = d.Opts
		options.Used = true
		d.fill(1200)
		other := newDepot(t, 2)
		other.Replay(d.Depot)
		other.patch("0002", "")
		cuts = d.Files.CutEverywhere(new(atomic.Uint64), func() {
			d.declare("by-digit", "/digit")
			d.patch("0001", `{"digit":{"$inc":3}}`)
			d.flushIndexes()
			d.Transfer(other.Depot)
			d.built()
			d.WriteUnsynced(d.op("0003", `{"digit":"unsynced"}`))
			d.flushIndexes()
		})
	})
	for i, cut := range cuts {
		if testing.Short() && i%16 != 0 {
			continue
		}
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				if d := withIndexes(t, replicatest.Start(t, options, cut.Disk)); len(d.built()) > 0 {
					d.check(byDigit)
				}
			})
		})
	}
}

func TestAnIndexThatIsDamagedLostOrAheadOfItsDiskIsBuiltAgain(t *testing.T) {
	flipTables := func(d *depot, files *disktest.Disk) {
		for _, table := range d.filesIn(d.filesIn(indexesDir, "")[0], disk.TableSuffix) {
			disktest.Flip(d.t, files, table, 9)
		}
	}
	for name, harm := range map[string]func(d *depot, earlier *disktest.Disk) *depot{
		"damaged": func(d *depot, _ *disktest.Disk) *depot {
			files := d.Files.Crash(0, 0)
			flipTables(d, files)
			return d.restartOn(files)
		},
		"lost": func(d *depot, _ *disktest.Disk) *depot {
			files := d.Files.Crash(0, 0)
			must(d.t, files.RemoveAll(indexesDir))
			return d.restartOn(files)
		},
		"ahead": func(d *depot, earlier *disktest.Disk) *depot {
			for _, file := range d.filesIn(d.filesIn(indexesDir, "")[0], "") {
				data, err := disk.ReadFile(d.Files, file)
				must(d.t, errors.Join(err, disk.WriteFile(earlier, file, data)))
			}
			return d.restartOn(earlier)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withDepot(t, func(t *testing.T, d *depot) {
				d.declare("by-digit", "/digit")
				d.fill(100)
				d.flushIndexes()
				earlier := d.Files.Crash(0, 0)
				d.patch("0001", `{"digit":7}`)
				d.flushIndexes()
				d = harm(d, earlier)
				d.patch("other", `{"n":1}`)
				if _, err := byDigit.Pages(d.ask); err != nil && !errors.Is(err, index.ErrBuilding) {
					t.Fatal(err)
				}
				if read := d.built()[0].Documents; read < 100 {
					t.Errorf("it has read %d documents", read)
				}
				d.check(byDigit)
			})
		})
	}
}

// withDamagedRecords restarts a depot of 2,000 documents with one block of them spoilt.
func (d *depot) withDamagedRecords() *depot {
	d.Compact()
	files := d.Files.Crash(0, 0)
	for _, table := range d.filesIn(storeDir, disk.TableSuffix) {
		if info, _ := files.Stat(table); info.Size() > 50_000 {
			disktest.Flip(d.t, files, table, 20_000)
		}
	}
	return d.restartOn(files)
}

func TestAnIndexOfDamagedRecordsRefusesUntilTheyAreRepaired(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(2000)
		other := newDepot(t, 2)
		other.Replay(d.Depot)
		d = d.withDamagedRecords()
		must(t, d.indexes.Declare(t.Context(), index.Declaration{Name: "by-digit", Fields: []string{"/digit"}}))
		time.Sleep(100 * time.Millisecond)
		if _, err := byDigit.Pages(d.ask); !errors.Is(err, engine.ErrDamaged) {
			t.Fatalf("with a hole in the records, a count gets %v", err)
		}
		d.check(indextest.Case{Where: "{}", Query: index.Query{Prefix: "19", Group: "/digit"}})
		other.Replay(d.Depot)
		d.Repair(other.Depot)
		d.built()
		d.check(byDigit)
	})
}

func TestAnIndexThatCannotBeWrittenCostsNoSaveAndComesBack(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-digit", "/digit")
		var full atomic.Bool
		full.Store(true)
		d.Files.Before(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, indexesDir) {
				return syscall.ENOSPC
			}
			return nil
		})
		d.fill(3000)
		if time.Sleep(time.Second); d.indexes.Statuses()[0].State != index.Building {
			t.Error("the index is ready, though it can save nothing")
		}
		for range 60 { // through several attempts to open it again
			if time.Sleep(time.Second); !d.indexes.Statuses()[0].Failing {
				t.Fatalf("the index does not say that it is failing: %+v", d.indexes.Statuses())
			}
		}
		full.Store(false)
		d.built()
		d.check(byDigit)
		if time.Sleep(time.Minute); d.indexes.Statuses()[0].Failing {
			t.Error("the index still says that it is failing")
		}
	})
}

func TestIndexesFailRatherThanPassTheirShareOfDescriptors(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		share := d.indexes.DescriptorsLeft()
		d.fill(1000)
		d.declare("by-digit", "/digit")
		d.flushIndexes()
		end := d.indexes.WithholdDescriptors(d.indexes.DescriptorsLeft() - share + 1) // one in all, and a tree has two tables or more
		d.patch("0001", `{"digit":7}`)
		if time.Sleep(time.Minute); !d.indexes.Statuses()[0].Failing {
			t.Fatalf("the index does not say that it is failing: %+v", d.indexes.Statuses())
		}
		d.patch("0002", `{"digit":7}`)
		if _, err := d.ask(where(`{"/digit":7}`, index.Query{Limit: 100})); !errors.Is(err, index.ErrBuilding) {
			t.Errorf("a query got %v", err)
		}
		end()
		d.built()
		d.check(byDigit)
		if d.stop(); d.indexes.DescriptorsLeft() != share {
			t.Errorf("of %d descriptors, %d came back", share, d.indexes.DescriptorsLeft())
		}
	})
}

func TestAnIndexSaysHowFarBehindItIs(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-digit", "/digit")
		d.indexes.Paused(func() {
			d.fill(10)
			if time.Sleep(time.Minute); d.indexes.Statuses()[0].LagSeconds != 60 {
				t.Errorf("after standing still for a minute, it says %+v", d.indexes.Statuses())
			}
		})
		if time.Sleep(5 * time.Second); d.indexes.Statuses()[0].LagSeconds != 0 {
			t.Errorf("with nothing left to follow, it says %+v", d.indexes.Statuses())
		}
	})
}

func TestConcurrentDeclarationsSettleAlikeAndADropFreesTheDisk(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		other := newDepot(t, 2)
		other.declare("mine", "/earlier")
		time.Sleep(time.Second)
		d.declare("mine", "/later")
		d.Replay(other.Depot)
		other.Replay(d.Depot)
		for _, at := range []*depot{d, other} {
			if all := at.built(); len(all) != 1 || all[0].Fields[0] != "/later" || len(at.filesIn(indexesDir, "")) != 1 {
				t.Fatalf("member %d has %+v, in %q", at.member, all, at.filesIn(indexesDir, ""))
			}
		}
		must(t, other.indexes.Drop(t.Context(), "mine"))
		d.Replay(other.Depot)
		if time.Sleep(2 * time.Second); len(d.indexes.Statuses())+len(d.filesIn(indexesDir, "")) > 0 {
			t.Errorf("after the drop there is %+v, in %q", d.indexes.Statuses(), d.filesIn(indexesDir, ""))
		}
	})
}

func TestAQueryKnowsOfADropAsSoonAsItHasArrived(t *testing.T) {
	for name, bring := range map[string]func(to, from *depot){
		"in the log":       func(to, from *depot) { to.Replay(from.Depot) },
		"in a state delta": func(to, from *depot) { to.Transfer(from.Depot) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, other := newDepot(t, 1, func(o *replica.Options) { o.Round = time.Hour }), newDepot(t, 2)
				d.declare("by-digit", "/digit")
				d.fill(10)
				d.check(byDigit)
				other.Replay(d.Depot)
				must(t, other.indexes.Drop(t.Context(), "by-digit"))
				bring(d, other)
				if _, err := byDigit.Pages(d.ask); !errors.Is(err, index.ErrNoIndex) {
					t.Errorf("after the drop, a query gets %v", err)
				}
			})
		})
	}
}
