package store

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
)

// A timeline says which edits the store had just before and just after each table of records was written, for as long as that table lasts.
// A compaction leaves nothing of a removal but the version's absence, which proves something only if no damaged table can have had the version (R14).
// Unlike the past, it forgets nothing that is stable or retired. It has at most two moments for each table or hole, and a retired origin in one of them.
type timeline struct {
	moments []moment // the newest first
	renames []rename // the oldest first
	// unnamed is above the sequence number of any rename that is not among those.
	unnamed uint64
}

// A moment is the last flush or ingest that had some sequence number, told by how it differs from the next newer one.
type moment struct {
	seqNum uint64
	// clock and retired have the entries that were different then. One that was absent is zero.
	clock, retired causal.Clock
}

// A rename is when a branch was given another origin here (R15).
type rename struct {
	seqNum uint64
	forks  causal.Forks
}

// absorb makes m do for the next newer moment too, which is spent.
func (m *moment) absorb(newer moment) {
	maps.Copy(newer.clock, m.clock)
	maps.Copy(newer.retired, m.retired)
	m.clock, m.retired = newer.clock, newer.retired
}

// chronicle is a tree's Chronicle.
func (s *Store) chronicle(earlier lsm.History, metadata []byte, tables []lsm.Hole) []byte {
	was, now, t := progressOf(earlier.Metadata), progressOf(metadata), timelineOf(earlier)
	if len(s.renaming) > 0 {
		t.renames = append(t.renames, rename{seqNum(metadata), s.renaming})
	}
	retired, known := s.retired.between(was.retired, now.retired)
	s.retired.forgetBefore(was.retired)
	latest := moment{seqNum(earlier.Metadata), causal.Clock{}, retired}
	for _, clock := range []causal.Clock{was.Clock, now.Clock} {
		for o := range clock {
			if was.Clock[o] != now.Clock[o] {
				latest.clock[o] = was.Clock[o]
			}
		}
	}
	if t.moments = around(append([]moment{latest}, t.moments...), tables, seqNum(metadata)); !known {
		t.moments = nil
	}
	return t.append(nil)
}

// around keeps the nearest moment on either side of each of some tables. now is the sequence number of what follows the newest.
func around(moments []moment, tables []lsm.Hole, now uint64) (kept []moment) {
	var floors, layers []uint64
	for _, h := range tables {
		if from, _ := within(h, tableRecords); from != nil {
			floors, layers = append(floors, h.Floor), append(layers, h.Layer)
		}
	}
	slices.Sort(floors)
	slices.Sort(layers)
	some := func(sorted []uint64, above, upTo uint64) bool {
		i, _ := slices.BinarySearch(sorted, above+1)
		return i < len(sorted) && sorted[i] <= upTo
	}
	for i, m := range moments {
		older := uint64(0)
		if i+1 < len(moments) {
			older = moments[i+1].seqNum + 1
		}
		// An empty store's is of no use, and would name every origin that its first state delta has brought.
		if m.seqNum > 0 && m.seqNum < now && (some(floors, m.seqNum, now) || some(layers, older, m.seqNum+1)) {
			kept, now = append(kept, m), m.seqNum
		} else if i+1 < len(moments) {
			moments[i+1].absorb(m)
		}
	}
	return kept
}

// whole returns the clock of a moment that has absorbed all the newer ones, with the retired origins too, under the names that its edits have now.
func (t timeline) whole(m moment) causal.Clock {
	whole := causal.Clock{}
	for _, entries := range []causal.Clock{m.clock, m.retired} {
		for o, n := range entries {
			if n > whole[o] {
				whole[o] = n
			}
		}
	}
	for _, f := range t.renamedAfter(m.seqNum) {
		f.Rename(whole)
	}
	return whole
}

func (t timeline) renamedAfter(seqNum uint64) (forks causal.Forks) {
	for _, r := range t.renames {
		if r.seqNum > seqNum {
			forks = append(forks, r.forks...)
		}
	}
	return forks
}

