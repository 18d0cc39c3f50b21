package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
)

// A lost batch is entered whole or not at all. If one of its keys is listed, every other key at which it would show
// is held back and listed too, and so on through the other batches of those keys.
//
// Without a log, a batch is known by its origin and its stamp. Its dots are consecutive, so it is known whole unless one of
// its versions is next to a dot that no record has. Such an open batch may also have written any record that has
// forgotten some of its writes, or that damage has destroyed.

// findUnlogged sets r.unlogged.
func (r *run) findUnlogged() error {
	had := r.Replica.Cover()
	var logged []causal.Range
	for _, f := range r.folders {
		r.unlogged = r.unlogged.Union(beyond(had, f.clock)).Union(f.Beyond)
		if f.loose {
			r.unlogged = r.unlogged.Union(beyond(had, f.last))
		}
		runs := map[causal.Origin]int{} // where each origin's last range is in logged
		for b, err := range r.outlines(f, had) {
			if err != nil {
				return err
			}
			dots := causal.Range{Origin: b.First.Origin, After: b.First.Counter - 1, Through: b.Last().Counter}
			if i, has := runs[dots.Origin]; has && logged[i].Through == dots.After {
				logged[i].Through = dots.Through
			} else {
				runs[dots.Origin], logged = len(logged), append(logged, dots)
			}
		}
	}
	r.unlogged = r.unlogged.Without(causal.NewDotSet(logged...))
	return nil
}

// hasForgottenWrites reports whether an unlogged edit may have written the key, and have left no version.
// Of the versions that have gone, and of increments, a record keeps only each origin's last dot, or just a floor.
// A floor says nothing of unlogged edits if the record has no trace of one: whatever removes a version leaves one of its own.
// A sum that the replica has is no such trace, even if its dot is a conversion's or an edge's, which no clock covers.
func (k *record) hasForgottenWrites(mine *held) bool {
	traced := func(c *copyOf) bool {
		return slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return !mine.at.Covers(v.Dot) }) ||
			slices.ContainsFunc(c.Sums, func(sum causal.Count) bool { return !mine.at.Covers(sum.Dot) && !mine.Sums.Covers(sum) })
	}
	upTo := func(last causal.Dot) bool {
		return slices.ContainsFunc(k.unlogged, func(r causal.Range) bool { return r.Origin == last.Origin && r.After < last.Counter })
	}
	return len(k.unlogged) > 0 && slices.ContainsFunc(k.copies, func(c *copyOf) bool {
		return c.folder.hasTrimmed || c.Floor != 0 && traced(c) || within(c.folder.unreadable, k.key) ||
			slices.ContainsFunc(c.Gone, func(gone causal.Dropped) bool { return upTo(gone.Dot) }) ||
			slices.ContainsFunc(c.Sums, func(sum causal.Count) bool { return upTo(sum.Dot) })
	})
}

// damageMayHideWrites reports whether an unlogged batch may have written a key that its folder can no longer read.
func (r *run) damageMayHideWrites() bool {
	return slices.ContainsFunc(r.folders, func(f *folder) bool {
		return len(f.unreadable) > 0 && !slices.Equal(r.unlogged.Without(f.had), r.unlogged)
	})
}

// holdBack lists the keys that cannot be entered without showing part of a batch.
func (r *run) holdBack() error {
	if r.report.Written == 0 || r.report.Listed == 0 && !r.damageMayHideWrites() {
		return nil
	}
	tree, err := r.newScratchTree()
	if err != nil {
		return err
	}
	defer tree.tree.Close()
	g := &batchGraph{run: r, links: tree, reached: map[string]bool{}}
	for _, step := range []func() error{g.linkLogged, g.noteDots, g.linkUnlogged, g.search, g.markJobs} {
		if err := step(); err != nil {
			return err
		}
	}
	return r.eachJob(heldBack, func(k *record, mine *held) error {
		if g.forGood[k.key] {
			return k.withhold(mine)
		}
		return k.list(mine, whyEdgeBatched)
	})
}

// A batchGraph leads from each key in the queue to the lost batches that wrote it, and from each batch to the
// keys at which it would show. Any node that is not a key begins with a zero, as no client's key does.
type batchGraph struct {
	*run
	links *scratchTree // each entry's key is its two nodes, and its value the second
	// reached are the nodes that some listed key leads to. forGood are those that would be though no key awaited an edge.
	reached, forGood map[string]bool
}

// Three more nodes lead to the open batches, to the keys that have forgotten writes, and to the dots of the unlogged versions.
const openBatches, forgetfulKeys, knownDots = "\x00open", "\x00forgetful", "\x00known"

