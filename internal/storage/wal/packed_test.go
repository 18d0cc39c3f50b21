package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

// blocksOf returns the blocks of a log's first file.
func blocksOf(t *testing.T, files vfs.FS) (path string, blocks []block) {
	segments, err := listSegments(files, logDir+"/"+windowDir)
	must(t, err)
	path = segmentPaths(t, files)[0]
	file := scan(files, path, place{salt: segments[0].salt})
	for b, found := file.next(0); found && !b.isIndex(); b, found = file.next(0) {
		blocks = append(blocks, b)
	}
	must(t, file.close())
	return path, blocks
}

// copiesOfCodebook returns the blocks that have a codebook which lists something.
func copiesOfCodebook(blocks []block) []block {
	return slices.DeleteFunc(slices.Clone(blocks), func(b block) bool {
		book, _ := new(scanner).codebook(b.offset, b.payload)
		return book == nil || book.Empty()
	})
}

// codebookEdits, synced one by one, fill several blocks' length after their codebook's last copy.
const codebookEdits = 300

func TestNoBlockIsPackedUntilTheDiskNumberIsRaised(t *testing.T) {
	files := disktest.New()
	opts := options(files, 1<<30)
	opts.Format = format.At(format.Previous)
	l := open(t, opts)
	fill(t, l, other, 1, 100)
	add(t, l, other, 101, 102)
	must(t, opts.Format.Raise())
	fill(t, l, other, 103, 200)
	_, blocks := blocksOf(t, files)
	for _, b := range blocks {
		if (b.coding == packedCoding) != (b.first >= 103) {
			t.Errorf("the block from %d has the coding %x", b.first, b.coding)
		}
	}
	if got := counters(t, open(t, options(files.Crash(0, 0), 1<<30)).From(1))[other]; !slices.Equal(got, span1(200)) {
		t.Errorf("it reads back %v", got)
	}
}

func TestDamageToACodebookCostsOnlyTheEntriesNearIt(t *testing.T) {
	whole := killed(t, other, 1<<30, codebookEdits)
	path, blocks := blocksOf(t, whole)
	copies := copiesOfCodebook(blocks)
	if len(copies) != 3 {
		t.Fatalf("the file has %d copies of codebooks", len(copies))
	}
	for _, damaged := range [][]int{{0}, {1}, {2}, {0, 1}} {
		files, lostMax := whole.Crash(0, 0), 1+(len(damaged)-1)*blockBytes/200
		for _, i := range damaged {
			disktest.Flip(t, files, path, int(copies[i].offset)+headerBytes+5)
		}
		opts := options(files, 1<<30)
		opts.First = codebookEdits + 1
		if read, err := readAll(opts); read < codebookEdits-lostMax || !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("without the copies %v it read %d entries of %d: %v", damaged, read, codebookEdits, err)
		}
	}
}

// A sector of zeros looks like a torn write. Only the later blocks say that it had been synced.
func TestBlocksThatHaveLostTheirCodebookStillShowThatItWasSynced(t *testing.T) {
	whole := disktest.New()
	opts := options(whole, 1<<30)
	opts.Scratch = true // so that no witness does
	add(t, open(t, opts), other, 1, 60)
	path, blocks := blocksOf(t, whole)
	first, files := copiesOfCodebook(blocks)[0], whole.Crash(0, 0)
	must(t, disk.WriteFile(files, logDir+"/"+unwitnessedName, nil))
	disktest.Rewrite(t, files, path, func(data []byte) []byte {
		clear(data[first.offset:][:2*sectorBytes])
		return data
	})
	if _, err := Open(options(files.Crash(0, 0), 1<<30)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("opening gave %v", err)
	}
	opts = options(files, 1<<30)
	opts.First = 61
	if l := open(t, opts); l.Head() != 60 {
		t.Errorf("the log goes on after %d", l.Head())
	}
}

func TestOwnEditsOutliveEveryCopyOfACodebook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := killed(t, own, 1<<30, codebookEdits)
		path, blocks := blocksOf(t, files)
		for _, b := range copiesOfCodebook(blocks) {
			disktest.Flip(t, files, path, int(b.offset)+headerBytes+5)
		}
		wantBothCopies(t, open(t, options(files, 1<<30)), "every copy", codebookEdits)
	})
}

func TestAPowerCutAroundACodebookLosesNoSyncedEdit(t *testing.T) {
	files, promised := disktest.New(), new(atomic.Uint64)
	l := open(t, options(files, 1<<20))
	for _, cut := range files.CutEverywhere(promised, func() {
		for last := uint64(30); last <= 600; last += 30 {
			fill(t, l, other, last-29, last)
			promised.Store(last)
		}
	}) {
		after := open(t, options(cut.Disk, 1<<20))
		got := counters(t, after.From(1))[other]
		if must(t, after.Close()); uint64(len(got)) < cut.Promised || !slices.Equal(got, span1(uint64(len(got)))) {
			t.Fatalf("%d edits were synced, and it has %v", cut.Promised, got)
		}
	}
}

