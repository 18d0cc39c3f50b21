package lsm

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/sstable"
)

const (
	// l0Percent bounds the L0 bytes of all partitions, as a share of their
	// base. The one with the highest share is compacted, so they soon take turns,
	// and each is rewritten only when it has gathered about twice this.
	l0Percent = 66
	// A large tree does not wait for that, since all its partitions would fall due
	// together. From earlyPercent on, it rewrites one whenever flushes have brought
	// gatherPercent of its size, which is the rate at which they settle just under the bound.
	earlyPercent, gatherPercent = 25, 115
	// largeMemtables is the least base of a large tree. A smaller one settles within a few flushes.
	largeMemtables = 8
	// A partition that has churnTables L0 virtual tables, and churnPercent of its base
	// in them, does not wait for that. Queues are like this.
	churnTables, churnPercent = 4, 200
	// depthMax bounds the virtual tables in a partition: a read asks the filter of each,
	// and a walk reads a block of each.
	depthMax = 112
	// Where flushes are small, all of a large tree's partitions would meet that bound together. So
	// they begin in time to be rewritten over roundFlushes, and if late take half of that at least.
	roundFlushes, urgentPace = depthMax * 3 / 4, 0.5
	// partitionsMin is how finely a large tree is cut. A compaction needs that
	// part of the tree's size as spare room, and a flush makes a file for each.
	partitionsMin = 16
	// tablesPerPartition, at the largest, gives a partition places to be split.
	// A small one has fewer, since each table costs a sync to make and more to remove.
	tablesPerPartition, tableBytesMin = 8, 4 << 20
	// smallSlackBytes is too little disk to be worth a compaction, or a partition.
	smallSlackBytes = 8 << 20
	// blockBytes is a page. The index, which stays in memory, takes about a 200th of that.
	blockBytes = 4 << 10
)

// BaseStyle is how to write the tables that will be the bulk of a tree, and l0Style those that lie over others.
var BaseStyle, l0Style = sstable.Style{BlockBytes: blockBytes}, sstable.Style{BlockBytes: blockBytes, Filtered: true}

// A compactor chooses, paces and runs a tree's compactions, one at a time.
type compactor struct {
	tree *Tree
	// compacting is held to take virtual tables away or change partitions' bounds.
	compacting signal.Mutex
	// replacing is held to install a compaction's tables, and to note new damage in those that they replace. So such a block
	// is lost either before that, which drops the compaction, or once its table is gone. It is taken after the tree's installing.
	replacing signal.Mutex
	replaced  []virtualTable // by that install; it needs the tree's mu
	intake    intake
	queued    atomic.Int32 // calls to Compact
	fellDue   atomic.Bool  // for its L0 bytes, since the tree was opened
}

func (c *compactor) partitionBytesMax(v *version) int64 {
	return max(c.tree.opts.MemtableBytes/2, c.smallSlack(), max(v.baseBytes, v.l0Bytes)/partitionsMin)
}

func (c *compactor) smallSlack() int64 { return min(c.tree.opts.MemtableBytes*3/2, smallSlackBytes) }

// excess returns the L0 bytes that v has beyond a share of its base.
func (c *compactor) excess(v *version, percent int64) int64 {
	// A tree no larger than its memtable would otherwise be rewritten after every flush.
	slack := c.smallSlack()
	if !c.fellDue.Load() {
		slack -= int64(c.tree.opts.Phase * float64(slack))
	}
	slack = max(slack, c.tree.opts.MemtableBytes/8)
	// After a split, a table takes its whole size until both halves have been compacted.
	return min(v.fileBytes-v.baseBytes, 2*v.l0Bytes) - v.baseBytes*percent/100 - slack
}

// A job is a compaction that is due.
type job struct {
	*partition
	first int           // of the virtual tables to merge
	lasts time.Duration // if there is no hurry
	asked bool          // for, whether or not its partition is spared
	alone bool          // the first is only written again, in its place
}

