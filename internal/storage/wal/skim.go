package wal

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/prefetch"
)

// A Skipped entry is one that Cursor.Skim has passed over.
type Skipped struct {
	Position uint64
	Last     causal.Dot
}

// A Skim is what one call of Cursor.Skim has read. Its memory is used again by the next.
type Skim struct {
	// Entries and Skipped are each in the order of the log, and between them have consecutive positions.
	Entries []Entry
	Skipped []Skipped

	spent page
	plain []byte
}

// Skim is Next for a reader that has no use for the batches with some brief terms. It passes over most of those
// without touching their bytes, or unpacking them. It reads nothing past a position, and c must be in the window.
func (c *Cursor) Skim(s *Skim, needless causal.BriefTerms, until uint64) error {
	clear(s.Entries)
	s.Entries, s.Skipped = s.Entries[:0], s.Skipped[:0]
	p, inMemory := c.log.recentPage(c.position)
	if inMemory {
		s.spent, s.plain = page{}, nil
	} else if p = s.spent; !p.has(spot(c.position)) {
		var err error
		if p, err = c.window.readPage(c.position, s.spent); err != nil {
			s.spent = page{}
			return err
		}
		s.spent = p
	}
	for end := min(uint64(p.end()), until+1, c.position+readEntriesMax); c.position < end; c.position++ {
		i := int(spot(c.position) - p.first)
		if last, terms := p.skim(i); terms == needless && terms != (causal.BriefTerms{}) {
			s.Skipped = append(s.Skipped, Skipped{c.position, last})
		} else if e, ok := p.entry(i, &s.plain); ok {
			prefetch.All(e.Batch[:min(len(e.Batch), prefetchBytesMax)])
			s.Entries = append(s.Entries, e)
		} else {
			s.Entries = append(s.Entries, Entry{Position: c.position, Lost: true})
		}
	}
	return nil
}

// skim returns an entry's last dot and its brief terms, if those are known without unpacking it.
func (p *page) skim(i int) (causal.Dot, causal.BriefTerms) {
	if p.book == nil {
		return p.entries[i].Last(), p.entries[i].Terms
	} else if batch := p.packedEntry(i).batch; len(batch) > 0 {
		return p.book.Skim(batch[followsBytes:])
	}
	return causal.Dot{}, causal.BriefTerms{}
}
