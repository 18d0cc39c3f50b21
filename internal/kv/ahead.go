package kv

import (
	"context"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

// aheadBytesMin is the least patch text that repays a copy of the frontier.
const aheadBytesMin = 4 << 10

// aheadWorkEach is how much work each op may take, beyond lockedWorkMax for all. It is that of a document with some hundred fields.
const aheadWorkEach = 64 << 10

// draftAhead drafts a request's small patches before it takes the write lock, so that several cores can share that work.
//
// It takes no lock on their keys. A draft is kept in its record's shape, so it goes when the
// lookahead finds that the key may have been edited since. The patch is then drafted again under the lock.
// So is one that fails or is refused here: only what is found under the lock may refuse a write.
//
// It returns errLongDraft if the work proves great. Such requests must take turns, or in a flood all would run out of time together.
func (db *DB) draftAhead(ctx context.Context, pace *budget.Pace, ops []Op, held []shape) error {
	var places []int
	bytes := 0
	for i, op := range ops {
		if document.IsKey(op.Key) && held[i].prepared == nil && len(op.Value) <= SmallDocumentBytes {
			places, bytes = append(places, i), bytes+len(op.Value)
		}
	}
	if bytes < aheadBytesMin || engine.StandsIn() { // whose next origin is drawn by lot
		return nil
	}
	frontier, origin := db.eng.Frontier(), db.eng.Origin()
	room := quickShapesMax + bytes // so that a request which waits holds little more than its body
	work := 0
	for drafted, i := range places {
		p, memory := db.documents.prepareUnlocked(ctx, ops[i], held[i].document, frontier, origin)
		if p == nil || p.refusal != nil {
			return nil
		} else if work += p.cost.work; work > lockedWorkMax+drafted*aheadWorkEach {
			return errLongDraft
		} else if room -= memory; room < 0 {
			return nil
		}
		held[i].ahead = p
		pace.Yield()
	}
	return nil
}

// prepareUnlocked returns an op's draft and about how much memory that holds, or nil if it cannot make one. The record may be nil.
func (d documents) prepareUnlocked(
	ctx context.Context, op Op, record *store.Record, f *causal.Frontier, origin causal.Origin,
) (p *prepared, memory int) {
	if record == nil { // it is not tiny, so it takes a turn as a read of it does
		if d.small.Acquire(ctx, 1) != nil {
			return nil, 0
		}
		defer d.small.Release(1)
		read, err := d.db.eng.Store().Read(op.Key)
		if read.Close(); err != nil || documentBytes(read) > SmallDocumentBytes {
			return nil, 0
		}
		record, f = &read, f.Under(d.db.eng.StableFrontier().Watermark) // by which the read has settled it
	}
	scratch := document.NewScratch()
	defer scratch.Release()
	if d.mergeIn(ctx, scratch, op, *record, func(doc *document.Document) { p = d.prepare(op, doc, f, origin) }) != nil {
		return nil, 0
	}
	whole, _ := record.Narrow() // the edit and its answer may each name every version
	return p, p.cost.bytes - len(op.Value) + whole.Header.Memory() + SiblingBytes*len(whole.Versions)
}
