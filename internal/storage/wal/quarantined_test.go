package wal

import (
	"maps"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// quarantined returns the own edits that can be read in a log.
func quarantined(t testing.TB, files *disktest.Disk) (counters []uint64, _ *Quarantined) {
	q, err := OpenQuarantined(files, logDir, own.Member())
	must(t, err)
	for e, err := range q.Entries() {
		if must(t, err); e.First.Origin == own {
			counters = append(counters, e.First.Counter)
		}
	}
	return counters, q
}

func TestAQuarantinedLogGivesAllThatCanBeReadAndNamesTheRest(t *testing.T) {
	lose := func(counter uint64) func(*testing.T, *disktest.Disk) {
		return func(t *testing.T, files *disktest.Disk) {
			for _, stream := range streams {
				flipEntry(t, files, stream, own, counter)
			}
		}
	}
	remove := func(names ...string) func(*testing.T, *disktest.Disk) {
		return func(t *testing.T, files *disktest.Disk) {
			for _, name := range names {
				must(t, disk.RemoveAll(files, logDir+name))
			}
		}
	}
	tearBoth := func(t *testing.T, files *disktest.Disk) {
		must(t, disk.RemoveAll(files, logDir+"/"+witnessName))
		for _, stream := range streams {
			disktest.Rewrite(t, files, pathsOf(t, files, stream)[0], func(whole []byte) []byte { return whole[:len(whole)-1] })
		}
	}
	for name, c := range map[string]struct {
		damage     func(*testing.T, *disktest.Disk)
		stop       func(testing.TB, causal.Origin, int64, uint64) *disktest.Disk
		read       []uint64
		last       uint64
		endUnknown bool
	}{
		"an edit is lost":                 {lose(2), killed, []uint64{1, 3, 4}, 4, false},
		"the last is lost":                {lose(4), killed, span1(3), 4, false},
		"the last is lost, with its note": {lose(4), written, span1(3), 3, true},
		"the window is missing":           {remove("/" + windowDir), written, span1(4), 4, false},
		"the own stream is missing":       {remove("/" + ownDir), killed, span1(4), 4, false},
		"the folder is missing":           {remove(""), killed, nil, 0, true},
		"both look torn, with no witness": {tearBoth, killed, span1(3), 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			files := c.stop(t, own, 1<<20, 4)
			c.damage(t, files)
			read, q := quarantined(t, files)
			if !slices.Equal(read, c.read) || q.Last[own] != c.last || q.EndUnknown != c.endUnknown {
				t.Errorf("it read %v of %v, and there may be more: %t", read, q.Last, q.EndUnknown)
			}
			if all, err := q.Notes(causal.Clock{}, nil); err != nil || all && len(read) < 4 {
				t.Errorf("it takes its notes for all there were: %v", err)
			}
		})
	}
}

func TestANoteSurvivesWithEitherCopyOfItsEdit(t *testing.T) {
	for _, stream := range streams {
		files := disktest.New()
		l := open(t, options(files, 1<<20))
		for n := range byte(3) {
			e := entry(own, uint64(n+1))
			e.Note = []byte{n + 1}
			must(t, l.Sync(t.Context(), l.Append(e)))
		}
		flipEntry(t, files, stream, own, 2)
		_, q := quarantined(t, files)
		var notes []byte
		all, err := q.Notes(causal.Clock{own: 1}, func(note []byte) error { notes = append(notes, note...); return nil })
		if !all || err != nil || !slices.Equal(notes, []byte{2, 3}) {
			t.Errorf("with damage in %s it has the notes %v, and that is all: %t, %v", stream, notes, all, err)
		}
	}
}

func TestOnlyAnIndexSaysExactlyWhatADamagedLogHeld(t *testing.T) {
	for counter, want := range map[uint64]causal.Clock{4: {other: 11}, 11: nil} {
		files := killed(t, other, smallSegments, 11)
		flipEntry(t, files, windowDir, other, counter)
		_, q := quarantined(t, files)
		if held, err := q.Held(0); err != nil || !maps.Equal(held, want) {
			t.Errorf("without edit %d it held %v: %v", counter, held, err)
		}
	}
}

func TestANewLogInheritsTheUnstableOwnEditsThatTheStoreHas(t *testing.T) {
	_, old := quarantined(t, killed(t, own, smallSegments, 10))
	files := disktest.New()
	for range 2 { // as after a crash
		opts := options(files, 1<<20)
		opts.First, opts.Spare = 8, func(causal.Clock) bool { return true }
		must(t, open(t, opts).Inherit(old, causal.Clock{own: 7}, causal.Clock{own: 2}, 1<<20))
		files = files.Crash(0, 0)
	}
	l := open(t, options(files, 1<<20))
	add(t, l, own, 8, 8)
	if got := counters(t, l.Oldest())[own]; !slices.Equal(got, span1(8)[2:]) {
		t.Errorf("it has %v", got)
	}
}
