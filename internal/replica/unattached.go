package replica

import (
	"context"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// An empty disk that is told to answer takes writes before it knows its cluster's generation. Those depend on no
// earlier record, so they can join any. A reserved record names each origin that began so, for whoever has its edits.
const unattachedKey = roster.Prefix + "~unattached"

func unattachedValue(o causal.Origin) string { return fmt.Sprintf(`{"origin":"%016x"}`, uint64(o)) }

// Unattached reports whether all the replica's edits were made on disks that had nothing of their cluster.
// Once any is stable, those disks are the cluster.
func (r *Replica) Unattached() bool {
	if r.Enter() != nil {
		return false
	}
	defer r.Leave()
	record, err := r.Store().Get(unattachedKey)
	if err != nil || len(r.Watermark()) > 0 || r.Roster().Epoch().Generation != 0 {
		return false
	}
	for origin := range r.Clock() {
		value := unattachedValue(origin)
		if !slices.ContainsFunc(record.Versions, func(v causal.Version) bool { return v.Dot.Origin == origin || string(v.Value) == value }) {
			return false
		}
	}
	return true
}

// StayUnattached keeps the writes of this incarnation from ending that state. It must come before any.
func (r *Replica) StayUnattached() error {
	if !r.Unattached() {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), r.Options().Round) // a start does not wait for room
	defer cancel()
	_, err := r.Announce(ctx, causal.Edit{Key: unattachedKey, Value: []byte(unattachedValue(r.Origin()))})
	return err
}
