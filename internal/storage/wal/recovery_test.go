package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

func segmentPaths(t testing.TB, files vfs.FS) []string { return pathsOf(t, files, windowDir) }

func pathsOf(t testing.TB, files vfs.FS, stream string) (paths []string) {
	segments, err := listSegments(files, files.PathJoin(logDir, stream))
	must(t, err)
	for _, seg := range segments {
		paths = append(paths, files.PathJoin(logDir, stream, seg.name()))
	}
	return paths
}

// written returns a disk whose stopped log holds an origin's edits 1 to n. Another member's have one copy.
func written(t testing.TB, origin causal.Origin, limit int64, n uint64) *disktest.Disk {
	files := disktest.New()
	add(t, open(t, options(files, limit)), origin, 1, n)
	return files.Crash(0, 0)
}

// killed is written, with all that a killed process leaves.
func killed(t testing.TB, origin causal.Origin, limit int64, n uint64) *disktest.Disk {
	files := disktest.New()
	add(t, open(t, options(files, limit)), origin, 1, n)
	files = files.Crash(100, 0)
	disktest.Rewrite(t, files, logDir+"/"+witnessName, slices.Clone)
	return files
}

// The work rolls segments and drops them.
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
			if synctest.Wait(); l.window.first() == 1 {
				t.Fatal("no own edit left the window")
			}
		})
		for _, cut := range cuts {
			wantOwnEdits(t, cut)
		}
	})
}

func TestAPowerCutDuringRecoveryLosesNothing(t *testing.T) {
	files := written(t, own, LimitMin, 7)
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
	if n := uint64(len(got)); n < cut.Promised || !slices.Equal(got, span1(n)) {
		t.Fatalf("cut before %v: the log holds %v of %d acknowledged edits", cut.Before, got, cut.Promised)
	}
	add(t, l, own, uint64(len(got))+1, uint64(len(got))+1)
}

func TestATornTailIsDroppedAndTheLogGoesOn(t *testing.T) {
	whole := written(t, other, 1<<20, 3)
	path := segmentPaths(t, whole)[0]
	data, err := disk.ReadFile(whole, path)
	must(t, err)
	for end := len(data) * 2 / 3; end < len(bytes.TrimRight(data, "\x00")); end += 7 {
		for _, rest := range []int{0, 4096} { // a file may grow before its data arrives
			files := whole.Crash(0, 0)
			disktest.Rewrite(t, files, path, func(b []byte) []byte { return append(b[:end], make([]byte, rest)...) })
			l := open(t, options(files, 1<<20))
			add(t, l, other, 3, 4)
			if got := counters(t, l.From(1))[other]; !slices.Equal(got, span1(4)) {
				t.Fatalf("torn at byte %d: %v", end, got)
			}
		}
	}
}

func TestAnIndexThatOutlivesTheBlocksBeforeItDoesNotMakeThemDamage(t *testing.T) {
	files := written(t, other, LimitMin, 2) // which fill the first segment
	paths := segmentPaths(t, files)
	if len(paths) != 1 {
		t.Fatalf("the power cut has kept the next file's name: %v", paths)
	}
	disktest.Rewrite(t, files, paths[0], func(b []byte) []byte {
		index := bytes.LastIndex(b, []byte(magic))
		clear(b[bytes.LastIndex(b[:index], []byte(magic)):index])
		return b
	})
	for range 2 {
		if read, err := readAll(options(files, 1<<20)); read != 1 || err != nil {
			t.Fatalf("reading gave %d entries: %v", read, err)
		}
	}
}

func TestDamageToAnyEntryIsReportedAndNeverRead(t *testing.T) {
	for name, whole := range map[string]*disktest.Disk{"killed": killed(t, other, LimitMin, 11), "power cut": written(t, other, LimitMin, 11)} {
		paths := segmentPaths(t, whole)
		for i, path := range paths {
			data, err := disk.ReadFile(whole, path)
			must(t, err)
			index := len(data)
			if i < len(paths)-1 {
				index = bytes.LastIndex(data, []byte(magic))
			}
			for offset := range data {
				files := whole.Crash(0, 0)
				disktest.Flip(t, files, path, offset)
				read, err := readAll(options(files, 1<<20))
				if offset < index && !errors.Is(err, disk.ErrDamaged) || offset >= index && (err != nil || read != 11) {
					t.Fatalf("%s: byte %d of %s was changed, and reading gave %d entries: %v", name, offset, path, read, err)
				}
			}
		}
	}
}

