package history

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/keyset"
)

// recordBytesMax bounds the values of a past record, which crosses to the member that was asked in one message.
const recordBytesMax = 16 << 20

// A Past is a record as it was at some time.
type Past struct {
	// Record is an encoded causal.Change. Its values are decoded, and it has no tombstone.
	Record []byte
	Limits
}

// At returns the merge of all the edits of a stored key that had been made by a time, wherever they were made.
func At(view *folder.View, now Present, key string, at table.Time) (Past, error) {
	name, _ := folder.ClientKey(key)
	r, err := newReader(view, now, keyset.Set{name}, true)
	if err != nil {
		return Past{}, err
	}
	state, err := r.stateBefore(table.Position{Key: key, Time: at + 1}, false)
	if err != nil {
		return Past{}, err
	} else if state.Bytes() > recordBytesMax {
		return Past{}, ErrTooLarge
	}
	return Past{r.record(state).Change().Append(nil), r.limits(state.base, 0, at)}, nil
}

// A state is a base's record, and some of the edits that the base lacks.
type state struct {
	table.Merger
	key  string
	base *folder.File
}

// bases returns those from which the state before a time can be worked out, the best first. With orFirst it ends with
// the later ones, for an edit that is older than every base and came after them.
func (r *reader) bases(key string, before table.Time, orFirst bool) (bases []*folder.File) {
	name, _ := folder.ClientKey(key)
	for _, base := range r.view.Bases {
		if !base.Readable() || !base.Prefixes.Has(name) {
			continue
		} else if base.Base.Time < before {
			bases = slices.Insert(bases, 0, base)
		} else if orFirst {
			bases = append(bases, base)
		}
	}
	return bases
}

// stateBefore merges the rows of a key that are before a position.
func (r *reader) stateBefore(end table.Position, orFirst bool) (*state, error) {
	for _, base := range r.bases(end.Key, end.Time, orFirst) {
		s := &state{key: end.Key, base: base}
		if r.baseHasLost(base) {
			continue
		} else if sound, err := r.readBase(s); err != nil {
			return nil, err
		} else if sound {
			return s, r.readEdits(s, end)
		}
	}
	name, _ := folder.ClientKey(end.Key)
	return nil, r.whyNoBase(keyset.Set{name}, end.Time)
}

// whyNoBase returns the error for some keys that have no usable base before a time.
func (r *reader) whyNoBase(keys keyset.Set, before table.Time) error {
	usable := slices.IndexFunc(r.view.Bases, func(base *folder.File) bool { return base.Readable() && base.HasKeys(keys) })
	if last := r.view.Bases[len(r.view.Bases)-1]; !last.Base.Whole && last.Base.Time < before {
		return ErrNoBaseYet
	} else if usable >= 0 {
		return tooEarly(r.view.Bases[usable].Base.Time)
	} else if first := r.firstBase().Base.Time; before <= first {
		return tooEarly(first)
	}
	return ErrNoBaseYet
}

func (r *reader) baseHasLost(base *folder.File) bool {
	lost, known := r.lost[base]
	if !known {
		lost = len(r.Lacking(base.Base.Clock)) > 0
		r.lost[base] = lost
	}
	return lost
}

func (r *reader) readBase(s *state) (sound bool, _ error) {
	c := r.cursor(s.base)
	for row := c.Seek(table.Position{Key: s.key}); row != nil && row.Key == s.key; row = c.Next() {
		if err := s.AddFold(row.Fold); err != nil {
			return false, err
		} else if s.Bytes() > 4*recordBytesMax {
			return false, ErrTooLarge
		}
	}
	return c.Err() == nil, r.check(s.base)
}

func (r *reader) readEdits(s *state, end table.Position) error {
	tables := slices.DeleteFunc(slices.Clone(r.view.Tables), func(t *folder.File) bool {
		return t.Earliest > end.Time || !t.Spans(s.key) || t.CoverageBy(s.base) == folder.CoversAll
	})
	if !r.scanning {
		r.fetch(tables, end)
	}
	for _, t := range tables {
		foldsHold := t.CoverageBy(s.base) == folder.CoversNone && !t.Damaged() && !r.hasLost(t)
		c := r.cursor(t)
		for row := c.SeekBefore(end); row != nil && row.Key == s.key; row = c.Prev() {
			if r.rows++; foldsHold && len(row.Fold) > 0 {
				if err := s.AddFold(row.Fold); err != nil {
					return err
				}
				break
			} else if r.counts(t, row) {
				if err := r.apply(s, row); err != nil {
					return err
				}
			}
		}
		if err := r.check(t); err != nil {
			return err
		}
	}
	return nil
}

// apply adds a row to a state, unless the base has had it or the cluster has lost it.
func (r *reader) apply(s *state, row *table.Row) error {
	if s.base.Base.Clock.Covers(row.Dot) || !r.Covers(row.Dot) {
		return nil
	}
	return s.AddRow(row)
}

// record returns what a reader is shown of a state. A replica empties a needless remaking with no edit to say so, and
// the ban of its first making may have been trimmed before the base was taken. So this goes by the same receipts.
func (r *reader) record(s *state) causal.Record {
	record := s.Record()
	remade := map[causal.Dot]bool{}
	record.Versions = slices.DeleteFunc(record.Versions, func(v causal.Version) bool {
		if !v.Remade() {
			return false
		}
		label := v.Name()
		rival := remade[label] // which has a lower dot
		remade[label] = true
		return rival || label.Counter <= r.Makings(label.Origin).Firsts
	})
	if !document.IsKey(s.key) {
		record.Versions = record.WithoutDoubles().Siblings()
	}
	return record
}

// unanswerable reports whether an error says only that no state can be had.
func unanswerable(err error) bool {
	return errors.Is(err, ErrTooEarly) || errors.Is(err, ErrNoBaseYet) || errors.Is(err, ErrTooLarge)
}
