package lsm

import (
	"context"
	"errors"
)

// ErrNotRewritten says that a partition is as it was, because the disk had no room for its new tables or it has met damage.
var ErrNotRewritten = errors.New("a partition could not be rewritten")

// A Rewriter is Options.OperatorUnder and LongForm.OperatorUnder for a compaction that may also change how values are
// spelt. The function that it returns is asked for each key's operators, and may keep the key until its next call.
type Rewriter func(metadata []byte) func(key []byte) (MergeOperator, LongOperator)

// Rewrite compacts the partition that holds a key, in spare time, and gives every one of its values to the rewriter's
// operators. It leaves the memtables alone. It returns the first key of the next partition, or nil after the last.
func (t *Tree) Rewrite(ctx context.Context, key []byte, rewriter Rewriter) (next []byte, err error) {
	c := &t.compactor
	if err := c.compacting.LockContext(ctx); err != nil {
		return nil, err
	}
	defer c.compacting.Unlock()
	v := t.useCurrent()
	p, bytesMax := v.partitionOf(key), c.partitionBytesMax(v)
	v.release() // only a compaction takes virtual tables away
	if len(p.tables) == 0 {
		return p.to, nil
	}
	_, err = retried(func() (bool, error) {
		return true, c.compact(ctx, job{partition: p, metadata: v.metadata, rewriter: rewriter}, bytesMax)
	})
	if err != nil {
		return nil, err
	}
	now := t.useCurrent()
	defer now.release()
	if tables := now.partitionOf(key).tables; len(tables) > 0 && tables[0].file == p.tables[0].file {
		return nil, ErrNotRewritten
	}
	return p.to, nil
}
