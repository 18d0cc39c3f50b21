package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/system/declared"
)

const (
	// declarationName is that of the cluster's one declaration.
	declarationName = "all"
	// MembersMax bounds the receipts that every member asks for, and PrefixesMax what every table's header holds.
	MembersMax, PrefixesMax = 8, 256
	// KeepMin leaves time between two bases. KeepDefault is what a declaration that does not say gets.
	KeepMin, KeepDefault = time.Minute, 90 * 24 * time.Hour
)

// ErrBadDeclaration says why archives cannot be declared so.
var ErrBadDeclaration = errors.New("bad declaration of archives")

// A Declaration says which members are archives, of which keys, and for how long they keep an edit.
type Declaration struct {
	Members  []causal.MemberID `json:"members"`
	Prefixes keyset.Set        `json:"prefixes"`
	Keep     time.Duration     `json:"keep"`
}

// Change returns the change that makes d the cluster's. One with no members deletes the declaration.
func (d Declaration) Change(author string) (declared.Change, error) {
	c := declared.Change{Kind: declared.Archives, Name: declarationName, Author: author}
	switch d = d.join(Declaration{}); {
	case len(d.Members) == 0:
		return c, nil
	case len(d.Members) > MembersMax:
		return c, fmt.Errorf("%w: there may be at most %d", ErrBadDeclaration, MembersMax)
	case len(d.Prefixes) == 0 || len(d.Prefixes) > PrefixesMax:
		return c, fmt.Errorf(`%w: it must have 1 to %d prefixes; "" is every key`, ErrBadDeclaration, PrefixesMax)
	case d.Keep < KeepMin:
		return c, fmt.Errorf("%w: keep must be at least a minute", ErrBadDeclaration)
	}
	var err error
	c.Value, err = json.Marshal(d)
	return c, err
}

// join returns the declaration that keeps all that either does.
func (d Declaration) join(other Declaration) Declaration {
	members := slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.Members, other.Members))))
	return Declaration{members, keyset.Of(slices.Concat(d.Prefixes, other.Prefixes)...), max(d.Keep, other.Keep)}
}

// settle joins concurrent declarations, whatever delete was concurrent with them, so that no history is given up
// unasked.
func settle(entries []declared.Entry) (all Declaration) {
	for _, e := range entries {
		for _, value := range e.Values {
			var d Declaration
			if json.Unmarshal(value, &d) == nil {
				all = all.join(d)
			}
		}
	}
	return all
}
