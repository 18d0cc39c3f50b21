package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

func segmentPaths(t testing.TB, files vfs.FS) (paths []string) {
	segments, err := listSegments(files, files.PathJoin(logDir, windowDir))
	must(t, err)
	for _, seg := range segments {
		paths = append(paths, files.PathJoin(logDir, windowDir, seg.name()))
	}
	return paths
}

// written returns a disk whose stopped log holds own edits 1 to n.
func written(t testing.TB, limit int64, n uint64) *disktest.Disk {
	files := disktest.New()
	add(t, open(t, options(files, limit)), own, 1, n)
	return files.Crash(0, 0)
}

// killed is written, with all that a killed process leaves.
func killed(t testing.TB, limit int64, n uint64) *disktest.Disk {
	files := disktest.New()
	add(t, open(t, options(files, limit)), own, 1, n)
	files = files.Crash(100, 0)
	disktest.Rewrite(t, files, logDir+"/"+witnessName, slices.Clone)
	return files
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

func TestAnIndexThatOutlivesTheBlocksBeforeItDoesNotMakeThemDamage(t *testing.T) {
	files := written(t, LimitMin, 2) // which fill the first segment
	paths := segmentPaths(t, files)
	must(t, files.Remove(paths[1]))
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
	for name, whole := range map[string]*disktest.Disk{"killed": killed(t, LimitMin, 11), "power cut": written(t, LimitMin, 11)} {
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
	add(t, l, own, 1, 3)
	must(t, l.Close())
	synctest.Test(t, func(t *testing.T) {
		l := open(t, options(quiet, 1<<20))
		add(t, l, own, 1, 3)
		for range 2 {
			l.Trim(nil, false)
			synctest.Wait()
		}
		quiet = quiet.Crash(0, 0)
	})
	for name, whole := range map[string]*disktest.Disk{"killed": killed(t, 1<<20, 3), "stopped": stopped, "quiet before a power cut": quiet} {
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

// oldNote returns a witness as release 1.0 writes it.
func oldNote(w witness) []byte {
	body := w.own.Append(codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, w.salt), w.offset), w.next))
	return binary.BigEndian.AppendUint32(codec.AppendBytes(nil, body), crc32.Checksum(body, castagnoli))
}

// A file's new length can reach the disk after its bytes, and a write of several sectors can reach it in part.
func TestAWitnessThatAPowerCutToreIsNotDamage(t *testing.T) {
	const path = logDir + "/" + witnessName
	for _, byRelease1 := range []bool{false, true} {
		files := disktest.New()
		l := open(t, options(files, 1<<20))
		before, err := disk.ReadFile(files, path)
		if must(t, err); byRelease1 {
			before = nil
		}
		for run := range uint64(100) {
			add(t, l, causal.NewOrigin(own.Member(), run+1), 1, 1)
			after, err := disk.ReadFile(files, path)
			must(t, err)
			first := after[:len(before)] // as a first start of this release may leave it
			if w, _ := parseWitness(after); byRelease1 {
				after = oldNote(w)
				after = append(after, before[min(len(after), len(before)):]...)
			}
			torn := [][]byte{after[:len(before)], first}
			if len(before) > sectorBytes {
				torn = append(torn, slices.Concat(after[:sectorBytes], before[sectorBytes:]), slices.Concat(before[:sectorBytes], after[sectorBytes:]))
			}
			for _, left := range torn {
				cut := files.Crash(100, 0)
				disktest.Rewrite(t, cut, path, func([]byte) []byte { return slices.Clone(left) }) // under the race detector a write spoils its buffer
				if byRelease1 {
					must(t, disk.RemoveAll(cut, logDir+"/"+witnessedName))
				}
				reopened, err := Open(options(cut, 1<<20))
				if err != nil || reopened.Head() != run+1 {
					t.Fatalf("a witness of %d bytes, torn to %d, costs entries: %v", len(after), len(left), err)
				}
				must(t, reopened.Close())
			}
			before = after
		}
	}
}

// A witness says how far the log was synced, or that it cannot, however many origins it has.
func TestNoDamageToAWitnessPassesForATornWrite(t *testing.T) {
	const path = logDir + "/" + witnessName
	random := rand.New(rand.NewPCG(1, 1))
	for _, origins := range []uint64{1, 100} {
		files := disktest.New()
		l := open(t, options(files, 1<<24))
		for run := range origins {
			add(t, l, causal.NewOrigin(own.Member(), run+1), 1, 1)
		}
		whole, err := disk.ReadFile(files, path)
		must(t, err)
		if w, _ := parseWitness(whole); len(w.own) != int(origins) || w.abridged {
			t.Fatalf("it names %d origins of %d", len(w.own), origins)
		}
		for at := range whole {
			garbage, flipped := slices.Clone(whole), slices.Clone(whole)
			for i := range garbage {
				garbage[i] = byte(random.Uint32())
			}
			flipped[at] ^= 1
			for _, left := range [][]byte{garbage, flipped, slices.Clone(whole[:at]), make([]byte, at)} {
				must(t, disk.WriteFile(files, path, left))
				if w, err := readWitness(files, logDir); err != nil || !w.illegible && (w.next != origins+1 || !w.abridged) {
					t.Fatalf("with %d origins, damage at %d passes: %v", origins, at, err)
				}
			}
		}
	}
}

// Its end may have had edits of any of the origins.
func TestADamagedFileIsKeptIfItsWitnessIsAbridged(t *testing.T) {
	files := disktest.New()
	l, clock := open(t, options(files, 1<<24)), causal.Clock{}
	for run := range uint64(100) {
		add(t, l, causal.NewOrigin(own.Member(), run+1), 1, 1)
		clock[causal.NewOrigin(own.Member(), run)] = 1 // all but the last
	}
	files = files.Crash(100, 0)
	disktest.Rewrite(t, files, logDir+"/"+witnessName, func(whole []byte) []byte { return whole[:sectorBytes] })
	disktest.Rewrite(t, files, segmentPaths(t, files)[0], func(whole []byte) []byte { return whole[:len(whole)-1] })
	if _, remains := recoveredBatches(t, files); remains.Needed(causal.Cover{Clock: clock}) != 1 {
		t.Error("the file may go")
	}
}

// Only the witness could tell that from a write that a crash tore.
func TestTheTornEndOfAQuarantinedLogIsALossIfItsWitnessIsDamaged(t *testing.T) {
	files := killed(t, 1<<20, 3)
	disktest.Flip(t, files, logDir+"/"+witnessName, 3)
	disktest.Rewrite(t, files, segmentPaths(t, files)[0], func(whole []byte) []byte { return whole[:len(whole)-1] })
	if _, remains := recoveredBatches(t, files); remains.Needed(causal.Cover{Clock: causal.Clock{own: 2}}) != 1 {
		t.Error("the file may go")
	}
}

func TestNoFlippedBitOfAWitnessPassesForATornWrite(t *testing.T) {
	const path = logDir + "/" + witnessName
	files := killed(t, 1<<20, 3)
	whole, err := disk.ReadFile(files, path)
	must(t, err)
	for bit := range 8 * len(whole) {
		flipped := slices.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		disktest.Rewrite(t, files, path, func([]byte) []byte { return flipped })
		if w, err := readWitness(files, logDir); err != nil || !w.illegible {
			t.Errorf("bit %d passes: %v", bit, err)
		}
	}
}

func TestDamageToWhatTheStoreHoldsCostsOnlyThoseEntries(t *testing.T) {
	whole := killed(t, LimitMin, 11)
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
			if position := l.Append(entry(own, 12)); position != 12 {
				t.Fatalf("the log goes on at position %d", position)
			}
		}
	}
}

