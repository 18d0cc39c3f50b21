package wal

import (
	"errors"
	"maps"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestAClockCanBeLoweredToWhatIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, err := Open(Options{FS: disktest.New(), Dir: "/log", Limit: 1 << 30, First: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		a, b := causal.NewOrigin(1, 1), causal.NewOrigin(2, 1)
		add := func(o causal.Origin, counter uint64, bytes int) uint64 {
			return l.Append(Entry{First: causal.Dot{Origin: o, Counter: counter}, Edits: 1, Batch: make([]byte, bytes)})
		}
		if err := l.Sync(t.Context(), add(a, 1, 10)); err != nil {
			t.Fatal(err)
		}
		add(a, 2, 2*chunkBytes) // which is written at once, and not synced
		synctest.Wait()
		add(b, 1, 10)
		clock := causal.Clock{a: 2, b: 1}
		if l.LeaveOutUnsynced(clock); !maps.Equal(clock, causal.Clock{a: 1}) {
			t.Errorf("the synced clock is %v", clock)
		}
	})
}

// stopInASync returns a log's disk as a killed process leaves it, with an entry of each of some origins that has not been synced.
func stopInASync(t *testing.T, files *disktest.Disk, l *Log, origins ...causal.Origin) *disktest.Disk {
	files.Before(func(op errorfs.Op) error {
		if disktest.IsSync(op) {
			return syscall.EROFS
		}
		return nil
	})
	var entries []Entry
	for _, o := range origins {
		entries = append(entries, entry(o, 1))
	}
	if l.Sync(t.Context(), l.Append(entries...)) == nil {
		t.Fatal("the sync has not failed")
	}
	return files.Crash(100, 0)
}

func openReadOnly(t *testing.T, files *disktest.Disk) *Log {
	opts := options(files, 1<<24)
	opts.ReadOnly, opts.HoldFor = true, time.Hour
	return open(t, opts)
}

func TestOwnEntriesThatWereBeingWrittenAreNotTakenForSynced(t *testing.T) {
	for _, earlier := range []uint64{0, 1, 100} {
		files := disktest.New()
		l := open(t, options(files, 1<<24))
		for run := range earlier {
			add(t, l, causal.NewOrigin(own.Member(), run+2), 1, 1)
		}
		l = openReadOnly(t, stopInASync(t, files, l, other, own))
		clock := l.Clock()
		if l.LeaveOutUnsynced(clock); l.Head() != earlier+2 || l.Synced() != earlier || clock.Total() != earlier {
			t.Errorf("of %d entries %d were synced, and it says %d, with %d edits", l.Head(), earlier, l.Synced(), clock.Total())
		}
	}
}

// A read-only start acts on a ban, so that must leave. The write before it must not, unless it is synced.
func TestABindingEntryIsNeverHeldBackAndTakesNoUnsyncedWriteWithIt(t *testing.T) {
	for synced, want := range []struct{ head, synced uint64 }{{1, 0}, {2, 2}, {3, 2}} {
		files, syncs := disktest.New(), 0
		l, ban := open(t, options(files, 1<<24)), entry(own, 2)
		files.Before(func(op errorfs.Op) error {
			if disktest.IsSync(op) && strings.Contains(op.Path, windowDir) {
				if syncs++; syncs > synced {
					return syscall.EROFS
				}
			}
			return nil
		})
		ban.Binding = true
		if l.Sync(t.Context(), l.Append(entry(own, 1), ban, entry(own, 3))) == nil {
			t.Fatal("the sync has not failed")
		}
		if l = openReadOnly(t, files.Crash(100, 0)); l.Head() != want.head || l.Synced() != want.synced {
			t.Errorf("after %d syncs, %d entries of %d may leave, want %v", synced, l.Synced(), l.Head(), want)
		}
	}
}

func TestEntriesThatTheOwnerRefusesAreNeverWritten(t *testing.T) {
	files, refusal := disktest.New(), errors.New("time has jumped")
	opts := options(files, 1<<20)
	opts.BeforeWrite = func(entries []Entry) error {
		if len(entries) > 0 && entries[0].First.Counter == 3 {
			return refusal
		}
		return nil
	}
	l := open(t, opts)
	add(t, l, own, 1, 2)
	if err := l.Sync(t.Context(), l.Append(entry(own, 3))); !errors.Is(err, refusal) {
		t.Errorf("the sync gave %v", err)
	}
	if head := open(t, options(files.Crash(100, 0), 1<<20)).Head(); head != 2 {
		t.Errorf("the disk has %d entries", head)
	}
}

// The start may have dropped the entry as torn, so that another is acknowledged in its place.
func TestAWritableStartEndsTheWordThatEntriesArePending(t *testing.T) {
	files := disktest.New()
	files = stopInASync(t, files, open(t, options(files, 1<<24)), own)
	for _, stream := range streams {
		disktest.Rewrite(t, files, pathsOf(t, files, stream)[0], func([]byte) []byte { return nil })
	}
	add(t, open(t, options(files, 1<<24)), own, 1, 1)
	if l := openReadOnly(t, files.Crash(0, 0)); l.Head() != 1 || l.Synced() != 1 {
		t.Errorf("%d entries of %d count as synced", l.Synced(), l.Head())
	}
}

func TestAWitnessThatLacksRoomDoesNotStopTheLog(t *testing.T) {
	files, notes := disktest.New(), 0
	l := open(t, options(files, 1<<24))
	files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, witnessName) {
			if notes++; notes > 1 {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	if add(t, l, own, 1, 2); notes < 2 {
		t.Error("no note has failed")
	}
}

// slowLog returns the smallest log, on a disk where time passes only in syncs.
func slowLog(t *testing.T, syncTime time.Duration) *Log {
	files := disktest.New()
	l := open(t, options(files, LimitMin))
	files.Before(func(op errorfs.Op) error {
		if disktest.IsSync(op) {
			time.Sleep(syncTime)
		}
		return nil
	})
	return l
}

func TestASaveThatFillsASegmentWaitsForOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTime, saves = 10 * time.Millisecond, 20
		l, began := slowLog(t, syncTime), time.Now()
		add(t, l, own, 1, saves)
		if syncs := time.Since(began) / syncTime; syncs != saves || len(l.own.segments) < 4 {
			t.Errorf("%d saves filled %d segments, and waited for %d syncs", saves, len(l.own.segments), syncs)
		}
	})
}

// An edge's push makes its writes one after another, and waits only for the last.
func TestABurstOfOwnEditsSharesItsSyncsInTheSmallestLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTime, edits = 10 * time.Millisecond, 600
		l, began := slowLog(t, syncTime), time.Now()
		for counter := range uint64(edits) {
			e := entry(own, counter+1)
			must(t, l.Reserve(t.Context(), len(e.Batch)))
			l.Append(e)
		}
		must(t, l.Sync(t.Context(), l.Head()))
		if syncs := time.Since(began) / syncTime; syncs > edits/3 {
			t.Errorf("%d edits waited for %d syncs", edits, syncs)
		}
	})
}
