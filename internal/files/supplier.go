package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
)

// A supplier gets one file's pieces from other sites, and checks each (F2). It stays with a site for as long as that has
// what is wanted, so two copies that are damaged in different places still make a whole. It must be closed.
type supplier struct {
	site  *Site
	ctx   context.Context
	label shelf.Label
	// members are asked in order. offerer, if it is not nil, is a call on which the file is on offer, and comes last.
	members   []causal.MemberID
	offerer   *session
	unhurried bool

	tree fileref.Tree // nil until it is known

	source int // among the members and the offerer
	dead   map[int]bool
	call   *session // to the source, or nil
	done   func()
	// The source is sending the pieces from next up to end.
	next, end int
}

// holders returns the other members that may have a file, the likeliest first.
func (s *Site) holders(rules keepers.Rules, key string, id fileref.ID, author causal.MemberID) (members []causal.MemberID) {
	rule := rules.For(key)
	ranked := rule.Ranked(id)
	likely := slices.Insert(ranked, min(rule.Copies, len(ranked)), author)
	for _, other := range rules { // a shorter prefix's keepers held it before this rule was made
		if other.Covers(key) {
			likely = slices.Concat(likely, other.Keepers(id), other.Former)
		}
	}
	for _, m := range likely {
		if m != s.Self && m != 0 && !slices.Contains(members, m) {
			members = append(members, m)
		}
	}
	return members
}

// read fills a buffer with one piece. It asks for those up to end as well, which later calls will want.
func (u *supplier) read(piece, end int, into []byte) error {
	sources, failure := len(u.members), errors.New("no other member is known to hold it")
	if u.offerer != nil {
		sources++
	}
	for range sources {
		if !u.dead[u.source] {
			if failure = u.readFromSource(piece, end, into); failure == nil {
				return nil
			}
		}
		if _, refused := failure.(refusal); refused {
			u.end = u.next
		} else if u.dead == nil {
			u.dead = map[int]bool{u.source: true}
		} else {
			u.dead[u.source] = true
		}
		u.close()
		u.source = (u.source + 1) % sources
	}
	if u.ctx.Err() != nil {
		return context.Cause(u.ctx)
	}
	return fmt.Errorf("%w: %v", ErrUnavailable, failure)
}

// errWrongBytes cannot come of damage to a disk, since the sender checks what it reads.
var errWrongBytes = errors.New("a member has sent bytes that are not the file's")

func (u *supplier) readFromSource(piece, end int, into []byte) error {
	if u.next < u.end && u.next != piece {
		u.close()
	}
	if u.next == u.end {
		if err := u.ask(piece, end); err != nil {
			return err
		}
	}
	if err := u.call.receivePaced(into); err != nil {
		return err
	} else if !u.label.HasPiece(u.tree, piece, into) {
		return errWrongBytes
	}
	u.site.received.Add(uint64(len(into)))
	u.next++
	return nil
}

func (u *supplier) ask(first, end int) error {
	if err := u.connect(); err != nil {
		return err
	}
	u.next, u.end = first, end
	g := get{Label: u.label, first: first, end: end, tree: u.tree == nil, unhurried: u.unhurried}
	if err := u.call.send(g.encode()); err != nil || !g.tree {
		return err
	}
	tree := make(fileref.Tree, u.label.TreeSize())
	if err := u.call.receivePaced(tree); err != nil {
		return err
	} else if !u.label.HasTree(tree) {
		return errWrongBytes
	}
	u.tree = tree
	return nil
}

var errOutOfReach = errors.New("a member is out of reach")

func (u *supplier) connect() (err error) {
	s := u.site
	if u.call != nil {
		return nil
	} else if u.source == len(u.members) {
		u.call, u.done = u.offerer, func() {}
		return nil
	}
	member := u.members[u.source]
	if background := u.unhurried || u.offerer != nil; !s.Ledger.Reaches(member) || background && s.sessions.shunned(member) != nil {
		return errOutOfReach
	}
	u.call, u.done, err = s.sessions.open(u.ctx, member)
	return err
}

// close hangs up on a source that is still sending, since nothing else can stop it.
func (u *supplier) close() {
	if u.call != nil {
		if u.next < u.end {
			u.call.hangUp()
		}
		u.done()
	}
	u.call, u.next, u.end = nil, 0, 0
}
