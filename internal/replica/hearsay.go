package replica

import (
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
)

// Hearsay is what peers have said of the forks in this member's origins, for edit recovery in a replica that can take nothing
// from them. An edit whose branch they have renamed would count twice, if a copy came under its old name (R15). The zero value is ready.
type Hearsay struct {
	mu    sync.Mutex
	forks causal.Forks
	heads map[causal.Origin]causal.Head // the last that was heard of each renamed branch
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
	for _, f := range forks {
		if f.Origin.Member() != b.r.opts.Member {
			continue
		}
		h.forks = h.forks.With(f)
		if i := slices.IndexFunc(heads, func(head causal.Head) bool { return head.Origin == f.As && head.Counter > f.Common }); i >= 0 {
			h.heads[f.As] = heads[i]
		}
	}
}

// A rumour is a fork, and whether the logs that were set aside are of the branch that it renames.
type rumour struct {
	causal.Fork
	head           causal.Head // on that branch, or zero
	common, parted bool        // what the logs' batches have shown
}

func (h *Hearsay) rumours() (all []rumour) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.forks {
		all = append(all, rumour{Fork: f, head: h.heads[f.As]})
	}
	return all
}

// compare takes in a batch, which shows the digests at its end and before its start.
func (r *rumour) compare(b causal.Batch) {
	first := b.Original(0)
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

// Heed compares the batches with Options.Hearsay. It comes before any is placed.
func (s *Salvage) Heed() error {
	if s.rumours = s.r.opts.Hearsay.rumours(); len(s.rumours) == 0 {
		return nil
	}
	return s.batches(func(b causal.Batch) error {
		for i := range s.rumours {
			s.rumours[i].compare(b)
		}
		return nil
	})
}

// followRumours notes the name that peers have given to the branch of an edit. It reports whether that is known, or known to be none.
func (s *Salvage) followRumours(made causal.Dot) (known bool) {
	known = true
	for _, r := range s.rumours {
		if r.Doubles(made) && r.common && !r.parted {
			s.follow(r.Fork)
			return true
		}
		known = known && (!r.Doubles(made) || r.parted && !r.common)
	}
	return known
}
