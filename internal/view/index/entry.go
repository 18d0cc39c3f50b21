package index

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/view/selector"
)

// An index's tree has two tables.
const (
	// tableEntries is what queries walk. A key is one term of each field, and then a document's key. Its value is a history.
	tableEntries = 'e'
	// tableRows says which entries each document has. A key is a document's, and its value is a row.
	tableRows = 'r'
)

const (
	// termBytesMax is where an entry clips a term. A query must read the documents of those that are this long.
	termBytesMax = 256
	// termNone stands for a field that has no term. A document whose first field has none has no entry.
	termNone = selector.None
	// termAny stands for terms that are too many to list, or unknown. Every query must read the document.
	termAny selector.Term = "\xfe"
)

func clip(t selector.Term) selector.Term { return t[:min(len(t), termBytesMax)] }

// inexact reports whether an entry's term may stand for others.
func inexact(t selector.Term) bool { return len(t) == termBytesMax || t == termAny }

// In a key, each term ends with termEnd. The bytes up to escape are written as two, which keeps the terms' order.
const termEnd, escape = 0, 1

func appendEscaped(b []byte, t selector.Term) []byte {
	for i := range len(t) {
		if t[i] <= escape {
			b = append(b, escape, t[i]+1)
		} else {
			b = append(b, t[i])
		}
	}
	return b
}

func appendTerm(b []byte, t selector.Term) []byte { return append(appendEscaped(b, t), termEnd) }

func unescape(escaped []byte) selector.Term {
	if bytes.IndexByte(escaped, escape) < 0 {
		return selector.Term(escaped)
	}
	t := make([]byte, 0, len(escaped))
	for i := 0; i < len(escaped); i++ {
		if escaped[i] == escape && i+1 < len(escaped) {
			i++
			t = append(t, escaped[i]-1)
		} else {
			t = append(t, escaped[i])
		}
	}
	return selector.Term(t)
}

// A tuple has a term for each of an index's fields, and is empty beyond them.
type tuple [FieldsMax]selector.Term

// appendEntryKey appends the key of a document's entry for a tuple.
func appendEntryKey[K string | []byte](b []byte, terms *tuple, key K) []byte {
	b = append(b, tableEntries)
	for _, t := range terms {
		if t != "" {
			b = appendTerm(b, t)
		}
	}
	return append(b, key...)
}

// A version numbers the states of an index that queries have seen. See leases.
type version = uint64

// A history is an entry's states, oldest first, each after the version from which it holds.
//
// An empty state says that the entry is gone. Any other has, for each field, the document's term
// just below the entry's own, or nothing if that is its least. A query follows those links
// to tell whether it has met the document before, and so needs neither memory nor a read for that.
func appendEvent(history []byte, from version, state []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(history, from), state)
}

// stateAt returns the state that a history had at a version.
func stateAt(history []byte, v version) (state []byte) {
	for r := codec.NewReader(history); r.More() && r.Uint() <= v; {
		state = r.Bytes()
	}
	return state
}

// linksOf reads a state that is not empty.
func linksOf(state []byte) (below tuple) {
	for i, r := 0, codec.NewReader(state); i < len(below) && r.More(); i++ {
		below[i] = selector.Term(r.Bytes())
	}
	return below
}

// foldHistories is the tree's merge operator. It joins histories, and keeps only the last state and those that
// some leased versions can see. A state that every such version can see is said to hold from zero.
func foldHistories(b []byte, histories [][]byte, whole bool, leased []version) ([]byte, error) {
	var from version
	var state []byte
	start, held := len(b), false
	leasesBelow := func(v version) int {
		n, _ := slices.BinarySearch(leased, v)
		return n
	}
	keep := func() {
		if leasesBelow(from) == 0 {
			from = 0
		}
		if len(state) > 0 || !whole || len(b) > start {
			b = appendEvent(b, from, state)
		}
	}
	for _, history := range histories {
		r := codec.NewReader(history)
		for r.More() {
			next := r.Uint()
			if held && leasesBelow(from) < leasesBelow(next) {
				keep()
			}
			from, state, held = next, r.Bytes(), true
		}
		if r.Done() != nil {
			return b, errBadEntry
		}
	}
	if held {
		keep()
	}
	return b, nil
}