func TestABlockInAnotherPlaceIsNeverRead(t *testing.T) {
	files, twin := written(t, 1<<20, 3), disktest.New()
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
		add(t, l, own, 1, 50)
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
	files := written(t, LimitMin, 20)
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

func TestAFileThatCannotBeReadForAMomentIsNotNotedAsMissing(t *testing.T) {
	files := killed(t, LimitMin, 20)
	for _, path := range append(segmentPaths(t, files), files.PathJoin(logDir, witnessName)) {
		q := Quarantined{FS: shortOfDescriptors{files, path}, Dir: logDir, Member: own.Member()}
		if err := q.NoteMissing(0); !errors.Is(err, syscall.EMFILE) {
			t.Errorf("without %s, it gave: %v", path, err)
		}
		if missing, err := q.missing(); err != nil || len(missing) > 0 {
			t.Fatalf("without %s, it has noted %v: %v", path, missing, err)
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
			} else if bytes.Equal(e.Batch, entry(own, e.Position).Batch) {
				read++
			} else {
				return read, errChanged
			}
		}
	}
}

func recoveredBatches(t testing.TB, files vfs.FS) (counters []uint64, _ *Remains) {
	remains, err := RecoverBatches(files, logDir, own.Member(), func(b causal.Batch) error {
		if b.First.Origin == own {
			counters = append(counters, b.First.Counter)
		}
		return nil
	})
	must(t, err)
	return counters, remains
}

