package replica

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// marksMax is over a minute of edits at full load, in 16 MiB.
const marksMax = 1 << 21

// marks keeps a removal from taking another edit than it meant, which was made under the same dot (R15). Edits are
// applied without reading their records, so it reads one only where there is cause for doubt. It needs the write lock.
type marks struct {
	r *Replica
	// recent is a cache in front of the trails, in which each origin has an equal share of the room.
	recent map[causal.Origin]*recentMarks
	room   int
}

// recentMarks are those of an origin's latest edits, in order.
type recentMarks struct {
	first uint64 // counter
	marks []causal.Mark
}

func newMarks(r *Replica) marks {
	return marks{r, map[causal.Origin]*recentMarks{}, int(min(r.opts.Memory>>8, marksMax))}
}

// note takes in a batch that is being delivered.
func (m *marks) note(d causal.Dot, edits int, mark causal.Mark) {
	o := m.recent[d.Origin]
	if o == nil || o.first+uint64(len(o.marks)) != d.Counter { // a state delta has brought those between
		o = &recentMarks{first: d.Counter}
		m.recent[d.Origin] = o
	}
	if kept := len(o.marks) / 2; len(o.marks)*len(m.recent) > m.room {
		o.first, o.marks = d.Counter-uint64(kept), append(make([]causal.Mark, 0, m.room/len(m.recent)+1), o.marks[len(o.marks)-kept:]...)
	}
	for range edits {
		o.marks = append(o.marks, mark)
	}
}

// cached returns the mark of a recent edit, and zero for any other.
func (m *marks) cached(d causal.Dot) causal.Mark {
	if o := m.recent[d.Origin]; o != nil && d.Counter-o.first < uint64(len(o.marks)) {
		return o.marks[d.Counter-o.first]
	}
	return 0
}

// judge says whether the edit that was delivered here under a dot has some mark. It reads the store unless the edit is recent.
func (m *marks) judge(d causal.Dot, mark causal.Mark) causal.Finding {
	d, _ = m.r.history.Carrier(d) // a copy has its original's mark
	switch cached := m.cached(d); {
	case mark == 0:
		return causal.Unknown
	case cached == mark:
		return causal.Common
	case cached != 0:
		return causal.Parted
	}
	if b, found := m.inGroup(d); found {
		return b.Link().Judge(mark)
	}
	end, _ := m.r.store.Trails.Reaching(d)
	return end.Digest.Link().Judge(mark)
}

// found is judge for a dot that may not have come.
func (m *marks) found(d causal.Dot, mark causal.Mark) causal.Finding {
	if !m.r.history.Covers(d) {
		return causal.Unknown
	}
	return m.judge(d, mark)
}

// inGroup returns the batch that has a dot, if it is of the latest group, which the store may not have yet.
func (m *marks) inGroup(d causal.Dot) (causal.Batch, bool) {
	for i := range m.r.group.entries {
		if e := &m.r.group.entries[i]; e.First.Origin == d.Origin && e.First.Counter <= d.Counter && d.Counter <= e.Last().Counter {
			b, err := causal.ParseBatch(e.Batch)
			return b, err == nil
		}
	}
	return causal.Batch{}, false
}

// foreign reports whether a dot that has been delivered came as another edit than a context saw, or may have.
// held is the mark of the version that the record has under that dot, if it has one.
func (m *marks) foreign(seen causal.Marked, held causal.Mark) bool {
	if held != 0 {
		return seen.Mark.Differs(held)
	}
	return doubtful(seen, m.judge(seen.Dot, seen.Mark), m.r.branches.forks)
}

// foreignByTrails is foreign for a version that the record does not hold. It needs no lock.
func (m *marks) foreignByTrails(seen causal.Marked, cover causal.Cover) bool {
	carrier, _ := cover.Carrier(seen.Dot)
	end, _ := m.r.store.Trails.Reaching(carrier)
	return doubtful(seen, end.Digest.Link().Judge(seen.Mark), m.r.branches.Forks())
}

func doubtful(seen causal.Marked, finding causal.Finding, forks causal.Forks) bool {
	return finding == causal.Parted || finding == causal.Unknown && forks.Doubles(seen.Dot)
}

// eclipsed reports whether some of a batch's dots have come as other edits', either those or these as copies. It would be taken for a duplicate.
// Only hashes let a meeting find that fork, and only originals can be renamed.
func (m *marks) eclipsed(b causal.Batch) bool {
	if b.Hash == 0 || !b.IsCopy() && len(m.r.history.Copies) == 0 {
		return false
	}
	for i := range b.Edits {
		d := b.Original(i)
		if carrier, covered := m.r.history.Carrier(d); covered && (carrier == d || !b.IsCopy()) && m.judge(d, b.Mark()) == causal.Parted {
			return true
		}
	}
	return false
}

