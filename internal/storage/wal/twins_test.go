package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// flipEntry damages one stream's copy of an edit.
func flipEntry(t *testing.T, files *disktest.Disk, stream string, origin causal.Origin, counter uint64) {
	t.Helper()
	for _, path := range pathsOf(t, files, stream) {
		data, err := disk.ReadFile(files, path)
		must(t, err)
		if at := bytes.Index(data, valueOf(entry(origin, counter))); at >= 0 {
			f, err := files.OpenReadWrite(path) // in place, since the log may have it open
			must(t, err)
			_, err = f.WriteAt([]byte{^data[at+50]}, int64(at+50))
			must(t, errors.Join(err, f.Sync(), f.Close()))
			return
		}
	}
	t.Fatalf("%s has no edit %d", stream, counter)
}

// inFiles returns the own edits that one stream's files hold intact, with no help from the other.
func inFiles(t *testing.T, s *stream) (counters []uint64) {
	t.Helper()
	for e, err := range s.twinsFrom(1) {
		if must(t, err); !bytes.Equal(e.Batch, entry(own, e.First.Counter).Batch) {
			t.Fatalf("%s reads back changed", e.First)
		}
		counters = append(counters, e.First.Counter)
	}
	return counters
}

// wantBothCopies scrubs a log, and checks that each stream then has every own edit by itself. It needs a bubble.
func wantBothCopies(t *testing.T, l *Log, what string, edits uint64) {
	t.Helper()
	must(t, l.Scrub(t.Context(), func(int) {}))
	l.Trim(nil, false)
	synctest.Wait()
	for _, s := range []*stream{l.window, l.own} {
		if got := inFiles(t, s); !slices.Equal(got, span1(edits)) || l.Damaged() {
			t.Fatalf("%s: %s has %v of %d edits, and is damaged: %t", what, s.dir, got, edits, l.Damaged())
		}
	}
}

// smallSegments has about four edits to a file, and the limit drops none of a test's.
const smallSegments = LimitMin

func TestDamageToAnyByteOfOneCopyIsReadAndRewrittenFromTheOther(t *testing.T) {
	const edits = 7
	synctest.Test(t, func(t *testing.T) {
		whole := killed(t, own, smallSegments, edits)
		for _, path := range slices.Concat(segmentPaths(t, whole), pathsOf(t, whole, ownDir)) {
			info, err := whole.Stat(path)
			must(t, err)
			for offset := 0; offset < int(info.Size()); offset += 3 {
				files, what := whole.Crash(0, 0), fmt.Sprint("byte ", offset, " of ", path)
				disktest.Flip(t, files, path, offset)
				opts := options(files, 1<<20)
				opts.ReadOnly = true
				if read, err := readAll(opts); read != edits || err != nil {
					t.Fatalf("%s: a read-only start has %d entries: %v", what, read, err)
				}
				l := open(t, options(files, 1<<20))
				wantBothCopies(t, l, what, edits)
				must(t, l.Close())
			}
		}
	})
}

func TestAMissingFileIsRewrittenFromTheOtherStream(t *testing.T) {
	const edits = 15
	synctest.Test(t, func(t *testing.T) {
		whole := killed(t, own, smallSegments, edits)
		for _, path := range slices.Concat(segmentPaths(t, whole)[1:], pathsOf(t, whole, ownDir)[1:]) {
			files := whole.Crash(0, 0)
			must(t, disk.RemoveAll(files, path))
			wantBothCopies(t, open(t, options(files, 1<<20)), "without "+path, edits)
		}
	})
}

func TestBothCopiesAreRewrittenIfTheyAreDamagedInDifferentPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		l := open(t, options(files, 1<<20))
		for n := range uint64(9) {
			add(t, l, other, n+1, n+1)
			add(t, l, own, n+1, n+1)
		}
		flipEntry(t, files, windowDir, own, 1)
		flipEntry(t, files, ownDir, own, 3)
		wantBothCopies(t, l, "in the files that are being written", 9)
		flipEntry(t, files, ownDir, own, 3)
		wantBothCopies(t, l, "in a rewritten file", 9)
		add(t, l, own, 10, 10)
		wantBothCopies(t, open(t, options(files.Crash(0, 0), 1<<20)), "after a power cut", 10)
	})
}