func TestEditRecoveryKeepsEveryOwnEditOutsideTheDamagedBlock(t *testing.T) {
	files := disktest.New()
	l := open(t, options(files, 1<<20))
	add(t, l, own, 1, 6)
	add(t, l, other, 1, 6)
	disktest.Flip(t, files, segmentPaths(t, files)[0], 400) // in the second block

	if got, _ := recoveredBatches(t, files); !slices.Equal(got, []uint64{1, 3, 4, 5, 6}) {
		t.Errorf("recovered %v", got)
	}
}

func TestADamagedFileIsKeptUntilAllThatItMayHoldIsElsewhere(t *testing.T) {
	for _, c := range []struct {
		name    string
		files   *disktest.Disk
		segment int
		mayGoAt uint64
	}{
		{"sealed", killed(t, LimitMin, 11), 1, 6},
		{"witnessed", killed(t, 1<<20, 3), 0, 3},
		{"nothing says what it held", written(t, 1<<20, 3), 0, unknown},
	} {
		disktest.Flip(t, c.files, segmentPaths(t, c.files)[c.segment], 700)
		_, remains := recoveredBatches(t, c.files)
		for counter := uint64(1); counter <= 20; counter++ {
			left, err := remains.Discard(causal.Cover{Clock: causal.Clock{own: counter}})
			if must(t, err); left > 1 || (left == 1) != (counter < c.mayGoAt) || disk.Exists(c.files, logDir) != (left == 1) {
				t.Fatalf("%s: with %d edits elsewhere, %d files are left", c.name, counter, left)
			}
		}
	}
}

// A segment that is any bytes at all gives entries or ErrDamaged. The fuzzer
// cannot guess checksums, so it also gets to choose what is inside good ones.
func FuzzSegment(f *testing.F) {
	whole := written(f, LimitMin, 7)
	paths := segmentPaths(f, whole)
	segments, _ := listSegments(whole, logDir+"/"+windowDir)
	for i, path := range paths {
		data, err := disk.ReadFile(whole, path)
		must(f, err)
		f.Add(uint8(i), data, uint8(1))
		f.Add(uint8(i), appendEntry(nil, entry(own, 1)), uint8(1))
	}
	f.Fuzz(func(t *testing.T, which uint8, raw []byte, entries uint8) {
		i := int(which) % len(paths)
		h := header{entries: int(entries), first: segments[i].first}
		for _, data := range [][]byte{raw, appendBlock(nil, place{salt: segments[i].salt}, h, func(b []byte) []byte { return append(b, raw...) })} {
			files := whole.Crash(0, 0)
			must(t, disk.WriteFile(files, paths[i], slices.Clone(data)))
			recoveredBatches(t, files)
			if _, err := readAll(options(files, 1<<20)); err != nil && !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, errChanged) {
				t.Fatal(err)
			}
		}
	})
}