// Nothing in the segment then shows that there was more.
func TestALastWriteThatTheDiskLostIsNotTakenForATornTail(t *testing.T) {
	stopped, quiet := disktest.New(), disktest.New()
	l := open(t, options(stopped, 1<<20))
	add(t, l, other, 1, 3)
	must(t, l.Close())
	synctest.Test(t, func(t *testing.T) {
		l := open(t, options(quiet, 1<<20))
		add(t, l, other, 1, 3)
		for range 2 {
			l.Trim(nil, false)
			synctest.Wait()
		}
		quiet = quiet.Crash(0, 0)
	})
	for name, whole := range map[string]*disktest.Disk{"killed": killed(t, other, 1<<20, 3), "stopped": stopped, "quiet before a power cut": quiet} {
		for _, zeros := range []bool{false, true} {
			files := whole.Crash(0, 0)
			disktest.Rewrite(t, files, segmentPaths(t, files)[0], func(b []byte) []byte {
				if last := bytes.LastIndex(b, []byte(magic)); !zeros {
					b = b[:last]
				} else {
					clear(b[last:])
				}
				return b
			})
			if _, err := Open(options(files, 1<<20)); !errors.Is(err, disk.ErrDamaged) {
				t.Errorf("%s, with zeros %v: %v", name, zeros, err)
			}
		}
	}
}

// A file's new length can reach the disk after its bytes.
func TestAFirstWitnessThatAPowerCutToreIsNotDamage(t *testing.T) {
	for _, length := range []int{0, 100} {
		files := killed(t, other, 1<<20, 3)
		must(t, disk.WriteFile(files, logDir+"/"+unwitnessedName, nil))
		disktest.Rewrite(t, files, logDir+"/"+witnessName, func(whole []byte) []byte { return whole[:length] })
		if read, err := readAll(options(files, 1<<20)); read != 3 || err != nil {
			t.Errorf("a witness that is torn to %d bytes leaves %d entries: %v", length, read, err)
		}
	}
}

func TestNoDamageToAWitnessPassesForATornWrite(t *testing.T) {
	const path = logDir + "/" + witnessName
	files, random := killed(t, other, 1<<20, 3), rand.New(rand.NewPCG(1, 1))
	whole, err := disk.ReadFile(files, path)
	must(t, err)
	for at := range sectorBytes {
		garbage := slices.Clone(whole)
		for i := range garbage {
			garbage[i] = byte(random.Uint32())
		}
		for _, left := range [][]byte{garbage, slices.Clone(whole[:at]), make([]byte, at+1)} {
			must(t, disk.WriteFile(files, path, left))
			if w, err := readWitness(files, logDir); err != nil || !w.illegible {
				t.Fatalf("damage at %d passes: %v", at, err)
			}
		}
	}
}

func TestNoFlippedBitOfAWitnessTakesItsWord(t *testing.T) {
	const path = logDir + "/" + witnessName
	files := killed(t, other, 1<<20, 3)
	whole, err := disk.ReadFile(files, path)
	must(t, err)
	for bit := range 8 * sectorBytes {
		for _, notes := range [][]int{{0}, {secondNoteAt}, {0, secondNoteAt}} {
			flipped := slices.Clone(whole)
			for _, at := range notes {
				flipped[at+bit/8] ^= 1 << (bit % 8)
			}
			must(t, disk.WriteFile(files, path, flipped))
			if w, err := readWitness(files, logDir); err != nil || w.illegible != (len(notes) == 2) || !w.illegible && w.next != 4 {
				t.Fatalf("with bit %d of the notes at %v flipped, it says %+v: %v", bit, notes, w, err)
			}
		}
	}
}

func TestDamageToWhatTheStoreHoldsCostsOnlyThoseEntries(t *testing.T) {
	whole := killed(t, other, LimitMin, 11)
	for _, path := range segmentPaths(t, whole) {
		info, err := whole.Stat(path)
		must(t, err)
		for offset := 0; offset < int(info.Size()); offset += 5 {
			files := whole.Crash(0, 0)
			disktest.Flip(t, files, path, offset)
			opts := options(files, 1<<20)
			opts.First = 12
			for range 2 {
				if read, err := readAll(opts); read < 10 {
					t.Fatalf("byte %d of %s was changed, and reading gave %d entries: %v", offset, path, read, err)
				}
			}
			l := open(t, opts)
			if position := l.Append(entry(other, 12)); position != 12 {
				t.Fatalf("the log goes on at position %d", position)
			}
		}
	}
}

