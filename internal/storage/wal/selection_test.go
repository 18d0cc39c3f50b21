package wal

import (
	"bytes"
	"context"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func hadNothing(causal.Origin) uint64 { return 0 }

// drain returns all that a selection yields now, in calls of some bytes each.
func drain(t testing.TB, s *Selection, bytes int) (all []Entry) {
	t.Helper()
	for more := true; more; {
		var entries []Entry
		var err error
		entries, more, err = s.Next(bytes)
		must(t, err)
		all = append(all, entries...)
	}
	return all
}

// earnDirectories has every sealed segment read by its directory.
func earnDirectories(l *Log) {
	l.window.mu.Lock()
	segments := slices.Clone(l.window.segments)
	l.window.mu.Unlock()
	for _, seg := range segments {
		l.noteScanned(seg.salt, 1<<30)
	}
}

// A wish is what the slow model keeps of an origin's cursor.
type wish struct {
	given, until uint64
	stopped      bool
}

// A selectionModel drives a log and a selection, and judges them by a list of every entry.
type selectionModel struct {
	t        testing.TB
	files    *disktest.Disk
	opts     Options
	log      *Log
	all      []Entry // by position, from 1
	clock    causal.Clock
	s        *Selection
	wishes   map[causal.Origin]*wish
	followed map[causal.MemberID]uint64
}

var modelOrigins = []causal.Origin{
	own, other, causal.NewOrigin(own.Member(), 2), causal.NewOrigin(other.Member(), 2),
	causal.NewOrigin(3, 1), causal.NewOrigin(3+4096, 1), // which share a bit of the filter
}

func (m *selectionModel) open() {
	m.log = open(m.t, m.opts)
	m.s, m.wishes, m.followed = m.log.Select(hadNothing), map[causal.Origin]*wish{}, map[causal.MemberID]uint64{}
}

func (m *selectionModel) append(e Entry) {
	must(m.t, m.log.Reserve(m.t.Context(), len(e.Batch)))
	e.Position = m.log.Append(e)
	m.all = append(m.all, e)
}

func (m *selectionModel) sync() { must(m.t, m.log.Sync(m.t.Context(), m.log.Head())) }

func (m *selectionModel) want(o causal.Origin, after, until uint64) {
	m.s.Want(o, after, until)
	m.wishes[o] = &wish{given: after, until: until}
}

// held returns the runs that a pass over the whole log finds.
func (m *selectionModel) held() map[causal.Origin][]Run {
	held := map[causal.Origin][]Run{}
	for entries, err := range m.log.Pass(m.log.Oldest) {
		must(m.t, err)
		for _, e := range entries {
			if runs := held[e.First.Origin]; len(runs) > 0 && runs[len(runs)-1].Last+1 == e.First.Counter {
				runs[len(runs)-1].Last = e.Last().Counter
			} else if !e.Hole() {
				held[e.First.Origin] = append(runs, Run{e.First.Counter - 1, e.Last().Counter})
			}
		}
	}
	return held
}

// read drains the selection. It must yield what is wished for in the order of the log, and stop only for a reason.
func (m *selectionModel) read(t *rapid.T) {
	synctest.Wait()
	held := m.held()
	if got := m.log.Held(); !maps.EqualFunc(got, held, slices.Equal) {
		t.Fatalf("it claims %v, and holds %v", got, held)
	}
	adopt := func(o causal.Origin) *wish {
		if credit, followed := m.followed[o.Member()]; m.wishes[o] == nil && followed {
			m.wishes[o] = &wish{until: credit}
		}
		return m.wishes[o]
	}
	var position uint64
	for _, e := range drain(m.t, m.s, rapid.IntRange(1, 5000).Draw(t, "bytes")) {
		w := adopt(e.First.Origin)
		if w == nil || w.stopped || e.First.Counter != w.given+1 || e.First.Counter > w.until {
			t.Fatalf("it yields %s, for the wish %+v", e.First, w)
		} else if e.Position <= position || !bytes.Equal(e.Batch, m.all[e.Position-1].Batch) {
			t.Fatalf("%s comes at %d after %d, or has changed", e.First, e.Position, position)
		} else if m.log.isOwn(e) && e.Position > m.log.Synced() {
			t.Fatalf("%s leaves before it is synced", e.First)
		}
		position, w.given = e.Position, e.Last().Counter
	}
	holdsNext := func(o causal.Origin, given uint64) bool {
		return slices.ContainsFunc(held[o], func(r Run) bool { return r.After <= given && given < r.Last })
	}
	for _, gap := range m.s.Gaps() {
		w := adopt(gap.Origin)
		unmade := gap.Counter > m.clock[gap.Origin]
		if w.stopped || gap.Counter != w.given+1 || unmade || holdsNext(gap.Origin, w.given) {
			t.Fatalf("it has a gap at %s, for the wish %+v, and holds %v", gap, w, held)
		}
		w.stopped = true
	}
	for o, runs := range held {
		w := adopt(o)
		if w == nil || w.stopped || w.given >= w.until || w.given >= runs[len(runs)-1].Last {
			continue
		}
		next := slices.IndexFunc(m.all, func(e Entry) bool { return e.First.Origin == o && e.First.Counter > w.given })
		e, awaited := m.all[next], m.s.AwaitsSync()
		if !m.log.isOwn(e) || e.Position <= m.log.Synced() || awaited == 0 || m.s.Passed() >= e.Position {
			t.Fatalf("it keeps back %s, for the wish %+v, awaiting %d", e.First, w, awaited)
		}
	}
}

func (m *selectionModel) steps() map[string]func(*rapid.T) {
	anyOrigin := rapid.SampledFrom(modelOrigins)
	anyCredit := rapid.SampledFrom([]uint64{0, 1, 7, 50, Endless / 2})
	appendSome := func(t *rapid.T) {
		for _, o := range rapid.SliceOfN(anyOrigin, 1, 4).Draw(t, "origins") {
			for range rapid.IntRange(1, 30).Draw(t, "entries") {
				m.clock[o]++
				m.append(entry(o, m.clock[o]))
			}
		}
	}
	return map[string]func(*rapid.T){
		"append": appendSome, "append more": appendSome, "read": m.read, "read again": m.read,
		"raise the disk number": func(*rapid.T) { must(m.t, m.opts.Format.Raise()) },
		"earn directories":      func(*rapid.T) { earnDirectories(m.log) },
		"roll":                  func(*rapid.T) { m.sync(); must(m.t, m.log.Roll()); earnDirectories(m.log) },
		"sync":                  func(*rapid.T) { m.sync() },
		"state delta": func(t *rapid.T) {
			m.clock[anyOrigin.Draw(t, "origin")] += 3
			m.append(Entry{})
		},
		"trim": func(t *rapid.T) {
			m.sync()
			m.log.Trim(m.clock.Clone(), rapid.Bool().Draw(t, "flush"))
			synctest.Wait()
		},
		"restart": func(*rapid.T) {
			m.sync()
			must(m.t, m.log.Close())
			m.open()
		},
		"want": func(t *rapid.T) {
			o := anyOrigin.Draw(t, "origin")
			after := rapid.Uint64Range(0, m.clock[o]+2).Draw(t, "after")
			m.want(o, after, after+anyCredit.Draw(t, "credit"))
		},
		"allow": func(t *rapid.T) {
			if o := anyOrigin.Draw(t, "origin"); m.wishes[o] != nil {
				m.wishes[o].until = m.wishes[o].given + anyCredit.Draw(t, "credit")
				m.s.Allow(o, m.wishes[o].until)
			}
		},
		"forget": func(t *rapid.T) {
			o := anyOrigin.Draw(t, "origin")
			m.s.Forget(o)
			m.wishes[o] = &wish{stopped: true}
		},
		"follow": func(t *rapid.T) {
			member, credit := anyOrigin.Draw(t, "origin").Member(), anyCredit.Draw(t, "credit")
			if _, followed := m.followed[member]; followed {
				m.s.Unfollow(member)
				delete(m.followed, member)
				maps.DeleteFunc(m.wishes, func(o causal.Origin, _ *wish) bool { return o.Member() == member })
				return
			}
			m.s.Follow(member, credit)
			m.followed[member] = credit
			for _, o := range m.clock.OfMember(member).Origins() {
				m.want(o, rapid.Uint64Range(0, m.clock[o]).Draw(t, "after"), Endless)
			}
		},
	}
}

func TestASelectionYieldsWhatAListOfEveryEntryWould(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		rapid.SyncTest(rt, func(rt *rapid.T) {
			m := &selectionModel{t: rapidTB{t, rt}, files: disktest.New(), clock: causal.Clock{}}
			m.opts = options(m.files, rapid.SampledFrom([]int64{96 << 10, 8 << 20}).Draw(rt, "limit"))
			m.opts.Memory = rapid.SampledFrom([]int64{0, 10 << 10, 1 << 20}).Draw(rt, "memory")
			m.opts.Format = format.At(rapid.SampledFrom(formats).Draw(rt, "disk number"))
			m.open()
			steps := m.steps()
			for range 80 {
				steps[rapid.SampledFrom(slices.Sorted(maps.Keys(steps))).Draw(rt, "step")](rt)
			}
			m.read(rt)
		})
	})
}

