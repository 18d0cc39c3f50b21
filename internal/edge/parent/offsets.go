package parent

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// An offset hides all of an origin's increments up to its dot. A member takes its clients' offsets from signed contexts, but an
// edge's are only its word. So a home lets none run ahead of its sum, where it would hide increments that are yet to be made.
// The exception is an origin that has ended: its lost increments may still be salvaged, and the edge may have seen them.
// So are the lost increments that a stream has passed, which its next sum of the field will include.
// An operation has waited for those of other streams, unless it has their vouchers: see claims.go.

// endedOrigins returns those of the members' origins of which a push names lost edits, and that will make no more edits.
func (p *Parent) endedOrigins(ctx context.Context, push wire.Push) (map[causal.Origin]bool, error) {
	members, running, ended := p.r.Roster(), map[causal.MemberID]causal.Origin{}, map[causal.Origin]bool{}
	for _, op := range push.Ops {
		named := causal.Clock{}
		for _, w := range op.Writes {
			names := namedBy(w)
			for _, r := range w.Ancestry.Known {
				names = append(names, r.Last())
			}
			for _, name := range names {
				if !isLabel(members, name.Origin) {
					named.Raise(name)
				}
			}
		}
		ahead, err := p.beyondRecords(op, p.lacking(named))
		if err != nil {
			return nil, err
		}
		for origin := range ahead {
			if _, asked := running[origin.Member()]; !asked {
				a, err := p.survivors(ctx, origin.Member(), nil)
				if err != nil {
					return nil, err
				}
				running[origin.Member()] = a.Running
			}
			ended[origin] = origin != running[origin.Member()]
		}
	}
	return ended, nil
}

// withoutHeldOffsets returns a push less the offsets that its records have already. An edge sends every offset
// that its client saw, in case the write that left it is lost. Any other needs no wait, and no question to its origin's member.
func (p *Parent) withoutHeldOffsets(push wire.Push) wire.Push {
	push.Ops = slices.Clone(push.Ops)
	for i, op := range push.Ops {
		push.Ops[i].Writes = slices.Clone(op.Writes)
		for j, w := range op.Writes {
			if slices.ContainsFunc(w.Offsets, func(c causal.Count) bool { return c.Dot.Origin != push.Stream }) {
				_ = p.withRecord(w.Key, func(record store.Record) error { // the draft reports an error, after the operations before it
					held := record.Cursor().Header.Offsets
					push.Ops[i].Writes[j].Offsets = w.Offsets.Keep(func(c causal.Count) bool { return !held.Covers(c) })
					return nil
				})
			}
		}
	}
	return push
}

// namedBy returns the names of the versions and the increments that a write replaces.
func namedBy(w wire.Write) []causal.Dot {
	names := w.Names()
	for _, offset := range w.Offsets {
		names = append(names, offset.Dot)
	}
	return names
}

// isLabel reports whether the names with some origin are those of an edge's stream.
func isLabel(members *roster.Roster, origin causal.Origin) bool {
	_, isDot := members.Member(origin.Member())
	return !isDot
}

// withinSums returns the offsets of the operation that has some label, with none that could hide an increment which is yet to be made.
func withinSums(offsets, sums causal.Counts, label causal.Dot, ended map[causal.Origin]bool, members *roster.Roster) (within causal.Counts) {
	for _, c := range offsets {
		origin, sum := c.Dot.Origin, sums.Find(c.Path, c.Dot.Origin)
		passed := ended[origin] || ofOtherStream(c.Dot, label.Origin, members) || origin == label.Origin && c.Dot.Counter < label.Counter
		if c.Dot == sum.Dot || c.Dot.Counter > sum.Dot.Counter && !passed {
			c.Dot, c.Amount = sum.Dot, sum.Amount
		}
		if c.Dot.Counter > 0 {
			within = append(within, c)
		}
	}
	return within
}

// tableBytesMax bounds what one edge adds to a record's counter table, which every member holds whole, and likewise a record's bans.
// A sound edge refuses new sums from 16 MiB on. What others add meanwhile does not count, since it could not know of that.
const tableBytesMax = 28 << 20

// outgrows reports whether an edge's edit adds entries to a counter table, and takes that edge's share past the bound.
// An offset has no author, so one that has no sum counts for every edge.
func outgrows(h *causal.Header, e causal.Edit, edge string) bool {
	added := e.Carried.Join(e.Offsets).Keep(func(c causal.Count) bool {
		return h.Sums.Find(c.Path, c.Dot.Origin).Dot.Counter+h.Offsets.Find(c.Path, c.Dot.Origin).Dot.Counter == 0
	})
	if len(added) == 0 || h.Memory()+added.Memory() <= tableBytesMax {
		return false
	}
	own := h.Sums.Keep(func(c causal.Count) bool { return causal.ParseByline(c.Author).Edge == edge })
	bare := h.Offsets.Keep(func(c causal.Count) bool { return h.Sums.Find(c.Path, c.Dot.Origin).Dot.Counter == 0 })
	return own.Join(bare).Join(added).Memory() > tableBytesMax
}
