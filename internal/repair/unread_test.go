package repair_test

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/engine"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
)

// tables flushes, and returns the paths of the store's tables, the oldest first. It leaves out any that a compaction is still writing, which no scrub would read.
func tables(d *Depot) (paths []string) {
	d.T.Helper()
	Must(d.T, d.Store().Flush(d.Context()))
	const format = 6
	var m struct {
		Partitions []struct{ Pieces []struct{ Table uint64 } }
	}
	Must(d.T, disk.LoadUpTo(d.Files, d.Path(engine.StoreDir, "MANIFEST"), format, &m))
	for _, p := range m.Partitions {
		for _, piece := range p.Pieces {
			paths = append(paths, d.Path(engine.StoreDir, fmt.Sprintf("%06d%s", piece.Table, disk.TableSuffix)))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func tablesWith(d *Depot, text string) []string {
	d.T.Helper()
	return slices.DeleteFunc(tables(d), func(path string) bool {
		data, _ := disk.ReadFile(d.Files, path)
		return !bytes.Contains(data, []byte(text))
	})
}

// failSector makes the first block of a table unreadable, in place of any other, and finds that.
func failSector(d *Depot, table string) {
	d.T.Helper()
	failSectorUnseen(d, table)
	scrub(d)
}

func failSectorUnseen(d *Depot, table string) {
	d.Files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == table {
			return syscall.EIO
		}
		return nil
	})
}