// A rapidTB lets a property use this package's helpers.
type rapidTB struct {
	testing.TB
	property *rapid.T
}

func (t rapidTB) Fatal(args ...any)        { t.property.Fatal(args...) }
func (t rapidTB) Cleanup(f func())         { t.property.Cleanup(f) }
func (t rapidTB) Context() context.Context { return t.property.Context() }

func TestASelectionStopsAtDamageAndTheOtherOriginsGoOn(t *testing.T) {
	for _, lost := range []uint64{5, 10} { // the second is its origin's last
		files, third := disktest.New(), causal.NewOrigin(3, 1)
		l := open(t, options(files, 1<<20))
		add(t, l, other, 1, 10)
		add(t, l, third, 1, 10)
		flipEntry(t, files, windowDir, other, lost)
		s := l.Select(hadNothing)
		s.Want(other, 0, Endless)
		s.Want(third, 0, Endless)
		got, gaps := drain(t, s, 1<<20), s.Gaps()
		if len(got) != int(lost)+9 || !slices.Equal(gaps, []causal.Dot{{Origin: other, Counter: lost}}) {
			t.Errorf("without edit %d it yields %d entries, and the gaps %v", lost, len(got), gaps)
		}
	}
}

// Under overload each of a link's cursors is somewhere else, is often placed again, and has a little credit at a time.
func TestScatteredCursorsReadOnlyWhatTheyYield(t *testing.T) {
	const origins, rounds, links, cursors, credit = 200, 100, 10, 20, 4
	origin := func(n int) causal.Origin { return causal.NewOrigin(causal.MemberID(2+n), 1) }
	opts := options(disktest.New(), 16<<20)
	opts.Memory = 512 << 10
	l := open(t, opts)
	for counter := range uint64(rounds) {
		for n := range origins {
			l.Append(entry(origin(n), counter+1))
		}
	}
	must(t, l.Sync(t.Context(), l.Head()))
	must(t, l.Roll())
	var read, yielded uint64
	for link := range links {
		s := l.Select(hadNothing)
		for turn := range 5 * cursors {
			n := link*cursors + turn%cursors
			after := uint64((7*n + turn) % (rounds - credit))
			s.Follow(origin(n).Member(), Endless)
			s.Want(origin(n), after, after+credit)
			got := drain(t, s, 1<<20)
			if len(got) != credit || !slices.Equal(got[0].Batch, entry(origin(n), after+1).Batch) {
				t.Fatalf("after edit %d it yields %d entries", after, len(got))
			}
			read, yielded = read+s.TakeRead(), yielded+credit
		}
	}
	// Each segment is scanned until it has earned its directory, which takes one more pass.
	if read > (directoryScans+2)*l.Head()+yielded {
		t.Errorf("it read %d entries to yield %d, from a log of %d", read, yielded, l.Head())
	}
}

