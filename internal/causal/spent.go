package causal

// A running sum is spent once its offset has reached it, as after a delete. The pair adds nothing to the total, but the
// offset must stay for as long as a later sum could come, and after a crash a backup may have one. An origin that has
// made its EndKey edit has no later sum anywhere, so its spent sums can go (R36).
//
// A replica that has an origin's end has had all of that origin's sums. So where its table lacks one, that was spent.
// Whatever puts two replicas' tables together must go by that, or the other's copy would count again.

// HasEnded reports whether the replica has an origin's last edit, and so every sum that the origin will ever make.
func (f *Frontier) HasEnded(o Origin) bool { return f.LastStamp(o) == Ended }

// hasSum reports whether counts has one of c's field and origin.
func (counts Counts) hasSum(c Count) bool { return counts.Find(c.Path, c.Dot.Origin).Dot.Counter > 0 }

// HasDropped reports whether a count is of a sum that was spent, and has left the table. ended is the replica's HasEnded.
func (h *Header) HasDropped(c Count, ended func(Origin) bool) bool {
	return !h.Sums.hasSum(c) && ended(c.Dot.Origin)
}

// DropSpent drops the spent sums of the origins whose ends are stable, with their offsets. The record must be settled,
// so that every sound replica has those offsets, and must hold every edit that f covers.
func (h *Header) DropSpent(f *Frontier, stable func(Dot) bool) {
	if len(h.Offsets) == 0 {
		return
	}
	ended := func(o Origin) bool { return f.HasEnded(o) && stable(Dot{o, f.Last(o)}) }
	h.Sums = h.Sums.Keep(func(sum Count) bool { return !h.Offsets.Covers(sum) || !ended(sum.Dot.Origin) })
	h.Offsets = h.Offsets.Keep(func(offset Count) bool { return !h.HasDropped(offset, ended) })
}

// Reconciled returns what a replica may merge of another's whole header, given its own sums of that record.
// It leaves out the sums that the asker may have dropped, and has an offset for each that the sender has.
// It also leaves out the sums that the asker holds, since it may drop those before it merges the result (R8).
// ended reports whether either of them has an origin's end.
func (h Header) Reconciled(held Counts, asker, sender Cover, ended func(Origin) bool) Header {
	if len(h.Sums)+len(held) == 0 {
		return h
	}
	// A sender that has itself learnt of a drop this way still has its own, older sum, under an offset.
	spent := held.Keep(func(sum Count) bool {
		return sender.Covers(sum.Dot) && ended(sum.Dot.Origin) && !h.Sums.Covers(sum)
	})
	h.Sums, h.Offsets = h.Sums.NewTo(asker.Covers, ended), h.Offsets.Join(spent.Bare())
	h.Sums = h.Sums.Keep(func(sum Count) bool { return sum.OfStream() || !held.Covers(sum) })
	return h
}

// NewTo returns the sums less those of ended origins that a replica covers, and so either has or has dropped.
func (counts Counts) NewTo(covers func(Dot) bool, ended func(Origin) bool) Counts {
	return counts.Keep(func(sum Count) bool { return !covers(sum.Dot) || !ended(sum.Dot.Origin) })
}
