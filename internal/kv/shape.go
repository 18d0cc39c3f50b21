package kv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
)

// A shape is all that a write needs of a record. With the values, a small batch
// could hold a thousand large records in memory.
type shape struct {
	heads   causal.Record // of a plain value, without the values
	lengths []int         // of those

	document *store.Record // a patch needs the whole of it; nil unless that is tiny
	prepared *prepared     // in place of a large record
	ahead    *prepared     // what draftAhead has made of this shape, or nil
	// unmeasured says that the record is too large to go through with the write lock, and that nothing else is known.
	unmeasured bool
	// onlyCrowded says that such a record is quick to write: it has only too many versions, or it has an inventory.
	onlyCrowded bool
	// dropped says that its request had no room for it, so the record must be read again with the write lock.
	dropped bool
}

// memory estimates what a shape holds, apart from its prepared write.
func (s shape) memory() int {
	bytes := recordMemory(s.heads)
	if s.document != nil {
		whole, _ := s.document.Narrow()
		bytes += recordMemory(whole)
	}
	return bytes
}

func recordMemory(record causal.Record) int {
	bytes := record.Header.Memory()
	for _, v := range record.Versions {
		bytes += SiblingBytes + len(v.Value) + len(v.Cut)
	}
	return bytes
}

// quickShape returns a record's shape, unless that would be slow. It reads no file.
func quickShape(key string, record store.Record) shape {
	whole, narrow := record.Narrow()
	if narrow && crowded(record) && !large(key, record) {
		return shape{unmeasured: true, onlyCrowded: true}
	} else if document.IsKey(key) {
		bytes := documentBytes(record)
		if bytes <= shapeBytesMax && recordMemory(whole) <= shapeMemoryMax {
			return shape{document: new(record)}
		}
		return shape{unmeasured: bytes > SmallDocumentBytes}
	} else if !narrow {
		return shape{unmeasured: true}
	}
	s := shape{heads: causal.Record{Header: whole.Header, Versions: slices.Clone(whole.Versions)}, lengths: make([]int, len(whole.Versions))}
	for i := range s.heads.Versions {
		v := &s.heads.Versions[i]
		if s.lengths[i], v.Value = wide.Length(v.Value), nil; bytes.IndexByte(v.Author, 0) < 0 {
			v.Author = nil
		} else { // a context may have seen it by its label, and a write may inherit its citations
			v.Author = slices.Clone(v.Author)
		}
	}
	return s
}

// versions yields those of a plain value, each with its length.
func (s shape) versions(yield func(*causal.Version, int) bool) {
	for i := range s.heads.Versions {
		if !yield(&s.heads.Versions[i], s.lengths[i]) {
			return
		}
	}
}

// errRecordChanged says that a write must begin again, because what it found before it took the write lock no longer holds.
var errRecordChanged = errors.New("the record has changed")

// wideShapes holds the locks of a request's large records, and their shapes (R19). No other
// client's write can change those meanwhile, and a peer's edit that does is concurrent with this one.
type wideShapes struct {
	db     *DB
	long   bool // every document counts as large
	shapes map[string]shape
	pace   budget.Pace // of a lone op, since it took its key's lock
	room   int         // that is left for the other shapes
}

// quickShapesMax is what a request may hold of those, beyond the size of its own keys and values. Every write in progress has its own.
const quickShapesMax = 64 << 10

// longKey is locked before any other by a long request, so that only one at a time holds its drafts in memory.
const longKey = ""

// needed reports whether a record must be measured under its own lock.
func (w *wideShapes) needed(key string, s shape) bool {
	_, measured := w.shapes[key]
	return !measured && (s.unmeasured || w.long && document.IsKey(key) || w.db.wideKeys.busy(key))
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
		if err := w.db.wideKeys.lock(ctx, longKey, toWrite); err != nil {
			return err
		}
		w.shapes[longKey] = shape{}
	}
	var cost draftCost
	var refusal error // which is given under the write lock, since a retry is owed its first answer
	for _, i := range places {
		why := toWrite
		if !w.long && (!held[i].unmeasured || held[i].onlyCrowded) {
			why = toWriteSmall
		}
		if err := w.db.wideKeys.lock(ctx, ops[i].Key, why); err != nil {
			return err
		}
		w.shapes[ops[i].Key] = shape{} // so that even a panic gives back the lock
		if len(ops) == 1 {
			w.pace = w.db.Pace()
		}
		if refusal == nil || !document.IsKey(ops[i].Key) {
			held[i], err = w.measureOne(ctx, ops[i])
		} else {
			held[i] = shape{prepared: &prepared{refusal: refusal}}
		}
		if p := held[i].prepared; p != nil && refusal == nil {
			refusal = cost.add(p.cost.bytes)
		}
		if w.shapes[ops[i].Key] = held[i]; err != nil {
			return err
		}
	}
	return nil
}

// measureOne drafts an op without the write lock.
func (w *wideShapes) measureOne(ctx context.Context, op Op) (s shape, err error) {
	db := w.db
	if document.IsKey(op.Key) {
		if s.prepared = db.documents.prepareAddition(op); s.prepared == nil {
			s.prepared, err = db.documents.prepareLarge(ctx, op)
		}
		return s, err
	}
	record, frontier, origin, err := db.eng.ReadToWrite(ctx, op.Key)
	if err != nil {
		return s, err
	}
	defer record.Close()
	c := record.Cursor()
	versions := func(yield func(*causal.Version, int) bool) {
		for c.Valid() && yield(c.Head(), c.Length()) {
			c.Next()
		}
	}
	s.prepared = db.prepareValue(op, &c.Header, versions, frontier, origin)
	return s, c.Err()
}

// read returns a record's shape as far as that is quick.
func (w *wideShapes) read(key string) (shape, error) {
	if s, measured := w.shapes[key]; measured {
		return s, nil
	} else if document.IsKey(key) && w.db.documents.inventories.has(key) { // so its record need not be read
		return shape{unmeasured: true, onlyCrowded: true}, nil
	}
	s, err := w.db.shapes.readShape(key)
	if w.room -= s.memory(); w.room < 0 && !s.unmeasured {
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
		return s, c.db.eng.Explain(err)
	} else if s.unmeasured { // the store has rewritten it as a wide one
		return s, errRecordChanged
	}
	return s, nil
}

// unlock gives back the keys' locks. A lone op keeps its lock until the core's next turn, as [DB.readDear] does.
func (w *wideShapes) unlock() {
	w.pace.Yield()
	for key := range w.shapes {
		w.db.wideKeys.unlock(key)
	}
}