// pick returns the job that is most due, if any is, and charges it to the intake's credit.
func (c *compactor) pick(v *version) job {
	share := func(p *partition) float64 { return float64(p.l0Bytes) / float64(p.baseBytes+1) }
	var candidates []*partition
	for i := range v.partitions {
		p := &v.partitions[i]
		if layer := c.sparedLayer(p); layer == 0 {
			candidates = append(candidates, p)
		} else if i := c.toRenew(p); i >= 0 {
			return job{partition: p, first: i, asked: true, alone: true}
		} else if top := p.topJob(layer, c.tree.opts.MemtableBytes); top.partition != nil {
			return top
		}
	}
	if len(candidates) == 0 {
		return job{}
	}
	c.tree.mu.Lock()
	defer c.tree.mu.Unlock()
	in, large := &c.intake, v.baseBytes >= largeMemtables*c.tree.opts.MemtableBytes
	paced := func(p *partition, first int, pace float64) job {
		if !large || first > 0 {
			return job{partition: p, first: first}
		}
		return job{partition: p, lasts: time.Duration(float64(in.took) * v.flushesFor(p) * pace)}
	}
	fullest := candidates[0]
	for _, p := range candidates {
		switch {
		case len(p.tables) > depthMax && len(p.tables) == v.depth:
			return paced(p, p.newestTier(), urgentPace)
		case v.depth <= depthMax && p.churns() && !p.isBulkOf(v):
			return paced(p, 0, urgentPace)
		case c.worn(p) || c.mostlyExpired(p): // nothing may ever be written there again
			return paced(p, 0, urgentPace)
		case share(p) > share(fullest):
			fullest = p
		}
	}
	gathers := fullest.baseBytes * gatherPercent / 100
	in.credit = min(in.credit, gathers/4+in.bytes) // saved up, it would come out as a burst
	switch deepest, pace := v.paceForDepth(); {
	case len(candidates) < len(v.partitions) && fullest.l0Bytes == 0: // all that is due is spared
		return job{}
	case c.excess(v, l0Percent) > 0:
		if fullest.isBulkOf(v) {
			c.fellDue.Store(true)
		}
		in.credit = min(in.credit, 0)
		return job{partition: fullest, lasts: in.timeFor(fullest.l0Bytes * 2 / 3)}
	case large && pace < 1:
		in.credit = min(in.credit, 0) - min(deepest.baseBytes*gatherPercent/100, deepest.l0Bytes)
		return paced(deepest, 0, max(pace, urgentPace))
	case large && in.credit > 0 && c.excess(v, earlyPercent) > 0:
		in.credit -= gathers
		return job{partition: fullest, lasts: in.timeFor(gathers * 9 / 10)}
	}
	return job{}
}

// flushesFor returns p's part of roundFlushes.
func (v *version) flushesFor(p *partition) float64 {
	return roundFlushes * float64(max(p.baseBytes, p.l0Bytes)) / float64(max(v.baseBytes, v.l0Bytes, 1))
}

// paceForDepth returns the deepest partition that is worth rewriting, and the share of its usual time
// that each such can take if all are to be done within depthMax. At 1 there is no need to begin.
func (v *version) paceForDepth() (deepest *partition, pace float64) {
	var waiting []*partition
	for i := range v.partitions {
		if p := &v.partitions[i]; p.worthRewriting() {
			waiting = append(waiting, p)
		}
	}
	slices.SortStableFunc(waiting, func(p, q *partition) int { return len(q.tables) - len(p.tables) })
	pace, flushes := 1.0, 0.0
	for _, p := range waiting {
		flushes += v.flushesFor(p)
		deepest, pace = waiting[0], min(pace, float64(depthMax-len(p.tables))/flushes)
	}
	return deepest, pace
}

func (p *partition) worthRewriting() bool { return p.l0Bytes > 0 && p.l0Bytes >= p.baseBytes/8 }

