package wal

import (
	"errors"
	"io"
	"os"
	"testing"

	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestAScrubFetchesEveryByteOfARealLogFromTheDisk(t *testing.T) {
	opts := options(vfs.Default, 1<<24)
	opts.Dir = vfstest.DiskDir(t)
	l := open(t, opts)
	add(t, l, own, 1, 50)
	cache := func(streams ...*stream) (size int64) {
		for _, s := range streams {
			for _, seg := range s.segments {
				if !seg.empty() {
					f, err := os.Open(s.path(seg))
					must(t, err)
					data, err := io.ReadAll(f)
					must(t, errors.Join(err, f.Sync(), f.Close())) // a dirty page has no copy on the disk to check
					size += int64(len(data))
				}
			}
		}
		return size
	}
	size := cache(l.own, l.window)
	if fetched := vfstest.BytesFromDisk(t, func() { must(t, l.Scrub(t.Context(), func(int) {})) }); fetched < size {
		t.Errorf("a scrub fetched %d of %d bytes", fetched, size)
	}
	size = cache(l.own)
	fetched := vfstest.BytesFromDisk(t, func() {
		for _, err := range l.OwnAfter(0) { // which is an edge's scrub
			must(t, err)
		}
	})
	if size == 0 || fetched < size {
		t.Errorf("a read of the own stream fetched %d of %d bytes", fetched, size)
	}
}