// vet keeps a patch from depending on recent ancestors that are of another branch, or the replicas that
// hold this branch would refuse it. Their links have proved the older dots, and do not look at those.
func (m *marks) vet(replaces []causal.Replaced) []causal.Replaced {
	for i, p := range replaces {
		replaces[i].Unseen = p.Unseen || p.Mark.Differs(m.cached(p.Dot))
	}
	return replaces
}

// astray reports whether a batch was made over another branch than this replica holds, and so lacks a dependency that
// it seems to have (R3). Its source and this replica may each have come by their branch since they compared digests.
func (m *marks) astray(b causal.Batch, from *Source) bool {
	for i := range b.Edits {
		for _, p := range b.Edits[i].Replaces {
			if p.Unseen || from.common.Covers(p.Dot) || m.r.history.Clock[p.Dot.Origin] == 0 {
				continue
			}
			switch m.judge(p.Dot, p.Mark) {
			case causal.Parted:
				return true
			case causal.Common:
				from.common.Raise(p.Dot) // branches never join again, so the earlier edits are common too
			}
		}
	}
	return false
}

// aim points the removals of versions that e's origin did not have at those that they meant. No link vouches for these.
// It returns those that must wait for another branch. If e is a copy, of is the origin that it goes by. Under a twin it means that
// twin's copy of a version, though a replica that lags may still hold the original, which has the same mark.
func (m *marks) aim(e *causal.Edit, of causal.Origin) (waiting []causal.Pending) {
	if !slices.ContainsFunc(e.Replaces, func(p causal.Replaced) bool { return p.Unseen }) {
		return nil
	}
	var aimed []causal.Replaced
	for _, p := range e.Replaces {
		marked, copied := p.Unseen && p.Mark != 0, causal.Dot{Origin: of, Counter: p.Dot.Counter}
		if marked && of.IsTwin(p.Dot.Origin) && m.held(e.Key, copied) == p.Mark {
			p.Dot = copied
		} else if marked && m.r.branches.forks.CoveredBy(m.r.history.Cover, p.Dot) {
			meant, waits := m.find(e.Key, causal.Marked{Dot: p.Dot, Mark: p.Mark})
			if waits {
				waiting = append(waiting, causal.Pending{Key: e.Key, Removal: causal.Removal{Dot: p.Dot, Cut: p.Cut, Mark: p.Mark}})
			}
			p.Dot = meant
		}
		if p.Dot != (causal.Dot{}) {
			aimed = append(aimed, p)
		}
	}
	e.Replaces = aimed
	return waiting
}

// find returns the dot under which a version has come here, or may have, or else zero. Its removal waits if it may yet come under
// another name. That then stays pending under the name that it was given, or a state delta from here would pass its edit on without it.
func (m *marks) find(key string, v causal.Marked) (meant causal.Dot, waits bool) {
	var gone []causal.Dot
	for _, name := range m.r.branches.forks.Meant(v, m.r.history.Copies) {
		if !m.r.history.Covers(name) {
			waits = true
		} else if held := m.held(key, name); held == 0 {
			gone = append(gone, name)
		} else if !v.Mark.Differs(held) {
			return name, false
		}
	}
	for _, name := range gone {
		switch m.judge(name, v.Mark) {
		case causal.Common:
			return name, false
		case causal.Unknown:
			meant = cmp.Or(meant, name)
			waits = waits || v.Mark != 0 && m.r.quarantined.Own.Covers(name) // edit recovery may bring it back under a twin
		}
	}
	return meant, waits || meant == causal.Dot{}
}

// held returns the mark of a key's version, or zero if none is known.
func (m *marks) held(key string, d causal.Dot) causal.Mark {
	carrier, _ := m.r.history.Carrier(d) // the group has a copy under that
	if b, found := m.inGroup(carrier); found && b.Edits[carrier.Counter-b.First.Counter].Key == key {
		return b.Mark()
	}
	record, err := m.r.store.Read(key)
	if err != nil {
		return 0
	}
	defer record.Close()
	c := record.Cursor()
	if c.SkipThrough(causal.Dot{Origin: d.Origin, Counter: d.Counter - 1}); c.Valid() && c.Head().Dot == d {
		return c.Head().Mark()
	}
	return 0
}
