package lsm

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// workersMax bounds the compactions that run at once. Each holds buffers for a hundred tables, and the one writer
// cannot keep more of them busy.
const workersMax = 4

// workers returns how many compactions may run at once. One core is left to the writer.
func (o *Options) workers() int {
	if o.Budget == nil {
		return 1
	}
	return min(max(int(o.Budget.Cores)-1, 1), workersMax)
}

// late reports whether compactions have fallen behind. It needs mu.
func (c *compactor) late(v *version) bool {
	return v.depth > depthMax || c.excess(v, l0Percent) > c.intake.bytes
}

// withCompanions returns a job that is due and, if compactions are late, others that are overdue too and can run
// beside it. The disk keeps room for only one, so together they take no more than half of what is free.
func (c *compactor) withCompanions(due job, v *version, room int64) []job {
	jobs, workers := []job{due}, c.tree.opts.workers()
	c.tree.mu.RLock()
	defer c.tree.mu.RUnlock()
	if workers == 1 || !c.late(v) {
		return jobs
	}
	var others []*partition
	for i := range v.partitions {
		if p := &v.partitions[i]; p.l0Bytes > 0 && string(p.from) != string(due.from) {
			others = append(others, p)
		}
	}
	slices.SortStableFunc(others, func(p, q *partition) int { return cmp.Compare(q.l0Share(), p.l0Share()) })
	excess, taken := c.excess(v, l0Percent)-due.l0Bytes, due.bytes()
	for _, p := range others {
		j := job{partition: p, metadata: due.metadata, worker: len(jobs)}
		if len(p.tables) > depthMax {
			j.first = p.firstForDepth()
		} else if excess <= 0 || !p.worthPacing() {
			continue
		}
		if len(jobs) < workers && taken+p.bytes() <= room/2 && !c.misfits.has(j, room) {
			jobs, excess, taken = append(jobs, j), excess-p.l0Bytes, taken+p.bytes()
		}
	}
	return jobs
}

// compactAll runs the jobs of distinct partitions at once. Each is installed by itself, as soon as it has ended.
// It needs c.compacting, which keeps the partitions' bounds as they are.
func (c *compactor) compactAll(ctx context.Context, jobs []job, partitionBytes int64) error {
	var companions errgroup.Group
	for _, j := range jobs[1:] {
		companions.Go(func() error { return c.compact(ctx, j, partitionBytes) })
	}
	err := c.compact(ctx, jobs[0], partitionBytes)
	return cmp.Or(companions.Wait(), err)
}
