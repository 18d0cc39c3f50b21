package nodestate

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestAChangeThatCouldNotBeSavedIsSavedNextTime(t *testing.T) {
	files := disktest.New()
	f := New(files, "/", State{})
	f.Change(func(s *State) { s.Refuse(causal.Clock{1: 7}) })
	files.Before(func(errorfs.Op) error { return syscall.EIO })
	if f.Save() == nil {
		t.Fatal("a failed save was not reported")
	}
	files.Before(nil)
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}

	loaded, err := Load(files.Crash(0, 0), "/")
	if s := loaded.Get(); err != nil || !s.Refused || s.Floor[1] != 7 {
		t.Errorf("loaded %+v, %v", s, err)
	}
}
