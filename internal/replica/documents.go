package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
)

const (
	// smallDocumentBytes is the most that is merged at once, and with the write lock. A merge can take a hundred times its input.
	smallDocumentBytes = 32 << 10
	// documentVersionsMax is as many as a merge has memory for.
	documentVersionsMax = 1 << 17
)

// documents reads records as documents, and drafts the edits of their patches.
// Everything else in a replica treats a document as it does any record.
type documents struct {
	r     *Replica
	large chan struct{} // held while a large one is merged, after its key's lock and never with the write lock
}

func newDocuments(r *Replica) documents { return documents{r, make(chan struct{}, 1)} }

// documentBytes returns the length of a record's patches, which for a wide one is only known to be large.
func documentBytes(record store.Record) (bytes int) {
	whole, narrow := record.Narrow()
	if !narrow {
		return math.MaxInt
	}
	for _, v := range whole.Versions {
		bytes += wide.Length(v.Value)
	}
	return bytes
}

// merge calls use with the document in a record. It loads only the patches that the merge has room for.
// One that cannot be decoded counts as empty if op is a delete that has seen it, or nothing could remove it.
func (d documents) merge(ctx context.Context, op Op, record store.Record, use func(*document.Document)) error {
	if documentBytes(record) > smallDocumentBytes {
		select {
		case d.large <- struct{}{}:
			defer func() { <-d.large }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	heads, patches := record.Cursor(), record.Cursor()
	first := heads.Page(store.Limit{Versions: documentVersionsMax})
	doc, err := document.Merge(first, func(v causal.Version) ([]byte, error) {
		for patches.Valid() && patches.Head().Dot != v.Dot {
			patches.Next()
		}
		if patches.Valid() {
			v, _ = patches.Take(true)
		}
		if err := patches.Err(); err != nil {
			return nil, err
		}
		patch, err := d.r.values.of(op.Key, v)
		if errors.Is(err, envelope.ErrUndecodable) && op.Delete && slices.ContainsFunc(op.Context, func(s causal.Seen) bool { return s.Dot == v.Dot }) {
			return []byte("{}"), nil
		}
		return patch, err
	})
	if err = cmp.Or(heads.Err(), err); err != nil {
		return err
	}
	if heads.Valid() {
		doc.LeaveOutRest()
	}
	use(doc)
	return nil
}

// item returns a document as a client reads it.
func (d documents) item(ctx context.Context, key string, record store.Record, stable causal.Clock) (item Item, err error) {
	if documentBytes(record) > smallDocumentBytes {
		if err := d.r.wideKeys.lock(ctx, key); err != nil {
			return Item{}, err
		}
		defer d.r.wideKeys.unlock(key)
	}
	err = d.merge(ctx, Op{Key: key}, record, func(doc *document.Document) {
		item = Item{Key: key, Document: doc.View(), Context: doc.Context(stable)}
	})
	return item, err
}

// A preparedPatch is the draft of a write to a document, or why that is refused.
type preparedPatch struct {
	document.Drafted
	origin  causal.Origin // that it must be made under
	refusal error
}

// prepare does all the work of a write that does not need its counter.
func (d documents) prepare(ctx context.Context, op Op, record store.Record, origin causal.Origin, cover causal.Cover) (p preparedPatch, err error) {
	w := document.Write{
		Patch: op.Value, Context: op.Context, Blind: op.Blind, Dot: causal.Dot{Origin: origin, Counter: cover.Last(origin) + 1},
		Cover: cover, ValuesMax: d.r.opts.MaxSiblings,
	}
	p.origin = origin
	err = d.merge(ctx, op, record, func(doc *document.Document) { p.Drafted, p.refusal = doc.Prepare(w) })
	return p, err
}

// draft makes e the edit of a patch or a delete, and returns the writer's context. It needs the turn.
// e comes with the patch's envelope, which serves unless a counter adds to the patch.
func (d documents) draft(e *causal.Edit, op Op, dot causal.Dot, held shape, enc *encoder) (written causal.Context, err error) {
	p := held.patch
	if p == nil {
		record := held.document
		if record == nil { // it is small, and has not changed
			read, err := d.r.store.Read(op.Key)
			if read.Close(); err != nil {
				return nil, d.r.explain(err)
			} else if documentBytes(read) > smallDocumentBytes {
				return nil, errWidened
			}
			record = &read
		}
		prepared, err := d.prepare(d.r.ctx, op, *record, dot.Origin, d.r.history.Cover)
		if p = &prepared; err != nil {
			return nil, fmt.Errorf("%q: %w", op.Key[len(document.Prefix):], err)
		}
	}
	if err = p.refusal; errors.Is(err, document.ErrTooManyValues) {
		err = fmt.Errorf("%w: %w", ErrTooManySiblings, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%q: %w", op.Key[len(document.Prefix):], err)
	} else if p.origin != dot.Origin {
		return nil, errWidened
	}
	drafted, written := p.As(dot)
	if len(drafted.Value) > document.BytesMax { // its sums are a little longer than they were drafted
		return nil, document.ErrTooLarge
	}
	if e.Tombstone, e.Replaces = drafted.Tombstone, drafted.Replaces; len(drafted.Value) != len(op.Value) {
		e.Value = enc.Append(nil, drafted.Value)
	}
	return written, nil
}
