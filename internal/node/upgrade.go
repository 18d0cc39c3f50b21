package node

import (
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/storage/disk"
)

// ErrNotUpgraded refuses to finalize an upgrade that has not reached every member.
var ErrNotUpgraded = errors.New("not every member is known to run a release that reads it")

// FormatStatus says how far an upgrade has come at one member.
type FormatStatus struct {
	InUse  int `json:"in_use"`
	Pinned int `json:"pinned"`
	Reads  int `json:"reads"`
}

func (n *Node) formatStatus() FormatStatus {
	return FormatStatus{InUse: n.format.InUse(), Pinned: n.format.Pinned(), Reads: n.format.Reads.Newest}
}

// Finalize pins this member to the newest format that it reads. The others follow as they hear,
// and the format comes into use once all have (R25). A pinned member cannot go back to an older release.
func (n *Node) Finalize() (FormatStatus, error) {
	if _, err := admitFact(n); err != nil {
		return FormatStatus{}, err
	}
	newest := n.format.Reads.Newest
	older := peersWhose(n.incarnation.Load().gossip.View(), func(s stability.Software) bool { return s.Reads < newest })
	if len(older) > 0 && n.format.Pinned() < newest {
		return FormatStatus{}, fmt.Errorf("format %d: %w: %s", newest, ErrNotUpgraded, health.List(older))
	}
	err := n.format.Pin(newest)
	return n.formatStatus(), err
}

// followContexts learns from a client's context that format 2 is in use, before an edit repeats its hashes (R25).
// Only a member can have signed it, so it is as good as a peer's word.
func followContexts(n *Node, ops []replica.Op) error {
	if n.format.InUse() >= format.Second || !slices.ContainsFunc(ops, func(op replica.Op) bool { return op.Context.HasHash() }) {
		return nil
	}
	switch err := n.incarnation.Load().gossip.UseFormat(format.Second); {
	case err == nil:
		return nil
	case disk.NoSpace(err):
		return replica.ErrDiskFull
	default:
		return fmt.Errorf("%w: %w", replica.ErrDiskFailed, err)
	}
}

// unpinned names the members that a finalized upgrade is waiting for.
func (n *Node) unpinned(view replication.View) []string {
	f := n.formatStatus()
	return peersWhose(view, func(s stability.Software) bool { return f.InUse < f.Pinned && s.Pinned < f.Pinned })
}

func peersWhose(view replication.View, chosen func(stability.Software) bool) (names []string) {
	for _, p := range view.Peers {
		if chosen(p.Software) {
			names = append(names, p.Name)
		}
	}
	return names
}
