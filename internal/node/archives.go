package node

import (
	"context"
	"fmt"
	"time"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/replica"
)

// An archiveHost is an incarnation as package archive needs it.
type archiveHost struct {
	peercall.Network
	n  *Node
	in *incarnation
}

func (h archiveHost) Reaches(member causal.MemberID) bool { return h.in.gossip.Reaches(member) }

func (h archiveHost) CanRead() error {
	if h.n.incarnation.Load() != h.in { // it is still being opened
		return ErrSyncing
	}
	return h.n.mayServe(h.in)
}

func (h archiveHost) Cluster() string { return h.n.opts.Identity.Cluster() }

func (h archiveHost) Behind() bool {
	_, behind := h.in.gossip.Behind()
	return behind
}

func (h archiveHost) Now() time.Time {
	now, _ := h.in.gossip.Now()
	return now
}

// Awaited allows for the time that it takes to notice an absence.
func (h archiveHost) Awaited(before time.Time) (awaited []causal.MemberID) {
	peers := h.in.gossip.View().Peers
	noticed := before.Add(h.in.gossip.CutNotice() + 2*conditionRounds*h.n.opts.GossipInterval)
	noticed = time.Now().Add(noticed.Sub(h.Now()))
	left := map[string]bool{}
	for _, absence := range h.n.absences.observe(time.Now(), peers) {
		left[absence.Name] = absence.Since.Before(noticed)
	}
	for _, p := range peers {
		if left[p.Name] || p.Hops > 0 && (p.Uncounted || p.Stranded) {
			awaited = append(awaited, p.ID)
		}
	}
	return awaited
}

func archiveFacts(current *incarnation) health.Archive {
	if status, isArchive := current.archives.Status(); isArchive {
		return health.Archive{Stalled: status.Problem, GapEdits: status.GapEdits}
	}
	return health.Archive{Left: current.archives.Left()}
}

// Archives returns what asks the archives, if this member may answer a client whose last answer came at some moment.
func (n *Node) Archives(after replica.Session) (*archive.Service, error) {
	_, err := admitRead(n, after)
	return n.incarnation.Load().archives, err
}

// DeclareArchives makes some members the cluster's archives, in place of any others.
func (n *Node) DeclareArchives(
	ctx context.Context, after replica.Session, names []string, prefixes keyset.Set, keep time.Duration, author string,
) (replica.Session, error) {
	if err := n.Format().Require("archives"); err != nil {
		return replica.Session{}, err
	}
	d, members := archive.Declaration{Prefixes: prefixes, Keep: keep}, n.roster()
	for _, name := range names {
		m, known := members.Named(name)
		if !known || members.Removed(m.ID) {
			return replica.Session{}, fmt.Errorf("%s: %w", name, ErrNoSuchMember)
		}
		d.Members = append(d.Members, m.ID)
	}
	change, err := d.Change(author)
	if err != nil {
		return replica.Session{}, err
	}
	return n.Declare(ctx, after, change)
}
