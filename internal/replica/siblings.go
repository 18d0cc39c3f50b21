package replica

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A record is read, compacted and sent whole, and each of those holds a few
// copies of it. So its siblings may take only this share of the memory budget.
const (
	siblingMemoryShare = 64
	siblingBytesMin    = 8 << 20
)

func siblingBytesMax(memory int64) int64 { return max(memory/siblingMemoryShare, siblingBytesMin) }

// overfills reports whether the put e would take a record past the limit on
// siblings and resolve nothing, or make it grow past the limit on their bytes.
// Only local writes are asked: another member's edit is never refused.
func (r *Replica) overfills(e causal.Edit, held shape) bool {
	var kept, keptBytes, replaced, replacedBytes int
	for _, v := range held.siblings {
		_, replaces := slices.BinarySearchFunc(e.Replaces, v.dot, func(p causal.Replaced, d causal.Dot) int { return p.Dot.Compare(d) })
		if replaces {
			replaced, replacedBytes = replaced+1, replacedBytes+v.bytes
		} else {
			kept, keptBytes = kept+1, keptBytes+v.bytes
		}
	}
	bytes := plainBytes(e.Value)
	return replaced == 0 && kept >= r.opts.MaxSiblings ||
		kept > 0 && bytes > replacedBytes && int64(keptBytes+bytes) > siblingBytesMax(r.opts.Memory)
}
