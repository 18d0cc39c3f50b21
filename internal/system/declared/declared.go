// Package declared keeps what an operator declares by name for the whole cluster: roles, issuers, schemas and indexes.
//
// Each declaration is a record under a reserved key, so it replicates, and is backed up and repaired, as any record is.
// Members may change one name concurrently. This package keeps every such version, and each kind's owner settles them.
package declared

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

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
	all, err := readVersions(m, prefix)
	return all.entries(), err
}

func readVersions(m *kv.Moment, prefix string) (versions, error) {
	all, records := versions{}, m.Records(store.Range{From: prefix, To: prefix + "\xff"}, false)
	for ; records.Valid(); records.Next() {
		whole, _ := records.Peek().Whole() // the walk has any error
		var of []version
		for _, v := range whole.Siblings() {
			of = append(of, version{v.Dot.Origin, v.Dot.Counter, v.Time, bytes.Clone(v.Value)})
		}
		slices.SortFunc(of, byTime)
		all[strings.Clone(strings.TrimPrefix(records.Key(), prefix))] = of
	}
	return all, records.Close()
}
