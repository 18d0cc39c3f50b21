package bulk

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
)

// lookups is how many scattered keys one chunk reads at a time.
const lookups = 16

// A fingerprint stands for a value, so that a lookup need not hold large ones.
type fingerprint [sha256.Size]byte

// holdings counts the copies of each value that keys have. Siblings may be equal.
type holdings map[string]map[fingerprint]int

func (h holdings) add(item client.Item) {
	h[item.Key] = map[fingerprint]int{}
	for _, s := range item.Siblings {
		h[item.Key][sha256.Sum256(s.Value)]++
	}
}

// take crosses off one copy of a line's value, and reports whether there was one.
func (h holdings) take(l line) bool {
	values := h[l.key]
	if len(values) == 0 {
		return false
	}
	f := sha256.Sum256(l.value)
	copies := values[f]
	if values[f]--; copies <= 1 {
		delete(values, f)
	}
	return copies > 0
}

func (h holdings) marks(key string) (marks []fingerprint) {
	for value := range h[key] {
		marks = append(marks, mark(key, fingerprint{}, value))
	}
	return marks
}

// A plan is what remains to be done for a chunk.
type plan struct {
	lacking   []line
	conflicts int64
	// waiting are lacking too, but their keys have the other values, which the chunk has not.
	waiting []line
	others  holdings
}

func (im *importer) plan(ctx context.Context, chunk []line) (plan, error) {
	held := holdings{}
	if err := lookUp(ctx, chunk, im.depot.ScanPage, im.depot.Get, held.add); err != nil {
		return plan{}, err
	}
	absent := map[string]bool{}
	for _, l := range chunk {
		absent[l.key] = len(held[l.key]) == 0
	}
	lacking := slices.DeleteFunc(slices.Clone(chunk), held.take)
	// What is left in held is not in the chunk.
	p, contested := plan{others: held}, map[string]bool{}
	for _, l := range lacking {
		other := len(held[l.key]) > 0
		if other && im.waiting != nil {
			p.waiting = append(p.waiting, l)
			continue
		} else if other {
			contested[l.key] = true
		}
		l.ifAbsent, absent[l.key] = im.opts.SkipExisting && absent[l.key], false // its siblings follow it
		p.lacking = append(p.lacking, l)
	}
	p.conflicts = int64(len(contested))
	return p, nil
}

// lookUp reads a chunk's keys, and perhaps others, and calls found with each in turn. Where they lie close together, as in an export,
// one page of a scan answers for nearly all of them.
func lookUp[T any](ctx context.Context, chunk []line,
	scan func(context.Context, client.Query) (client.PageOf[T], error), get func(context.Context, string) (T, error), found func(T),
) error {
	wanted := map[string]bool{}
	for _, l := range chunk {
		wanted[l.key] = true
	}
	keys := slices.Sorted(maps.Keys(wanted))
	page, err := scan(ctx, client.Query{After: keys[0], PageSize: len(keys)})
	if err != nil {
		return err
	}
	for _, item := range page.Items {
		found(item)
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for i, key := range keys {
		if scanned := i > 0 && (page.Next == "" || key <= page.Next); scanned {
			continue
		}
		group.Go(func() error {
			item, err := get(ctx, key)
			mu.Lock()
			defer mu.Unlock()
			found(item)
			return err
		})
	}
	return group.Wait()
}
