package node

import (
	"context"
)

// train restores lost dictionaries, and trains new ones if this member is the one to (R18).
// A member that is leaving makes no more edits.
func (n *Node) train(ctx context.Context, current *incarnation) {
	if members := current.replica.Roster(); members.Leaving(n.Self().ID) || members.Removed(n.Self().ID) {
		return
	}
	if err := current.replica.Dictionaries().Restore(ctx); err != nil {
		n.opts.Logger.Debug("a dictionary could not be declared again", "error", err)
	}
	if !n.trains(current) {
		current.trainer = nil
		return
	}
	if current.trainer == nil {
		current.trainer = current.replica.NewTrainer(n.opts.SampleBytes)
	}
	if declared, err := current.erasures.Train(ctx, current.trainer); err != nil {
		n.opts.Logger.Debug("a new dictionary could not be declared", "error", err)
	} else if declared != nil {
		n.opts.Logger.Info("declared a dictionary", "id", declared.ID, "generation", declared.Generation, "bytes", len(declared.Record))
	}
}

// trains reports whether this member has the lowest ID of those in reach that are staying, and those are
// half the cluster. So a depot that is cut off never trains on its own few values. Two that do cost only a dictionary.
func (n *Node) trains(current *incarnation) bool {
	self, members := n.Self().ID, current.replica.Roster()
	peers, inReach := current.gossip.View().Peers, 1
	for _, p := range peers {
		if p.Hops > 0 && !members.Leaving(p.ID) {
			if inReach++; p.ID < self {
				return false
			}
		}
	}
	return 2*inReach > len(peers)
}