func TestAnEntryThatRotsAfterItsDirectoryIsMadeIsNeverYielded(t *testing.T) {
	files := disktest.New()
	l := open(t, options(files, 1<<20))
	add(t, l, other, 1, 10)
	must(t, l.Roll())
	earnDirectories(l)
	s := l.Select(hadNothing)
	s.Want(other, 0, 1)
	drain(t, s, 1<<20)
	flipEntry(t, files, windowDir, other, 5)
	s.Allow(other, Endless)
	got, gaps := drain(t, s, 1<<20), s.Gaps()
	if len(got) != 3 || !slices.Equal(gaps, []causal.Dot{{Origin: other, Counter: 5}}) {
		t.Errorf("it yields %d entries, and the gaps %v", len(got), gaps)
	}
}

// The log is small, so its files are sealed and dropped under the readers.
func TestSelectionsMissNothingThatIsHeldWhileTheLogRolls(t *testing.T) {
	const edits = 600
	opts := options(disktest.New(), 128<<10)
	opts.Memory = 8 << 10
	l, origins := open(t, opts), modelOrigins[:2]
	var readers sync.WaitGroup
	for _, bytes := range []int{1, 1 << 20} {
		s := l.Select(hadNothing)
		for _, o := range origins {
			s.Follow(o.Member(), Endless)
		}
		readers.Go(func() {
			for had := (causal.Clock{}); had.Total() < edits*uint64(len(origins)) && !t.Failed(); runtime.Gosched() {
				entries, _, err := s.Next(bytes)
				for _, e := range entries {
					next := entry(e.First.Origin, had[e.First.Origin]+1)
					if had.Raise(e.Last()); !slices.Equal(e.Batch, next.Batch) {
						t.Errorf("%s comes in the place of %s", e.First, next.First)
					}
				}
				for _, gap := range s.Gaps() {
					if err != nil || l.Holds(gap) {
						t.Errorf("it has a gap at %s, which the log holds: %v", gap, err)
					}
					had.Raise(gap)
					s.Want(gap.Origin, gap.Counter, Endless)
				}
			}
		})
	}
	for counter := uint64(1); counter <= edits; counter++ {
		for _, o := range origins {
			add(t, l, o, counter, counter)
		}
		earnDirectories(l)
	}
	readers.Wait()
}

