package transfer_test

import (
	"strings"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
	"depotledger.example/depot/internal/transfer"
)

// fullForSnapshots is a disk that fills just as a snapshot is being taken.
type fullForSnapshots struct{ vfs.FS }

func (f fullForSnapshots) Create(name string) (vfs.File, error) {
	if strings.Contains(name, transfer.SnapshotsDir) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name)
}

// Waiting would hang this test, as it did the backup that a schedule asked for.
func TestASnapshotDoesNotWaitForSpace(t *testing.T) {
	opts := NewDepot(t, 1).Opts
	opts.FS = fullForSnapshots{vfstest.NewMem()}
	r, err := replica.Open(opts)
	Must(t, err)
	defer r.Close()
	err = r.Transfers().TakeSnapshot(t.Context(), "backup")
	WantError(t, "a snapshot", err, engine.ErrDiskFull)
	if left := r.Transfers().Snapshots(); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
