package store

import (
	"context"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
)

// Heads returns where the store stands in some origins, all at one moment. It leaves out those that it has none of.
func (s *Store) Heads(of causal.Clock) []causal.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heads.drain()
	heads := make([]causal.Head, 0, len(of))
	for o := range of {
		if n := s.progress.Clock[o]; n > 0 {
			heads = append(heads, causal.Head{Dot: causal.Dot{Origin: o, Counter: n}, Digest: s.progress.Branches.Digests[o]})
		}
	}
	return heads
}

// Forks returns that part of the progress.
func (s *Store) Forks() causal.Forks {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress.Branches.Forks
}

// renamedHole returns a hole whose clocks mean the same edits after a rename. With twice, some of those
// have come under the new name too. The rename keeps only that version, which the hole may have lost.
func renamedHole(stored lsm.Hole, f causal.Fork, twice bool) lsm.Hole {
	unharmed := func(c causal.Clock) {
		if f.Rename(c); twice {
			delete(c, f.As)
		}
	}
	for _, h := range (Holes{stored}).Records() {
		unharmed(h.Exact)
		if f.Rename(h.Missed); len(stored.Note) > 0 {
			stored.Note = h.note()
		}
		if h.hasSent() { // which has the old names
			h.Survey.ID = 0
		}
		if h.Survey != nil {
			f.Rename(h.Survey.Lost)
			unharmed(h.Survey.Before)
			stored.Annotation = h.annotation()
		}
	}
	return stored
}

// Rename links in a table that renames a branch in the records, and renames it in the progress,
// in one durable step (R15). The table may also have new versions, up to the dot made. No batch may be committed meanwhile.
func (s *Store) Rename(ctx context.Context, table string, f causal.Fork, made causal.Dot) error {
	retired, last, err := s.retired.recall(f)
	if err != nil {
		return err
	}
	scratch := strings.TrimSuffix(table, disk.TableSuffix)
	trailsTable := scratch + "-trails" + disk.TableSuffix
	if err := s.Flush(ctx); err != nil {
		return err
	} else if trails, err := s.Trails.renamed(f); err != nil {
		return err
	} else if err := s.Trails.stage(trailsTable, trails); err != nil {
		return err
	}
	if removals, err := s.Pending().renamed(f); err != nil {
		return err
	} else if err := s.mirrored.stage(scratch, inOrder(append(removals, retired.entries()...))); err != nil {
		return err
	}
	end, _ := s.Trails.Reaching(last)
	ended, err := s.retired.Last(f.As)
	if err != nil {
		return err
	}
	twice := ended+s.Progress().Clock[f.As] > 0 || s.Copies().Carry(f.As) || f.Carries()
	link := func(metadata []byte) error {
		s.renaming = causal.Forks{f}
		defer func() { s.renaming = nil }()
		return lsm.Rewrite(s.tree, slices.Concat([]string{table}, Sides(scratch), []string{trailsTable}), metadata, func(h lsm.Hole) lsm.Hole { return renamedHole(h, f, twice) })
	}
	return s.ingest(ctx, link, retired, func(p *Progress) {
		if last.Counter > 0 {
			p.unsweep(causal.Head{Dot: last, Digest: end.Digest})
		}
		digests := p.Branches.Digests
		if p.Clock[f.Origin] > p.Clock[f.As] {
			digests[f.As] = digests[f.Origin]
		}
		digests[f.Origin], p.Branches.Forks, p.Renamed = f.Shared, p.Branches.Forks.With(f), p.Position
		f.Rename(p.Clock)
		if made.Counter > 0 {
			p.Clock.Raise(made)
		}
		f.Rename(p.Watermark)
		f.Rename(p.Retiring)
		p.Copies = f.Copies(p.Copies)
	})
}
