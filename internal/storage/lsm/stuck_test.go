package lsm

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestATableWhoseInodeIsBadIsLeftWhereItIs(t *testing.T) {
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	s.edit(100, 500)
	s.flush()
	bad := s.opts.path(tableName(1))
	files.Before(func(op errorfs.Op) error {
		if op.Path == bad && (op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpCreate) {
			return syscall.EBADMSG
		}
		return nil
	})
	for range 2 {
		must(t, s.Compact(t.Context()))
		s.edit(100, 500)
		s.flush()
		s.Close()
		s.open(options(files))
	}
}