// churns reports whether p is rewritten faster than it grows, as a queue is.
func (p *partition) churns() bool {
	return p.l0Tables >= churnTables && p.l0Bytes > p.baseBytes*churnPercent/100
}

// isBulkOf reports whether p is a small tree's records. A count of flushes must not
// say when those are compacted, since every member would reach it together.
func (p *partition) isBulkOf(v *version) bool { return p.bytes() > v.fileBytes/3 }

func (c *compactor) mostlyExpired(p *partition) bool {
	var expired int64
	for _, table := range p.tables {
		if c.tree.opts.Expired != nil && c.tree.opts.Expired(table.from) && c.tree.opts.Expired(table.to) {
			expired += table.bytes
		}
	}
	return expired > p.bytes()/2
}

// newestTier returns the first virtual table to merge in a partition that is too deep.
// Small flushes over a large base are merged with each other, and not with it.
func (p *partition) newestTier() (first int) {
	if p.worthRewriting() {
		return 0
	}
	var merged int64
	for first = len(p.tables); first > 0; first-- {
		next := p.tables[first-1].bytes
		if len(p.tables)-first >= depthMax/4 && next > merged {
			break
		}
		merged += next
	}
	return first
}

// compactOnce does the one thing that is most due, if any is.
func (c *compactor) compactOnce() (worked bool, err error) {
	if hook := c.tree.opts.BeforeCompaction; hook != nil {
		hook(c.tree.ctx)
	}
	c.compacting.Lock()
	defer c.compacting.Unlock()
	v := c.tree.useCurrent()
	bytesMax := c.partitionBytesMax(v)
	reshaped := !slices.EqualFunc(v.partitions, c.reshape(v.partitions, bytesMax), func(p, q partition) bool { return bytes.Equal(p.from, q.from) })
	var due job
	if !reshaped {
		due = c.pick(v)
	}
	v.release() // only a compaction takes virtual tables away
	switch {
	case reshaped:
		return true, c.tree.install(change{partitions: func(current []partition) []partition { return c.reshape(current, bytesMax) }})
	case due.partition != nil && (due.asked || !c.spares(due.partition)):
		return true, c.compact(c.tree.ctx, due, bytesMax)
	}
	return false, nil
}

// Compact rewrites every partition, giving back the space of all that is dead.
func (t *Tree) Compact(ctx context.Context) error {
	t.compactor.queued.Add(1)
	defer t.compactor.queued.Add(-1)
	for from := []byte{}; from != nil; {
		if err := t.compactor.compacting.LockContext(ctx); err != nil {
			return err
		}
		v := t.useCurrent()
		p, bytesMax := v.partitionOf(from), t.compactor.partitionBytesMax(v)
		v.release()
		var err error
		if len(p.tables) > 0 {
			_, err = retried(func() (bool, error) { return true, t.compactor.compact(ctx, job{partition: p, asked: true}, bytesMax) })
		}
		if t.compactor.compacting.Unlock(); err != nil {
			return err
		}
		from = p.to
	}
	return nil
}

// compact needs c.compacting.
func (c *compactor) compact(ctx context.Context, j job, partitionBytes int64) error {
	p, first := j.partition, j.first
	if j.alone {
		return c.renew(ctx, p, first)
	}
	out := &output{tree: c.tree, ctx: ctx, style: l0Style, rest: c.compactionRest(p.tables[first:], j.lasts)}
	out.operator, out.seqNum, out.merged = c.tree.opts.operatorUnder(c.tree.Metadata()), newestSeqNum(p.tables[first:]), true
	out.plain = !slices.ContainsFunc(p.tables[first:], func(table virtualTable) bool { return !table.file.plain })
	for _, table := range p.tables[first:] {
		if first > 0 { // or nothing is left under it
			out.mended = union(out.mended, table.file.mended...)
		}
	}
	if first == 0 {
		out.style, out.bytesMax = BaseStyle, max(partitionBytes/tablesPerPartition, min(partitionBytes/2, tableBytesMin))
	} else {
		out.spans = out.seqNum - seqNumUnder(p.tables[first:])
	}
	known := c.tree.Holes()
	m := &merge{tree: c.tree, lost: c.known().lost}
	err := c.writeMerged(m, p.tables[first:], first == 0, out)
	if err != nil || c.overtaken(j, known) {
		out.discard()
		return err
	}
	return c.replace(p, first, len(p.tables), out, nil, func() bool { return m.hasRead(c.known().lost, p.tables[first:]) })
}