// places reports whether a table is known to have come before or after each rename.
func (t timeline) places(seqNum uint64) bool {
	return seqNum >= t.unnamed && !slices.ContainsFunc(t.renames, func(r rename) bool { return r.seqNum == seqNum })
}

// append names each origin once, since most are in every moment.
func (t timeline) append(b []byte) []byte {
	named := causal.Clock{}
	for _, m := range t.moments {
		maps.Copy(named, m.clock)
		maps.Copy(named, m.retired)
	}
	origins := slices.Sorted(maps.Keys(named)) // with those whose entries are zero
	b = codec.AppendList(b, origins, func(o causal.Origin, b []byte) []byte { return codec.AppendFixed(b, uint64(o)) })
	entries := func(b []byte, c causal.Clock) []byte {
		b, last := codec.AppendUint(b, len(c)), 0
		for _, o := range slices.Sorted(maps.Keys(c)) {
			place, _ := slices.BinarySearch(origins, o)
			b, last = codec.AppendUint(codec.AppendUint(b, place-last), c[o]), place
		}
		return b
	}
	b = codec.AppendList(b, t.moments, func(m moment, b []byte) []byte {
		return entries(entries(codec.AppendUint(b, m.seqNum), m.clock), m.retired)
	})
	b = codec.AppendList(b, t.renames, func(r rename, b []byte) []byte { return r.forks.Append(codec.AppendUint(b, r.seqNum)) })
	return codec.AppendUint(b, t.unnamed)
}

func readTimeline(r *codec.Reader) timeline {
	origins := codec.ReadList(r, 8, func(r *codec.Reader) causal.Origin { return causal.Origin(r.Fixed()) })
	entries := func() causal.Clock {
		c, place := causal.Clock{}, uint64(0)
		for range r.Count(2) {
			if place += r.Uint(); place >= uint64(len(origins)) {
				r.Fail()
				break
			}
			c[origins[place]] = r.Uint()
		}
		return c
	}
	return timeline{
		codec.ReadList(r, 3, func(r *codec.Reader) moment { return moment{r.Uint(), entries(), entries()} }),
		codec.ReadList(r, 2, func(r *codec.Reader) rename { return rename{r.Uint(), causal.ReadForks(r)} }),
		r.Uint(),
	}
}

// timelineOf returns what a tree has kept. Release 1.0 drops that, and its past then stands in.
func timelineOf(h lsm.History) (t timeline) {
	r := codec.NewReader(h.Timeline)
	if kept := readTimeline(r); r.Done() == nil {
		return kept
	}
	flushed := progressOf(h.Metadata)
	if flushed.Renamed > 0 {
		t.unnamed = seqNum(h.Metadata) + 1
	}
	for _, s := range parsePast(h.Past, flushed.Clock) {
		s.undo(flushed.Clock)
		m := moment{flushed.Clock.Total() + flushed.swept, causal.Clock{}, causal.Clock{}}
		for o := range s {
			m.clock[o] = flushed.Clock[o]
		}
		t.moments = append(t.moments, m)
	}
	return t
}

// A retiredStep undoes a change to the table of retired origins.
type retiredStep struct {
	from causal.Sum
	was  causal.Clock
}

// noteStep remembers how to undo a change that is about to be made, until the timeline has it.
func (t *Retired) noteStep(c *retiredChange, was causal.Clock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(was) > 0 {
		t.steps[c.sum] = retiredStep{t.sum, was}
	}
}

// between returns the entries that the table had at one sum, of those that were different at a later one. Nothing is known of a table that has been rebuilt.
func (t *Retired) between(earlier, later causal.Sum) (was causal.Clock, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	was = causal.Clock{}
	for range t.steps {
		if step, found := t.steps[later]; found && later != earlier {
			maps.Copy(was, step.was)
			later = step.from
		}
	}
	return was, later == earlier && t.partial.Load() == nil
}

func (t *Retired) forgetBefore(sum causal.Sum) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.steps, func(_ causal.Sum, step retiredStep) bool { return step.from.Edits < sum.Edits })
}
