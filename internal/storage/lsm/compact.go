package lsm

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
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
	// stallDepth is where writes wait for compactions.
	stallDepth = 2 * depthMax
	// Where flushes are small, all of a large tree's partitions would meet that bound together. So
	// they begin in time to be rewritten over roundFlushes, and if late take half of that at least.
	roundFlushes, urgentPace = depthMax * 3 / 4, 0.5
	// A partition that meets that bound is rewritten whole only if it has tierPercent of its base in L0.
	tierPercent = 75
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

// A compactor chooses, paces and runs a tree's compactions: one at a time, unless they are late (parallel.go).
type compactor struct {
	tree *Tree
	// compacting is held to take virtual tables away or change partitions' bounds.
	compacting signal.Mutex
	// replacing is held to install a compaction's tables, and to note new damage in those that they replace.
	// So such a block is lost either before that, which drops the compaction, or once its table is gone.
	// It is taken after the tree's installing.
	replacing signal.Mutex
	replaced  []virtualTable                 // by that install; it needs the tree's mu
	words     [workersMax]sstable.Vocabulary // they need compacting
	misfits   misfits                        // it needs compacting, and a job that notes one also the tree's mu
	intake    intake
	queued    atomic.Int32 // calls to Compact
	fellDue   atomic.Bool  // for its L0 bytes, since the tree was opened
	pressed   atomic.Bool  // FreeRoom has been called, and there may be more to do for it
}

func (c *compactor) partitionBytesMax(v *version) int64 {
	least := min(max(c.tree.opts.MemtableBytes/2, c.smallSlack()), c.tree.opts.diskShare())
	return max(least, max(v.baseBytes, v.l0Bytes)/partitionsMin)
}

func (c *compactor) smallSlack() int64 { return min(c.tree.opts.MemtableBytes*3/2, smallSlackBytes) }

// excess returns the L0 bytes that v has beyond a share of its base, and beyond the extra that the tree is allowed.
func (c *compactor) excess(v *version, percent int64) int64 {
	percent += c.tree.opts.ExtraL0Percent
	// A tree no larger than its memtable would otherwise be rewritten after every flush.
	slack := c.smallSlack()
	if !c.fellDue.Load() {
		slack -= int64(c.tree.opts.Phase * float64(slack))
	}
	slack = max(slack, c.tree.opts.MemtableBytes/8)
	// After a split, a table takes its whole size until both halves have been compacted.
	return min(v.fileBytes-v.baseBytes, 2*v.l0Bytes) - v.baseBytes*percent/100 - slack
}

// gathers returns the L0 bytes that p has when its turn comes. On average a partition has half of that.
func (c *compactor) gathers(p *partition) int64 {
	return p.baseBytes * (gatherPercent + 2*c.tree.opts.ExtraL0Percent) / 100
}

// A job is a compaction that is due.
type job struct {
	*partition
	first    int           // of the virtual tables to merge
	lasts    time.Duration // if there is no hurry
	metadata []byte        // of the version that the partition is from
	rewriter Rewriter      // if not nil, takes the place of the tree's operators
	worker   int           // its number among those that run at once
}

