// Package remaking says which remakings of edges' writes are needless: those whose first making a replica has had,
// and all but the lowest of several. Two kinds of reserved record show that, however long ago the first was deleted and trimmed:
//
//   - A stream's receipt is permanent, and says how many of its operations have a first making.
//   - A remaking's note lists its keys. It follows their edits in its batch, which gives their dots.
//
// Both are written in the batch of the making, so replicas with equal clocks find the same remakings needless.
package remaking

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// The keys of receipts and of notes.
const (
	ReceiptPrefix = roster.EdgePrefix + "receipt/"
	NotePrefix    = roster.EdgePrefix + "remade/"
)

// ReceiptKey returns that of a stream's receipt.
func ReceiptKey(stream causal.Origin) string {
	return fmt.Sprintf("%s%016x", ReceiptPrefix, uint64(stream))
}

// NoteKey returns that of an operation's notes. Each of its remakings leaves a sibling there.
func NoteKey(label causal.Dot) string {
	return fmt.Sprintf("%s%016x/%016x", NotePrefix, uint64(label.Origin), label.Counter)
}

// LabelOf undoes NoteKey.
func LabelOf(noteKey string) (label causal.Dot) {
	_, _ = fmt.Sscanf(noteKey[len(NotePrefix):], "%x/%x", (*uint64)(&label.Origin), &label.Counter) // NoteKey wrote it
	return label
}

// Makings is the part of a receipt that says how its stream's operations were made.
type Makings struct {
	// Firsts is the number up to which every operation has its first making. Remade says that some has a remaking, as all later ones then do.
	Firsts uint64 `json:"firsts,omitempty"`
	Remade bool   `json:"remade,omitempty"`
	// Rivals says that some may have several remakings.
	Rivals bool `json:"rivals,omitempty"`
	// Void is the last number that some member has passed without making it: the operation was skipped, or set aside.
	Void uint64 `json:"void,omitempty"`
}

// MakingsIn joins those of a receipt's siblings.
func MakingsIn(receipts []causal.Version) (all Makings) {
	for _, v := range receipts {
		var r struct {
			Makings
			Made uint64 `json:"made"`
		}
		if json.Unmarshal(v.Value, &r) == nil && !r.Remade { // Firsts is then left out
			r.Firsts = r.Made
		}
		all.Rivals = all.Rivals || r.Rivals || all.Remade && r.Remade
		all.Void = max(all.Void, r.Void)
		all.Firsts, all.Remade = max(all.Firsts, r.Firsts), all.Remade || r.Remade
	}
	return all
}

// MadeByRelease2 reports whether a batch has a receipt as release 2.0 wrote them, which has no disk.
func MadeByRelease2(b *causal.Batch) bool {
	return slices.ContainsFunc(b.Edits, func(e causal.Edit) bool {
		var r struct {
			Disk *uint64 `json:"disk"`
		}
		return strings.HasPrefix(e.Key, ReceiptPrefix) && json.Unmarshal(e.Value, &r) == nil && r.Disk == nil
	})
}

// LastMade returns the label of the last operation that has any making, by a stream's receipt.
func LastMade(receiptKey string, receipts []causal.Version) (label causal.Dot) {
	_, _ = fmt.Sscanf(receiptKey[len(ReceiptPrefix):], "%x", (*uint64)(&label.Origin)) // ReceiptKey wrote it
	for _, v := range receipts {
		var r struct {
			Made uint64 `json:"made"`
		}
		if json.Unmarshal(v.Value, &r) == nil {
			label.Counter = max(label.Counter, r.Made)
		}
	}
	return label
}

// Needless returns those of an operation's notes whose remakings must go. They are in dot order.
func (m Makings) Needless(label causal.Dot, notes []causal.Version) []causal.Version {
	if label.Counter <= m.Firsts || len(notes) == 0 {
		return notes
	}
	return notes[1:]
}

// Note returns the value of a note. That is a JSON list, unless its escapes would make it too long.
// Each key then follows a zero byte instead, which leaves room for the most keys that an operation can have.
func Note(keys []string) []byte {
	if text, _ := json.Marshal(keys); len(text) <= envelope.BytesMax { // strings always have a JSON form
		return text
	}
	return []byte("\x00" + strings.Join(keys, "\x00"))
}

// Versions returns the key and the dot of each edit that a note lists.
func Versions(note causal.Version) (versions []store.Queued) {
	var keys []string
	if json.Unmarshal(note.Value, &keys) != nil {
		keys = strings.Split(string(note.Value), "\x00")[1:]
	}
	for i, key := range keys {
		dot := causal.Dot{Origin: note.Dot.Origin, Counter: note.Dot.Counter - uint64(len(keys)-i)}
		versions = append(versions, store.Queued{Dot: dot, Key: key})
	}
	return versions
}

// A Store has the records of a replica.
type Store interface {
	Get(key string) (causal.Record, error)
	SoundRecords(from string) *store.Records
}

// EachNeedless visits the operations that have needless remakings, until visit returns false. The notes last until it returns.
// It passes over damaged records, and takes one seek for each stream that has nothing to visit and no rivals.
func EachNeedless(s Store, visit func(label causal.Dot, notes []causal.Version) bool) error {
	notes := s.SoundRecords(NotePrefix)
	for notes.Valid() && strings.HasPrefix(notes.Key(), NotePrefix) {
		label := LabelOf(notes.Key())
		receipt, _ := s.Get(ReceiptKey(label.Origin)) // one that is damaged says nothing
		m := MakingsIn(receipt.Versions)
		if label.Counter > m.Firsts && !m.Rivals {
			notes.SkipTo(NoteKey(causal.Dot{Origin: label.Origin, Counter: 1<<64 - 1}) + "\x00")
			continue
		}
		record, _ := notes.Peek().Whole() // the walk has any error
		if needless := m.Needless(label, record.Siblings()); len(needless) > 0 && !visit(label, needless) {
			break
		}
		notes.Next()
	}
	return notes.Close()
}
