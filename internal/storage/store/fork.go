package store

import (
	"context"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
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
	if err := s.mirrored.stage(scratch, retired.entries()); err != nil {
		return err
	}
	end, _ := s.Trails.Reaching(last)
	return s.ingest(ctx, slices.Concat([]string{table}, Sides(scratch), []string{trailsTable}), nil, retired, func(p *Progress) {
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
		if f.SparesCopies() {
			return
		}
		p.Copies = slices.Clone(p.Copies)
		for i := range p.Copies {
			p.Copies[i].Of = f.Dot(p.Copies[i].Of)
		}
	})
}
