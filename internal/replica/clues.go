package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// Clues say which life an origin's logged batches are of, where the replica has none under their own dots to compare them with.
// Each batch names the one before it and its edits' parents, with their hashes, and a running sum names the one that it goes on from.
type clues struct {
	renamed causal.Fork // whose branch they go on from, or zero
	kept    bool        // they go on from the branch that has kept its name
	parted  bool        // they do not go on from what has the origin's name here
	// twins has those that hold some of their dots: true if nothing there is known to be another life's.
	twins map[causal.Origin]bool
	// shared has those that are known to hold one of their batches.
	shared map[causal.Origin]bool
	// counted has, for each twin, their last increment of a running sum that it already goes on with.
	counted map[causal.Origin]increment
}

type increment struct {
	key     string
	counter uint64
}

var errNoClues = errors.New("the clues have yet to be gathered")

// gatherClues goes through all the batches, since one clue speaks for every batch after the fork.
func (s *Salvage) gatherClues(ctx context.Context) error {
	s.clues = map[causal.Origin]clues{}
	return s.batches(func(b causal.Batch) error {
		if b.Hash == 0 {
			return nil
		}
		c := s.clues[b.Original(0).Origin]
		if c.twins == nil {
			c.twins, c.shared, c.counted = map[causal.Origin]bool{}, map[causal.Origin]bool{}, map[causal.Origin]increment{}
		}
		s.findCounted(c, b)
		c.parted = c.parted || s.overtaken(b)
		if err := s.r.lock.Lock(ctx); err != nil {
			return err
		}
		defer s.r.lock.Unlock()
		for _, m := range ownPast(b) {
			s.weigh(&c, m)
		}
		s.clues[b.Original(0).Origin] = c
		return nil
	})
}

// ownPast returns the edits of its origin that a batch is known to be or to follow.
func ownPast(b causal.Batch) []causal.Marked {
	made := b.Original(0)
	past := []causal.Marked{{Dot: made, Mark: b.Mark()}}
	if made.Counter > 1 {
		past = append(past, causal.Marked{Dot: causal.Dot{Origin: made.Origin, Counter: made.Counter - 1}, Mark: causal.Mark(b.Follows)})
	}
	for _, e := range b.Edits {
		past = append(append(past, document.Anchors(e.Sums, made.Origin)...), ownParents(e, made.Origin)...)
	}
	return past
}

// ownParents returns the versions that an edit replaces, and that its origin had made in the same life.
func ownParents(e causal.Edit, origin causal.Origin) (parents []causal.Marked) {
	for _, p := range e.Replaces {
		if p.Dot.Origin == origin && !p.Unseen && !p.Inherited {
			parents = append(parents, causal.Marked{Dot: p.Dot, Mark: p.Mark})
		}
	}
	return parents
}

// weigh takes in one of those. It needs the write lock.
func (s *Salvage) weigh(c *clues, m causal.Marked) {
	for _, f := range s.r.branches.forks {
		if f = f.Branch(); f.Origin != f.As && f.Doubles(m.Dot) && s.r.marks.found(f.Dot(m.Dot), m.Mark) == causal.Common {
			c.renamed = f
		}
	}
	for _, twin := range m.Origin.Twins() {
		if d := (causal.Dot{Origin: twin, Counter: m.Counter}); s.r.history.Covers(d) {
			own, known := c.twins[twin]
			finding := s.r.marks.judge(d, m.Mark)
			c.twins[twin], c.shared[twin] = (own || !known) && finding != causal.Parted, c.shared[twin] || finding == causal.Common
		}
	}
	finding := s.r.marks.found(m.Dot, m.Mark)
	c.parted = c.parted || finding == causal.Parted
	c.kept = c.kept || finding == causal.Common && s.r.branches.forks.Doubles(m.Dot)
}

// overtaken reports whether another life has gone on with a running sum of b's.
func (s *Salvage) overtaken(b causal.Batch) (found bool) {
	had := s.r.origins.committed()
	for i, e := range b.Edits {
		made := b.Original(i)
		mayBe := func(from causal.Dot) bool { return from.Counter < had.Last(made.Origin) }
		if found || had.Covers(made) || !slices.ContainsFunc(document.GoesOnFrom(e.Sums, made.Origin), mayBe) {
			continue
		}
		s.inspect(e.Key, func(doc *document.Document) { found = doc.Overtaken(e.Sums, made) })
	}
	return found
}

