// Package declared keeps what an operator declares by name for the whole cluster: roles, issuers, schemas and indexes.
//
// Each declaration is a record under a reserved key, so it replicates, and is backed up and repaired, as any record is.
// Members may change one name concurrently. This package keeps every such version, and each kind's owner settles them.
package declared

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// NameBytesMax bounds a declaration's name.
	NameBytesMax = 64
	// Deletion is the value that a Store's delete writes. A tombstone would leave no trace beside a concurrent change.
	Deletion = "null"
)

// ErrBadName is the error of CheckName.
var ErrBadName = fmt.Errorf("its name must be 1 to %d letters, digits, dots, dashes and underscores, and begin with a letter or a digit", NameBytesMax)

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]*$`)

// CheckName passes a name that a declaration may have.
func CheckName(name string) error {
	if len(name) > NameBytesMax || !namePattern.MatchString(name) {
		return ErrBadName
	}
	return nil
}

// An Entry is every version of one name that nothing has replaced. There are several only after concurrent changes.
type Entry struct {
	Name string `json:"name"`
	// Values has at least one. They are in the order of their writers' clocks, which is the same at every member.
	Values []json.RawMessage `json:"values"`
	// Deleted says that a delete was concurrent with the Values.
	Deleted bool `json:"deleted,omitempty"`
}

// Latest returns the value that was written last, by its writer's clock.
func (e Entry) Latest() json.RawMessage { return e.Values[len(e.Values)-1] }

// Read returns the entries whose keys are a prefix and a name, in the order of their names.
func Read(m *kv.Moment, prefix string) ([]Entry, error) {
	all, err := readWithDeleted(m, prefix, causal.Clock{})
	return slices.DeleteFunc(all, func(e Entry) bool { return len(e.Values) == 0 }), err
}

// readWithDeleted also returns an entry with no values for each name that has been deleted. It raises written to every version.
func readWithDeleted(m *kv.Moment, prefix string, written causal.Clock) (all []Entry, _ error) {
	records := m.Records(store.Range{From: prefix, To: prefix + "\xff"}, false)
	for ; records.Valid(); records.Next() {
		whole, _ := records.Peek().Whole() // the walk has any error
		entry := Entry{Name: strings.Clone(strings.TrimPrefix(records.Key(), prefix))}
		for _, v := range slices.SortedFunc(slices.Values(whole.Siblings()), byTime) {
			if written.Raise(v.Dot); string(v.Value) == Deletion {
				entry.Deleted = true
			} else {
				entry.Values = append(entry.Values, bytes.Clone(v.Value))
			}
		}
		all = append(all, entry)
	}
	return all, records.Close()
}

func byTime(a, b causal.Version) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), a.Dot.Compare(b.Dot))
}
