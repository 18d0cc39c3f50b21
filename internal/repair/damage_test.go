package repair_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/engine"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
)

// rot flushes the store, spoils some text in the oldest table that has it, and has the scrubber find that.
func rot(d *Depot, text string) {
	d.T.Helper()
	spoilFirst(d, text, strings.Compare)
	if scrub(d); len(d.Damage().Ranges()) != 1 {
		d.T.Fatalf("the damage is %q", d.Damage().Ranges())
	}
}

func spoilFirst(d *Depot, text string, order func(a, b string) int) {
	d.T.Helper()
	Must(d.T, d.Store().Flush(d.Context()))
	names, err := d.Files.List(d.Path(engine.StoreDir))
	Must(d.T, err)
	slices.SortFunc(names, order)
	for _, name := range names {
		data, err := disk.ReadFile(d.Files, d.Path(engine.StoreDir, name))
		if at := bytes.Index(data, []byte(text)); err == nil && at >= 0 && strings.HasSuffix(name, disk.TableSuffix) {
			f, err := d.Files.OpenReadWrite(d.Path(engine.StoreDir, name))
			Must(d.T, err)
			_, err = f.WriteAt([]byte{^data[at]}, int64(at))
			Must(d.T, errors.Join(err, f.Close()))
			break
		}
	}
}

func scrub(d *Depot) {
	d.T.Helper()
	pass, err := d.Damage().BeginScrub()
	for err == nil && !pass.Done() {
		_, err = d.Damage().Scrub(&pass)
	}
	Must(d.T, err)
}

// retiredPut returns the only edit of some origin, and then its retirement.
func retiredPut(value string) [][]byte {
	only := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}
	return [][]byte{
		causal.Batch{First: only, Edits: []causal.Edit{{Key: Wagon, Value: []byte(value)}}}.Append(nil),
		causaltest.Retirement(causal.NewOrigin(3, 2), only).Append(nil),
	}
}

func TestDamageLeavesNoTombstoneOfARetiredOriginInTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, Restful)
		only := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}
		d.MustDeliver(causal.Batch{First: only, Edits: []causal.Edit{{Key: Wagon, Tombstone: true}}}.Append(nil))
		Must(t, d.Store().Flush(d.Context()))
		d.MustDeliver(causaltest.Retirement(causal.NewOrigin(3, 2), only).Append(nil))
		d.Stabilise()
		time.Sleep(time.Minute) // in which it is trimmed
		d.SweepRetiring()
		d.Delete("beside the trimming")
		rot(d, "beside the trimming") // in the records
		spoilFirst(d, "beside the trimming", func(a, b string) int { return strings.Compare(b, a) })
		if scrub(d); d.Damage().Found() != 2 {
			t.Fatal("the queue has not been damaged too")
		}
		d.Stabilise()
		if time.Sleep(time.Minute); d.Tombstones() != 0 {
			t.Errorf("%d tombstones wait for a watermark that will never come", d.Tombstones())
		}
	})
}
