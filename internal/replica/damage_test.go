package replica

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
	"depotledger.example/depot/internal/storage/disk"
)

// restful keeps a depot from compacting its tables for want of anything else to do.
func restful(o *Options) { o.Round, o.Memory = time.Hour, 16<<20 }

// rot flushes the store, spoils some text in the oldest table that has it, and has the scrubber find that.
func (d *depot) rot(text string) {
	d.t.Helper()
	d.spoilFirst(text, strings.Compare)
	if d.scrub(); len(d.Damage().Ranges()) != 1 {
		d.t.Fatalf("the damage is %q", d.Damage().Ranges())
	}
}

func (d *depot) spoilFirst(text string, order func(a, b string) int) {
	d.t.Helper()
	must(d.t, d.store.Flush(d.ctx))
	names, err := d.files.List(d.path(StoreDir))
	must(d.t, err)
	slices.SortFunc(names, order)
	for _, name := range names {
		data, err := disk.ReadFile(d.files, d.path(StoreDir, name))
		if at := bytes.Index(data, []byte(text)); err == nil && at >= 0 && strings.HasSuffix(name, disk.TableSuffix) {
			f, err := d.files.OpenReadWrite(d.path(StoreDir, name))
			must(d.t, err)
			_, err = f.WriteAt([]byte{^data[at]}, int64(at))
			must(d.t, errors.Join(err, f.Close()))
			break
		}
	}
}

func (d *depot) scrub() {
	d.t.Helper()
	pass, err := d.Damage().BeginScrub()
	for err == nil && !pass.Done() {
		_, err = d.Damage().Scrub(&pass)
	}
	must(d.t, err)
}

// retiredPut returns the only edit of some origin, and then its retirement.
func retiredPut(value string) [][]byte {
	only := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}
	return [][]byte{
		causal.Batch{First: only, Edits: []causal.Edit{{Key: wagon, Value: []byte(value)}}}.Append(nil),
		causaltest.Retirement(causal.NewOrigin(3, 2), only).Append(nil),
	}
}

func TestDamageLeavesNoTombstoneOfARetiredOriginInTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, restful)
		only := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}
		d.deliver(causal.Batch{First: only, Edits: []causal.Edit{{Key: wagon, Tombstone: true}}}.Append(nil))
		must(t, d.store.Flush(d.ctx))
		d.deliver(causaltest.Retirement(causal.NewOrigin(3, 2), only).Append(nil))
		d.stabilise()
		time.Sleep(time.Minute) // in which it is trimmed
		must(t, d.lock.Lock(d.ctx))
		d.origins.move(d.store.Retiring())
		d.lock.Unlock()
		d.delete("beside the trimming")
		d.rot("beside the trimming") // in the records
		d.spoilFirst("beside the trimming", func(a, b string) int { return strings.Compare(b, a) })
		if d.scrub(); d.Damage().Found() != 2 {
			t.Fatal("the queue has not been damaged too")
		}
		d.stabilise()
		if time.Sleep(time.Minute); d.Tombstones() != 0 {
			t.Errorf("%d tombstones wait for a watermark that will never come", d.Tombstones())
		}
	})
}
