package edge

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
)

// foldChanges is the tree's merge operator. Only the view has operands: a parent's change is stored without reading its record.
func foldChanges(b []byte, changes [][]byte, whole bool) (_ []byte, damage error) {
	if len(changes) == 1 && causal.OneValue(changes[0]) {
		return append(b, changes[0]...), nil
	}
	var parser causal.Parser
	var folded causal.Change
	cuts := false
	for _, encoded := range changes {
		if change, err := parser.Change(encoded); err != nil {
			damage = fmt.Errorf("%w: %w", disk.ErrDamaged, err)
		} else {
			folded, cuts = folded.Then(change), cuts || len(change.Cuts) > 0
		}
	}
	if cuts {
		shrink(folded.Record())
	}
	if whole {
		folded = wire.Change{Change: folded}.Apply(causal.Record{}).Change()
	}
	if folded.Empty() {
		return b, damage
	}
	return folded.Append(slices.Grow(b, row{record: folded.Record()}.bytes())), damage
}

// shrink drops from a record's patches, in place, what has been cut from them. It returns the record.
func shrink(r causal.Record) causal.Record {
	for v := range r.All() {
		document.Shrink(v)
	}
	return r
}

// parseRecord reads a whole record, whose values alias data. No data is an empty record.
func parseRecord(data []byte) (causal.Record, error) {
	if len(data) == 0 {
		return causal.Record{}, nil
	}
	change, err := new(causal.Parser).Change(data)
	return change.Record(), err
}

// readView returns a record as the parent had it.
func readView(tree reader, key string) (causal.Record, error) {
	data, err := tree.Get(viewTable.key(key))
	if err != nil {
		return causal.Record{}, err
	}
	return parseRecord(data)
}

// encodeRecord returns nothing for an empty record, which deletes its key.
func encodeRecord(r causal.Record) []byte {
	if r.Empty() {
		return nil
	}
	return r.Change().Append(nil)
}
