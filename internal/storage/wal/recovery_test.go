package wal

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

func segmentPaths(t testing.TB, files vfs.FS) (paths []string) {
	firsts, err := listSegments(files, files.PathJoin(logDir, windowDir))
	must(t, err)
	for _, first := range firsts {
		paths = append(paths, files.PathJoin(logDir, windowDir, segmentName(first)))
	}
	return paths
}

// written returns a disk whose stopped log holds own edits 1 to n.
func written(t testing.TB, limit int64, n uint64) *disktest.Disk {
	files := disktest.New()
	add(t, open(t, options(files, limit)), own, 1, n)
	return files.Crash(0, 0)
}

// The work rolls segments, drops them, and moves own edits to their own stream.
func TestAPowerCutAtAnyPointLosesNoSyncedOwnEdit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		var acknowledged atomic.Uint64
		cuts := files.CutEverywhere(&acknowledged, func() {
			l := open(t, options(files, LimitMin))
			for n := uint64(1); n <= 10; n++ {
				add(t, l, own, n, n)
				acknowledged.Store(n)
				add(t, l, other, 7*n-6, 7*n)
			}
			if synctest.Wait(); l.kept.size() == 0 {
				t.Fatal("no own edit left the window")
			}
		})
		for _, cut := range cuts {
			wantOwnEdits(t, cut)
		}
	})
}

func TestAPowerCutDuringRecoveryLosesNothing(t *testing.T) {
	files := written(t, LimitMin, 7)
	var acknowledged atomic.Uint64
	acknowledged.Store(7)
	for _, cut := range files.CutEverywhere(&acknowledged, func() { open(t, options(files, LimitMin)) }) {
		wantOwnEdits(t, cut)
	}
}

func wantOwnEdits(t *testing.T, cut disktest.Cut) {
	t.Helper()
	l, err := Open(options(cut.Disk, 1<<20))
	if err != nil {
		t.Fatalf("cut before %v: %v", cut.Before, err)
	}
	defer l.Close()
	c, _ := l.Seek([]causal.Dot{{Origin: own, Counter: 1}}, 0)
	got := counters(t, c)[own]
	slices.Sort(got) // an edit that was being moved is in both streams
	got = slices.Compact(got)
	if n := uint64(len(got)); n < cut.Promised || !slices.Equal(got, span1(n)) {
		t.Fatalf("cut before %v: the log holds %v of %d acknowledged edits", cut.Before, got, cut.Promised)
	}
	add(t, l, own, uint64(len(got))+1, uint64(len(got))+1)
}

func TestATornTailIsDroppedAndTheLogGoesOn(t *testing.T) {
	whole := written(t, 1<<20, 3)
	path := segmentPaths(t, whole)[0]
	data, err := disk.ReadFile(whole, path)
	must(t, err)
	for end := len(data) * 2 / 3; end < len(bytes.TrimRight(data, "\x00")); end += 7 {
		for _, rest := range []int{0, 4096} { // a file may grow before its data arrives
			files := whole.Crash(0, 0)
			disktest.Rewrite(t, files, path, func(b []byte) []byte { return append(b[:end], make([]byte, rest)...) })
			l := open(t, options(files, 1<<20))
			add(t, l, own, 3, 4)
			if got := counters(t, l.From(1))[own]; !slices.Equal(got, span1(4)) {
				t.Fatalf("torn at byte %d: %v", end, got)
			}
		}
	}
}

func TestDamageBeforeTheTailIsReportedAndNeverRead(t *testing.T) {
	whole := written(t, LimitMin, 11)
	paths := segmentPaths(t, whole)
	for i, path := range paths {
		info, err := whole.Stat(path)
		must(t, err)
		size := int(info.Size())
		if i == len(paths)-1 {
			size -= headerBytes + 260 // nothing shows that the last block was ever synced
		}
		for offset := 0; offset < size; offset += 3 {
			files := whole.Crash(0, 0)
			disktest.Flip(t, files, path, offset)
			if err := readAll(options(files, 1<<20)); !errors.Is(err, disk.ErrDamaged) {
				t.Fatalf("byte %d of %s was changed, and reading gave: %v", offset, path, err)
			}
		}
	}
}

func TestAMissingSegmentIsDamage(t *testing.T) {
	files := written(t, LimitMin, 20)
	must(t, files.Remove(segmentPaths(t, files)[1]))
	if err := readAll(options(files, 1<<20)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("reading gave: %v", err)
	}
}

func readAll(opts Options) error {
	l, err := Open(opts)
	if err != nil {
		return err
	}
	defer l.Close()
	for c := l.From(1); ; {
		if entries, err := c.Next(); err != nil || len(entries) == 0 {
			return err
		}
	}
}

func salvaged(t testing.TB, files vfs.FS) (counters []uint64) {
	must(t, Salvage(files, logDir, own.Member(), func(b causal.Batch) error {
		counters = append(counters, b.First.Counter)
		return nil
	}))
	return counters
}

func TestSalvageKeepsEveryOwnEditOutsideTheDamagedBlock(t *testing.T) {
	files := disktest.New()
	l := open(t, options(files, 1<<20))
	add(t, l, own, 1, 6)
	add(t, l, other, 1, 6)
	disktest.Flip(t, files, segmentPaths(t, files)[0], 400) // in the second block

	if got := salvaged(t, files); !slices.Equal(got, []uint64{1, 3, 4, 5, 6}) {
		t.Errorf("salvaged %v", got)
	}
}

// A segment that is any bytes at all gives entries or ErrDamaged. The fuzzer
// cannot guess checksums, so it also gets to choose what is inside good ones.
func FuzzSegment(f *testing.F) {
	whole := written(f, LimitMin, 7)
	paths := segmentPaths(f, whole)
	for i, path := range paths {
		data, err := disk.ReadFile(whole, path)
		must(f, err)
		f.Add(i == 0, data, appendEntry(nil, entry(own, 1)), uint8(1))
	}
	packer, small := newPacker(packedFast), newPacker(packedSmall)
	f.Fuzz(func(t *testing.T, sealed bool, raw, plain []byte, entries uint8) {
		path, h := paths[1], header{entries: int(entries), first: 6}
		if sealed {
			path, h.first = paths[0], 1
		}
		for _, data := range [][]byte{raw, appendBlock(nil, h, raw), appendBlock(nil, h, packer.pack(nil, plain)), appendBlock(nil, h, small.pack(nil, plain))} {
			files := whole.Crash(0, 0)
			must(t, disk.WriteFile(files, path, slices.Clone(data)))
			salvaged(t, files)
			if err := readAll(options(files, 1<<20)); err != nil && !errors.Is(err, disk.ErrDamaged) {
				t.Fatal(err)
			}
		}
	})
}