func TestACodebookThatHasNoRoomIsPutOff(t *testing.T) {
	files := disktest.New()
	l := open(t, options(files, 1<<30))
	must(t, l.Reserve(t.Context(), 100<<10))
	files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	})
	for counter := range uint64(100) {
		fill(t, l, other, counter+1, counter+1)
	}
	if _, blocks := blocksOf(t, files); len(copiesOfCodebook(blocks)) > 0 {
		t.Error("it wrote a codebook in the room that entries had reserved")
	}
	files.Before(nil)
	add(t, l, other, 101, 110)
	_, blocks := blocksOf(t, files)
	if got := counters(t, l.From(1))[other]; !slices.Equal(got, span1(110)) || len(copiesOfCodebook(blocks)) != 2 {
		t.Errorf("it has %d copies of a codebook, and the edits %v", len(copiesOfCodebook(blocks)), got)
	}
}

func TestOriginsInMemoryGoOnWhileFilesCannotBeRead(t *testing.T) {
	files, recent := disktest.New(), causal.NewOrigin(3, 1)
	l := open(t, options(files, 1<<20))
	fill(t, l, other, 1, 10)
	l.Append(entry(recent, 1))
	files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			return syscall.EMFILE
		}
		return nil
	})
	s := l.Select(hadNothing)
	s.Want(other, 0, Endless)
	s.Want(recent, 0, Endless)
	if _, more, err := s.Next(1 << 20); err == nil || !more {
		t.Fatalf("reading gave %v", err)
	}
	got, gaps := drain(t, s, 1<<20), s.Gaps()
	wantGaps := []causal.Dot{{Origin: other, Counter: 1}}
	if len(got) != 1 || got[0].First.Origin != recent || !slices.Equal(gaps, wantGaps) {
		t.Errorf("it yields %d entries, and the gaps %v", len(got), gaps)
	}
}

// fleetLog returns a log with small edits of 600 origins, synced a beat at a time.
func fleetLog(b *testing.B, disk int, memory int64) (l *Log, origins []causal.Origin) {
	const edits, beat = 600_000, 300
	for m := range causal.MemberID(600) {
		origins = append(origins, causal.NewOrigin(m+2, uint64(m)*0x9e3779b97f4a7c15))
	}
	opts := options(vfs.Default, 8<<30)
	opts.Dir, opts.Format, opts.Memory = b.TempDir(), format.At(disk), memory
	l = open(b, opts)
	for n, clock := uint64(0), (causal.Clock{}); n < edits; n++ {
		random := n * 0x9e3779b97f4a7c15 >> 20
		origin := origins[random%600]
		clock[origin]++
		awaited := causal.Dot{Origin: origins[random/600%600], Counter: 1 + random%1000}
		batch := causal.Batch{
			First: causal.Dot{Origin: origin, Counter: clock[origin]}, Time: int64(1<<40 + n/25),
			Author: []byte("crew"), Follows: causal.Hash(random), Edits: []causal.Edit{{
				Key:    fmt.Sprintf("wagon/%08d/part/%04d", random%2_000_000, random%20),
				Value:  append([]byte("\xfddict"), bytes.Repeat([]byte{byte(n)}, 15+int(random%16))...),
				Awaits: []causal.Awaited{{Dot: awaited, Effect: causal.Cuts, Cut: "\x06"}},
			}},
		}
		if position := l.Append(Entry{First: batch.First, Edits: 1, Batch: batch.Append(nil)}); position%beat == 0 {
			must(b, l.Sync(b.Context(), position))
		}
	}
	return l, origins
}

// BenchmarkScatteredCursors gives each of a link's 22 origins some credit in turn, at a place of its own in the log.
func BenchmarkScatteredCursors(b *testing.B) {
	const cursors, credit = 22, 20
	l, origins := fleetLog(b, format.Current, 10<<20)
	must(b, l.Roll())
	s, yielded, began := l.Select(hadNothing), 0, processorTime()
	for n := 0; b.Loop(); n++ {
		o := origins[n%cursors]
		if given := s.Given(o); given == 0 || given > 850 {
			s.Want(o, uint64(1+n%cursors*30), 0)
		}
		s.Allow(o, s.Given(o)+credit)
		yielded += len(drain(b, s, 32<<10))
	}
	b.ReportMetric(float64(processorTime()-began)/float64(yielded), "cpu-ns/yielded")
}

func processorTime() int64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for a bad argument
	return u.Utime.Nano() + u.Stime.Nano()
}

// BenchmarkSelection reads some origins of 600 from the start of a log.
func BenchmarkSelection(b *testing.B) {
	for _, from := range []struct {
		name   string
		disk   int
		memory int64
	}{{"memory", format.Current, 1 << 30}, {"packed", format.Current, 0}, {"framed", format.Previous, 0}} {
		l, origins := fleetLog(b, from.disk, from.memory)
		for _, wanted := range []int{1, 22, 600} {
			b.Run(fmt.Sprint(from.name, "/", wanted), func(b *testing.B) {
				yielded := 0
				for b.Loop() {
					s := l.Select(hadNothing)
					for _, o := range origins[:wanted] {
						s.Want(o, 0, Endless)
					}
					for more := true; more; {
						var entries []Entry
						entries, more, _ = s.Next(32 << 10)
						yielded += len(entries)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(l.Head()), "ns/passed")
				b.ReportMetric(float64(b.Elapsed())/float64(yielded), "ns/yielded")
				b.ReportMetric(float64(l.Size())/float64(l.Head()), "B/entry")
			})
		}
	}
}
