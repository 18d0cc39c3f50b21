//go:build unix

package local

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/storage/vfs"
)

func TestTheServiceCanReadWhatAnOperatorWithAStrictUmaskAllows(t *testing.T) {
	o := &Outbox{folder: Folder{vfs.Default, t.TempDir()}, state: &State{}}
	defer syscall.Umask(syscall.Umask(0o077))
	if err := o.SetAside(); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{asideFile, acceptedFile} {
		if info, err := os.Stat(filepath.Join(o.folder.Dir, file)); err != nil || info.Mode()&0o004 == 0 {
			t.Errorf("only its owner can read %s: %v", file, err)
		}
	}
}
