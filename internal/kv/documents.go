package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/schema"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
	"depotledger.example/depot/internal/system/dictionary"
)

const (
	// SmallDocumentBytes is the most that is merged at once, and with the write lock. A merge can take a hundred times its input.
	SmallDocumentBytes = 32 << 10
	// tinyDocumentBytes is the most that any number of reads may merge at once.
	tinyDocumentBytes = 1 << 10
	// headerEntryBytes is how much of a patch costs a merge as much as one count or ban does.
	headerEntryBytes = 16
	// documentVersionsMax is as many as a merge has memory for.
	documentVersionsMax = 1 << 17
)

// documents reads records as documents, and drafts the edits of their patches.
// Everything else in a replica treats a document as it does any record.
type documents struct {
	db          *DB
	large       *semaphore.Weighted // held while a large one is merged, after its key's lock and never with the write lock
	small       *semaphore.Weighted // for reads that merge a small one
	read        *mergedDocuments
	inventories *inventories

	atEdge bool // as in a [document.Write]
}

// documentBytes returns the length of a record's patches, which for a wide one is only known to be large.
func documentBytes(record store.Record) int {
	whole, narrow := record.Narrow()
	if !narrow {
		return math.MaxInt
	}
	return patchBytes(whole) + headerEntryBytes*(len(whole.Sums)+len(whole.Offsets)+len(whole.Bans))
}

func patchBytes(record causal.Record) (bytes int) {
	for _, v := range record.Versions {
		bytes += wide.Length(v.Value)
	}
	return bytes
}

// admit waits until a document of some size may be merged. dismiss must follow.
func (d documents) admit(ctx context.Context, bytes int) error {
	if bytes <= SmallDocumentBytes {
		return nil
	}
	return d.large.Acquire(ctx, 1)
}

func (d documents) dismiss(bytes int) {
	if bytes > SmallDocumentBytes {
		d.large.Release(1)
	}
}

// merge calls use with the document in a record. It loads only the patches that the merge has room for.
// One that cannot be decoded or parsed counts as empty if op is a delete that has seen it, or nothing could remove it.
func (d documents) merge(ctx context.Context, op Op, record store.Record, use func(*document.Document)) error {
	return d.mergeIn(ctx, new(document.Scratch), op, record, use)
}

func (d documents) mergeIn(ctx context.Context, scratch *document.Scratch, op Op, record store.Record, use func(*document.Document)) error {
	bytes := documentBytes(record)
	if err := d.admit(ctx, bytes); err != nil {
		return err
	}
	defer d.dismiss(bytes)
	heads, patches := record.Cursor(), record.Cursor()
	first := heads.Page(store.Limit{Versions: documentVersionsMax})
	if !heads.Valid() { // the store leaves a wide record's tombstones to its compaction
		first = first.Settle(d.db.eng.StableFrontier().Stable)
	}
	var last causal.Version
	unreadable := false
	doc, err := scratch.Merge(first, func(v causal.Version) ([]byte, error) {
		for patches.Valid() && patches.Head().Dot != v.Dot {
			patches.Next()
		}
		if patches.Valid() {
			v, _ = patches.Take(true)
		}
		if err := patches.Err(); err != nil {
			return nil, err
		}
		patch, err := d.db.values.Of(op.Key, v)
		if last = v; op.Delete && op.Context.Seen.Has(v.Dot) {
			if errors.Is(err, envelope.ErrUndecodable) || err == nil && !document.Parses(patch) {
				unreadable = true
				return []byte("{}"), nil
			}
		}
		return patch, err
	})
	if errors.Is(err, document.ErrUnparsable) {
		err = dictionary.UndecodableVersion(op.Key, last)
	}
	if err = cmp.Or(heads.Err(), err); err != nil {
		return err
	}
	if unreadable {
		doc.NoteUnreadable()
	}
	if heads.Valid() {
		doc.LeaveOut(heads.All())
	}
	if doc.Partial() {
		return cmp.Or(d.usePartial(ctx, op.Key, record, doc, use), heads.Err())
	}
	use(doc)
	return heads.Err()
}

// usePartial calls use with a document that may read all its record's patches again.
func (d documents) usePartial(ctx context.Context, key string, record store.Record, doc *document.Document, use func(*document.Document)) error {
	var last causal.Version
	doc.RereadBy(func(yield func(causal.Version, error) bool) {
		for rest := (Rest{key: key, record: record, cursor: record.Cursor(), db: d.db}); rest.more(); {
			var err error
			last, err = rest.next()
			if err = cmp.Or(ctx.Err(), err); !yield(last, err) || err != nil {
				return
			}
		}
	})
	if use(doc); errors.Is(doc.Err(), document.ErrUnparsable) {
		return dictionary.UndecodableVersion(key, last)
	}
	return doc.Err()
}

