package lsm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// A coldDisk caches nothing but what has been asked for ahead, and makes any number of reads at once.
type coldDisk struct {
	vfs.FS
	mu           sync.Mutex
	latency      time.Duration
	arrives      map[string]time.Time // by path and offset
	reads, hints int
}

type coldFile struct {
	vfs.File
	disk *coldDisk
	path string
}

func (d *coldDisk) Open(path string) (vfs.File, error) {
	f, err := d.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return coldFile{f, d, path}, nil
}

func (f coldFile) StopReadingAhead() {}

func (f coldFile) Prefetch(offset, _ int64) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.arrives[fmt.Sprint(f.path, " ", offset)] = time.Now().Add(f.disk.latency)
	f.disk.hints++
}

func (f coldFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	block, wait := fmt.Sprint(f.path, " ", offset), f.disk.latency
	if at, asked := f.disk.arrives[block]; asked {
		wait = time.Until(at)
		delete(f.disk.arrives, block)
	}
	f.disk.reads++
	f.disk.mu.Unlock()
	time.Sleep(wait)
	return f.File.ReadAt(p, offset)
}

// layered returns a tree that is never compacted, in which each flush has changed one key in so many.
func layered(t testing.TB, opts Options, keys, flushes, oneIn int) *subject {
	opts.Fences, opts.Replicated, opts.MemtableBytes = nil, Range{}, 64<<20
	opts.BeforeCompaction = func(ctx context.Context) { <-ctx.Done() }
	s := newSubject(t, opts, 1)
	for flush := range flushes {
		for n := flush % oneIn; n < keys; n += oneIn {
			s.Apply([]sstable.Entry{{Key: key(n), Value: fmt.Appendf(nil, "%060d", flush)}})
		}
		s.flush()
	}
	return s
}

func TestReadsOfManyTablesWaitForASlowDiskOnlyTwice(t *testing.T) {
	const tables = 20
	for _, latency := range []time.Duration{0, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			files := &coldDisk{FS: vfstest.NewMem(), arrives: map[string]time.Time{}}
			s := layered(t, options(files), 500, tables, 1)
			for name, read := range map[string]func() []byte{
				"a read": func() []byte {
					value, err := s.Get(key(250))
					must(t, err)
					return value
				},
				"a walk": func() []byte {
					w := s.Walk()
					defer w.Close()
					w.Seek(key(250), nil)
					return w.Value()
				},
			} {
				files.latency, files.reads, files.hints = latency, 0, 0
				began, value := time.Now(), read()
				if took := time.Since(began); took > 2*latency || len(value) != 60*tables || files.reads != tables {
					t.Errorf("%s took %s and %d reads, for %d bytes", name, took, files.reads, len(value))
				} else if len(files.arrives) > 0 || latency == 0 && files.hints > 0 {
					t.Errorf("%s asked ahead for %d blocks, and left %d unread", name, files.hints, len(files.arrives))
				}
			}
		})
	}
}

// BenchmarkColdReads reads a tree of sixty tables, none of which is in the system's cache. A key is in four.
func BenchmarkColdReads(b *testing.B) {
	const keys = 300_000
	opts := options(vfs.Default)
	opts.Dir = b.TempDir()
	s := layered(b, opts, keys, 60, 15)
	for name, read := range map[string]func(from []byte){
		"read": func(from []byte) { _, _ = s.Get(from) },
		"page": func(from []byte) {
			w := s.Walk()
			for n := 0; n < 100 && (n == 0 && w.Seek(from, nil) || w.Next()); n++ {
			}
			must(b, w.Close())
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				for _, f := range s.current.files {
					f.Uncache()
				}
				b.StartTimer()
				read(key(rand.N(keys)))
			}
		})
	}
}