// The witness is not synced while the log is busy, so after a power cut only the own stream shows that there was more.
func TestWritesThatTheWindowLostComeBackThoughNoWitnessNamesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := written(t, own, 1<<20, 3)
		disktest.Rewrite(t, files, segmentPaths(t, files)[0], func(b []byte) []byte { return make([]byte, len(b)) })
		wantBothCopies(t, open(t, options(files, 1<<20)), "after a lost write", 3)
	})
}

func TestOwnWritesBeyondOthersLostEditsShowThatTheWindowIsDamaged(t *testing.T) {
	files := disktest.New()
	l := open(t, options(files, 1<<20))
	add(t, l, other, 1, 1)
	add(t, l, own, 1, 2)
	files = files.Crash(0, 0)
	disktest.Rewrite(t, files, segmentPaths(t, files)[0], func([]byte) []byte { return nil })
	if _, err := Open(options(files, 1<<20)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("it opens: %v", err)
	}
	if got, _ := quarantined(t, files); !slices.Equal(got, span1(2)) {
		t.Errorf("it still has %v", got)
	}
}

// withoutTheWindowsLastSync returns a disk after a power cut. Its first sync had own edit 1, and its last had
// another member's edit and then own edit 2. The own stream has both own edits, and the window has zeros after the first.
func withoutTheWindowsLastSync(t *testing.T) *disktest.Disk {
	files := disktest.New()
	l := open(t, options(files, 1<<20))
	add(t, l, own, 1, 1)
	kept := l.window.size()
	must(t, l.Sync(t.Context(), l.Append(entry(other, 1), entry(own, 2))))
	files = files.Crash(0, 0)
	disktest.Rewrite(t, files, segmentPaths(t, files)[0], func(b []byte) []byte {
		clear(b[kept:])
		return b
	})
	return files
}

// The sync had ended here, so the edit was acknowledged, and the zeros are damage.
func TestAnAcknowledgedEditOutlivesAPowerCutAndTheLossOfTheWindowsEnd(t *testing.T) {
	files := withoutTheWindowsLastSync(t)
	if _, err := Open(options(files, 1<<20)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("it opens: %v", err)
	}
	if got, _ := quarantined(t, files); !slices.Equal(got, span1(2)) {
		t.Errorf("the log that is set aside has own edits %v", got)
	}
}

func TestTheStreamsAreSyncedAtOnceUnlessAnothersUnsyncedEditComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		l := open(t, options(files, 1<<20))
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Second)
			}
			return nil
		})
		for _, c := range []struct {
			entries []Entry
			turns   time.Duration
		}{
			{[]Entry{entry(own, 1), entry(other, 1)}, 1},
			{[]Entry{entry(own, 2)}, 1},
			{[]Entry{entry(own, 3), entry(other, 2), entry(own, 4)}, 2},
			{[]Entry{entry(own, 5)}, 1},
		} {
			began := time.Now()
			must(t, l.Sync(t.Context(), l.Append(c.entries...)))
			if turns := time.Since(began) / time.Second; turns != c.turns {
				t.Errorf("the save of %s took %d turns of syncs, want %d", c.entries[0].First, turns, c.turns)
			}
		}
	})
}

// withATornSync returns a disk whose power failed in the sync after own edit 1. The window has nothing of that
// sync. The own stream lacks its first block, and has later ones whole.
func withATornSync(t *testing.T) *disktest.Disk {
	files := disktest.New()
	l := open(t, options(files, 1<<30))
	add(t, l, own, 1, 1)
	inWindow, inOwn := l.window.size(), l.own.size()
	for n, size := uint64(2), 0; size < 2*blockBytes; n++ {
		l.Append(entry(own, n))
		size += len(entry(own, n).Batch)
	}
	must(t, l.Sync(t.Context(), l.Head()))
	files = files.Crash(0, 0)
	disktest.Rewrite(t, files, segmentPaths(t, files)[0], func(b []byte) []byte { return b[:inWindow] })
	disktest.Rewrite(t, files, pathsOf(t, files, ownDir)[0], func(b []byte) []byte {
		clear(b[inOwn : 4*sectorBytes])
		return b
	})
	return files
}

