package store

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
)

// pieceBytes is about the most of a record that is held at once while it is copied or joined.
const pieceBytes = 128 << 10

// A View is the records of some ranges at one clock. It can be copied once.
type View struct {
	// Ranges are the keys that it may be able to read.
	Ranges []Range
	// Clock has the retired origins too.
	Clock causal.Clock
	Heads []causal.Head

	records *Records
}

// newView closes it if it fails.
func (s *Store) newView(ranges []Range, p Progress, it *lsm.Walk) (*View, error) {
	if s.RetirementsLost() {
		return nil, errors.Join(ErrRetirementsLost, it.Close())
	}
	v := &View{Ranges: ranges, Clock: s.Retirements().Expand(p.Clock), records: &Records{store: s, it: it}}
	for _, d := range p.Clock.Entries() {
		v.Heads = append(v.Heads, causal.Head{Dot: d, Digest: p.Hashes[d.Origin]})
	}
	it.Lenient = true
	return v, nil
}

// View calls use with all the records as they are now. It holds up no write.
func (s *Store) View(ctx context.Context, use func(*View) error) error {
	if err := s.ingesting.LockContext(ctx); err != nil { // an ingest changes the tree before the progress
		return err
	}
	s.mu.Lock()
	p, it := s.progressLocked(), s.tree.Walk()
	s.mu.Unlock()
	s.ingesting.Unlock()
	v, err := s.newView([]Range{{}}, p, it)
	if err != nil {
		return err
	}
	return errors.Join(use(v), v.records.Close())
}

// ViewAsides calls use with the tables that were set aside for the holes, until it says that it is done.
// Each view is of the holes that were set aside as of one flush.
func (s *Store) ViewAsides(use func(*View) (done bool, err error)) error {
	r := s.tree.ReadAside()
	defer r.Close()
	for left := r.Holes(); len(left) > 0; {
		metadata := r.Metadata(left[0])
		alike := func(h lsm.Hole) bool { return slices.Equal(r.Metadata(h), metadata) }
		holes := slices.DeleteFunc(slices.Clone(left), func(h lsm.Hole) bool { return !alike(h) })
		left = slices.DeleteFunc(left, alike)
		it, err := r.Walk(holes, false)
		if err != nil {
			return err
		}
		v, err := s.newView(Holes(holes).Ranges(), progressOf(metadata), it)
		if err != nil {
			return err
		}
		v.Clock.Extend(s.elsewhere(r, holes)) // the records would be the same after those edits
		done, err := use(v)
		if err = errors.Join(err, v.records.Close()); done || err != nil {
			return err
		}
	}
	return nil
}

// Remnants is SoundRecords for what can still be read in the tables that were set aside for the holes.
// Those records may lack any version, and may have versions that were replaced.
func (s *Store) Remnants(from string) (*Records, error) {
	r := s.tree.ReadAside()
	defer r.Close() // the walk has its files
	it, err := r.Walk(r.Holes(), true)
	if err != nil {
		return nil, err
	}
	it.Lenient = true
	return s.walk(it, from), nil
}

// A Piece is a record, as the change that makes it from nothing. A wide one takes several, in dot order.
type Piece struct {
	Key    string
	Change causal.Change
	More   bool // the next piece is of the same key
}

// Copy passes the records of some ranges, which are in order, to put. A piece lasts until put returns. It stops before
// the first key at which enough says so, and returns the ranges that it has copied in full. Pieces of other keys
// must be ignored: damage may cut a record short.
func (v *View) Copy(ranges []Range, put func(Piece) error, enough func() bool) ([]Range, error) {
	w, ranges := v.records, Intersect(ranges, v.Ranges)
	if ranges = Subtract(ranges, w.Holes().Ranges()); len(ranges) == 0 {
		return nil, nil
	}
	w.it.Seek(appendRecordKey(nil, ranges[0].From), ranges[len(ranges)-1].inTree().To)
	for _, r := range ranges {
		for w.SkipTo(r.From); w.Valid() && r.Holds(w.Key()); w.Next() {
			if enough() {
				return Subtract(Subtract(ranges, []Range{{From: w.Key()}}), w.Holes().Ranges()), nil
			} else if err := putRecord(w.Key(), w.Peek(), put); err != nil {
				return nil, err
			}
		}
	}
	return Subtract(ranges, w.Holes().Ranges()), w.Err()
}

func putRecord(key string, record Record, put func(Piece) error) error {
	for c := record.Cursor(); ; c.Header = c.Header.ForLaterPiece() {
		page := c.Page(Limit{Bytes: pieceBytes, Values: AllValues})
		if err := put(Piece{key, page.Change(), c.Valid()}); err != nil || !c.Valid() {
			return err
		}
	}
}
