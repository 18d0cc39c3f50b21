package replica

import (
	"context"
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// A shape is all that a write needs of a record. With the values, a small batch
// could hold a thousand large records in memory.
type shape struct {
	siblings   []siblingSize
	unlisted   share // of a wide record, the siblings that the write cannot replace
	tombstones causal.Record

	document *store.Record  // a patch needs the whole of it; nil unless that is tiny
	patch    *preparedPatch // in place of a large one

	// unmeasured says that the record is too large to go through with the write lock, and that nothing else is known.
	unmeasured bool
	// dropped says that its request had no room for it, so the record must be read again with the write lock.
	dropped bool
}

// memory estimates what a shape holds, apart from its patch.
func (s shape) memory() int {
	const siblingSizeBytes = 32
	bytes := siblingSizeBytes*len(s.siblings) + versionsMemory(s.tombstones)
	if s.document != nil {
		whole, _ := s.document.Narrow()
		bytes += versionsMemory(whole)
	}
	return bytes
}

func versionsMemory(record causal.Record) (bytes int) {
	const ancestorBytes = 48
	for _, v := range record.Versions {
		bytes += siblingBytes + len(v.Value) + len(v.Cut) + ancestorBytes*len(v.Ancestors)
	}
	return bytes
}

type siblingSize struct {
	dot   causal.Dot
	bytes int64
	mark  causal.Mark
}

// markOf returns the mark of the version that the record holds under a dot, or zero.
func (s shape) markOf(d causal.Dot) causal.Mark {
	if i, held := slices.BinarySearchFunc(s.siblings, d, func(v siblingSize, d causal.Dot) int { return v.dot.Compare(d) }); held {
		return s.siblings[i].mark
	}
	return s.tombstones.MarkOf(d)
}

// heads returns the tombstones and the listed siblings, with no values.
func (s shape) heads() causal.Record {
	heads := append(make([]causal.Version, 0, len(s.tombstones.Versions)+len(s.siblings)), s.tombstones.Versions...)
	for _, v := range s.siblings {
		heads = append(heads, causal.Version{Dot: v.dot})
	}
	if len(s.tombstones.Versions) > 0 {
		slices.SortFunc(heads, func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	}
	return causal.Record{Versions: heads}
}

// quickShape returns a record's shape, unless that would be slow. It reads no file.
func (c *shapeCache) quickShape(key string, record store.Record) shape {
	if document.IsKey(key) {
		bytes := documentBytes(record)
		if whole, _ := record.Narrow(); bytes <= shapeBytesMax && versionsMemory(whole) <= shapeMemoryMax {
			return shape{document: new(record)}
		}
		return shape{unmeasured: bytes > smallDocumentBytes}
	}
	if _, narrow := record.Narrow(); !narrow {
		return shape{unmeasured: true}
	}
	s, _ := shapeOf(record, c.r.opts.Member, func(causal.Dot) bool { return true })
	return s
}

// shapeOf lists some siblings, and only counts the rest.
func shapeOf(record store.Record, self causal.MemberID, listed func(causal.Dot) bool) (s shape, _ error) {
	c := record.Cursor()
	for ; c.Valid(); c.Next() {
		switch v := c.Head(); {
		case v.Tombstone && len(s.tombstones.Versions) < ContextVersionsMax:
			s.tombstones.Versions = append(s.tombstones.Versions, causal.Version{Dot: v.Dot, Time: v.Time, Hash: v.Hash, Tombstone: true})
		case v.Tombstone:
		case listed(v.Dot):
			s.siblings = append(s.siblings, siblingSize{v.Dot, int64(c.Length()), v.Mark()})
		default:
			s.unlisted.add(siblingSize{dot: v.Dot, bytes: int64(c.Length())}, self)
		}
	}
	return s, c.Err()
}

func findReplaced(replaced []causal.Replaced, d causal.Dot) (int, bool) {
	return slices.BinarySearchFunc(replaced, d, func(p causal.Replaced, d causal.Dot) int { return p.Dot.Compare(d) })
}

// errRecordChanged says that a write must begin again, because what it found before it took the write lock no longer holds.
var errRecordChanged = errors.New("the record has changed")

// wideShapes holds the locks of a request's large records, and their shapes (R19). No other
// client's write can change those meanwhile, and a peer's edit that does is concurrent with this one.
type wideShapes struct {
	r      *Replica
	long   bool // every document counts as large
	shapes map[string]shape
	quick  int // the memory of the other shapes that it has read
}

// quickShapesMax is what a request may hold of those. Every write in progress has its own, which its body says nothing of.
const quickShapesMax = 64 << 10

// longKey is locked before any other by a long request, so that only one at a time holds its drafts in memory.
const longKey = ""

// needed reports whether a record must be measured under its own lock.
func (w *wideShapes) needed(key string, s shape) bool {
	_, measured := w.shapes[key]
	return !measured && (s.unmeasured || w.long && document.IsKey(key) || w.r.wideKeys.busy(key))
}

// missed reports whether any record is still to be measured. It needs the write lock.
func (w *wideShapes) missed(keys []string, held []shape) bool {
	for i, key := range keys {
		if w.needed(key, held[i]) {
			return true
		}
	}
	return false
}

// measure fills in the shapes that need it. It must not have the write lock.
func (w *wideShapes) measure(ctx context.Context, ops []Op, held []shape) (err error) {
	var places []int
	for i, op := range ops {
		if w.needed(op.Key, held[i]) {
			places = append(places, i)
		}
	}
	if places == nil {
		return nil
	}
	slices.SortFunc(places, func(i, j int) int { return strings.Compare(ops[i].Key, ops[j].Key) })
	w.shapes = map[string]shape{}
	if w.long {
		if err := w.r.wideKeys.lock(ctx, longKey); err != nil {
			return err
		}
		w.shapes[longKey] = shape{}
	}
	var cost draftCost
	var refusal error // which is given under the write lock, since a retry is owed its first answer
	for _, i := range places {
		if err := w.r.wideKeys.lock(ctx, ops[i].Key); err != nil {
			return err
		}
		if refusal == nil || !document.IsKey(ops[i].Key) {
			held[i], err = w.measureOne(ctx, ops[i])
		} else {
			held[i] = shape{patch: &preparedPatch{refusal: refusal}}
		}
		if p := held[i].patch; p != nil && refusal == nil {
			refusal = cost.add(p.Drafted)
		}
		if w.shapes[ops[i].Key] = held[i]; err != nil {
			return err
		}
	}
	return nil
}

// measureOne takes the write lock only to see the record and the clock at one moment.
func (w *wideShapes) measureOne(ctx context.Context, op Op) (shape, error) {
	r := w.r
	if err := r.lock.Lock(ctx); err != nil {
		return shape{}, err
	}
	cover, origin := r.origins.With(r.history.Clock.Clone()), r.Origin()
	record, err := r.store.Read(op.Key)
	if r.lock.Unlock(); err != nil {
		return shape{}, err
	}
	defer record.Close()
	if document.IsKey(op.Key) {
		var s shape
		err := r.documents.merge(ctx, op, record, func(doc *document.Document) {
			s.patch = r.documents.prepare(op, doc, origin, cover)
		})
		return s, err
	}
	named := causal.Replacing(op.Context, causal.Record{}, causal.Cover{}, nil)
	return shapeOf(record, r.opts.Member, func(d causal.Dot) bool { _, found := findReplaced(named, d); return found })
}

// read returns a record's shape as far as that is quick.
func (w *wideShapes) read(key string) (shape, error) {
	if s, measured := w.shapes[key]; measured {
		return s, nil
	}
	s, err := w.r.shapes.readShape(key)
	if w.quick += s.memory(); w.quick > quickShapesMax && !s.unmeasured {
		return shape{dropped: true}, err
	}
	return s, err
}

// regain returns a plain record's shape, which may have been dropped. It needs the write lock.
func (c *shapeCache) regain(key string, s shape) (shape, error) {
	if !s.dropped {
		return s, nil
	}
	s, err := c.readShape(key)
	if err != nil {
		return s, c.r.explain(err)
	} else if s.unmeasured { // the store has rewritten it as a wide one
		return s, errRecordChanged
	}
	return s, nil
}

func (w *wideShapes) unlock() {
	for key := range w.shapes {
		w.r.wideKeys.unlock(key)
	}
}
