package local

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
)

// A reader is the tree, or a snapshot of it.
type reader interface {
	Get(key []byte) ([]byte, error)
	Walk() *lsm.Walk
}

// A Table is the first byte of some of the tree's keys. Those before OverlayTable cannot be had again, so package db
// keeps them twice.
type Table byte

const (
	clockTable  Table = 'a' // origin → the counter up to which the view has its edits
	metaTable   Table = 'b' // the keys below
	runTable    Table = 'c' // run → its last position
	streamTable Table = 'd' // stream → how far it has been written, made and released
	lostTable   Table = 'e' // label → a mark that every copy of the operation was damaged
	orphanTable Table = 'f' // name, kind, key → a write that the members no longer have

	voucherTable Table = 'g' // any edge's stream → the latest voucher for it

	retryTable Table = 'i' // era, idempotency key → the first answer

	asideTable     Table = 'j' // label → an operation that was set aside, with its home and its values
	receiptTable   Table = 'k' // label → the dot of the stream's receipt for that operation, if the view has had it
	opTable        Table = 'l' // label → an operation, without its values
	valueTable     Table = 'm' // label, key → the value or the patch of one write
	tokenTable     Table = 'n' // stream → the sync token that it was written under
	pushClockTable Table = 'o' // label → a clock that is enough for the stream's operations up to that one

	OverlayTable Table = 'p' // key → what the outbox does to the record
	ViewTable    Table = 'v' // key → the record, as the parent had it
)

var (
	metaKey   = metaTable.Key("meta")
	cursorKey = metaTable.Key("cursor")
	eraAgeKey = metaTable.Key("era")
	markerKey = metaTable.Key("marker")
	spareKey  = metaTable.Key("spare")
	// recoveredKey is left by release 2.0, if it was killed while it recovered from a damaged log.
	recoveredKey = metaTable.Key("recovered")
)

// fences keep the tables that are repaired in different ways out of each other's files.
var fences = [][]byte{{byte(retryTable)}, {byte(retryTable) + 1}, {byte(OverlayTable)}, {byte(OverlayTable) + 1}, {byte(ViewTable)}}

// Key returns the stored form of a record's key.
func (t Table) Key(key string) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(t)), key...)
}

func (t Table) origin(o causal.Origin) []byte { return codec.AppendFixed([]byte{byte(t)}, uint64(o)) }

func (t Table) label(d causal.Dot) []byte { return codec.AppendFixed(t.origin(d.Origin), d.Counter) }

// labelBytes is the size of a label in a key.
const labelBytes = 16

// parseLabel reads the label that a key has after its table.
func parseLabel(key []byte) causal.Dot {
	r := codec.NewReader(key)
	return causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.Fixed()}
}

// All returns the range of the table's keys.
func (t Table) All() lsm.Range { return lsm.Range{From: []byte{byte(t)}, To: []byte{byte(t) + 1}} }

// from returns the keys of a label and of its stream's later ones.
func (t Table) from(d causal.Dot) lsm.Range {
	return lsm.Range{From: t.label(d), To: append(t.origin(d.Origin), 0xff)}
}

// Holes returns the tree's holes that touch the table.
func (t Table) Holes(tree *lsm.Tree) (holes []lsm.Hole) {
	for _, h := range tree.Holes() {
		if all := t.All(); string(h.From) < string(all.To) && (h.To == nil || string(h.To) > string(all.From)) {
			holes = append(holes, h)
		}
	}
	return holes
}

func valueKey(label causal.Dot, key string) []byte { return append(valueTable.label(label), key...) }

// Each calls visit with each key of a range, less its table, and its value. Neither outlasts the call.
func Each(tree interface{ Walk() *lsm.Walk }, keys lsm.Range, visit func(key, value []byte) error) error {
	walk := tree.Walk()
	defer walk.Close()
	for walk.Seek(keys.From, keys.To); walk.Valid(); walk.Next() {
		if err := visit(walk.Key()[1:], walk.Value()); err != nil {
			return err
		}
	}
	return walk.Err()
}

func eachOrigin(tree *lsm.Tree, t Table, visit func(causal.Origin, []byte) error) error {
	return Each(tree, t.All(), func(key, value []byte) error { return visit(causal.Origin(codec.NewReader(key).Fixed()), value) })
}
