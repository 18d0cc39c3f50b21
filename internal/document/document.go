// Package document is JSON objects whose fields merge by themselves. It does no I/O and reads no time.
//
// A document is an ordinary record. Each of its versions is one JSON merge patch
// (RFC 7396), kept as it was written, and each field that the patch wrote is a part of
// that version. A later patch cuts the parts that it overwrites (causal.Cut), and drops
// a version that has none left. So each field behaves as a key does, and nothing that stores
// or sends a document looks inside it. Increments are no parts: they go to the record's counter table.
//
// [Merge] reads a record as a document, and [Document.Prepare] turns a patch into an edit.
package document

import (
	"errors"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// Prefix starts the key of every document's record. No client's key has a control character.
const Prefix = "\x01"

// IsKey reports whether a record's key is a document's.
func IsKey(key string) bool { return strings.HasPrefix(key, Prefix) }

// The limits of a patch, and of what patches at one replica may make of a document.
// Concurrent patches are never refused, so a merged document can exceed the last two.
const (
	// DepthMax counts objects and arrays. It is within what any language's parser takes.
	DepthMax = 32
	// PathBytesMax is the longest JSON Pointer of a field.
	PathBytesMax = causal.PathBytesMax
	// OperandBytesMax is the longest text of a $max or a $min. Every read compares those that a field has.
	OperandBytesMax = 1 << 10
	// FieldsMax is a patch's, and counts the members of all objects that are not in an array.
	FieldsMax = 4096
	// DocumentFieldsMax is the same for a document. It holds a set of 50,000, and their parts fit in half of MemoryMax.
	DocumentFieldsMax = 50 << 10
	// BytesMax is as for a plain value.
	BytesMax = 1 << 20
)

// Why a patch is refused.
var (
	ErrBadPatch        = errors.New("bad patch")
	ErrTooLarge        = errors.New("too large")
	ErrContextRequired = errors.New("without a context a patch may only add fields, or use $inc, $max or $min")
	ErrReadAgain       = errors.New("read the document again, and send the context that you get")
	ErrNotACounter     = errors.New("only a 64-bit integer can be incremented")
	ErrNotComparable   = errors.New("has nothing to be compared with")
	ErrEmptied         = errors.New("a patch that removes every field amounts to a delete, which needs the write right")
	ErrTooManyValues   = errors.New("the field has too many conflicting values to add another")
)
