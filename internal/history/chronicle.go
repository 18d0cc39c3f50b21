package history

import (
	"slices"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
)

// chronicleBytesMax bounds the rows of one chronicle. It is about 200,000 small edits.
const chronicleBytesMax = 64 << 20

// A Chronicle is all that an archive knows of one record, from a base on.
type Chronicle struct {
	Key string // as it is stored
	// Base is the record at that base, and Now is the merge of it with all the steps. Neither has a tombstone.
	Base, Now causal.Record
	// Steps are the edits that the base lacks and the cluster still has, in the order of their times.
	Steps []Step
	// Repeats reports whether a making of an edge's write is needless, since the cluster has the first.
	Repeats func(label causal.Dot) bool
}

// A Step is one edit of a chronicle.
type Step = *table.Row

// A Chronicler reads chronicles from one base. It is quickest if it is asked for keys in order.
type Chronicler struct {
	*reader
	base   *folder.File
	tables []*folder.File // that the base does not cover
}

// NewChronicler returns one whose chronicles have all the edits of a query's keys from its Since on.
func NewChronicler(view *folder.View, now Present, q Query) (*Chronicler, error) {
	r, err := newReader(view, now, q.Keys, q.Exact)
	if err != nil {
		return nil, err
	}
	t, first := &Chronicler{reader: r}, r.firstBase()
	since := q.Since
	if since.Millis() == first.Base.Time.Millis() { // which is how an answer spells the beginning
		since = first.Base.Time + 1
	}
	for _, base := range view.Bases {
		if base.Base.Time < since && base.Readable() && base.HasKeys(r.keys) && !r.baseHasLost(base) {
			t.base = base
		}
	}
	if t.base == nil {
		return nil, r.whyNoBase(r.keys, since)
	}
	t.tables = slices.DeleteFunc(slices.Clone(view.Tables), func(file *folder.File) bool {
		return file.CoverageBy(t.base) == folder.CoversAll
	})
	return t, nil
}

// Keeps reports whether a stored key is among those that it can read. Limits names them, if they are not all.
func (t *Chronicler) Keeps(key string) bool { return folder.Keeps(t.keys, key) }

// Read returns the chronicle of such a key, or ErrTooLarge.
func (t *Chronicler) Read(key string) (*Chronicle, error) {
	s := &state{key: key, base: t.base}
	if sound, err := t.readBase(s); err != nil {
		return nil, err
	} else if !sound { // the next view will know of the damage
		return nil, ErrNoBaseYet
	}
	chronicle, bytes := &Chronicle{Key: key, Base: s.Record(), Repeats: t.repeats}, s.Bytes()
	for _, file := range t.tables {
		if !file.Spans(key) {
			continue
		}
		c := t.cursor(file)
		for row := c.Seek(table.Position{Key: key}); row != nil && row.Key == key; row = c.Next() {
			if t.base.Base.Clock.Covers(row.Dot) || !t.Covers(row.Dot) || !t.counts(file, row) {
				continue
			} else if bytes += row.Memory(); bytes > chronicleBytesMax {
				return nil, ErrTooLarge
			}
			chronicle.Steps = append(chronicle.Steps, new(*row)) // or it would keep its whole block in memory
		}
		if err := t.check(file); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(chronicle.Steps, func(a, b Step) int { return a.Compare(&b.Position) })
	for _, row := range chronicle.Steps {
		if err := s.AddRow(row); err != nil {
			return nil, err
		}
	}
	chronicle.Now = t.record(s)
	return chronicle, nil
}

func (t *Chronicler) repeats(label causal.Dot) bool {
	return label.Counter <= t.Makings(label.Origin).Firsts
}

// Limits returns what the chronicles so far may lack, which is any gap after their base.
func (t *Chronicler) Limits() Limits { return t.limits(t.base, 0, table.Never) }