// countReads counts the reads of the window's files from now on.
func countReads(files *disktest.Disk) *atomic.Int32 {
	reads := new(atomic.Int32)
	files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, windowDir) {
			reads.Add(1)
		}
		return nil
	})
	return reads
}

// fill makes some of an origin's edits durable together.
func fill(t testing.TB, l *Log, origin causal.Origin, first, last uint64) {
	for counter := first; counter <= last; counter++ {
		l.Append(entry(origin, counter))
	}
	must(t, l.Sync(t.Context(), l.Head()))
}

func TestASelectionReadsNoSegmentThatHasNothingWanted(t *testing.T) {
	files, quiet := disktest.New(), causal.NewOrigin(3, 1)
	l := open(t, options(files, 2*16*chunkBytes*2))
	fill(t, l, quiet, 1, 1)
	fill(t, l, other, 1, 20_000)
	fill(t, l, quiet, 2, 2)
	reads, s := countReads(files), l.Select(hadNothing)
	s.Want(quiet, 0, Endless)
	if got := drain(t, s, 1<<20); len(got) != 2 || reads.Load() == 0 || int64(reads.Load()) > l.Size()/chunkBytes/3 {
		t.Errorf("%d entries took %d reads, of %d chunks", len(got), reads.Load(), l.Size()/chunkBytes)
	}
}

func TestALateOriginsCreditCostsOnlyItsOwnPartOfTheLog(t *testing.T) {
	const rounds = 20
	files, late := disktest.New(), causal.NewOrigin(3, 1)
	l := open(t, options(files, 1<<30))
	fill(t, l, late, 1, 10_000)
	fill(t, l, other, 1, 10_000)
	s := l.Select(hadNothing)
	s.Want(other, 10_000, Endless)
	s.Want(late, 9000, 9001)
	drain(t, s, 1<<20)
	reads := countReads(files)
	for round := range uint64(rounds) {
		l.Append(entry(other, 10_001+round))
		s.Allow(late, 9002+round)
		if got := drain(t, s, 1<<20); len(got) != 2 || got[0].First.Origin != late {
			t.Fatalf("round %d yields %d entries", round, len(got))
		}
	}
	if reads.Load() > 3 {
		t.Errorf("%d grants of credit took %d reads", rounds, reads.Load())
	}
}
