package bulk

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"depotledger.example/depot/client"
)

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
	// found are there already, and deleted were once.
	found, deleted []line
	// waiting are lacking too, but their keys have some values already, which are the others.
	waiting []line
	others  holdings
}

// plan looks up a chunk. If it has been planned before, those of its values that the replica has may be this run's own.
func (im *importer) plan(ctx context.Context, chunk []line, again bool) (plan, error) {
	held := holdings{}
	if err := im.lookUpValues(ctx, chunk, held.add); err != nil {
		return plan{}, err
	}
	absent, others := map[string]bool{}, holdings{}
	for key, values := range held {
		others[key] = maps.Clone(values)
	}
	for _, l := range chunk {
		absent[l.key] = len(held[l.key]) == 0
	}
	p, contested := plan{others: others}, map[string]bool{}
	chunk, p.deleted = splitDeleted(chunk, func(key string) bool { return absent[key] })
	var lacking []line
	for _, l := range chunk {
		if held.take(l) {
			p.found = append(p.found, l)
		} else {
			lacking = append(lacking, l)
		}
	}
	// What is left in held is not in the chunk.
	for _, l := range lacking {
		other := len(held[l.key]) > 0
		if (other || !again && len(others[l.key]) > 0) && im.waiting != nil {
			p.waiting = append(p.waiting, l)
			continue
		} else if other {
			contested[l.key] = true
		}
		l.makesKey = absent[l.key]
		l.ifAbsent, absent[l.key] = im.opts.SkipExisting && absent[l.key], false // its siblings follow it
		p.lacking = append(p.lacking, l)
	}
	p.conflicts = int64(len(contested))
	return p, nil
}

func (im *importer) lookUpValues(ctx context.Context, chunk []line, found func(client.Item)) error {
	return lookUp(keysOf(chunk), found, func(keys []string) ([]client.Item, error) {
		records, err := im.read(ctx, client.Keys{Values: keys})
		return records.Values, err
	})
}

func (im *importer) lookUpDocuments(ctx context.Context, chunk []line, found func(client.Document)) error {
	return lookUp(keysOf(chunk), found, func(keys []string) ([]client.Document, error) {
		records, err := im.read(ctx, client.Keys{Docs: keys})
		if slices.ContainsFunc(records.Docs, client.Document.Exists) {
			im.docFound.Store(true)
		} else {
			im.docsMissing.Add(int64(len(records.Docs)))
		}
		return records.Docs, err
	})
}

func keysOf(chunk []line) (keys []string) {
	for _, l := range chunk {
		keys = append(keys, l.key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// lookUp calls found with each key's record. It halves a read that is too large.
func lookUp[T any](keys []string, found func(T), read func([]string) ([]T, error)) error {
	records, err := read(keys)
	if half := len(keys) / 2; half > 0 && errors.Is(err, client.ErrTooLarge) {
		if err := lookUp(keys[:half], found, read); err != nil {
			return err
		}
		return lookUp(keys[half:], found, read)
	}
	for _, record := range records {
		found(record)
	}
	return err
}
