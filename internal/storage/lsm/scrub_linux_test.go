package lsm

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// cacheTables reads every table, which leaves it in the kernel's cache, and returns their size.
func cacheTables(t *testing.T, s *subject) (size int64) {
	v := s.useCurrent()
	defer v.release()
	for id := range v.files {
		data, err := os.ReadFile(filepath.Join(s.opts.Dir, tableName(id)))
		must(t, err)
		size += int64(len(data))
	}
	return size
}

func TestAScrubFetchesEveryByteOfARealTableFromTheDisk(t *testing.T) {
	opts := options(vfs.Default)
	opts.Dir, opts.MemtableBytes = vfstest.DiskDir(t), 64<<20
	s := newSubject(t, opts, 1)
	for n := range 900 {
		value := make([]byte, 3000)
		for i := range value {
			value[i] = byte(s.random.Uint32())
		}
		s.Apply([]sstable.Entry{{Key: key(n), Value: value, Whole: true}})
	}
	s.flush()
	must(t, s.Compact(t.Context()))
	finish := func(pass Scrub, stepBytes int64) int64 {
		return vfstest.BytesFromDisk(t, func() {
			for !pass.Done() {
				_, err := s.Scrub(&pass, stepBytes)
				must(t, err)
			}
		})
	}
	for _, stepBytes := range []int64{1, 10_000, 256 << 10, 1 << 30} {
		pass, err := s.BeginScrub()
		must(t, err)
		if size := cacheTables(t, s); finish(pass, stepBytes) < size {
			t.Errorf("in steps of %d bytes, some of the %d bytes came from the cache", stepBytes, size)
		}
	}

	pass, err := s.BeginScrub()
	must(t, err)
	read, err := s.Scrub(&pass, 100_000)
	must(t, err)
	saved, err := json.Marshal(pass)
	must(t, err)
	var resumed Scrub
	must(t, json.Unmarshal(saved, &resumed))
	if size := cacheTables(t, s); finish(resumed, 256<<10) < size-read {
		t.Error("a pass that was resumed after a restart read from the cache")
	}

	cacheTables(t, s)
	values := 0
	fetched := vfstest.BytesFromDisk(t, func() { // as an edge's scrub does
		s.UncacheBelow(key(1000))
		walk := s.Walk()
		defer walk.Close()
		for walk.Seek(nil, nil); walk.Valid(); walk.Next() {
			values += len(walk.Value())
		}
	})
	if values == 0 || fetched < int64(values) {
		t.Errorf("a walk fetched only %d bytes", fetched)
	}
}