// pick returns the job that is most due, if any is, and charges it to the intake's credit.
// Wear alone makes a partition due only if it fits in room: an attempt that failed would take the room from the repair of the very hole that it is for.
func (c *compactor) pick(v *version, room int64) job {
	c.tree.mu.Lock()
	defer c.tree.mu.Unlock()
	in, large := &c.intake, v.baseBytes >= largeMemtables*c.tree.opts.MemtableBytes
	paced := func(p *partition, first int, pace float64) job {
		if !large || first > 0 && !p.worthPacing() {
			return job{partition: p, first: first}
		}
		return job{partition: p, first: first, lasts: time.Duration(float64(in.took) * v.flushesFor(p) * pace)}
	}
	if v.l0Tables > c.tree.opts.L0TablesMax {
		return job{partition: new(slices.MaxFunc(v.partitions, func(p, q partition) int { return p.l0Tables - q.l0Tables }))}
	}
	fullest := &v.partitions[0]
	for i := range v.partitions {
		p := &v.partitions[i]
		switch {
		case len(p.tables) > depthMax && len(p.tables) == v.depth:
			return paced(p, p.firstForDepth(), urgentPace)
		case v.depth <= depthMax && c.churns(p) && !p.isBulkOf(v):
			return paced(p, 0, urgentPace)
		case c.worn(v, p) && p.bytes() <= room || c.mostlyExpired(p): // nothing may ever be written there again
			return paced(p, 0, urgentPace)
		case p.l0Share() > fullest.l0Share():
			fullest = p
		}
	}
	if p, tables := v.longestTier(c.tree.opts.TierTables); tables > 0 { // it is not paced, since every partition soon has another
		return job{partition: p, first: len(p.tables) - tables}
	}
	gathers := c.gathers(fullest)
	in.credit = min(in.credit, gathers/4+in.bytes) // saved up, it would come out as a burst
	switch deepest, pace := v.paceForDepth(); {
	case c.excess(v, l0Percent) > 0:
		if fullest.isBulkOf(v) {
			c.fellDue.Store(true)
		}
		in.credit = min(in.credit, 0)
		return job{partition: fullest, lasts: in.timeFor(fullest.l0Bytes * 2 / 3)}
	case large && pace < 1:
		in.credit = min(in.credit, 0) - min(c.gathers(deepest), deepest.l0Bytes)
		return paced(deepest, deepest.firstForDepth(), max(pace, urgentPace))
	case large && in.credit > 0 && c.excess(v, earlyPercent-c.tree.opts.ExtraL0Percent) > 0:
		in.credit -= gathers
		return job{partition: fullest, lasts: in.timeFor(gathers * 9 / 10)}
	}
	return job{}
}

// flushesFor returns p's part of roundFlushes.
func (v *version) flushesFor(p *partition) float64 {
	return roundFlushes * float64(max(p.baseBytes, p.l0Bytes)) / float64(max(v.baseBytes, v.l0Bytes, 1))
}

