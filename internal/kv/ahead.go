package kv

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// aheadBytesMin is the least patch text that repays a copy of the frontier.
	aheadBytesMin = 4 << 10
	// aheadExtraBytesMax bounds what one request's early drafts hold beside their patches, as quickShapesMax does for its shapes.
	aheadExtraBytesMax = 256 << 10
)

// draftAhead drafts a request's small patches before it takes the write lock, so that several cores can share that work.
//
// It takes no lock on their keys. A draft is kept in its record's shape, so it goes when the
// lookahead finds that the key may have been edited since. The patch is then drafted again under the lock.
// So is one that fails or is refused here: only what is found under the lock may refuse a write.
func (db *DB) draftAhead(ctx context.Context, ops []Op, held []shape) {
	var places []int
	bytes := 0
	for i, op := range ops {
		if document.IsKey(op.Key) && held[i].prepared == nil && len(op.Value) <= SmallDocumentBytes {
			places, bytes = append(places, i), bytes+len(op.Value)
		}
	}
	if bytes < aheadBytesMin || engine.StandsIn() { // whose next origin is drawn by lot
		return
	}
	frontier, origin, room := db.eng.Frontier(), db.eng.Origin(), aheadExtraBytesMax
	for _, i := range places {
		p := db.documents.prepareUnlocked(ctx, ops[i], held[i].document, frontier, origin)
		if p == nil || p.refusal != nil {
			return
		} else if room -= p.cost.bytes - len(ops[i].Value); room < 0 {
			return
		}
		held[i].ahead = p
	}
}

// prepareUnlocked returns nil if it cannot draft the op. The record may be nil.
func (d documents) prepareUnlocked(ctx context.Context, op Op, record *store.Record, f *causal.Frontier, origin causal.Origin) (p *prepared) {
	if record == nil { // it is not tiny, so it takes a turn as a read of it does
		if d.small.Acquire(ctx, 1) != nil {
			return nil
		}
		defer d.small.Release(1)
		read, err := d.db.eng.Store().Read(op.Key)
		if read.Close(); err != nil || documentBytes(read) > SmallDocumentBytes {
			return nil
		}
		record, f = &read, f.Under(d.db.eng.StableFrontier().Watermark) // by which the read has settled it
	}
	if d.merge(ctx, op, *record, func(doc *document.Document) { p = d.prepare(op, doc, f, origin) }) != nil {
		return nil
	}
	return p
}
