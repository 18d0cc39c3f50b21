package replica

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk"
)

// tables flushes, and returns the paths of the store's tables, the oldest first. It leaves out any that a compaction is still writing, which no scrub would read.
func (d *depot) tables() (paths []string) {
	d.t.Helper()
	must(d.t, d.store.Flush(d.ctx))
	const format = 6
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
