package wire

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Change is what a pull says of one record. It adds no tombstone, and its header has only bans and counts.
type Change struct {
	Key   string
	Whole bool // the record is emptied first
	causal.Change
	// Vouchers are those that a Reader found with it. A Writer makes its own.
	Vouchers []Voucher
}

// Apply returns an edge's record after c, and leaves r as it is. An empty result is to be deleted.
func (c Change) Apply(r causal.Record) causal.Record {
	if c.Whole {
		r = causal.Record{}
	}
	merged := r.Change().Clone().Then(c.Change)
	return causal.Record{
		Header:   causal.Header{Bans: merged.Bans, Sums: merged.Sums, Offsets: merged.Offsets},
		Versions: slices.DeleteFunc(merged.Adds, func(v causal.Version) bool { return v.Tombstone }),
	}
}

// Hash stands for a record in a comparison. It ignores tombstones, and values too, since a dot names its value.
// It is zero, which matches nothing, for a record with bans: each replica trims those when it likes.
func Hash(key string, r causal.Record) uint64 {
	if len(r.Bans) > 0 {
		return 0
	}
	var buf [256]byte
	live := r.Siblings()
	b := codec.AppendUint(codec.AppendBytes(buf[:0], key), len(live))
	for i := range live {
		b = codec.AppendBytes(codec.AppendUint(live[i].Dot.Append(b), live[i].Time), live[i].Cut)
	}
	for _, counts := range [...]causal.Counts{r.Sums, r.Offsets} {
		b = codec.AppendUint(b, len(counts))
		for _, c := range counts {
			b = c.Dot.Append(codec.AppendBytes(b, c.Path))
		}
	}
	return hash(b)
}
