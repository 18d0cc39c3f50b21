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
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func slowSyncs(op errorfs.Op) error {
	if disktest.IsSync(op) {
		time.Sleep(time.Second)
	}
	return nil
}

// saveBehindAnother syncs another member's n-th edit and then the own n-th, and returns how many slowSyncs in turn that took.
func saveBehindAnother(t *testing.T, l *Log, n uint64) (turns int) {
	t.Helper()
	began := time.Now()
	must(t, l.Sync(t.Context(), l.Append(entry(other, n), entry(own, n))))
	return int(time.Since(began) / time.Second)
}

// saveBySidecar is saveBehindAnother for a log that takes its disk for a slow one, though it is not.
func saveBySidecar(t *testing.T, l *Log, n uint64) {
	t.Helper()
	l.writing.Lock()
	l.sidecar.slowSyncs = slowSyncsMin
	l.writing.Unlock()
	saveBehindAnother(t, l, n)
}

// afterSidecarSaves returns a disk whose power was cut once those were acknowledged. The own stream lacks the last.
func afterSidecarSaves(t *testing.T, saves uint64) *disktest.Disk {
	files := disktest.New()
	l := open(t, options(files, 1<<20))
	for n := range saves {
		saveBySidecar(t, l, n+1)
	}
	files = files.Crash(0, 0)
	for _, path := range pathsOf(t, files, ownDir) {
		if data, _ := disk.ReadFile(files, path); bytes.Contains(data, valueOf(entry(own, saves))) {
			t.Fatal("the last save did not use the sidecar")
		}
	}
	return files
}

func sidecarPaths(t *testing.T, files *disktest.Disk) (paths []string) {
	names, err := files.List(logDir)
	must(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, "sidecar") {
			paths = append(paths, logDir+"/"+name)
		}
	}
	return paths
}

func wantSaves(t *testing.T, l *Log, what string, saves uint64) {
	t.Helper()
	if got := counters(t, l.Oldest()); !slices.Equal(got[own], span1(saves)) || !slices.Equal(got[other], span1(saves)) {
		t.Fatalf("%s: the log holds %v, and want %d of each", what, got, saves)
	}
}

func TestASaveBehindAnothersEditTakesOneSyncOnceTheDiskHasProvedSlow(t *testing.T) {
	for level, want := range map[int][]int{format.Current: {2, 2, 2, 2, 1, 1, 1}, format.Previous: {2, 2, 2, 2, 2, 2, 2}} {
		synctest.Test(t, func(t *testing.T) {
			files := disktest.New()
			opts := options(files, 1<<20)
			opts.Format = format.At(level)
			l := open(t, opts)
			files.Before(slowSyncs)
			var turns []int
			for n := range uint64(len(want)) {
				turns = append(turns, saveBehindAnother(t, l, n+1))
			}
			if !slices.Equal(turns, want) {
				t.Errorf("at level %d the saves took %v syncs in turn, and want %v", level, turns, want)
			}
		})
	}
}

func TestNoDamageToOneFileTakesASaveThatTheOwnStreamHadYetToSync(t *testing.T) {
	const saves = 3
	synctest.Test(t, func(t *testing.T) {
		whole := afterSidecarSaves(t, saves)
		window, err := disk.ReadFile(whole, segmentPaths(t, whole)[0])
		must(t, err)
		lastSync := bytes.LastIndex(window, []byte(magic))
		faults := map[string]func(*disktest.Disk){"no damage": func(*disktest.Disk) {}}
		rewrite := func(what, path string, change func([]byte) []byte) {
			faults[what+path] = func(files *disktest.Disk) { disktest.Rewrite(t, files, path, change) }
		}
		for _, path := range slices.Concat(sidecarPaths(t, whole), pathsOf(t, whole, ownDir)) {
			faults["the loss of "+path] = func(files *disktest.Disk) { must(t, disk.RemoveAll(files, path)) }
			rewrite("a flipped bit in ", path, func(b []byte) []byte { b[100] ^= 1; return b })
		}
		path := segmentPaths(t, whole)[0]
		rewrite("the lost end of ", path, func(b []byte) []byte { return b[:lastSync] })
		rewrite("zeros at the end of ", path, func(b []byte) []byte { clear(b[lastSync:]); return b })
		rewrite("a flipped bit at the end of ", path, func(b []byte) []byte { b[lastSync+100] ^= 1; return b })
		for what, fault := range faults {
			files := whole.Crash(0, 0)
			fault(files)
			opts := options(files, 1<<20)
			opts.ReadOnly = true
			wantSaves(t, open(t, opts), what+", read only", saves)
			l := open(t, options(files, 1<<20))
			if wantSaves(t, l, what, saves); !strings.Contains(what, "the loss of "+logDir+"/"+ownDir) { // whose older edits are not copied again
				wantBothCopies(t, l, what, saves)
			}
		}
	})
}

