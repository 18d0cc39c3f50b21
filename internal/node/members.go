package node

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
)

// roster returns the roster, with any change that has just been delivered, unless the disk takes over a round to give that.
func (n *Node) roster() *roster.Roster {
	r := n.incarnation.Load().replica
	if !r.Membership().RosterChanged() {
		return r.Roster()
	}
	ctx, cancel := context.WithTimeout(context.Background(), n.opts.GossipInterval)
	defer cancel()
	if current, err := r.Membership().CurrentRoster(ctx); err == nil {
		return current
	}
	return r.Roster()
}

// delivered returns all that a replica has delivered.
func delivered(r *replica.Replica) causal.Cover { return r.Origins().With(r.Clock()) }

// MemberName returns the name of a member, past or present.
func (n *Node) MemberName(id causal.MemberID) string {
	return n.incarnation.Load().replica.Roster().Name(id)
}

// Revoked reports whether the token with that ID has been revoked, or may have been for all that this member can tell.
func (n *Node) Revoked(tokenID string) bool {
	current := n.incarnation.Load()
	unknown := current.gossip.RosterUnknown()                                // first, since it ends once the roster is whole
	_, heard := slices.BinarySearch(n.folder.State().Get().Revoked, tokenID) // likewise, it is dropped once the roster has it
	return unknown || heard || current.replica.Membership().Awaits(roster.Fact{Revoked: tokenID}) || n.roster().Revoked(tokenID)
}

// RosterLost reports whether damage may have made this member forget a revocation. That ends with its repair.
func (n *Node) RosterLost() bool { return n.incarnation.Load().replica.Membership().RosterLost() }

// MayLackRevocations reports whether this member knows that its disk has gone back, and has yet to catch up with any whole one.
func (n *Node) MayLackRevocations() bool { return n.incarnation.Load().gossip.Unvouched() }

// Revocations returns the IDs of the revoked tokens.
func (n *Node) Revocations() []string { return n.roster().Revocations() }

// Revoke makes every member refuse a token, as soon as it hears.
func (n *Node) Revoke(ctx context.Context, tokenID string) error {
	r, err := admitRescue(n)
	if err != nil || n.roster().Revoked(tokenID) {
		return err
	}
	return r.Membership().Declare(ctx, roster.Fact{Revoked: tokenID})
}

// AddMember admits a member. From then on, trimming waits for it.
func (n *Node) AddMember(ctx context.Context, m roster.Member) error {
	r, err := admitRescue(n)
	if err != nil {
		return err
	}
	members := n.roster()
	known, used := members.Member(m.ID)
	named := slices.ContainsFunc(members.Members(), func(other roster.Member) bool { return strings.EqualFold(other.Name, m.Name) })
	switch {
	case known == m && !members.Removed(m.ID):
		return admitAll(ctx, r, members.Unrecorded()) // a retry, for which its identity may have been listed afresh
	case used || named:
		return fmt.Errorf("%s: %w", m.Name, ErrMemberExists)
	case len(members.Members()) >= roster.MembersMax:
		return ErrClusterFull
	}
	if err := roster.CheckAddress(m, members.Members()); err != nil {
		return err
	}
	if err := admitAll(ctx, r, members.Unrecorded()); err != nil {
		return err
	}
	return r.Membership().Declare(ctx, roster.Fact{Admitted: &m, Joins: true, Rank: len(members.All())})
}

func admitAll(ctx context.Context, r *replica.Replica, members []roster.Member) error {
	for _, m := range members {
		if err := r.Membership().Declare(ctx, roster.Fact{Admitted: &m}); err != nil {
			return err
		}
	}
	return nil
}