// renew writes one virtual table again, and leaves the others as they are. Its lost blocks stay in their place, as parts of the old table.
// It needs c.compacting.
func (c *compactor) renew(ctx context.Context, p *partition, i int) error {
	tables, f := p.tables[i:i+1], p.tables[i].file
	out := &output{tree: c.tree, ctx: ctx, style: BaseStyle, rest: c.compactionRest(tables, 0), operator: c.tree.opts.operatorUnder(c.tree.Metadata())}
	if out.seqNum, out.merged, out.spans, out.plain, out.mended = f.seqNum, f.merged, f.spans, f.plain, f.mended; f.Filtered() {
		out.style = l0Style
	}
	known := c.known()
	if err := c.writeMerged(&merge{tree: c.tree, lost: known.lost}, tables, false, out); err != nil {
		out.discard()
		return err
	}
	return c.replace(p, i, i+1, out, tables[0].less(known.readable(tables[0])), func() bool {
		return !slices.Equal(c.known().lost[f.id], known.lost[f.id]) // a block must be in just one of the two
	})
}

// replace installs an output, and some virtual tables that are kept, in the place of those of p's from one up to another.
// It drops the output instead, if damage has outdated that.
func (c *compactor) replace(p *partition, first, end int, out *output, kept []virtualTable, outdated func() bool) error {
	c.tree.installing.Lock()
	defer c.tree.installing.Unlock()
	c.replacing.Lock()
	defer c.replacing.Unlock()
	c.setReplaced(p.tables[first:end])
	defer c.setReplaced(nil)
	if outdated() {
		out.discard()
		return nil
	}
	return installLocked(c.tree, change{partitions: func(current []partition) []partition {
		now := &current[slices.IndexFunc(current, func(q partition) bool { return bytes.Equal(q.from, p.from) })]
		*now = partition{span: p.span}.with(slices.Concat(p.tables[:first], out.tables, kept, now.tables[end:])...)
		return current
	}})
}

func (c *compactor) setReplaced(tables []virtualTable) {
	c.tree.mu.Lock()
	defer c.tree.mu.Unlock()
	c.replaced = tables
}

// replaces reports whether a compaction is being installed in the place of some of a table. It needs mu.
func (c *compactor) replaces(f *file) bool {
	return slices.ContainsFunc(c.replaced, func(table virtualTable) bool { return table.file == f })
}

// overtaken reports whether a job must be dropped for the sake of a hole, which it may just have found. It began with some that were known.
func (c *compactor) overtaken(j job, known []Hole) bool {
	switch layer := c.sparedLayer(j.partition); {
	case layer == 0:
		return false
	case j.first > 0:
		return !j.above(j.first, layer)
	}
	return !j.asked || c.awaitsSurvey(j.partition) || j.awaitsBlock(c.tree.Holes()) && !j.awaitsBlock(known)
}

func (c *compactor) writeMerged(m *merge, tables []virtualTable, alone bool, out *output) (err error) {
	for m.start(nil, nil, tables); m.next(nil); {
		if alone && c.tree.opts.Expired != nil && c.tree.opts.Expired(m.key) {
			err = out.pace(m, nil)
		} else {
			err = c.tree.writeFolded(m, false, alone, out)
		}
		if err != nil {
			return err
		}
	}
	if m.err != nil {
		return m.err
	}
	return out.cut()
}