func TestALogThatHasLostItsWindowStillGivesASaveThatOnlyTheSidecarHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := afterSidecarSaves(t, 3)
		must(t, disk.RemoveAll(files, logDir+"/"+windowDir))
		if got, q := quarantined(t, files); !slices.Equal(got, span1(3)) || q.EndUnknown {
			t.Errorf("it gives %v, and its end is unknown: %t", got, q.EndUnknown)
		}
		disktest.Flip(t, files, sidecarPaths(t, files)[0], 100)
		if got, q := quarantined(t, files); !slices.Equal(got, span1(2)) || !q.EndUnknown {
			t.Errorf("without the sidecar it gives %v, and its end is unknown: %t", got, q.EndUnknown)
		}
	})
}

// Some of the syncs have a roll too. After each cut, the log must also give every acknowledged save without its window.
func TestAPowerCutAmongSidecarSavesLeavesTwoCopiesOfEachAndNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		var acknowledged atomic.Uint64
		cuts := files.CutEverywhere(&acknowledged, func() {
			l := open(t, options(files, 2*smallSegments))
			for n := uint64(1); n <= 10; n++ {
				saveBySidecar(t, l, n)
				if acknowledged.Store(n); n == 7 {
					must(t, l.Roll())
				}
			}
		})
		for i, cut := range cuts {
			again := []disktest.Cut{cut}
			if i%11 == 0 {
				acknowledged.Store(cut.Promised)
				again = cut.Disk.CutEverywhere(&acknowledged, func() { goOn(t, cut, 0) })
			}
			for _, cut := range again {
				windowless := cut.Disk.Crash(0, 0)
				must(t, disk.RemoveAll(windowless, logDir+"/"+windowDir))
				if got, _ := quarantined(t, windowless); uint64(len(got)) < cut.Promised || !slices.Equal(got, span1(uint64(len(got)))) {
					t.Fatalf("a cut before %v leaves second copies of %v, and %d were acknowledged", cut.Before, got, cut.Promised)
				}
				goOn(t, cut, 2)
			}
		}
	})
}

// A cut during a rewrite leaves both files, and their random names decide which one the next start takes.
func TestTheSidecarOutlastsARewriteThatAPowerCutInterrupts(t *testing.T) {
	settle := func(t *testing.T, files *disktest.Disk) *Log {
		l := open(t, options(files, 1<<20))
		l.Trim(nil, false)
		synctest.Wait() // so the sidecar is retired before any reader could find what a file lacks
		return l
	}
	for range 16 {
		synctest.Test(t, func(t *testing.T) {
			files := afterSidecarSaves(t, 2)
			disktest.Rewrite(t, files, segmentPaths(t, files)[0], func(data []byte) []byte { // as a cut during the sync could
				return data[:bytes.Index(data, valueOf(entry(other, 2)))]
			})
			for _, cut := range files.CutEverywhere(new(atomic.Uint64), func() { settle(t, files) }) {
				l := settle(t, cut.Disk)
				wantSaves(t, l, fmt.Sprint("a cut before ", cut.Before), 2)
				must(t, l.Close())
			}
		})
	}
}