// listUndeclared admits those that have been let in on their certificates alone, so that they can be seen and removed.
func listUndeclared(ctx context.Context, n *Node, current *incarnation) {
	if n.RosterLost() { // it may only have forgotten them
		return
	}
	callers := current.gossip.Undeclared.Overdue(n.roster())
	if len(callers) == 0 || n.departing() {
		return
	}
	if admitAll(ctx, current.replica, append(n.roster().Unrecorded(), callers...)) == nil { // each round tries again
		n.opts.Logger.Warn("members that nobody had added have called, and are now listed", "members", callers, "action", "remove any that you do not know, with --force")
	}
}

// nameRemovedFounders tells the members that joined under release 1.x of the founders that it had removed.
// One founder does so for all.
func nameRemovedFounders(ctx context.Context, n *Node, current *incarnation) {
	members := current.replica.Roster()
	if staying := members.Members(); len(staying) > 0 && staying[0].ID == n.Self().ID && !n.RosterLost() && !n.departing() {
		_ = admitAll(ctx, current.replica, members.Nameless()) // each round tries again
	}
}

// recordBans spreads the revocations and forced removals that have outlived their records here.
func recordBans(ctx context.Context, n *Node, current *incarnation) {
	if current.hasOwnEdits() && !n.departing() {
		ctx, cancel := context.WithTimeout(ctx, n.opts.GossipInterval)
		defer cancel()
		_ = current.replica.Membership().RecordBans(ctx) // each round tries again
	}
}

// SetAddress changes where a member is called, at each other member as soon as it hears.
func (n *Node) SetAddress(ctx context.Context, name, address string) error {
	r, err := admitFact(n)
	if err != nil {
		return err
	}
	members := n.roster()
	m, ok := members.Named(name)
	if !ok || members.Removed(m.ID) {
		return fmt.Errorf("%s: %w", name, ErrNoSuchMember)
	} else if m.Address == address {
		return nil // a retry
	}
	m.Address = address
	if err := roster.CheckAddress(m, members.Members()); err != nil {
		return err
	}
	return r.Membership().Declare(ctx, roster.Fact{Moved: new(members.NextMove(m.ID, address))})
}

// RemoveMember takes the next step in removing a member, and reports whether it
// is done. The member first stops taking writes and names its last edits, and is
// removed only once they are all here, and no range here is damaged. force skips that, and strands any edits
// that only it holds. A removed member that has said it holds more is let in to drain again.
func (n *Node) RemoveMember(ctx context.Context, name string, force bool) (removed bool, err error) {
	members := n.roster()
	m, ok := members.Named(name)
	switch {
	case !ok:
		return false, fmt.Errorf("%s: %w", name, ErrNoSuchMember)
	case members.Forced(m.ID) || members.Removed(m.ID) && !force && !members.Owes(m.ID, delivered(n.Replica())):
		return true, nil
	case m.ID == n.Self().ID:
		return false, ErrRemoveSelf
	}
	r, err := admitFact(n)
	if err != nil {
		return false, err
	}
	attempt := members.Attempt(m.ID)
	switch edits, drained := members.Drained(m.ID); {
	case force:
		n.incarnation.Load().gossip.NoteForcing(m.ID)
		removed, err = true, r.Membership().Declare(ctx, roster.Fact{Removed: m.ID, Who: &m})
	case members.Removed(m.ID):
		err = r.Membership().Declare(ctx, roster.Fact{Leaving: m.ID, Attempt: attempt + 1})
	case drained && len(delivered(r).Lacking(edits)) == 0 && len(n.Damaged()) == 0: // it may have the only good copy
		removed, err = r.Membership().DeclareHandedOver(ctx, roster.Fact{
			Removed: m.ID, Who: &m, Attempt: attempt, Edits: edits.OfMember(m.ID).Append(nil), Successors: members.Successors(m.ID),
		})
	case !members.Leaving(m.ID):
		err = r.Membership().Declare(ctx, roster.Fact{Leaving: m.ID})
	}
	return removed && err == nil, err
}

// Leaving reports whether the member of that name is on its way out, and not yet removed.
func (n *Node) Leaving(name string) bool {
	members := n.roster()
	m, ok := members.Named(name)
	return ok && members.Leaving(m.ID) && !members.Removed(m.ID)
}

