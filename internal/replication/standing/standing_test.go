package standing

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestAChangeThatCouldNotBeSavedIsSavedNextTime(t *testing.T) {
	files := disktest.New()
	f := New(files, "/", Standing{})
	f.Change(func(s *Standing) {
		for run := range causal.Origin(2 * lostRunsMax) {
			s.Lose(run + 1)
		}
	})
	files.Before(func(errorfs.Op) error { return syscall.EIO })
	if f.Save() == nil {
		t.Fatal("a failed save was not reported")
	}
	files.Before(nil)
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}

	loaded, err := Load(files.Crash(0, 0), "/")
	if runs := loaded.Get().LostRuns; err != nil || len(runs) != lostRunsMax || !slices.Contains(runs, 2*lostRunsMax) {
		t.Errorf("loaded %v, %v", runs, err)
	}
}
