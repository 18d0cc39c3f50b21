package parent

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

// An operation may name a label that no receipt covers. Its edge may have seen a making that has since been lost, and the
// operation then bans the label. But a forged push could ban labels that are yet to be made, and so erase other edges' writes.
// Hence no push bans a label on its edge's word: it must have the [wire.Voucher] that came with the making.

// labelsClaimed returns the last write of each other stream that an operation could ban.
func labelsClaimed(op wire.Op, own causal.Origin, members *roster.Roster) causal.Clock {
	labels := labelsNamed(op, own, members)
	for _, w := range op.Writes {
		for _, r := range w.Ancestry.Known {
			if ofOtherStream(r.Last(), own, members) {
				labels.Raise(r.Last())
			}
		}
	}
	return labels
}

func ofOtherStream(name causal.Dot, own causal.Origin, members *roster.Roster) bool {
	return isLabel(members, name.Origin) && !name.IsCopyLabel() && name.Origin != own
}

// vouch signs a name that a record has, if that is the label of an edge's write.
func (p *Parent) vouch(name causal.Dot) (_ wire.Voucher, isLabel bool) {
	if !ofOtherStream(name, 0, p.r.Roster()) {
		return wire.Voucher{}, false
	}
	return wire.Voucher{Label: name, MAC: p.signer.Vouch(name)}, true
}

// unshown returns the labels that an operation claims, and of which neither a receipt nor its records show a making.
// shown has how far they do show each stream to have been made.
func (p *Parent) unshown(op wire.Op, own causal.Origin) (unshown, shown causal.Clock, _ error) {
	claimed := labelsClaimed(op, own, p.r.Roster())
	shown = causal.Clock{}
	for stream := range claimed {
		r, _, _ := p.receipt(stream) // one that is damaged says nothing, like one that was given up
		shown.Raise(causal.Dot{Origin: stream, Counter: r.Made})
	}
	if shown.CoversAll(claimed) {
		return nil, shown, nil
	}
	held, ancestors, err := p.namesAndAncestorsIn(op)
	shown.Join(held)
	shown.Join(ancestors)
	return claimed.Beyond(shown), shown, err
}

// proven returns a push's i-th operation with no claim that may be forged, or else a label for which that must wait.
//
// It does without the claim only if the operator says so, or if the label may never come: its stream's receipt was given up,
// or it is of the edge's own, from a disk that has since been restored. Even then the edge is first asked for its vouchers.
func (p *Parent) proven(push wire.Push, i int) (_ wire.Op, awaited []causal.Dot, _ error) {
	unshown, made, err := p.unshown(push.Ops[i], push.Stream)
	if err != nil || len(unshown) == 0 {
		return push.Ops[i], nil, err
	}
	tried := map[causal.Origin]bool{} // so that a push has one guess at each
	for _, v := range push.Vouchers {
		if stream := v.Label.Origin; unshown[stream] > 0 && !tried[stream] {
			if tried[stream] = true; v.MAC == p.signer.Vouch(v.Label) {
				made.Raise(v.Label)
			}
		}
	}
	unproven, asked := unshown.Beyond(made), i == 0 && (push.Vouching || push.Unblock)
	for _, label := range unproven.Dots() {
		r, _, err := p.receipt(label.Origin)
		mayNeverCome := r.givenUp || label.Origin.Member() == push.Stream.Member()
		waived := unblocked(push, i) && push.Remake || mayNeverCome
		if err != nil && asked {
			return wire.Op{}, nil, err
		} else if mayNeverCome && !asked { // only the answer to this push can ask, so it does not wait for the label
			return wire.Op{}, nil, wait(fmt.Sprintf("%s replaces %s, for which %s needs the edge's voucher", push.Label(i), label, p.r.Roster().Name(p.self)))
		} else if !waived {
			return wire.Op{}, []causal.Dot{label}, nil
		}
		unproven[label.Origin] = made[label.Origin]
	}
	return upTo(push.Ops[i], unproven), nil, nil
}

// upTo returns an operation that names nothing of some streams past their limits.
func upTo(op wire.Op, limits map[causal.Origin]uint64) wire.Op {
	past := func(name causal.Dot) bool {
		limit, limited := limits[name.Origin]
		return limited && name.Counter > limit
	}
	op.Writes = slices.Clone(op.Writes)
	for i := range op.Writes {
		w := &op.Writes[i]
		w.Replaces = slices.DeleteFunc(slices.Clone(w.Replaces), past)
		w.Thins = slices.DeleteFunc(slices.Clone(w.Thins), func(thin causal.VersionCut) bool { return past(thin.Dot) })
		w.Offsets = w.Offsets.Keep(func(c causal.Count) bool { return !past(c.Dot) })
		var known causal.Ancestors
		for _, r := range w.Ancestry.Known {
			if past(r.Last()) {
				r.Through = limits[r.Origin]
			}
			if r.After < r.Through {
				known = append(known, r)
			}
		}
		w.Ancestry.Known = known
	}
	return op
}
