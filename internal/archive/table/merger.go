package table

import (
	"bytes"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// cancelledMax is how many removed versions a Merger surely remembers. Concurrent edits often remove the same one.
const cancelledMax = 4096

// A Merger is the kernel's merge of one key's changes, for changes that come in any order. Each version must be added
// only once. An archive gets edits out of order when it fills a gap, and reads them from the latest back.
// The zero Merger has none.
type Merger struct {
	adds    map[causal.Dot]causal.Version
	removes map[causal.Dot]bool       // of versions that it has not been given
	cuts    map[causal.Dot]causal.Cut // likewise
	// cancelled has versions that were added and removed, in two generations. Forgetting one only costs room.
	cancelled     [2]map[causal.Dot]bool
	bans          causal.Bans
	sums, offsets counts
	bytes         int
}

// counts is a column of the counter table. Joining each edit's to a sorted list would copy all of that.
type counts map[countName]causal.Counts

type countName struct {
	path   string
	origin causal.Origin
}

func (c counts) add(more causal.Counts) {
	for _, count := range more {
		name := countName{count.Path, count.Dot.Origin}
		c[name] = c[name].Join(causal.Counts{count})
	}
}

func (c counts) sorted() (all causal.Counts) {
	for _, one := range c {
		all = append(all, one...)
	}
	slices.SortFunc(all, causal.Count.Compare)
	return all
}

// AddRow adds a row's own edit.
func (m *Merger) AddRow(r *Row) error {
	b, err := r.Batch()
	if err == nil {
		m.Add(b.Change(0))
	}
	return err
}

// AddFold adds an encoded change.
func (m *Merger) AddFold(fold []byte) error {
	var c causal.Change
	err := c.Parse(fold)
	if err == nil {
		m.Add(c)
	}
	return err
}

// Add adds a change. It leaves out Gone and the floor, which only contexts need.
func (m *Merger) Add(c causal.Change) {
	if m.adds == nil {
		m.adds, m.removes, m.cuts = map[causal.Dot]causal.Version{}, map[causal.Dot]bool{}, map[causal.Dot]causal.Cut{}
		m.sums, m.offsets = counts{}, counts{}
	}
	for _, v := range c.Adds {
		if m.removes[v.Dot] {
			m.cancel(v.Dot)
			continue
		} else if cut, has := m.cuts[v.Dot]; has {
			v.Apply(cut)
			delete(m.cuts, v.Dot)
		}
		v.Value, v.Author = bytes.Clone(v.Value), bytes.Clone(v.Author) // or it would keep a whole block in memory
		m.adds[v.Dot], m.bytes = v, m.bytes+len(v.Value)
	}
	for _, d := range c.Removes {
		if _, has := m.adds[d]; has {
			m.cancel(d)
		} else if !m.wasCancelled(d) {
			m.removes[d] = true
			delete(m.cuts, d)
		}
	}
	for _, cut := range c.Cuts {
		if v, has := m.adds[cut.Dot]; has {
			m.bytes -= len(v.Value)
			v.Apply(cut.Cut)
			m.adds[cut.Dot], m.bytes = v, m.bytes+len(v.Value)
		} else if !m.removes[cut.Dot] && !m.wasCancelled(cut.Dot) {
			m.cuts[cut.Dot] = m.cuts[cut.Dot].With(cut.Cut)
		}
	}
	if len(c.Bans) > 0 {
		m.bans = m.bans.Union(c.Bans)
	}
	m.sums.add(c.Sums)
	m.offsets.add(c.Offsets)
}

func (m *Merger) cancel(d causal.Dot) {
	m.bytes -= len(m.adds[d].Value)
	delete(m.adds, d)
	delete(m.removes, d)
	if m.cancelled[0] == nil || len(m.cancelled[0]) >= cancelledMax {
		m.cancelled = [2]map[causal.Dot]bool{{}, m.cancelled[0]}
	}
	m.cancelled[0][d] = true
}

func (m *Merger) wasCancelled(d causal.Dot) bool { return m.cancelled[0][d] || m.cancelled[1][d] }

// Bytes returns the length of the values that it holds.
func (m *Merger) Bytes() int { return m.bytes }

// Change returns the one change that does all those so far.
func (m *Merger) Change() causal.Change {
	c := m.kept()
	c.Removes = slices.SortedFunc(maps.Keys(m.removes), causal.Dot.Compare)
	for _, d := range slices.SortedFunc(maps.Keys(m.cuts), causal.Dot.Compare) {
		c.Cuts = append(c.Cuts, causal.VersionCut{Dot: d, Cut: m.cuts[d]})
	}
	return c
}

// kept is Change without its removes and cuts. It leaves out tombstones too, which no reader of the past is shown.
func (m *Merger) kept() causal.Change {
	c := causal.Change{Header: causal.Header{Bans: m.bans, Sums: m.sums.sorted(), Offsets: m.offsets.sorted()}}
	c.Adds = slices.SortedFunc(maps.Values(m.adds), func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	c.ApplyBans(c.Bans)
	c.Adds = c.Record().Siblings()
	return c
}

// Record returns what the changes make from nothing, with no tombstone.
func (m *Merger) Record() causal.Record { return m.kept().Record() }