func TestAnEditThatAStartHasCutDoesNotComeBackWhenTheNextFileIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, restarted := withATornSync(t), causal.NewOrigin(own.Member(), 2)
		must(t, open(t, options(files, 1<<20)).Close()) // the start that cuts it ends before it has rewritten anything
		l := open(t, options(files, 1<<20))
		l.Trim(nil, false)
		synctest.Wait()
		add(t, l, restarted, 1, 1)
		must(t, l.Close())
		paths := pathsOf(t, files, ownDir)
		must(t, disk.RemoveAll(files, paths[len(paths)-1]))

		l = open(t, options(files, 1<<20))
		if got := counters(t, l.Oldest()); !slices.Equal(got[own], span1(1)) || !slices.Equal(got[restarted], span1(1)) {
			t.Errorf("the log holds %v", got)
		}
		wantInOwnStream := []causal.Dot{{Origin: own, Counter: 1}, {Origin: restarted, Counter: 1}}
		var got []causal.Dot
		for e, err := range l.own.entries(1, l.ownHead+1) {
			must(t, err)
			got = append(got, e.First)
		}
		if !slices.Equal(got, wantInOwnStream) {
			t.Errorf("the own stream holds %v", got)
		}
	})
}

// Each sync has own edits between another member's, and some have a roll too.
func TestAPowerCutBetweenTheStreamsLeavesThemAlikeHoweverOftenItComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		var acknowledged atomic.Uint64
		cuts := files.CutEverywhere(&acknowledged, func() {
			l := open(t, options(files, 2*smallSegments))
			for n := uint64(1); n <= 12; n += 3 {
				must(t, l.Sync(t.Context(), l.Append(entry(own, n), entry(other, n/3+1), entry(own, n+1), entry(own, n+2))))
				acknowledged.Store(n + 2)
			}
		})
		for i, cut := range cuts {
			again := []disktest.Cut{cut}
			if i%7 == 0 {
				acknowledged.Store(cut.Promised)
				again = cut.Disk.CutEverywhere(&acknowledged, func() { goOn(t, cut, 0) })
			}
			for _, cut := range again {
				goOn(t, cut, 2)
			}
		}
	})
}

// goOn restarts a log after a power cut, uses its next positions for other edits, and checks both streams.
func goOn(t *testing.T, cut disktest.Cut, more uint64) {
	t.Helper()
	what := fmt.Sprint("a cut before ", cut.Before)
	l, err := Open(options(cut.Disk, 1<<20))
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	defer l.Close()
	read := counters(t, l.Oldest())
	edits := uint64(len(read[own]))
	if edits < cut.Promised || len(read[0]) > 0 || uint64(len(read[other])) < (edits+1)/3 {
		t.Fatalf("%s: the log holds %v, and %d own edits were acknowledged", what, read, cut.Promised)
	}
	add(t, l, causal.NewOrigin(3, 1), 1, more)
	add(t, l, own, edits+1, edits+more)
	wantBothCopies(t, l, what, edits+more)
}

func TestAPowerCutDuringARewriteLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := killed(t, own, smallSegments, 9)
		flipEntry(t, files, windowDir, own, 4)
		flipEntry(t, files, ownDir, own, 9)
		cuts := files.CutEverywhere(new(atomic.Uint64), func() { wantBothCopies(t, open(t, options(files, 1<<20)), "with no cut", 9) })
		for _, cut := range cuts {
			wantBothCopies(t, open(t, options(cut.Disk, 1<<20)), fmt.Sprint("a cut before ", cut.Before), 9)
		}
	})
}

func TestAReservedWriteNeedsNoMoreRoomAndOneThatHasNoneIsNotLetIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		volume := disk.NewVolume(t.Context(), files, "/")
		l := open(t, options(volume, smallSegments))
		must(t, l.Reserve(t.Context(), 3000)) // which is more than a segment
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFilePreallocate || op.Kind == errorfs.OpCreate && strings.Contains(op.Path, segmentSuffix) {
				return syscall.ENOSPC
			}
			return nil
		})
		for counter := range uint64(12) {
			l.Append(entry(own, counter+1))
		}
		fits, err := l.TryReserve(2000)
		if synctest.Wait(); fits || err != nil || !volume.Waiting() {
			t.Errorf("with no room it lets in more: %t, %v", fits, err)
		}
		must(t, l.Sync(t.Context(), l.Head()))
		files.Before(nil)
		add(t, l, own, 13, 14)
		wantBothCopies(t, open(t, options(files.Crash(0, 0), 1<<20)), "after a full disk", 14)
	})
}
