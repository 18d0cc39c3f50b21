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
		spare := RoomFor(f.volume, Frees) - int64(len(p))
		if spare < 0 {
			return 0, syscall.ENOSPC
		}
		f.allowance = min(spare/4, allowanceBytesMax) // a few tables may be growing at once
	}
	return f.File.Write(p)
}

// IfRoom returns files such that a new table fails where it would have waited for space. Unlike
// Impatient, it still leaves room for the log.
func IfRoom(files vfs.FS) vfs.FS {
	if v, ok := files.(*Volume); ok {
		return ifRoom{v}
	}
	return files
}

type ifRoom struct{ *Volume }

func (v ifRoom) Create(name string) (f vfs.File, err error) {
	if err = v.withDescriptor(func() error { f, err = v.FS.Create(name); return err }); err != nil {
		return nil, err
	}
	return &tableFile{File: f, volume: v.Volume}, nil
}