// findCounted notes the twins that already go on with a running sum of b's. That matters only once all are taken.
func (s *Salvage) findCounted(c clues, b causal.Batch) {
	origin := b.Original(0).Origin
	twins, copies := origin.Twins(), s.r.store.Copies()
	free := slices.ContainsFunc(twins[:], func(twin causal.Origin) bool { return !copies.Carry(twin) })
	for i, e := range b.Edits {
		if free || len(e.Sums) == 0 {
			continue
		}
		s.inspect(e.Key, func(doc *document.Document) {
			for _, twin := range twins {
				if doc.Continues(e.Sums, origin, twin) {
					c.counted[twin] = increment{e.Key, b.Original(i).Counter}
				}
			}
		})
	}
}

// crowded refuses a dot under a twin that is another life's, if the two go on to add to one counter. Their sums would be one series.
func (c clues) crowded(d causal.Dot) error {
	last := c.counted[d.Origin]
	if c.twins[d.Origin] || c.shared[d.Origin] || last.counter < d.Counter {
		return nil
	}
	return fmt.Errorf("too many lives of this machine have added to a counter in %q; start once with --accept-stale-data to put this one's edits back, and then correct it", strings.TrimPrefix(last.key, document.Prefix))
}

// followClues chooses a name for a batch that the replica lacks, and returns the finding that stands for it. If its origin has forked and
// nothing shows its branch, that is the twin's. The twin's increments count by themselves, so that is right for either branch.
func (s *Salvage) followClues(b causal.Batch, finding causal.Finding) causal.Finding {
	made := b.Original(0)
	switch c := s.clues[made.Origin]; {
	case s.r.marks.underATwin(causal.Marked{Dot: made, Mark: b.Mark()}): // a meeting renames those, if need be
	case c.renamed.Doubles(made) && s.r.marks.found(c.renamed.Dot(made), b.Mark()) != causal.Parted:
		s.follow(c.renamed)
	case s.r.history.Covers(made):
	case c.parted, !c.kept && len(s.rumours) == 0 && s.r.branches.forks.Doubles(made):
		return causal.Parted
	}
	return finding
}

// lost reports whether nobody has an edit of the logs' life, which a batch under the twin's name goes on from. It needs the write lock.
func (s *Salvage) lost(b causal.Batch, d causal.Dot) bool {
	if len(s.rumours) > 0 {
		return !slices.ContainsFunc(s.rumours, func(r rumour) bool {
			return r.Origin == d.Origin && d.Counter <= max(r.Common, r.head.Counter, r.kept.Counter)
		})
	}
	if !s.r.history.Covers(d) {
		return s.r.history.Last(d.Origin) > 0
	}
	return slices.ContainsFunc(ownPast(b), func(m causal.Marked) bool { return m.Dot == d && s.r.marks.found(d, m.Mark) == causal.Parted })
}

// anchor is given every batch, before it is loosened. In one that will be a copy, each edit that goes on with a running sum is made to name
// its own parents, and the last batch before it that the replica has as an original. Those may be all that ties it to its branch. It needs the write lock.
func (s *Salvage) anchor(b Salvaged, made causal.Dot) {
	if s.r.history.Delivered(s.last.Dot) && s.r.marks.found(s.last.Dot, s.last.Mark) == causal.Common {
		s.held[s.last.Origin] = s.last
	}
	s.last = causal.Marked{Dot: made, Mark: b.Mark()}
	if b.Had || !b.Renamed && s.r.history.Readiness(b.Batch) != causal.Early {
		return
	}
	for i, e := range b.Edits {
		for _, m := range append(ownParents(e, made.Origin), s.held[made.Origin]) {
			if len(e.Sums) > 0 && m.Mark.IsHash() && m.Counter < made.Counter {
				b.Edits[i].Sums = document.WithAnchor(b.Edits[i].Sums, m)
			}
		}
	}
}

// addFloors makes a batch that goes on from a missing sum say how far the replica has that series.
func (s *Salvage) addFloors(b Salvaged) {
	had := s.r.origins.committed()
	missing := func(from causal.Dot) bool { return !had.Covers(from) }
	for i, e := range b.Edits {
		if b.Had || b.Renamed || b.Hash == 0 || !slices.ContainsFunc(document.GoesOnFrom(e.Sums, b.Original(0).Origin), missing) {
			continue
		}
		s.inspect(e.Key, func(doc *document.Document) { b.Edits[i].Sums = doc.WithFloors(e.Sums, b.Original(0).Origin) })
	}
}

// inspect visits a document, unless its record cannot be read. That must not hold an edit back.
func (s *Salvage) inspect(key string, visit func(*document.Document)) {
	if record, err := s.r.store.Read(key); err == nil {
		defer record.Close()
		_ = s.r.documents.merge(s.r.ctx, Op{Key: key}, record, visit)
	}
}
