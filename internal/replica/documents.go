package replica

import (
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// smallDocumentBytes is the most that is merged without waiting for a turn. A merge can take a hundred times its input.
const smallDocumentBytes = 32 << 10

// documents reads records as documents, and drafts the edits of their patches.
// Everything else in a replica treats a document as it does any record.
type documents struct {
	values *values
	large  chan struct{} // held while a large one is merged
}

func newDocuments(v *values) documents { return documents{v, make(chan struct{}, 1)} }

// merge calls use with the document in a record.
func (d documents) merge(record causal.Record, use func(*document.Document) error) error {
	if recordBytes(record) > smallDocumentBytes {
		d.large <- struct{}{}
		defer func() { <-d.large }()
	}
	doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return d.values.Decode(v.Value) })
	if err != nil {
		return err
	}
	return use(doc)
}

func recordBytes(record causal.Record) (bytes int) {
	for _, v := range record.Versions {
		bytes += plainBytes(v.Value)
	}
	return bytes
}

// item returns a document as a client reads it.
func (d documents) item(key string, record causal.Record, stable causal.Clock) (item Item, err error) {
	err = d.merge(record, func(doc *document.Document) error {
		item = Item{Key: key, Document: doc.View(), Context: doc.Context(stable)}
		return nil
	})
	return item, err
}

// draft makes e the edit of a patch or a delete, and returns the writer's context.
// e comes with the patch's envelope, which serves unless a counter adds to the patch.
func (d documents) draft(e *causal.Edit, w document.Write, held causal.Record, enc *encoder) (written causal.Context, err error) {
	err = d.merge(held, func(doc *document.Document) (err error) {
		var drafted causal.Edit
		if drafted, written, err = doc.Draft(w); err != nil {
			return err
		}
		if e.Tombstone, e.Replaces = drafted.Tombstone, drafted.Replaces; len(drafted.Value) != len(w.Patch) {
			e.Value = enc.Append(nil, drafted.Value)
		}
		return nil
	})
	if errors.Is(err, document.ErrTooManyValues) {
		err = fmt.Errorf("%w: %w", ErrTooManySiblings, err)
	}
	return written, err
}