// paceForDepth returns the deepest partition whose compaction is worth pacing, and the share of its usual time
// that each such can take if all are to be done within depthMax. At 1 there is no need to begin.
func (v *version) paceForDepth() (deepest *partition, pace float64) {
	var waiting []*partition
	for i := range v.partitions {
		if p := &v.partitions[i]; p.worthPacing() {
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

func (p *partition) l0Share() float64 { return float64(p.l0Bytes) / float64(p.baseBytes+1) }

func (p *partition) worthPacing() bool { return p.l0Bytes > 0 && p.l0Bytes >= p.baseBytes/8 }

// churns reports whether p is rewritten faster than it grows, as a queue is.
func (c *compactor) churns(p *partition) bool {
	return p.l0Tables >= churnTables && p.l0Bytes > p.baseBytes*(churnPercent+2*c.tree.opts.ExtraL0Percent)/100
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

// longestTier returns the partition with the most tables in its tier, and how many those are.
func (v *version) longestTier(least int) (longest *partition, tables int) {
	for i := range v.partitions {
		if n := v.partitions[i].tier(least); n > tables {
			longest, tables = &v.partitions[i], n
		}
	}
	return longest, tables
}

// tier counts the virtual tables in p's newest tier, or returns zero unless that is ripe.
func (p *partition) tier(least int) int {
	if tables, ripe := p.newestTier(least); ripe {
		return tables
	}
	return 0
}

// newestTier is the one rule for which virtual tables are merged with each other, and not with the base. A tier is
// the newest least tables, and then each older one of up to twice their size, while all come to no more than a third of p.
// So it includes all that have gathered while the compactor was busy. It is ripe, and worth merging before p is
// too deep, if those newest are of about one size and within that third.
func (p *partition) newestTier(least int) (tables int, ripe bool) {
	if least == 0 || len(p.tables) <= least {
		return len(p.tables), false
	}
	var all, largest int64
	for _, table := range p.tables[len(p.tables)-least:] {
		all, largest = all+table.bytes, max(largest, table.bytes)
	}
	ripe = 2*largest*int64(least) <= 3*all && 3*all <= p.bytes()
	for tables = least; tables < len(p.tables); tables++ {
		next := p.tables[len(p.tables)-1-tables].bytes
		if all += next; next > 2*largest || 3*all > p.bytes() {
			break
		}
	}
	return tables, ripe
}

// firstForDepth returns the first virtual table to merge in a partition that is, or will soon be, too deep.
// Flushes that come to much less than its base, as patches of documents do, are merged as a tier.
func (p *partition) firstForDepth() int {
	if p.l0Bytes > 0 && p.l0Bytes >= p.baseBytes*tierPercent/100 {
		return 0
	}
	tables, _ := p.newestTier(depthMax / 4)
	return len(p.tables) - tables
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
	var jobs []job
	wantsRoom := c.anyWorn(v)
	if !reshaped {
		room := disk.RoomFor(c.tree.opts.FS, disk.Frees)
		due := c.pick(v, room)
		if due.partition != nil && c.misfits.has(due, room) {
			due, wantsRoom = c.insteadOfMisfit(v, room), true
		}
		if due.lasts > 0 && c.pressed.Load() {
			due.lasts = 0
		} else if due.partition == nil {
			due = c.forRoom(v, room)
		}
		if due.metadata = v.metadata; due.partition != nil {
			jobs = c.withCompanions(due, v, room)
		}
	}
	v.release() // only a compaction takes virtual tables away
	switch {
	case reshaped:
		return true, c.tree.install(change{partitions: func(current []partition) []partition { return c.reshape(current, bytesMax) }})
	case len(jobs) > 0:
		return true, c.compactAll(c.tree.ctx, jobs, bytesMax)
	case wantsRoom && v.stallsWrites(): // so that writes are refused, and do not wait
		return false, disk.ErrNoRoom
	case wantsRoom:
		return false, errNoRoom
	}
	return false, nil
}

// Compact rewrites every partition, giving back the space of all that is dead.
// It passes over one that the disk has no room for: to wait for that would keep the disk full for good.
func (t *Tree) Compact(ctx context.Context) error { return t.CompactBelow(ctx, nil) }

// SizeBelow returns the bytes of the tables below a fence.
func (t *Tree) SizeBelow(fence []byte) (size int64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, p := range t.current.partitions {
		if isBelow(p.from, fence) {
			size += p.bytes()
		}
	}
	return size
}

// CompactBelow is Compact for the partitions below a fence, or all if that is nil.
func (t *Tree) CompactBelow(ctx context.Context, fence []byte) error {
	t.compactor.queued.Add(1)
	defer t.compactor.queued.Add(-1)
	return t.compactPartitions(ctx, []byte{}, fence)
}

// compactPartitions rewrites those that have keys from one up to another, or to the end if that is nil.
func (t *Tree) compactPartitions(ctx context.Context, from, to []byte) error {
	for from != nil && isBelow(from, to) {
		if err := t.compactor.compacting.LockContext(ctx); err != nil {
			return err
		}
		v := t.useCurrent()
		p, bytesMax := v.partitionOf(from), t.compactor.partitionBytesMax(v)
		v.release()
		var err error
		if len(p.tables) > 0 {
			_, err = retried(func() (bool, error) {
				return true, t.compactor.compact(ctx, job{partition: p, metadata: v.metadata}, bytesMax)
			})
		}
		if t.compactor.compacting.Unlock(); err != nil {
			return err
		}
		from = p.to
	}
	return nil
}

// compact needs c.compacting. If the disk has no room for j, it gives back what it has written, notes the misfit, and returns nil.
func (c *compactor) compact(ctx context.Context, j job, partitionBytes int64) error {
	p, first := j.partition, j.first
	out := &output{tree: c.tree, ctx: ctx, style: l0Style, rest: c.compactionRest(p.tables[first:], j.lasts)}
	out.words, out.ifRoom = &c.words[j.worker], true
	out.task = budget.Task{Budget: c.tree.opts.Budget, Priority: budget.Compaction, Need: c.need}
	if out.foldUnder(j.metadata); j.rewriter != nil {
		out.operatorsOf = j.rewriter(j.metadata)
	}
	out.seqNum, out.bottom = newestSeqNum(p.tables[first:]), first == 0
	if first == 0 {
		out.style, out.bytesMax = BaseStyle, max(partitionBytes/tablesPerPartition, min(partitionBytes/2, tableBytesMin))
	}
	c.tree.mu.RLock()
	m := c.tree.newMerge()
	c.tree.mu.RUnlock()
	began := m
	if err := c.writeMerged(&m, p.tables[first:], first == 0, out); err != nil {
		if out.discard(); disk.NoSpace(err) {
			room := disk.RoomFor(c.tree.opts.FS, disk.Frees)
			c.tree.mu.Lock()
			defer c.tree.mu.Unlock()
			c.misfits.note(j, room)
			return nil
		}
		return err
	}
	c.tree.installing.Lock()
	defer c.tree.installing.Unlock()
	c.replacing.Lock()
	defer c.replacing.Unlock()
	if !c.beginReplacing(p.tables[first:], &began, m.unread) {
		out.discard()
		c.tree.toCompact.Send()
		return nil
	}
	defer c.endReplacing()
	return c.tree.installLocked(change{partitions: func(current []partition) []partition {
		now := &current[slices.IndexFunc(current, func(q partition) bool { return bytes.Equal(q.from, p.from) })]
		*now = partition{span: p.span}.with(slices.Concat(p.tables[:first], out.tables, now.tables[len(p.tables):])...)
		return current
	}})
}

// beginReplacing reports whether a merge of some tables may take their place. It may not if it could bring back
// entries that a repair has not seen, or has deleted:
//   - a block of theirs has been lost since it began, and it has read that block; or
//   - keys have been cut from them, which were in no hole when it began.
//
// From then until endReplacing, no more of their blocks are lost.
func (c *compactor) beginReplacing(tables []virtualTable, began *merge, unread []unreadBlock) bool {
	c.tree.mu.Lock()
	defer c.tree.mu.Unlock()
	for _, table := range tables {
		id := table.file.id
		for _, offset := range c.tree.damage.lost[id][len(began.lost[id]):] {
			if offset != summaryOffset && !slices.Contains(unread, unreadBlock{id, offset, string(table.to)}) {
				return false
			}
		}
		skipped := append(cutFrom(id, began.cuts), began.holes.spans()...)
		for _, s := range cutFrom(id, c.tree.current.cuts) {
			if table.overlaps(s) && len(s.without(skipped)) > 0 {
				return false
			}
		}
	}
	c.replaced = tables
	return true
}

func (c *compactor) endReplacing() {
	c.tree.mu.Lock()
	defer c.tree.mu.Unlock()
	c.replaced = nil
}

// worn reports whether p has a damaged table, or keys that are cut and no more to come. It needs mu.
func (c *compactor) worn(v *version, p *partition) bool {
	known := c.tree.damage
	return slices.ContainsFunc(v.cuts, p.isCutBy) && len(known.holes.overlapping(p.span)) == 0 ||
		slices.ContainsFunc(p.tables, func(table virtualTable) bool { return len(known.lost[table.file.id]) > 0 })
}

func (c *compactor) anyWorn(v *version) bool {
	c.tree.mu.RLock()
	defer c.tree.mu.RUnlock()
	return slices.ContainsFunc(v.partitions, func(p partition) bool { return c.worn(v, &p) })
}

// replaces reports whether a compaction is being installed in the place of some of a table. It needs mu.
func (c *compactor) replaces(f *file) bool {
	return slices.ContainsFunc(c.replaced, func(table virtualTable) bool { return table.file == f })
}

func (c *compactor) writeMerged(m *merge, tables []virtualTable, alone bool, out *output) (err error) {
	defer m.close()
	for m.start(nil, nil, tables); m.next(nil); {
		if m.hasLeft() || alone && c.tree.opts.Expired != nil && c.tree.opts.Expired(m.key) {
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
