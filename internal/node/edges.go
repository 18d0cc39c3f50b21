package node

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/parent"
)

// Parent returns what serves this member's edges.
func (n *Node) Parent() *parent.Parent { return n.incarnation.Load().parent }

// An edgeHost is an incarnation as package parent needs it.
type edgeHost struct {
	n  *Node
	in *incarnation
}

func (h edgeHost) CanRead() error { return h.n.mayServe(h.in) }

func (h edgeHost) HasOwnEdits() bool { return !h.in.recovery.Unfinished() && !h.n.removed() }

func (h edgeHost) Lineage() [2]uint64 { return h.n.folder.State().Get().Lineage() }

func (h edgeHost) HeardRevoked() []string { return h.n.folder.State().Get().Revoked }

func (h edgeHost) Behind() (time.Duration, bool) { return h.in.gossip.Behind() }

func (h edgeHost) CutNotice() time.Duration { return h.in.gossip.CutNotice() }

func (h edgeHost) HeldElsewhere(edit causal.Dot) bool {
	_, held := h.in.gossip.Holder(causal.Clock{edit.Origin: edit.Counter})
	return held
}

func (h edgeHost) Reaches(member causal.MemberID) bool { return h.in.gossip.Reaches(member) }

func (h edgeHost) Ask(ctx context.Context, member causal.MemberID, question []byte) ([]byte, error) {
	return h.in.gossip.Ask(ctx, member, question)
}

// AwaitOthers gives way to a salvage, which needs the same poll, and has an operator waiting for it.
func (h edgeHost) AwaitOthers(ctx context.Context) error {
	return h.in.gossip.AwaitOthers(ctx, false, func([]causal.MemberID) error {
		if h.n.salvaging.Load() {
			return errors.New("a salvage is running")
		}
		return nil
	})
}