func TestABlockInAnotherPlaceIsNeverRead(t *testing.T) {
	files, twin := written(t, other, 1<<20, 3), disktest.New()
	add(t, open(t, options(twin, 1<<20)), other, 1, 3)
	misdirected, err := disk.ReadFile(twin, segmentPaths(t, twin)[0])
	must(t, err)
	must(t, disk.WriteFile(files, segmentPaths(t, files)[0], misdirected))
	if read, err := readAll(options(files, 1<<20)); read > 0 || !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("reading gave %d entries: %v", read, err)
	}
}

func TestAScrubFindsDamageAndHasTheStoreFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		opts, flushes := options(files, 64<<10), new(atomic.Int32)
		opts.Stored = func(flush bool) (uint64, error) {
			if flush {
				flushes.Add(1)
			}
			return 0, nil
		}
		l := open(t, opts)
		add(t, l, other, 1, 50)
		for _, damaged := range []bool{false, true} {
			must(t, l.Scrub(t.Context(), func(int) {}))
			if synctest.Wait(); l.Damaged() != damaged || (flushes.Load() > 0) != damaged {
				t.Errorf("it says that damage is %v, and asked for %d flushes", l.Damaged(), flushes.Load())
			}
			disktest.Flip(t, files, segmentPaths(t, files)[1], 400)
		}
	})
}

func TestAMissingSegmentIsDamage(t *testing.T) {
	files := written(t, other, LimitMin, 20)
	must(t, files.Remove(segmentPaths(t, files)[1]))
	if _, err := readAll(options(files, 1<<20)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("reading gave: %v", err)
	}
}

// A shortOfDescriptors cannot open one file.
type shortOfDescriptors struct {
	vfs.FS
	path string
}

func (s shortOfDescriptors) Open(path string) (vfs.File, error) {
	if path == s.path {
		return nil, syscall.EMFILE
	}
	return s.FS.Open(path)
}

func TestAFileThatCannotBeReadForAMomentIsNotTakenForMissing(t *testing.T) {
	files := killed(t, own, LimitMin, 20)
	for _, path := range slices.Concat(segmentPaths(t, files), pathsOf(t, files, ownDir), []string{logDir + "/" + witnessName}) {
		if _, err := OpenQuarantined(shortOfDescriptors{files, path}, logDir, own.Member()); !errors.Is(err, syscall.EMFILE) {
			t.Errorf("without %s, it gave: %v", path, err)
		}
	}
}

var errChanged = errors.New("an entry has changed")

// readAll counts the entries that are as they were written. Any that is Lost is an error.
func readAll(opts Options) (read int, damage error) {
	l, err := Open(opts)
	if err != nil {
		return 0, err
	}
	defer l.Close()
	for c := l.From(1); ; {
		entries, err := c.Next()
		if err != nil || len(entries) == 0 {
			return read, errors.Join(err, damage)
		}
		for _, e := range entries {
			if e.Lost {
				damage = disk.ErrDamaged
			} else if bytes.Equal(e.Batch, entry(e.First.Origin, e.Position).Batch) {
				read++
			} else {
				return read, errChanged
			}
		}
	}
}

// A segment that is any bytes at all gives entries or ErrDamaged. The fuzzer
// cannot guess checksums, so it also gets to choose what is inside good ones.
func FuzzSegment(f *testing.F) {
	whole := written(f, own, LimitMin, 7)
	paths := segmentPaths(f, whole)
	segments, _ := listSegments(whole, logDir+"/"+windowDir)
	for i, path := range paths {
		data, err := disk.ReadFile(whole, path)
		must(f, err)
		f.Add(uint8(i), data, uint8(1))
		f.Add(uint8(i), appendEntry(nil, entry(own, 1)), uint8(1))
		framed, entries := appendFramed(nil, run(own, framedEntriesMin), blockBytes)
		f.Add(uint8(128+i), framed, uint8(entries))
		packed, entries := new(blockPacker).appendPayload(nil, place{}, run(own, 3), blockBytes)
		f.Add(uint8(64+i), packed, uint8(entries))
	}
	f.Fuzz(func(t *testing.T, which uint8, raw []byte, entries uint8) {
		i := int(which%64) % len(paths)
		h := header{entries: int(entries), first: segments[i].first, coding: coding(which/64) << 30}
		for _, data := range [][]byte{raw, appendBlock(nil, place{salt: segments[i].salt}, h, func(b []byte) []byte { return append(b, raw...) })} {
			files := whole.Crash(0, 0)
			must(t, disk.WriteFile(files, paths[i], slices.Clone(data)))
			quarantined(t, files)
			if _, err := readAll(options(files, 1<<20)); err != nil && !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, errChanged) {
				t.Fatal(err)
			}
		}
	})
}
