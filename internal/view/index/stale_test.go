package index_test

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/view/index"
)

const deltasDir = indexesDir + "/deltas"

// withChangesElsewhere gives a test a depot with an index of 2,000 documents, and another that has since changed four keys.
func withChangesElsewhere(t *testing.T, test func(t *testing.T, d, other *depot)) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(2000)
		other := newDepot(t, 2)
		other.Replay(d.Depot)
		other.MustWrite(other.op("0000", `{"digit":5}`), other.op("0777", ""), other.op("0777a", `{"digit":"new"}`), other.op("1999", `{"digit":null}`))
		d.declare("by-digit", "/digit")
		d.flushIndexes()
		test(t, d, other)
	})
}

func TestAStateDeltaCostsAnIndexOnlyTheKeysThatItChanged(t *testing.T) {
	for name, transfer := range map[string]func(d, other *depot) *depot{
		"at once": func(d, other *depot) *depot {
			d.Transfer(other.Depot)
			return d
		},
		"after a power cut": func(d, other *depot) *depot {
			var files *disktest.Disk
			d.indexes.Paused(func() {
				d.Transfer(other.Depot)
				files = d.Files.Crash(0, 0)
			})
			return d.restartOn(files)
		},
		"under later edits": func(d, other *depot) *depot {
			d.indexes.Paused(func() {
				d.Transfer(other.Depot)
				d.MustWrite(d.op("0000", `{"digit":6}`), d.op("0777a", `{"n":1}`), d.op("1999", `{"digit":1}`))
			})
			return d
		},
		"in a full resync, which leaves no record of a delete": func(d, other *depot) *depot {
			other.Stabilise()
			time.Sleep(10 * time.Second)
			if d.Transfer(other.Depot); len(d.read("0777").Document.JSON) > 0 || d.built()[0].Documents != 3 {
				d.t.Errorf("the index has read %d documents, and three of the keys have records", d.built()[0].Documents)
			}
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
				d = transfer(d, other)
				if d.check(byDigit); d.built()[0].Documents > 4 { // and the query was not refused
					t.Errorf("the index has read %d documents", d.built()[0].Documents)
				}
				if time.Sleep(5 * time.Second); disk.Exists(d.Files, deltasDir) {
					t.Errorf("%q are kept", d.filesIn(deltasDir, ""))
				}
			})
		})
	}
}

func TestAnIndexChecksEveryKeyThatAStateDeltaMayHaveChangedIfItsListIsLost(t *testing.T) {
	for name, harm := range map[string]func(d *depot, dir string){
		"its description is gone": func(d *depot, dir string) { must(d.t, d.Files.Remove(d.filesIn(dir, ".json")[0])) },
		"a table is gone":         func(d *depot, dir string) { must(d.t, d.Files.Remove(d.filesIn(dir, ".keys")[0])) },
		"a table's keys cannot be read": func(d *depot, _ string) {
			d.Files.Before(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.HasSuffix(op.Path, ".keys") {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
				d.indexes.Paused(func() {
					d.Transfer(other.Depot)
					harm(d, d.filesIn(deltasDir, "")[0])
				})
				if read := d.built()[0].Documents; read < 2000 {
					t.Errorf("the index has read %d documents", read)
				}
				d.check(byDigit)
			})
		})
	}
}

func TestAStateDeltaOfManyStepsLeavesAnIndexRight(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		for n := 0; n < 2000; n += 400 {
			other.patch(fmt.Sprintf("%04d", n), "")
		}
		other.fillFrom(1500, 7000)
		d.Transfer(other.Depot)
		d.check(byDigit)
	})
}

func TestAQueryThatDoesNotWaitForAStateDeltaIsRefusedOrRight(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		other.fillFrom(2000, 15_000) // several steps of checking, between which a query gets its turn
		d.indexes.AwaitAtMost(3)
		d.Transfer(other.Depot)
		early, err := byDigit.Pages(d.ask)
		d.built()
		if want := d.check(byDigit); !errors.Is(err, index.ErrBuilding) && !reflect.DeepEqual(early, want) {
			t.Errorf("while the keys are being checked a count gets %+v, %v, and later %+v", early, err, want)
		}
	})
}

func TestAStateDeltaOverDamagedRecordsIsNotTakenOnTrust(t *testing.T) {
	withChangesElsewhere(t, func(t *testing.T, d, other *depot) {
		for n := 1; n < 2000; n += 10 {
			other.patch(fmt.Sprintf("%04d", n), `{"digit":"moved"}`)
		}
		d = d.withDamagedRecords()
		d.built()
		d.Transfer(other.Depot)
		if _, err := byDigit.Pages(d.ask); !errors.Is(err, engine.ErrDamaged) {
			t.Fatalf("with a hole among the keys that have changed, a count gets %v", err)
		}
		other.Replay(d.Depot)
		d.Repair(other.Depot)
		if read := d.built()[0].Documents; read > 500 {
			t.Errorf("204 changes and a repair of one block have cost %d documents", read)
		}
		d.check(byDigit)
	})
}

func TestALargeStateDeltaIsCheckedByAScan(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.fill(1000)
		d.declare("by-digit", "/digit")
		d.indexes.ListAtMost(100)
		other := newDepot(t, 2)
		other.Replay(d.Depot)
		for n := range 500 {
			other.patch(fmt.Sprintf("%04d", 2*n), []string{`{"digit":"even"}`, ""}[n%2])
		}
		d.indexes.Paused(func() { d.Transfer(other.Depot) }) // so that none of it is previewed
		if read := d.built()[0].Documents; read < 700 {
			t.Errorf("it has read %d documents, which are only those that changed", read)
		}
		must(t, d.indexes.CompareWithDocuments(t.Context()))
	})
}
