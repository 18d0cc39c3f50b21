package index

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

// Edits are followed a few dozen at a time, in stages: all are parsed, then all their rows are read, then the documents
// that are needed, and then all are written.
// So the reads that must wait for the disk can overlap.
const (
	queueLookupsMax = 32
	queueBytesMax   = 1 << 20 // of decoded patches
)

// A queue holds the edits that have been parsed, may change some index, and have yet to be applied.
type queue struct {
	edits   []*edit // of which those from used on are spare
	used    int
	lookups []lookup // in the order of their edits
	bytes   int
	waited  time.Duration // for rows and documents from the disk, ever
	needy   []*edit       // only memory for readDocuments
}

// A lookup is one index's part in an edit.
type lookup struct {
	ix   *index
	edit *edit
	// again says that an earlier edit in the queue may change the row, which must then be read after that.
	again bool
	old   row
	err   error
}

func (l *lookup) read() { l.old, l.err = l.ix.readRow(l.edit.Key) }

// enqueue parses the batch's i-th edit, and keeps it if any index needs it.
func (f *follower) enqueue(batch *causal.Batch, i int, position uint64, indexes []*index) {
	q := &f.queue
	if q.used == len(q.edits) {
		q.edits = append(q.edits, new(edit))
	}
	e, earlier, bytes := q.edits[q.used], q.lookups, -1
	e.Edit, e.dot, e.position = &batch.Edits[i], batch.Dot(i), position
	for _, ix := range indexes {
		if position <= ix.Position || !ix.follows(e.Key) {
			continue
		} else if bytes < 0 {
			bytes = f.parse(e)
		}
		if slices.ContainsFunc(ix.anchors, e.touches) && !ix.failed() {
			again := false
			for j := range earlier {
				again = again || earlier[j].ix == ix && earlier[j].edit.Key == e.Key
			}
			q.lookups = append(q.lookups, lookup{ix: ix, edit: e, again: again})
		}
	}
	if len(q.lookups) > len(earlier) {
		q.used, q.bytes = q.used+1, q.bytes+bytes
		f.set.lookedUpEdits.Add(1)
	}
}

// has reports whether an edit of a key is waiting.
func (q *queue) has(key string) bool {
	return slices.ContainsFunc(q.edits[:q.used], func(e *edit) bool { return e.Key == key })
}

func (q *queue) full() bool { return len(q.lookups) >= queueLookupsMax || q.bytes >= queueBytesMax }

// drain brings the indexes past every queued edit. It reads an edit's document, once, if any of them cannot tell what that has done.
func (f *follower) drain(now *kv.Moment, indexes []*index) {
	q := &f.queue
	for _, ix := range indexes {
		ix.commit() // the rows that edits have carried
	}
	q.readRows()
	q.readDocuments(now)
	var unknown []*lookup
	for i := range q.lookups {
		l := &q.lookups[i]
		if l.again {
			l.ix.commit()
			l.read()
		}
		if l.err != nil {
			l.ix.fail(l.err)
		} else if l.edit.position > l.old.readAt && !l.ix.applyEdit(l.edit, &l.old) {
			unknown = append(unknown, l)
		}
		if len(unknown) > 0 && (i+1 == len(q.lookups) || q.lookups[i+1].edit != l.edit) {
			f.reread(l.edit, now, unknown)
			unknown = unknown[:0]
		}
	}
	for _, ix := range indexes {
		ix.commit()
	}
	for _, e := range q.edits[:min(q.used+1, len(q.edits))] { // which would keep their patches and the log's buffers alive
		clear(e.steps)
		e.record.Close()
		e.Edit, e.record, e.hasRecord = nil, store.Record{}, false
	}
	clear(q.lookups)
	q.used, q.lookups, q.bytes = 0, q.lookups[:0], 0
}

// readRows overlaps the reads, since one at a time from a disk cannot keep up with the full load.
func (q *queue) readRows() {
	q.waited += signal.Overlap(len(q.lookups), func(i int) {
		if l := &q.lookups[i]; !l.again {
			l.read()
		}
	})
}

// readDocuments overlaps the reads of the records that some index is sure to need. Whoever needs one meets any error again.
func (q *queue) readDocuments(now *kv.Moment) {
	needy := q.needy[:0]
	for i := range q.lookups {
		l := &q.lookups[i]
		if l.again || l.err != nil || l.edit.position <= l.old.readAt || len(needy) > 0 && needy[len(needy)-1] == l.edit {
			continue
		} else if _, known := l.ix.rowAfter(l.edit, &l.old); !known {
			needy = append(needy, l.edit)
		}
	}
	q.needy = needy
	q.waited += signal.Overlap(len(needy), func(i int) {
		record, err := now.Read(needy[i].Key)
		needy[i].record, needy[i].hasRecord = record, err == nil
	})
}
