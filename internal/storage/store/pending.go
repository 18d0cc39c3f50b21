package store

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
)

// Each pending removal is an entry of its own, named by a hash of what it says. So it is written without a read, and a second copy
// changes nothing. It is in two tables: whole by its key, for transfers, and without its cut by its dot, for the version's arrival.

// A Waiting is a pending removal without its cut, which may be large.
type Waiting struct {
	Key string
	causal.Marked
	hash [hashBytes]byte
}

const hashBytes = 16

// WaitingOf returns the name under which a pending removal is stored.
func WaitingOf(p causal.Pending) Waiting {
	hash := sha256.Sum256(p.Append(nil))
	return Waiting{p.Key, causal.Marked{Dot: p.Dot, Mark: p.Mark}, [hashBytes]byte(hash[:])}
}

// byDot ends with the mark, if that is a hash. One of format 1 begins the entry's value.
func (w Waiting) byDot() []byte {
	key := append(dotKey(tablePendingDots, w.Dot), w.hash[:]...)
	if w.Mark.IsHash() {
		return w.Mark.Append(key)
	}
	return key
}

// parseWaiting reads an entry of the table by dots.
func parseWaiting(key, value []byte) Waiting {
	const dotKeyBytes = 17
	k, v := codec.NewReader(key[dotKeyBytes:]), codec.NewReader(value)
	w := Waiting{Marked: causal.Marked{Dot: parseDotKey(key)}, hash: [hashBytes]byte(k.Take(hashBytes))}
	if k.More() {
		w.Mark = causal.ReadMark(k, true)
	} else {
		w.Mark = causal.ReadMark(v, false)
	}
	w.Key = string(v.Rest())
	return w
}

func (w Waiting) byKey() []byte {
	return append(append(pendingBound(w.Key), 0, 0), w.byDot()[1:]...)
}

// Place returns w's position among the pending removals in the order of their keys.
func (w Waiting) Place() string { return string(w.byKey()) }

// pendingBound returns what follows the entries of all earlier keys. A key is escaped, so that two zeros can end it.
func pendingBound(key string) []byte {
	return append([]byte{tablePending}, strings.ReplaceAll(key, "\x00", "\x00\x01")...)
}

func pendingEntries(p causal.Pending, set func(key, value []byte)) Waiting {
	w := WaitingOf(p)
	var value []byte
	if !w.Mark.IsHash() {
		value = w.Mark.Append(nil)
	}
	set(w.byDot(), append(value, w.Key...))
	set(w.byKey(), codec.AppendList(nil, []causal.Pending{p}, causal.Pending.Append))
	return w
}

// Pend notes a pending removal.
func (b *Batch) Pend(p causal.Pending) Waiting { return pendingEntries(p, b.set) }

// Unpend undoes Pend.
func (b *Batch) Unpend(w Waiting) {
	b.delete(w.byDot())
	b.delete(w.byKey())
}

// A PendingTable reads the pending removals.
type PendingTable struct {
	s    *Store
	walk func() *lsm.Walk
}

// Pending returns the table of pending removals.
func (s *Store) Pending() PendingTable { return PendingTable{s, s.tree.Walk} }

// Pending returns the table of pending removals, which may leave out those of the edits that Ignore was told of.
func (w *Records) Pending() PendingTable {
	if w.recent == nil {
		return w.store.Pending()
	}
	return PendingTable{w.store, func() *lsm.Walk { return w.store.tree.WalkSince(w.since) }}
}

// Each visits those that follow after, in the order of their dots, until visit returns false.
// If after has only a dot, they begin with that dot's.
func (t PendingTable) Each(after Waiting, visit func(Waiting) bool) error {
	return t.s.mirrored.between(t.walk, append(after.byDot(), 0), []byte{tablePendingDots + 1}, func(key, value []byte) bool {
		return visit(parseWaiting(key, value))
	})
}

// Cut returns what w takes from its version. It is not found if both copies have been lost, and all the records are then a hole.
func (t PendingTable) Cut(w Waiting) (_ causal.Cut, found bool, err error) {
	value, err := t.s.mirrored.get(w.byKey())
	for _, p := range causal.ReadPendings(codec.NewReader(value)) {
		return p.Cut, true, nil
	}
	return "", false, err
}

// Page returns those of a range of keys that follow a Place, or the empty string. It ends after about bytesMax, and reports whether there are more.
func (t PendingTable) Page(keys Range, after string, bytesMax int) (page []causal.Pending, more bool, err error) {
	to := []byte{tablePending + 1}
	if keys.To != "" {
		to = pendingBound(keys.To)
	}
	err = t.s.mirrored.between(t.walk, later(pendingBound(keys.From), []byte(after+"\x00")), to, func(_, value []byte) bool {
		if more = bytesMax <= 0; !more {
			page, bytesMax = append(page, causal.ReadPendings(codec.NewReader(value))...), bytesMax-len(value)
		}
		return !more
	})
	return page, more, err
}

// Stage writes pending removals to a table for each side, for Ingest, at Sides(path).
func (t PendingTable) Stage(path string, removals []causal.Pending) error {
	var entries []sstable.Entry
	for _, p := range removals {
		pendingEntries(p, func(key, value []byte) { entries = append(entries, sstable.Entry{Key: key, Value: value}) })
	}
	return t.s.mirrored.stage(path, inOrder(entries))
}

func inOrder(entries []sstable.Entry) []sstable.Entry {
	slices.SortFunc(entries, func(a, b sstable.Entry) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(entries, func(a, b sstable.Entry) bool { return bytes.Equal(a.Key, b.Key) })
}
