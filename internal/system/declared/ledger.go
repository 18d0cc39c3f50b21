package declared

import (
	"cmp"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A version is one value of a name, or its Deletion.
type version struct {
	Origin  causal.Origin `json:"origin"`
	Counter uint64        `json:"counter"`
	Time    int64         `json:"time"`
	Value   []byte        `json:"value"`
}

func (v version) dot() causal.Dot { return causal.Dot{Origin: v.Origin, Counter: v.Counter} }

func (v version) among(others []version) bool {
	return slices.ContainsFunc(others, func(other version) bool { return other.dot() == v.dot() })
}

func byTime(a, b version) int { return cmp.Or(cmp.Compare(a.Time, b.Time), a.dot().Compare(b.dot())) }

// versions has those of each name that nothing has replaced, in the order of byTime.
type versions map[string][]version

// entries returns those that have a value, in the order of their names.
func (all versions) entries() (entries []Entry) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		entry := Entry{Name: name}
		for _, v := range all[name] {
			if string(v.Value) == Deletion {
				entry.Deleted = true
			} else {
				entry.Values = append(entry.Values, v.Value)
			}
		}
		if len(entry.Values) > 0 {
			entries = append(entries, entry)
		}
	}
	return entries
}

// A ledger is the declarations in a form that merges: any version that Seen covers, and that its name lacks, has been replaced.
// It says nothing of a name that it leaves out. It is never changed in place.
type ledger struct {
	Versions versions     `json:"versions"` // by kind, slash and name
	Seen     causal.Clock `json:"seen"`

	retired causal.Retired // may be nil
}

func (l ledger) cover() causal.Cover { return causal.Cover{Clock: l.Seen, Retired: l.retired} }

// join returns what a replica would have with the edits of both.
func (l ledger) join(other ledger) ledger {
	joined := ledger{versions{}, l.Seen.Clone(), l.retired}
	joined.Seen.Join(l.cover().Lacking(other.Seen))
	maps.Copy(joined.Versions, l.Versions)
	for name, theirs := range other.Versions {
		kept := slices.DeleteFunc(slices.Clone(l.Versions[name]), func(v version) bool { return other.cover().Covers(v.dot()) && !v.among(theirs) })
		added := slices.DeleteFunc(slices.Clone(theirs), func(v version) bool { return l.cover().Covers(v.dot()) })
		joined.Versions[name] = slices.SortedFunc(slices.Values(append(kept, added...)), byTime)
	}
	return joined
}

// beyond returns the names of which a cover lacks some version.
func (l ledger) beyond(has causal.Cover) versions {
	news := maps.Clone(l.Versions)
	maps.DeleteFunc(news, func(_ string, of []version) bool {
		return !slices.ContainsFunc(of, func(v version) bool { return !has.Covers(v.dot()) })
	})
	return news
}

func (l ledger) snapshot() (*Snapshot, error) {
	c := contents{map[Kind][]Entry{}, causal.Clock{}}
	for _, of := range l.Versions {
		for _, v := range of {
			c.Written.Raise(v.dot())
		}
	}
	for _, e := range l.Versions.entries() {
		var kind Kind
		kind, e.Name = SplitKey(e.Name)
		c.Entries[kind] = append(c.Entries[kind], e)
	}
	return newSnapshot(c)
}
