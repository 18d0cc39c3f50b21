package wal

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/storage/vfs"
)

// unusedBytes returns the disk that the files in a folder take beyond their sizes.
func unusedBytes(t *testing.T, dir string) (unused int64) {
	must(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			unused += max(0, 512*info.Sys().(*syscall.Stat_t).Blocks-info.Size())
		}
		return err
	}))
	return unused
}

func TestOnlyTheLastSegmentsHoldUnusedBlocks(t *testing.T) {
	for _, ending := range []string{"a restart", "a roll"} {
		opts := options(vfs.Default, 64<<20)
		opts.Dir = t.TempDir()
		l := open(t, opts)
		for n := range uint64(6) {
			if add(t, l, own, n+1, n+1); ending == "a roll" {
				must(t, l.roll(l.window))
				must(t, l.roll(l.own))
			} else {
				must(t, l.Close())
				l = open(t, opts)
			}
		}
		must(t, l.Close())
		if unused := unusedBytes(t, opts.Dir); unused > 5*aheadBytes { // after a roll, each last file has a little over two
			t.Errorf("segments that %s has ended leave %d bytes unused", ending, unused)
		}
	}
}
