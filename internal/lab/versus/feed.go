package versus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
)

// A feed records what one node's change feed showed. It is matched with the edits
// only after the load, which keeps the generator cheap meanwhile.
type feed struct {
	mu        sync.Mutex
	sightings []sighting
	ended     error
}

type sighting struct {
	ref
	at time.Time
}

// feeds are every node's.
type feeds struct {
	each  []*feed
	close func()
}

// openFeeds returns once all are open. They must be closed, even after an error.
func openFeeds(ctx context.Context, nodes []Node) (feeds, error) {
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	all := feeds{close: func() { cancel(); following.Wait() }}
	for i, node := range nodes {
		f, settled := &feed{}, make(chan struct{})
		opened := sync.OnceFunc(func() { close(settled) })
		following.Go(func() {
			defer opened()
			err := node.watch(ctx, opened, f.saw)
			f.mu.Lock()
			defer f.mu.Unlock()
			f.ended = fmt.Errorf("the feed of node %d ended: %w", i, err)
		})
		<-settled
		if _, err := f.take(); err != nil {
			return all, err
		}
		all.each = append(all.each, f)
	}
	return all, nil
}

func (f *feed) saw(key, version string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sightings = append(f.sightings, sighting{ref{key, version}, time.Now()})
}

// take returns what has been seen since it was last called.
func (f *feed) take() (sightings []sighting, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	sightings, f.sightings = f.sightings, nil
	return sightings, f.ended
}

// everywhere waits until every feed has shown every edit, and returns when the last one did.
func (all feeds) everywhere(ctx context.Context, line lineage, start time.Time, patience time.Duration) ([]time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	latest := make([]time.Duration, len(line.edits))
	for i, f := range all.each {
		shown := line.newCover()
		for {
			sightings, err := f.take()
			for _, s := range sightings {
				shown.add(s.ref, s.at.Sub(start))
			}
			if shown.left == 0 {
				break
			} else if err != nil {
				return nil, err
			} else if load.Sleep(ctx, pollInterval) != nil {
				return nil, fmt.Errorf("node %d never showed %d edits", i, shown.left)
			}
		}
		for j, at := range shown.at {
			latest[j] = max(latest[j], at)
		}
	}
	return latest, nil
}

// A lineage is a load's edits, by the version that each made.
type lineage struct {
	edits []*edit
	index map[ref]int
}

func newLineage(edits []*edit) lineage {
	l := lineage{edits, map[ref]int{}}
	for i, e := range edits {
		l.index[e.made] = i
	}
	return l
}

// A cover is when each edit, or one that replaced it at any remove, was first seen.
type cover struct {
	lineage
	at   []time.Duration
	left int // edits not yet seen
}

func (l lineage) newCover() *cover {
	return &cover{l, slices.Repeat([]time.Duration{report.Never}, len(l.edits)), len(l.edits)}
}

func (c *cover) add(r ref, at time.Duration) {
	if i, ours := c.index[r]; ours && c.at[i] == report.Never {
		c.at[i], c.left = at, c.left-1
		for _, s := range c.edits[i].replaced {
			c.add(ref{r.key, s.version}, at)
		}
	}
}
