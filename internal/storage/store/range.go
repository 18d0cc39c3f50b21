package store

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
)

// A Range is the records from one key up to but not including another. An empty To has no end.
type Range struct{ From, To string }

// Holds reports whether key is in r.
func (r Range) Holds(key string) bool { return key >= r.From && (r.To == "" || key < r.To) }

// Within returns what r shares with another range, and whether that is anything.
func (r Range) Within(other Range) (Range, bool) {
	if r.From = max(r.From, other.From); r.To == "" || other.To != "" && other.To < r.To {
		r.To = other.To
	}
	return r, r.Holds(r.From)
}

// Append appends r's encoding to b.
func (r Range) Append(b []byte) []byte { return codec.AppendBytes(codec.AppendBytes(b, r.From), r.To) }

// ReadRange reads what Range.Append wrote, which is never empty.
func ReadRange(from *codec.Reader) Range {
	r := Range{string(from.Bytes()), string(from.Bytes())}
	if !r.Holds(r.From) {
		from.Fail()
	}
	return r
}

// Ranges are a list of them that can be kept in a file of JSON, which would spoil a bound that ends inside a character.
type Ranges []Range

// MarshalText implements encoding.TextMarshaler.
func (all Ranges) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, codec.AppendList(nil, all, Range.Append)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (all *Ranges) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	r := codec.NewReader(encoded)
	*all = codec.ReadList(r, 2, ReadRange)
	return errors.Join(err, r.Done())
}

// inTree returns r in the tree's keys.
func (r Range) inTree() lsm.Range {
	keys := lsm.Range{From: appendRecordKey(nil, r.From), To: afterRecords}
	if r.To != "" {
		keys.To = appendRecordKey(nil, r.To)
	}
	return keys
}

// Union returns the keys of some ranges, which it sorts, as ranges that do not touch, in order.
func Union(all []Range) (ranges []Range) {
	slices.SortFunc(all, func(a, b Range) int { return strings.Compare(a.From, b.From) })
	for _, h := range all {
		if last := len(ranges) - 1; last < 0 || ranges[last].To != "" && ranges[last].To < h.From {
			ranges = append(ranges, h)
		} else if h.To == "" || !ranges[last].Holds(h.To) {
			ranges[last].To = h.To
		}
	}
	return ranges
}

// Intersect returns the keys that are in both of two lists of ranges, each of which is in order.
func Intersect(a, b []Range) (shared []Range) {
	for len(a) > 0 && len(b) > 0 {
		if r, overlap := a[0].Within(b[0]); overlap {
			shared = append(shared, r)
		}
		if a[0].To != "" && (b[0].To == "" || a[0].To < b[0].To) {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return shared
}

// Subtract returns the keys of a that are not in b. Each list is in order.
func Subtract(a, b []Range) []Range {
	var outside []Range
	from := ""
	for _, r := range b {
		if from < r.From {
			outside = append(outside, Range{from, r.From})
		}
		if from = r.To; from == "" {
			return Intersect(a, outside)
		}
	}
	return Intersect(a, append(outside, Range{From: from}))
}
