// Package erase takes a key or a prefix off every member's disk, and says where its bytes may still be.
//
// An erasure catches up with every member in reach, deletes what it then has, and leaves a permanent record. Each member
// that gets the record rewrites its store, its indexes and its archive, and discards the files. The trainer replaces
// every dictionary that may have learnt the values. No answer is stored: a member that is asked says that it is clear
// only if it has looked since it last started or took in any copy of records. See journal/erasure.md.
package erase

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/seal"
)

// spaces are what the stored keys of values, documents, seals and files begin with.
var spaces = []string{"", document.Prefix, seal.Prefix, fileref.Prefix}

// A Scope is one of the clients' keys, or else all that have a prefix. Exactly one of the two is not empty.
type Scope struct {
	Key    string `json:"key,omitempty"`
	Prefix string `json:"prefix,omitempty"`
}

// Has reports whether a client's key is in the scope.
func (s Scope) Has(key string) bool {
	return s.Key != "" && key == s.Key || s.Prefix != "" && strings.HasPrefix(key, s.Prefix)
}

// first returns the least key of the scope.
func (s Scope) first() string { return s.Key + s.Prefix }

// mayMeet reports whether an edge may have some of the scope. One with no prefixes has not said which it has.
func (s Scope) mayMeet(prefixes []string) bool {
	return len(prefixes) == 0 || keyset.Of(prefixes...).Has(s.first()) || slices.ContainsFunc(prefixes, s.Has)
}

// recordKey is the same for each erasure of a scope, so a later one replaces an earlier.
func (s Scope) recordKey() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", s.Key, s.Prefix))
	return recordPrefix + hex.EncodeToString(sum[:16])
}
