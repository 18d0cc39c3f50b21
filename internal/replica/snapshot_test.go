package replica

import (
	"strings"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// fullForSnapshots is a disk that fills just as a snapshot is being taken.
type fullForSnapshots struct{ vfs.FS }

func (f fullForSnapshots) Create(name string) (vfs.File, error) {
	if strings.Contains(name, SnapshotsDir) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name)
}

// Waiting would hang this test, as it did the backup that a schedule asked for.
func TestASnapshotDoesNotWaitForSpace(t *testing.T) {
	opts := newDepot(t, 1).opts
	opts.FS = fullForSnapshots{vfstest.NewMem()}
	r, err := Open(opts)
	must(t, err)
	defer r.Close()
	err = r.transfers.TakeSnapshot(t.Context(), "backup")
	wantError(t, "a snapshot", err, ErrDiskFull)
	if left := r.transfers.Snapshots(); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
