package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication"
)

// ErrNotUpgraded refuses a raise that would cut some members off.
var ErrNotUpgraded = errors.New("a raise would cut off any member that is on an earlier release, until it is upgraded")

// FormatStatus gives the numbers of package format.
type FormatStatus struct {
	// InUse is the level.
	InUse int `json:"in_use"`
	// Newest is the highest level that this release knows.
	Newest int `json:"newest"`
	// Awaits names the members that have yet to report a release which knows Newest, until that is in use.
	Awaits []string `json:"awaits,omitempty"`
}

// Format returns the member's level and disk number.
func (n *Node) Format() *format.InUse { return n.folder.Format() }

func (n *Node) formatStatus(view replication.View) FormatStatus {
	s := FormatStatus{InUse: n.Format().Level(), Newest: format.Current}
	for _, p := range view.Peers {
		if s.InUse < s.Newest && !format.KnowsCurrent(p.Release) {
			s.Awaits = append(s.Awaits, p.Name)
		}
	}
	return s
}

// Upgrade raises this member to the newest level, which its handshakes then take to the others. Every other member must
// have reported this release, unless without names it. That check only spares stragglers: no raise loses an edit.
func (n *Node) Upgrade(without []string) error {
	current := n.incarnation.Load()
	for _, name := range without {
		if _, ok := current.replica.Roster().Named(name); !ok {
			return fmt.Errorf("%s: %w", name, ErrNoSuchMember)
		}
	}
	if n.Format().Level() == format.Current {
		return nil
	} else if err := n.mayServe(current); err != nil { // an old or empty disk may not know of every member
		return err
	} else if n.removed() {
		return ErrRemoved
	}
	awaited := n.formatStatus(current.gossip.View()).Awaits
	if awaited = slices.DeleteFunc(awaited, func(name string) bool { return slices.Contains(without, name) }); len(awaited) > 0 {
		return fmt.Errorf("release 4.0 has not been reported by %s: %w", health.List(awaited), ErrNotUpgraded)
	} else if err := n.Format().Raise(); err != nil {
		n.opts.Logger.Error("cannot raise the level", "error", err) // which names files
		return replica.ErrDiskFailed
	}
	return nil
}

// levelOf returns a peer's level as of its last report, or zero if it has made none.
func levelOf(p replication.Peer) int {
	switch {
	case p.Raised:
		return format.Current
	case p.Release != "":
		return format.Previous
	}
	return 0
}

// stragglers names the members that have refused this one's level, and those out of reach that would, by their last
// reports. Most members never call a given straggler, and would otherwise blame the network.
func (n *Node) stragglers(view replication.View) []string {
	names := view.OtherProtocol
	for _, p := range view.Peers {
		if n.Format().Level() == format.Current && p.Hops == 0 && format.Earlier(p.Release) && !slices.Contains(names, p.Name) {
			names = append(names, p.Name)
		}
	}
	return names
}

// tooOld names the peers in reach that run a release which this one does not run beside.
func tooOld(peers []replication.Peer) (names []string) {
	for _, p := range peers {
		if p.Hops > 0 && format.TooOld(p.Release) {
			names = append(names, p.Name)
		}
	}
	return names
}

// logRaise notes in the log when the level rises, by the operator's command or by a handshake.
func (n *Node) logRaise(ctx context.Context) {
	if n.Format().Level() == format.Current {
		return
	}
	n.keeper.Go(func() {
		select {
		case <-n.Format().Raised():
			n.opts.Logger.Info("the level has been raised, so release 3.0 can no longer open this folder", "to", format.Current)
		case <-ctx.Done():
		}
	})
}