func linkKey(from, to string) []byte { return append(codec.AppendBytes(nil, from), to...) }

func (g *batchGraph) link(from, to string) error {
	return g.links.put(g.ctx, linkKey(from, to), []byte(to))
}

func (g *batchGraph) linkLogged() error {
	had := g.Replica.Cover()
	for _, f := range g.folders {
		for b, err := range g.outlines(f, causal.Cover{}) {
			if err == nil && len(b.Edits) > 1 && (!had.Covers(b.Last()) || g.suspects.Has(b.Last())) {
				err = g.linkBatch(b)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *batchGraph) linkBatch(b *causal.Batch) error {
	batch := string(b.Hash.Append(b.First.Append([]byte("\x00logged")))) // two lives may have used one dot
	for i, e := range b.Edits {
		value, err := g.queue.tree.Get([]byte(e.Key))
		if err != nil {
			return err
		} else if value == nil {
			continue
		}
		// A plain value that has been replaced would not show: its successor replaces all that it did.
		_, remains := parseJob(value).stamps[b.Dot(i)]
		if err = g.link(e.Key, batch); err == nil && (remains || e.Tombstone || document.IsKey(e.Key)) {
			err = g.link(batch, e.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *batchGraph) noteDots() error {
	return g.walkQueue(func(_ string, j job) (err error) {
		for dot := range j.stamps {
			if g.unlogged.Has(dot) && !g.suspects.Has(dot) {
				err = errors.Join(err, g.link(knownDots, dot.String()))
			}
		}
		return err
	})
}

func (g *batchGraph) linkUnlogged() error {
	return g.walkQueue(func(key string, j job) (err error) {
		if j.is(forgetful) {
			err = errors.Join(g.link(key, openBatches), g.link(forgetfulKeys, key), g.link(openBatches, forgetfulKeys))
		}
		for dot, stamp := range j.stamps {
			if g.unlogged.Has(dot) {
				batch := fmt.Sprint("\x00unlogged", dot.Origin, stamp)
				err = errors.Join(err, g.link(key, batch), g.link(batch, key), g.linkIfOpen(batch, dot))
			}
		}
		return err
	})
}

func (g *batchGraph) linkIfOpen(batch string, dot causal.Dot) error {
	for _, counter := range [...]uint64{dot.Counter - 1, dot.Counter + 1} {
		neighbour := causal.Dot{Origin: dot.Origin, Counter: counter}
		if !g.unlogged.Has(neighbour) {
			continue
		} else if known, err := g.links.tree.Get(linkKey(knownDots, neighbour.String())); known == nil {
			return errors.Join(err, g.link(openBatches, batch), g.link(batch, forgetfulKeys))
		}
	}
	return nil
}

// search follows the links from every key that is listed, or is destroyed.
func (g *batchGraph) search() error {
	if g.damageMayHideWrites() {
		if err := g.searchFrom(openBatches); err != nil {
			return err
		}
	}
	err := g.searchFromListed(awaitsEdge)
	g.forGood = maps.Clone(g.reached)
	return errors.Join(err, g.searchFromListed(0))
}

func (g *batchGraph) searchFromListed(except flags) error {
	return g.walkQueue(func(key string, j job) error {
		if !j.is(inDoubt|spared) || j.is(except|onlyUnproved) || g.reached[key] {
			return nil
		}
		return g.searchFrom(key)
	})
}

func (g *batchGraph) searchFrom(start string) (err error) {
	for pending := []string{start}; len(pending) > 0 && err == nil; {
		pending, err = g.follow(pending[0], pending[1:])
	}
	return err
}

// follow appends to pending the nodes that are first reached from one.
func (g *batchGraph) follow(from string, pending []string) ([]string, error) {
	links, prefix := g.links.tree.Walk(), codec.AppendBytes(nil, from)
	for links.Seek(prefix, nil); links.Valid() && bytes.HasPrefix(links.Key(), prefix); links.Next() {
		if to := string(links.Value()); !g.reached[to] {
			g.reached[to], pending = true, append(pending, to)
		}
	}
	return pending, errors.Join(links.Close(), g.pause())
}

// markJobs holds back each key that has been reached, and was to be entered.
func (g *batchGraph) markJobs() error {
	return g.walkQueue(func(key string, j job) error {
		if !j.is(differs) || j.is(inDoubt) || !g.reached[key] {
			return nil
		}
		if g.report.Written--; !j.is(spared | onlyUnproved) {
			g.report.Listed++
		}
		return g.enqueue(key, job{flags: heldBack, remnants: j.remnants})
	})
}
