package edge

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

// A table is the first byte of some of the tree's keys. Those before overlayTable cannot be had again, so package db keeps them twice.
type table byte

const (
	clockTable  table = 'a' // origin → the counter up to which the view has its edits
	metaTable   table = 'b' // the keys below
	runTable    table = 'c' // run → its last position
	streamTable table = 'd' // stream → how far it has been written, made and released
	lostTable   table = 'e' // label → a mark that every copy of the operation was damaged
	orphanTable table = 'f' // name, kind, key → a write that the members no longer have

	voucherTable table = 'g' // any edge's stream → the latest voucher for it

	retryTable table = 'i' // era, idempotency key → the first answer

	asideTable     table = 'j' // label → an operation that was set aside, with its home and its values
	receiptTable   table = 'k' // label → the dot of the stream's receipt for that operation, if the view has had it
	opTable        table = 'l' // label → an operation, without its values
	valueTable     table = 'm' // label, key → the value or the patch of one write
	tokenTable     table = 'n' // stream → the sync token that it was written under
	pushClockTable table = 'o' // label → a clock that is enough for the stream's operations up to that one

	overlayTable table = 'p' // key → what the outbox does to the record
	viewTable    table = 'v' // key → the record, as the parent had it
)

var (
	metaKey   = metaTable.key("meta")
	cursorKey = metaTable.key("cursor")
	eraAgeKey = metaTable.key("era")
	markerKey = metaTable.key("marker")
	spareKey  = metaTable.key("spare")
	// recoveredKey is left by release 2.0, if it was killed while it recovered from a damaged log.
	recoveredKey = metaTable.key("recovered")
)

// fences keep the tables that are repaired in different ways out of each other's files.
var fences = [][]byte{{byte(retryTable)}, {byte(retryTable) + 1}, {byte(overlayTable)}, {byte(overlayTable) + 1}, {byte(viewTable)}}

func (t table) key(key string) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(t)), key...)
}

func (t table) origin(o causal.Origin) []byte { return codec.AppendFixed([]byte{byte(t)}, uint64(o)) }

func (t table) label(d causal.Dot) []byte { return codec.AppendFixed(t.origin(d.Origin), d.Counter) }

// labelBytes is the size of a label in a key.
const labelBytes = 16

// parseLabel reads the label that a key has after its table.
func parseLabel(key []byte) causal.Dot {
	r := codec.NewReader(key)
	return causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.Fixed()}
}

func (t table) all() lsm.Range { return lsm.Range{From: []byte{byte(t)}, To: []byte{byte(t) + 1}} }

// from returns the keys of a label and of its stream's later ones.
func (t table) from(d causal.Dot) lsm.Range {
	return lsm.Range{From: t.label(d), To: append(t.origin(d.Origin), 0xff)}
}

// holes returns the tree's holes that touch the table.
func (t table) holes(tree *lsm.Tree) (holes []lsm.Hole) {
	for _, h := range tree.Holes() {
		if all := t.all(); string(h.From) < string(all.To) && (h.To == nil || string(h.To) > string(all.From)) {
			holes = append(holes, h)
		}
	}
	return holes
}

func valueKey(label causal.Dot, key string) []byte { return append(valueTable.label(label), key...) }

// each calls visit with each key of a range, less its table, and its value. Neither outlasts the call.
func each(tree *lsm.Tree, keys lsm.Range, visit func(key, value []byte) error) error {
	walk := tree.Walk()
	defer walk.Close()
	for walk.Seek(keys.From, keys.To); walk.Valid(); walk.Next() {
		if err := visit(walk.Key()[1:], walk.Value()); err != nil {
			return err
		}
	}
	return walk.Err()
}
