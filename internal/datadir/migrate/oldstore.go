package migrate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// oldLayout is the version of the store's layout in both old formats.
const oldLayout = 13

// The first byte of a key says which of the old tables it is in. All but the records are kept twice, after each of oldSides.
const (
	oldRecords      = 'r'
	oldEra          = 'g'
	oldDoubt        = 'h'
	oldRetries      = 'i'
	oldRoster       = 'm'
	oldOrigin       = 'o'
	oldPending      = 'p'
	oldRetired      = 'q'
	oldIncarnations = 's'

	oldSides = "az"
)

// An oldStore is the tree of release 1.x, and how far it has come. The tables' own format has not changed.
type oldStore struct {
	tree     *lsm.Tree
	position uint64 // in the log

	clock, watermark causal.Clock
	retired          causal.Clock // whether or not they have left the clock
	hashes           store.Hashes // of the clock's entries; format 1 has none
	// retiredLost says that damage has taken some of the retired origins.
	retiredLost bool

	copies  []stretch
	renames []rename
	losses  []loss
}

// A stretch says that an origin's edits are copies, one for one, of another's from some dot on.
type stretch struct {
	carrier causal.Origin
	of      causal.Dot
}

// A loss is of keys that were damaged everywhere, and that an operator gave up by an edit.
type loss struct {
	keys     store.Range
	accepted causal.Dot
}

// A rename says that one life of a forked origin was given another.
type rename struct{ from, to causal.Origin }

func openOldStore(files vfs.FS, dir string) (*oldStore, error) {
	s := new(oldStore)
	var err error
	s.tree, err = lsm.Open(lsm.Options{
		FS: files, Dir: dir, MustExist: true, ReadOnly: true, MergeOperator: concatenate, Check: s.parseProgress,
	})
	if err != nil {
		return nil, err
	}
	err = s.each(oldRetired, func(_, page []byte) {
		r := codec.NewReader(page)
		for r.More() {
			s.retired.Raise(causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.Fixed()})
		}
		s.retiredLost = s.retiredLost || r.Failed()
	})
	s.retiredLost = s.retiredLost || err != nil
	return s, nil
}

// concatenate stands in for the old merge operator. A change's encoding shows where it ends, so a reader can fold them itself.
func concatenate(b []byte, changes [][]byte, _ bool) ([]byte, error) {
	for _, change := range changes {
		b = append(b, change...)
	}
	return b, nil
}

func (s *oldStore) parseProgress(metadata []byte) error {
	s.clock, s.watermark, s.retired, s.hashes = causal.Clock{}, causal.Clock{}, causal.Clock{}, store.Hashes{}
	if len(metadata) == 0 { // it has never been flushed
		return nil
	}
	r := codec.NewReader(metadata)
	if layout := r.Uint(); layout < oldLayout {
		return ErrBeforeFirstRelease
	} else if layout > oldLayout {
		return errLaterStore
	}
	s.position, s.clock, s.watermark = r.Uint(), causal.ReadClock(r), causal.ReadClock(r)
	s.copies = codec.ReadList(r, 1, func(r *codec.Reader) stretch { return stretch{causal.Origin(r.Fixed()), causal.ReadDot(r)} })
	s.retired = causal.ReadClock(r)
	for _, o := range s.clock.Origins() {
		s.hashes[o] = readOldDigest(r)
	}
	s.renames = codec.ReadList(r, 1, readRename)
	_, _ = r.Uint(), r.Narrow(4) // where the last rename was, and the sum that sessions carried
	s.losses = codec.ReadList(r, 1, func(r *codec.Reader) loss { return loss{store.ReadRange(r), causal.ReadDot(r)} })
	_, _, _, _ = r.Uint(), r.Uint(), r.Fixed(), r.Fixed() // totals of the retired origins
	s.retiredLost = r.More()
	return damaged("the store's clock", r)
}

var errLaterStore = errors.New("its store is of this release, and the rest of it is not")

// readOldDigest returns zero for a digest of format 1, which is too short to tell batches apart.
func readOldDigest(r *codec.Reader) causal.Hash {
	const hashFollows = 1
	if r.Narrow(4) != hashFollows {
		return 0
	}
	return causal.Hash(r.Narrow(oldHashBytes))
}

func readRename(r *codec.Reader) rename {
	_, _ = r.Uint(), readOldDigest(r) // where the lives parted
	to, witness := causal.Origin(r.Fixed()), causal.ReadDot(r)
	if readOldDigest(r) != 0 {
		_, _, _, _ = r.Uint(), r.Uint(), r.Uint(), r.Uint() // what became of copies
	}
	return rename{witness.Origin, to}
}

func damaged(what string, r *codec.Reader) error {
	if r.Failed() {
		return fmt.Errorf("%s: %w", what, disk.ErrDamaged)
	}
	return nil
}

// walk returns one that stands at the first key with a prefix. A lenient one shows what is left in the holes.
func (s *oldStore) walk(lenient bool, prefix ...byte) *lsm.Walk {
	end := slices.Clone(prefix)
	end[len(end)-1]++
	w := s.tree.Walk()
	w.Lenient = lenient
	w.Seek(prefix, end)
	return w
}

// soundSide returns a side on which all of a table can be read.
func (s *oldStore) soundSide(table byte) (side byte, err error) {
	for _, side = range []byte(oldSides) {
		w := s.walk(false, side, table)
		for w.Valid() {
			w.Next()
		}
		if err = w.Close(); !store.IsHole(err) {
			return side, err
		}
	}
	return side, fmt.Errorf("both copies of the store's table %q: %w", table, disk.ErrDamaged)
}

// each visits a table that is kept twice. The keys have no prefix, and both slices last only for the call.
func (s *oldStore) each(table byte, visit func(key, value []byte)) error {
	side, err := s.soundSide(table)
	if err != nil {
		return err
	}
	w := s.walk(false, side, table)
	for ; w.Valid(); w.Next() {
		visit(w.Key()[2:], w.Value())
	}
	return w.Close()
}

// value returns the one entry of a table, or nil.
func (s *oldStore) value(table byte) (value []byte, err error) {
	err = s.each(table, func(_, stored []byte) { value = bytes.Clone(stored) })
	return value, err
}

func (s *oldStore) number(table byte) (uint64, error) {
	value, err := s.value(table)
	return codec.NewReader(value).Uint(), err
}

// last returns the counter up to which an origin's edits have been delivered as themselves.
func (s *oldStore) last(o causal.Origin) uint64 { return max(s.clock[o], s.retired[o]) }

// covers reports whether an edit has been delivered, as itself or as a copy.
func (s *oldStore) covers(d causal.Dot) bool {
	return d.Counter <= s.last(d.Origin) || slices.ContainsFunc(s.copies, func(c stretch) bool {
		return c.of.Origin == d.Origin && c.of.Counter <= d.Counter && d.Counter < c.of.Counter+s.last(c.carrier)
	})
}

// stable reports whether every member is known to have an edit.
func (s *oldStore) stable(d causal.Dot) bool { return s.watermark.Covers(d) || s.retired.Covers(d) }
