// Package admission bounds what clients can make a node hold: connections,
// bytes, and calls in progress. Past a bound the answer is a prompt refusal,
// never a longer queue, and a client that stops moving loses its connection.
// It knows HTTP, and nothing about keys.
package admission

import "sync/atomic"

// A Budget is an amount that is taken without waiting and then given back.
type Budget struct {
	size int64
	used atomic.Int64
}

// NewBudget returns a budget of the given size, all of it free.
func NewBudget(size int64) *Budget { return &Budget{size: size} }

// Take reports whether n was free, and is now the caller's.
func (b *Budget) Take(n int64) bool { return b.TakeLeaving(n, 0) }

// TakeLeaving is Take, unless that would leave less than spare.
func (b *Budget) TakeLeaving(n, spare int64) bool {
	for {
		used := b.used.Load()
		if used+n+spare > b.size {
			return false
		}
		if b.used.CompareAndSwap(used, used+n) {
			return true
		}
	}
}

// Give returns what Take gave.
func (b *Budget) Give(n int64) { b.used.Add(-n) }

// Size returns the whole budget.
func (b *Budget) Size() int64 { return b.size }

// Used returns how much is taken now.
func (b *Budget) Used() int64 { return b.used.Load() }
