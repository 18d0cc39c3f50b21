package replica

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// tables flushes, and returns the paths of the store's tables, the oldest first. It leaves out any that a compaction is still writing, which no scrub would read.
func (d *depot) tables() (paths []string) {
	d.t.Helper()
	must(d.t, d.store.Flush(d.ctx))
	const format = 5
	var m struct {
		Partitions []struct{ Pieces []struct{ Table uint64 } }
	}
	must(d.t, disk.LoadUpTo(d.files, d.path(StoreDir, "MANIFEST"), format, &m))
	for _, p := range m.Partitions {
		for _, piece := range p.Pieces {
			paths = append(paths, d.path(StoreDir, fmt.Sprintf("%06d%s", piece.Table, disk.TableSuffix)))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func (d *depot) tablesWith(text string) []string {
	d.t.Helper()
	return slices.DeleteFunc(d.tables(), func(path string) bool {
		data, _ := disk.ReadFile(d.files, path)
		return !bytes.Contains(data, []byte(text))
	})
}

// failSector makes the first block of a table unreadable, in place of any other, and finds that.
func (d *depot) failSector(table string) {
	d.t.Helper()
	d.failSectorUnseen(table)
	d.scrub()
}

func (d *depot) failSectorUnseen(table string) {
	d.files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == table {
			return syscall.EIO
		}
		return nil
	})
}

// shareUnreadable returns a depot with a table that has a value of its own, and two of the sender's.
func shareUnreadable(t *testing.T) (d, sender *depot, table string) {
	d, sender = newDepot(t, 1, restful), newDepot(t, 2, restful)
	sender.overwrite("old")
	sender.surround("around")
	d.replay(sender)
	d.put(wagon, "own", causal.Context{})
	return d, sender, d.tablesWith("own")[0]
}
