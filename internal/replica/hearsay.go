package replica

import (
	"maps"
	"sync"

	"depotledger.example/depot/internal/causal"
)

// Hearsay is what peers have said of the forks in this member's origins, for edit recovery in a replica that can take nothing
// from them. An edit whose branch they have renamed would count twice, if a copy came under its old name (R15). The zero value is ready.
type Hearsay struct {
	mu    sync.Mutex
	forks causal.Forks
	heads map[causal.Origin]causal.Head // the last that was heard of each own origin
	// answers are to the batches that peers are asked about, since the logs alone cannot show their branch.
	answers map[causal.Head]causal.Finding
}

// Hear is told what a peer says as it meets this replica.
func (b *Branches) Hear(forks causal.Forks, heads []causal.Head) {
	h := b.r.opts.Hearsay
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heads == nil {
		h.heads = map[causal.Origin]causal.Head{}
	}
	for _, f := range forks.OfBranches() {
		if f.Origin.Member() == b.r.opts.Member {
			h.forks = h.forks.With(f)
		}
	}
	for _, head := range heads {
		if head.Origin.Member() == b.r.opts.Member {
			h.heads[head.Origin] = head
		}
	}
}

// Ask has a peer judge each batch that none has been able to.
func (b *Branches) Ask(judge func(Step) (causal.Finding, error)) error {
	h := b.r.opts.Hearsay
	if h == nil {
		return nil
	}
	h.mu.Lock()
	answers := maps.Clone(h.answers)
	h.mu.Unlock()
	for head, known := range answers {
		if known != causal.Unknown {
			continue
		} else if finding, err := judge(Step{Head: head}); err != nil {
			return err
		} else if finding != causal.Unknown {
			h.mu.Lock()
			h.answers[head] = finding
			h.mu.Unlock()
		}
	}
	return nil
}

// Questions counts the batches that peers have been, or are to be, asked about.
func (h *Hearsay) Questions() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.answers)
}

// answer returns what a peer has said of a batch. Until one has, each is asked as it meets this replica.
func (h *Hearsay) answer(batch causal.Head) causal.Finding {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.answers == nil {
		h.answers = map[causal.Head]causal.Finding{}
	}
	finding := h.answers[batch]
	h.answers[batch] = finding
	return finding
}

// A rumour is a fork, and whether the logs that were set aside are of the branch that it renames.
type rumour struct {
	causal.Fork
	head, kept     causal.Head // on that branch, and on the one that has kept its name, or zero
	common, parted bool        // what the logs' batches have shown
	// The logs' first batch after the fork begins at from, and ends at first.
	from    uint64
	first   causal.Head
	follows causal.Link
	// parent is the latest edit of that life which a batch replaces, as far as the renamed branch reaches, or zero.
	parent causal.Marked
	// unheld says that no peer has that batch, and that nothing shows it to go on from either branch.
	unheld bool
}

func (h *Hearsay) rumours() (all []rumour) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.forks {
		all = append(all, rumour{Fork: f, head: h.heads[f.As], kept: h.heads[f.Origin]})
	}
	return all
}

// compare takes in a batch, which shows the digests at its end and before its start.
func (r *rumour) compare(b causal.Batch) {
	first := b.Original(0)
	if r.Doubles(first) && (r.from == 0 || first.Counter < r.from) {
		r.from, r.first, r.follows = first.Counter, causal.Head{Dot: b.Original(len(b.Edits) - 1), Digest: causal.Digest(b.Hash)}, b.Follows
	}
	for _, m := range ownPast(b) {
		if r.Doubles(m.Dot) && r.parent.Counter < m.Counter && m.Counter <= r.head.Counter {
			r.parent = m
		}
	}
	for _, h := range []causal.Head{r.Witness, r.head} {
		finding, link, last := causal.Unknown, h.Digest.Link(), first.Counter+uint64(len(b.Edits))-1
		switch {
		case first.Origin != r.Origin || link == 0:
		case h.Counter == last:
			finding = link.Judge(b.Mark())
		case h.Counter+1 == first.Counter && b.Follows == link:
			finding = causal.Common
		case h.Counter+1 == first.Counter && b.Follows != 0 || first.Counter <= h.Counter && h.Counter < last:
			finding = causal.Parted
		}
		r.common, r.parted = r.common || finding == causal.Common, r.parted || finding == causal.Parted
	}
}

// inquire goes by what peers say of the first batch, if the logs have shown nothing. It comes to the name that a recovery
// on the disk would, with those peers' edits at hand, since that must recognise the copies. It needs the hashes of format 2.
func (r *rumour) inquire(h *Hearsay) {
	switch {
	case r.common || r.parted || !r.first.Digest.IsHash():
	case r.head.Counter == 0 || r.first.Counter <= r.head.Counter:
		finding := h.answer(causal.Head{Dot: r.Dot(r.first.Dot), Digest: r.first.Digest})
		r.common, r.parted = finding == causal.Common, finding == causal.Parted
	case r.parent.Counter > 0 && h.answer(r.parentHead()) != causal.Parted:
		r.common = h.answer(r.parentHead()) == causal.Common
	case r.kept.Counter == 0 || r.first.Counter <= r.kept.Counter:
		finding := h.answer(r.first)
		r.parted, r.unheld = finding == causal.Common, finding == causal.Parted
	default: // it ends beyond both branches
		r.unheld = r.from != r.kept.Counter+1 || r.follows != r.kept.Digest.Link()
		r.parted = !r.unheld
	}
}

// parentHead is where the renamed branch has the parent, if that ends its batch.
func (r *rumour) parentHead() causal.Head {
	return causal.Head{Dot: r.Dot(r.parent.Dot), Digest: causal.Digest(r.parent.Mark)}
}

// Heed compares the batches with Options.Hearsay. It comes before any is placed.
func (s *Salvage) Heed() error {
	if s.rumours = s.r.opts.Hearsay.rumours(); len(s.rumours) == 0 {
		return nil
	}
	err := s.batches(func(b causal.Batch) error {
		for i := range s.rumours {
			s.rumours[i].compare(b)
		}
		return nil
	})
	for i := range s.rumours {
		s.rumours[i].inquire(s.r.opts.Hearsay)
	}
	return err
}

// followRumours notes the name that peers have given to the branch of an edit. It reports whether that is known, or known to be none.
func (s *Salvage) followRumours(made causal.Dot) (known bool) {
	known, unheld := true, uint64(0)
	for _, r := range s.rumours {
		if r.Doubles(made) && r.common && !r.parted {
			s.follow(r.Fork)
			return true
		} else if r.Doubles(made) && r.unheld {
			unheld = r.from
		} else if r.Doubles(made) {
			known = known && r.parted && !r.common
		}
	}
	if known && unheld > 0 {
		s.follow(causal.Fork{Origin: made.Origin, Common: unheld - 1, As: made.Origin.Twins()[0]})
	}
	return known
}
