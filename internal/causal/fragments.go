package causal

import (
	"errors"
	"slices"
)

// Two clients that write one record by turns, and never read, gain a range with each write, since the other's dots lie between.
// An answer therefore closes the gaps whose versions have been replaced. The context then cannot tell those from its client's own,
// so it also notes the span. A replica at which a version of that span is live, or has yet to come, refuses the context.
const (
	// fragmentsMax is how many ranges a context may have beyond one for each origin, before an answer joins them.
	fragmentsMax = 64
	// fragmentsKept is how many of an origin's newest gaps stay open, for a replica that is only a little behind.
	fragmentsKept = 8
)

// joinedScope is that of the abridged ban which has those spans.
var joinedScope = Scope{Path: unknownPath + unknownPath}

// ErrLacksReplacements refuses a context whose gaps have been closed, at a replica that is too far behind for that to be harmless.
var ErrLacksReplacements = errors.New("the context comes of many writes by turns with another client, and this member lacks " +
	"too many of those: read here and send the context that you get, or try again once it has caught up")

// joinFragments returns the context's ranges with most gaps closed, and the ban that notes those. It returns nil if they are still few.
func (d *Draft) joinFragments() (DotSet, Bans) {
	seen, open, old := d.request.Seen, 0, []Range(nil)
	for i := 1; i < len(seen); i++ {
		gap := Range{seen[i].Origin, seen[i-1].Through, seen[i].After}
		if gap.Origin != seen[i-1].Origin || !d.at.Covers(gap.Last()) {
			continue
		}
		if open++; i+fragmentsKept < len(seen) && seen[i+fragmentsKept].Origin == gap.Origin {
			old = append(old, gap)
		}
	}
	if open <= fragmentsMax+len(d.unseen.except) {
		return nil, nil
	}
	closed := DotSet(old).Without(d.unseen.except)
	if len(closed) == 0 {
		return nil, nil
	}
	replaced := spans(closed.Union(d.joined)).Without(d.unseen.except).Without(d.present)
	return seen.Union(closed), Bans{{joinedScope, Selection{Dots: replaced}}}
}

// notePresent is told of each version of the record. Those that a context in many fragments has really seen stay out of its spans.
func (d *Draft) notePresent(v *Version) {
	if len(d.request.Seen) > fragmentsMax && d.Sees(v) {
		d.present = d.present.extend(Only(v.Dot))
	}
}

// Doubts reports whether the context covers v only because another replica had seen it replaced. No write may take from such a version.
func (d *Draft) Doubts(v *Version) bool { return !v.Tombstone && d.joined.Has(v.Dot) }

// Err refuses a write of a plain value for which Replace has been given a version in doubt.
func (d *Draft) Err() error { return d.err }

// lacksJoined reports whether some version of the context's spans may yet arrive.
func (d *Draft) lacksJoined() bool {
	return slices.ContainsFunc(d.joined, func(r Range) bool { return !d.at.Covers(r.Last()) })
}
