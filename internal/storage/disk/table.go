package disk

import (
	"syscall"

	"depotledger.example/depot/internal/storage/vfs"
)

// TableSuffix ends the name of one of the store's tables.
const TableSuffix = ".sst"

// allowanceBytesMax is how much a table may grow between looks at the disk.
const allowanceBytesMax = 1 << 20

// A tableFile runs out of space a little before the disk does. A flush or a
// compaction can outgrow any reserve, and would then leave nothing, not even
// the ballast, for syncing the edits that have been accepted.
type tableFile struct {
	vfs.File
	volume    *Volume
	allowance int64
}

func (f *tableFile) Write(p []byte) (int, error) {
	if f.allowance -= int64(len(p)); f.allowance < 0 {
		if usage, err := f.volume.GetDiskUsage(f.volume.dir); err == nil {
			spare := int64(usage.AvailBytes) - min(reserve(usage), ballastBytes)/2 - int64(len(p))
			if spare < 0 {
				return 0, syscall.ENOSPC
			}
			f.allowance = min(spare/4, allowanceBytesMax) // a few tables may be growing at once
		}
	}
	return f.File.Write(p)
}
