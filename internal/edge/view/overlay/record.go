package overlay

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
)

// Fold is the work of the tree's merge operator. Only the view has operands: a parent's change is stored without
// reading its record.
func Fold(b []byte, changes [][]byte, whole bool) (_ []byte, malformed error) {
	if len(changes) == 1 && causal.OneValue(changes[0]) {
		return append(b, changes[0]...), nil
	}
	var parser causal.Parser
	var folded causal.Change
	cuts := false
	for _, encoded := range changes {
		if change, err := parser.Change(encoded); err != nil {
			malformed = err
		} else {
			folded, cuts = folded.Then(change), cuts || len(change.Cuts) > 0
		}
	}
	if cuts {
		Shrink(folded.Record())
	}
	if whole {
		folded = wire.Change{Change: folded}.Apply(causal.Record{}).Change()
	}
	if folded.Empty() {
		return b, malformed
	}
	return folded.Append(slices.Grow(b, Bytes(folded.Record()))), malformed
}

// Shrink drops from a record's patches, in place, what has been cut from them. It returns the record.
func Shrink(r causal.Record) causal.Record {
	for v := range r.All() {
		document.Shrink(v)
	}
	return r
}

// Collapse is Shrink for a whole document, and also drops its banned parts and the names of those that it has removed.
func Collapse(r causal.Record) causal.Record {
	for v := range r.All() {
		*v, _ = document.Collapse(*v, r.Bans) // a read reports the error
	}
	r.Versions = r.Siblings()
	return r
}

// ParseRecord reads a whole record, whose values alias data. No data is an empty record.
func ParseRecord(data []byte) (causal.Record, error) {
	if len(data) == 0 {
		return causal.Record{}, nil
	}
	change, err := new(causal.Parser).Change(data)
	return change.Record(), err
}

// EncodeRecord returns nothing for an empty record, which deletes its key.
func EncodeRecord(r causal.Record) []byte {
	if r.Empty() {
		return nil
	}
	return r.Change().Append(nil)
}

// Changed returns a record after some changes.
func Changed(r causal.Record, changes wire.Changes) causal.Record {
	for _, change := range changes {
		r = change.Apply(r)
	}
	return r
}

// Bytes returns about how much memory a record holds.
func Bytes(r causal.Record) int {
	const versionBytes = 100
	bytes := r.Header.Memory()
	for v := range r.All() {
		bytes += versionBytes + len(v.Author) + len(v.Value)
	}
	return bytes
}
