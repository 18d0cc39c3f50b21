package index

import (
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
)

// Edits are followed a few dozen at a time, in stages: all are parsed, then all their rows are read, and then all are written.
// So the reads that must wait for the disk can overlap.
const (
	queueLookupsMax = 32
	queueBytesMax   = 1 << 20 // of decoded patches
	// cachedLookupTime is several times what a lookup takes in the page cache, even in a deep tree, and less than a disk's read.
	cachedLookupTime = 50 * time.Microsecond
)

// A queue holds the edits that have been parsed, may change some index, and have yet to be applied.
type queue struct {
	edits   []*edit // of which those from used on are spare
	used    int
	lookups []lookup // in the order of their edits
	bytes   int
	// wary is for how many more lookups a slow one would be the second of late. It lasts from one drain to the next.
	wary int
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
	}
}

func (q *queue) full() bool { return len(q.lookups) >= queueLookupsMax || q.bytes >= queueBytesMax }

// drain brings the indexes past every queued edit. It reads an edit's document, once, if any of them cannot tell what that has done.
func (f *follower) drain(now *kv.Moment, indexes []*index) {
	q := &f.queue
	q.readRows()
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
		e.Edit = nil
	}
	clear(q.lookups)
	q.used, q.lookups, q.bytes = 0, q.lookups[:0], 0
}

// readRows reads them in turn until that proves slow, and then the rest at once. One read at a time from a disk cannot keep up with the full load.
// A lone slow read proves nothing, since the thread may have been preempted.
func (q *queue) readRows() {
	var readers sync.WaitGroup
	began, slow := time.Now(), false
	for i := range q.lookups {
		switch l := &q.lookups[i]; {
		case l.again:
		case slow:
			readers.Go(l.read)
		default:
			l.read()
			took := time.Since(began)
			if began = began.Add(took); took > cachedLookupTime {
				slow, q.wary = q.wary > 0, queueLookupsMax
			} else if q.wary > 0 {
				q.wary--
			}
		}
	}
	readers.Wait()
}
