package wal

import (
	"sync"
	"testing"

	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

// A cachingFS notes how much of each file has been dropped from its cache.
type cachingFS struct {
	vfs.FS
	dropped *sync.Map
}

type cachedFile struct {
	vfs.File
	drop func()
}

func (c cachingFS) Open(name string) (vfs.File, error) {
	f, err := c.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return cachedFile{f, func() { c.dropped.Store(name, true) }}, nil
}

func (f cachedFile) Uncache() { f.drop() }

func TestAScrubReadsTheDiskAndNotTheCache(t *testing.T) {
	files := cachingFS{disktest.New(), new(sync.Map)}
	l := open(t, options(files, smallSegments))
	add(t, l, own, 1, 20)
	must(t, l.Scrub(t.Context(), func(int) {}))
	must(t, l.Close())
	for _, s := range []*stream{l.own, l.window} {
		for _, seg := range s.segments {
			if _, dropped := files.dropped.Load(s.path(seg)); !dropped && !seg.empty() {
				t.Errorf("%s was read from the cache", s.path(seg))
			}
		}
	}
}