// item returns a document as a client reads it.
func (d documents) item(ctx context.Context, key string, record store.Record, how reading) (item Item, err error) {
	bytes := documentBytes(record)
	small := bytes <= SmallDocumentBytes
	if !small {
		unlock, err := d.db.lockToRead(ctx, key, how)
		if err != nil {
			return Item{}, err
		}
		defer unlock()
	} else if bytes > tinyDocumentBytes {
		if err := d.small.Acquire(ctx, 1); err != nil {
			return Item{}, err
		}
		defer d.small.Release(1)
	}
	merged := mergedDocument{key: key, scratch: document.NewScratch()}
	err = d.mergeIn(ctx, merged.scratch, Op{Key: key}, record, func(doc *document.Document) {
		merged.doc = doc
		if item = (Item{Key: key, Document: doc.View()}); how.frontier != nil {
			item.Context = doc.Context(how.frontier)
		}
		if how.siblingsMin > 1 {
			item.survey(doc)
		}
		if document.WantsSources(ctx) {
			item.Document.Sources = doc.Sources()
		}
		if doc.Collapsible() || !how.stored && doc.HasBans() && len(item.Context.Bans) == 0 {
			d.db.eng.Garbage().CollapseSoon(key)
		}
	})
	if err == nil && small && how.at != nil {
		d.read.keep(merged, *how.at)
	} else {
		merged.scratch.Release()
	}
	return item, err
}

// prepare does all the work of a write that does not need its counter. doc is of no further use.
func (d documents) prepare(op Op, doc *document.Document, f *causal.Frontier, origin causal.Origin) *prepared {
	if op.Guard != nil {
		if err := op.Guard(doc); err != nil {
			return &prepared{origin: origin, refusal: err}
		}
	}
	write := d.writeOf(op, f, origin)
	var validation *validation
	if op.Schemas != nil {
		validation = newValidation(op)
		write.Check = validation.run
	}
	drafted, err := d.db.draftDocument(op.Key, doc, write)
	if validation != nil {
		drafted.Work += int(validation.work)
	}
	if errors.Is(err, document.ErrTooManyValues) {
		err = fmt.Errorf("%w: %w", ErrTooManySiblings, err)
	}
	cost := draftCost{len(op.Value) + drafted.Size(), drafted.Work}
	return &prepared{edit: drafted.Edit, thinned: drafted.Thinned, answer: drafted.Answer, origin: origin, cost: cost, refusal: err}
}

// writeOf returns an op as a document takes it, but for its schemas.
func (d documents) writeOf(op Op, f *causal.Frontier, origin causal.Origin) document.Write {
	w := document.Write{
		Patch: op.Value, Checked: op.checked != nil && bytes.Equal(op.checked, op.Value),
		Context: op.Context, Blind: op.Blind, WriteOnly: op.WriteOnly, EditOnly: op.EditOnly,
		ValuesMax: d.db.siblingsMax, Origin: origin, Frontier: f, AtEdge: d.atEdge, Amends: op.Amends,
	}
	if op.sealing != nil {
		w.Sealing = confirmSeal
	}
	return w
}

// lockedValidationMax is about a millisecond. A document that costs more is validated without the write lock.
const lockedValidationMax schema.Work = 1e6

// A validation checks one draft against its key's schemas.
type validation struct {
	schemas     *schema.Check
	limit, work schema.Work
}

func newValidation(op Op) *validation {
	if op.locked {
		return &validation{schemas: op.Schemas, limit: lockedValidationMax}
	}
	return &validation{schemas: op.Schemas, limit: schema.DocumentWorkMax}
}

func (v *validation) run(doc []byte) error {
	work, err := v.schemas.Validate(doc, v.limit)
	if v.work += work; v.limit == lockedValidationMax && errors.Is(err, schema.ErrTooCostly) {
		return errLongDraft
	}
	return err
}

// prepareSmall is prepare for a document that is small enough to merge with the write lock. The record may be nil.
func (d documents) prepareSmall(op Op, record *store.Record, f *causal.Frontier, origin causal.Origin) (p *prepared, err error) {
	op.locked = true
	prepare := func(doc *document.Document) { p = d.prepare(op, doc, f, origin) }
	if kept := d.read.take(op.Key); kept != nil {
		defer kept.scratch.Release()
		prepare(kept.doc)
		return p, nil
	}
	if record == nil { // it is small, and has not changed
		read, err := d.db.eng.Store().Read(op.Key)
		if read.Close(); err != nil {
			return nil, d.db.eng.Explain(err)
		} else if documentBytes(read) > SmallDocumentBytes {
			return nil, errLongDraft // the store has rewritten it as a wide one, which is no edit, so its cached shape would mislead a retry
		}
		record = &read
	}
	scratch := document.NewScratch()
	defer scratch.Release()
	if err := d.mergeIn(d.db.eng.Context(), scratch, op, *record, prepare); err != nil {
		return nil, fmt.Errorf("%q: %w", op.Key[len(document.Prefix):], err)
	}
	return p, nil
}