func TestASidecarThatAStartCouldNotReadNeverComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, restarted := afterSidecarSaves(t, 1), causal.NewOrigin(own.Member(), 2)
		disktest.Rewrite(t, files, segmentPaths(t, files)[0], func([]byte) []byte { return nil }) // as a cut during the sync could
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "sidecar") {
				return syscall.EBADMSG
			}
			return nil
		})
		add(t, open(t, options(files, 1<<20)), restarted, 1, 1)
		if got := counters(t, open(t, options(files.Crash(0, 0), 1<<20)).Oldest()); len(got) != 1 || !slices.Equal(got[restarted], span1(1)) {
			t.Errorf("the log holds %v", got)
		}
	})
}

func TestASaveThatTheSidecarCannotTakeIsSyncedInTheOwnStream(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync} {
		synctest.Test(t, func(t *testing.T) {
			files := disktest.New()
			l := open(t, options(files, 1<<20))
			files.Before(func(op errorfs.Op) error {
				if op.Kind == kind && strings.Contains(op.Path, "sidecar") {
					return syscall.ENOSPC
				}
				return nil
			})
			saveBySidecar(t, l, 1)
			files = files.Crash(0, 0)
			must(t, disk.RemoveAll(files, logDir+"/"+windowDir))
			if got, _ := quarantined(t, files); !slices.Equal(got, span1(1)) {
				t.Errorf("after a failure of %v the own stream has %v", kind, got)
			}
		})
	}
}

// An erasure relies on the roll.
func TestTheSidecarGoesAtARollOrOnceItIsUnused(t *testing.T) {
	for i, end := range []func(*Log){
		func(l *Log) { must(t, l.Roll()) },
		func(l *Log) { time.Sleep(sidecarLife); l.Trim(nil, false); synctest.Wait() },
	} {
		synctest.Test(t, func(t *testing.T) {
			files := disktest.New()
			l := open(t, options(files, 1<<20))
			saveBySidecar(t, l, 1)
			saveBySidecar(t, l, 2)
			l.Trim(nil, false)
			if synctest.Wait(); len(sidecarPaths(t, files)) != 2 {
				t.Fatal("the sidecar has gone while it was in use")
			}
			end(l)
			if files = files.Crash(0, 0); len(sidecarPaths(t, files)) > 0 {
				t.Errorf("case %d leaves %v", i, sidecarPaths(t, files))
			}
			must(t, disk.RemoveAll(files, logDir+"/"+windowDir))
			if got, _ := quarantined(t, files); !slices.Equal(got, span1(2)) {
				t.Errorf("case %d leaves %v in the own stream", i, got)
			}
		})
	}
}

// After a failed sync, the system's cache may have the sidecar's bytes and not the window's.
func TestAStartSyncsASidecarThatAloneHasAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := afterSidecarSaves(t, 1)
		path := sidecarPaths(t, files)[0]
		block, err := disk.ReadFile(files, path)
		must(t, errors.Join(err, disk.RemoveAll(files, path)))
		disktest.Rewrite(t, files, segmentPaths(t, files)[0], func([]byte) []byte { return nil })
		unsynced, err := files.Create(path)
		must(t, err)
		_, err = unsynced.Write(block)
		must(t, errors.Join(err, unsynced.Close()))

		files.Before(noRoomToRepair)
		wantSaves(t, open(t, options(files, 1<<20)), "after a start", 1)
		wantSaves(t, open(t, options(files.Crash(0, 0), 1<<20)), "after a power cut", 1)
	})
}

// noRoomToRepair lets a stream make only empty files.
func noRoomToRepair(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, disk.TempSuffix) {
		return syscall.ENOSPC
	}
	return nil
}

func TestTheLogSaysThatARollHasLeftASidecarWhichItStillNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := afterSidecarSaves(t, 2)
		files.Before(noRoomToRepair)
		l := open(t, options(files, 1<<20))
		synctest.Wait()
		if must(t, l.Roll()); !l.KeepsRolled() || len(sidecarPaths(t, files)) != 2 {
			t.Errorf("before the repair it says %t of %v", l.KeepsRolled(), sidecarPaths(t, files))
		}
		files.Before(nil)
		if wantBothCopies(t, l, "with room", 2); l.KeepsRolled() || len(sidecarPaths(t, files)) > 0 {
			t.Errorf("after the repair it says %t of %v", l.KeepsRolled(), sidecarPaths(t, files))
		}
	})
}
