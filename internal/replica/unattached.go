package replica

import (
	"context"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// An empty disk that is told to answer takes writes before it knows its cluster's generation. Those depend on no
// earlier record, so they can join any. A reserved record has a version by each member that began so, for whoever has its edits.
// That stands for all the origins of that disk, since a pause begins a new one at any moment.
const unattachedKey = roster.Prefix + "~unattached"

func unattachedValue(o causal.Origin) string { return fmt.Sprintf(`{"origin":"%016x"}`, uint64(o)) }

// Unattached reports whether all the replica's edits were made on disks that had nothing of their cluster.
// Once any is stable, those disks are the cluster. inherited are this member's origins that it took from peers.
func (r *Replica) Unattached(inherited []causal.Origin) bool {
	unattached, _ := r.unattached(inherited, false)
	return unattached
}

// unattached also reports whether the record names this member. One that was refilled from unattached disks need not be named yet.
func (r *Replica) unattached(inherited []causal.Origin, refilled bool) (unattached, named bool) {
	if len(r.Watermark()) > 0 || r.Enter() != nil {
		return false, false
	}
	defer r.Leave()
	record, err := r.Store().Get(unattachedKey)
	if err != nil || refilled && len(record.Versions) == 0 || r.Roster().Epoch().Generation != 0 {
		return false, false
	}
	self := r.Origin().Member()
	names := func(id causal.MemberID) bool {
		return slices.ContainsFunc(record.Versions, func(v causal.Version) bool { return v.Dot.Origin.Member() == id })
	}
	for origin := range r.Clock() {
		follows := refilled && origin.Member() == self
		if (follows || names(origin.Member())) && !slices.Contains(inherited, origin) {
			continue
		}
		value := unattachedValue(origin)
		if !slices.ContainsFunc(record.Versions, func(v causal.Version) bool { return v.Dot.Origin == origin || string(v.Value) == value }) {
			return false, false
		}
	}
	return true, names(self)
}

// StayUnattached keeps the writes of this incarnation from ending that state. It must come before any.
func (r *Replica) StayUnattached(inherited []causal.Origin) error {
	if !r.Unattached(inherited) {
		return nil
	}
	return r.noteUnattached()
}

// FollowUnattached is StayUnattached for a disk that was refilled, perhaps only from unattached ones. It may come after writes.
func (r *Replica) FollowUnattached(inherited []causal.Origin) error {
	if unattached, named := r.unattached(inherited, true); !unattached || named {
		return nil
	}
	return r.noteUnattached()
}

func (r *Replica) noteUnattached() error {
	ctx, cancel := context.WithTimeout(r.Context(), r.Options().Round) // a start does not wait for room
	defer cancel()
	_, err := r.Announce(ctx, causal.Edit{Key: unattachedKey, Value: []byte(unattachedValue(r.Origin()))})
	return err
}