// Owes reports whether the member of that name has been removed, and says that it holds edits which this one lacks.
func (n *Node) Owes(name string) bool {
	members := n.roster()
	m, ok := members.Named(name)
	return ok && members.Removed(m.ID) && !members.Forced(m.ID) && members.Owes(m.ID, n.Delivered())
}

// admitFact returns the replica, if this member may change the roster.
func admitFact(n *Node) (*replica.Replica, error) {
	if n.departing() {
		return nil, ErrRemoved
	}
	return readyReplica(n)
}

// admitRescue is admitFact, but a leaving member may act too if none is staying. Otherwise nobody could ever write again.
func admitRescue(n *Node) (*replica.Replica, error) {
	if !n.removed() && n.roster().NoneStays() {
		return readyReplica(n)
	}
	return admitFact(n)
}

func readyReplica(n *Node) (*replica.Replica, error) {
	if current := n.incarnation.Load(); current.ready() {
		return current.replica, nil
	}
	return nil, ErrSyncing
}

// departing reports whether this member knows that it is leaving or removed.
func (n *Node) departing() bool { return n.roster().Leaving(n.Self().ID) || n.removed() }

func (n *Node) removed() bool {
	return n.roster().Removed(n.Self().ID) || n.folder.State().Get().Removed
}

// Withdrawn reports whether this member serves no records, since it knows that it is removed and gets no more deletes or
// revocations (R16). The operator can accept that, to export what it holds.
func (n *Node) Withdrawn() bool { return n.removed() && !n.exporting.Load() }

// drain is the leaving member's part in its removal.
func drain(ctx context.Context, n *Node, current *incarnation) {
	members, self := current.replica.Roster(), n.Self().ID
	if !members.Leaving(self) || !current.hasOwnEdits() {
		return
	}
	// A drain made on an earlier disk may name edits that were lost with it, and would be waited for in vain.
	if named, drained := members.Drained(self); drained && len(delivered(current.replica).Lacking(named)) == 0 {
		return
	}
	err := current.replica.StopWrites(ctx)
	if err == nil && current.stopped.Counter == 0 {
		err = sayStopped(ctx, current, self, members.Attempt(self))
	}
	if err == nil && knownToHalf(current) && current.archives.HasReceiptFor(current.stopped) && current.files.HandedOver() {
		edits := current.replica.Clock() // it may hold the only copy of anyone's
		err = current.replica.Membership().Declare(ctx, roster.Fact{
			Drained: self, Attempt: members.Attempt(self), Edits: edits.Append(nil), Successors: members.ChooseSuccessors(self, unexpiredPeers(current)),
		})
	}
	if err != nil {
		n.opts.Logger.Debug("cannot name this member's last edits yet", "error", err) // each round tries again
	}
}

func sayStopped(ctx context.Context, current *incarnation, self causal.MemberID, attempt uint64) error {
	r := current.replica
	err := r.Membership().Declare(ctx, roster.Fact{Stopped: self, Attempt: attempt})
	if origin := r.Origin(); err == nil {
		current.stopped = causal.Dot{Origin: origin, Counter: r.Clock()[origin]}
	}
	return err
}

// knownToHalf reports whether half of the staying members hold this one's word that it is leaving. A disk that takes this one's
// place must wait for them (R16), so it learns that too, and takes no write that the drain would leave out.
func knownToHalf(current *incarnation) bool {
	members := current.replica.Roster()
	staying := slices.DeleteFunc(unexpiredPeers(current), func(m roster.Member) bool { return members.Leaving(m.ID) })
	return current.stopped.Counter > 0 && 2*(current.gossip.Copies(current.stopped)-1) >= len(staying)
}

func unexpiredPeers(current *incarnation) (peers []roster.Member) {
	for _, p := range current.gossip.View().Peers {
		if !p.Expired {
			peers = append(peers, p.Member)
		}
	}
	return peers
}
