// Package table writes and reads an archive's files. A table never changes. It has edits in the order of their keys and
// times, in compressed columns. A base is a table too, whose rows are the records of one moment.
//
// Values are stored decoded, so a table needs no dictionary, and can be sent to another archive as it is.
package table

import (
	"cmp"
	"math"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Time is Unix microseconds. Stamps are milliseconds, and the finer part puts an edit after those that it awaits.
type Time int64

const ticksPerMilli = 1000

// Never is later than any edit.
const Never Time = math.MaxInt64

// OfStamp returns the first Time of a stamp's millisecond.
func OfStamp(stamp int64) Time { return Time(min(max(stamp, 0), causal.SavedAtMax) * ticksPerMilli) }

// StartOf returns the first Time of t's millisecond.
func StartOf(t time.Time) Time { return OfStamp(t.UnixMilli()) }

// EndOf returns the last Time of t's millisecond.
func EndOf(t time.Time) Time { return StartOf(t) + ticksPerMilli - 1 }

// Millis returns t in Unix milliseconds.
func (t Time) Millis() int64 { return int64(t) / ticksPerMilli }

// UTC returns t to the millisecond.
func (t Time) UTC() time.Time { return time.UnixMilli(t.Millis()).UTC() }

// A Position is a row's place in the order of every table.
type Position struct {
	Key  string // as it is stored
	Time Time
	Dot  causal.Dot
}

// Compare orders positions.
func (p *Position) Compare(other *Position) int {
	if order := strings.Compare(p.Key, other.Key); order != 0 {
		return order
	} else if p.Time != other.Time {
		return cmp.Compare(p.Time, other.Time)
	}
	return p.Dot.Compare(other.Dot)
}

// A Row is one edit, with all that its batch said of it but hashes and terms. In a base it is part of a record, and has
// only a key, a Time that numbers the parts, and a Fold.
type Row struct {
	Position
	Stamp  int64  // its batch's
	Index  uint64 // in its batch
	Author []byte // its batch's
	Awaits []causal.Awaited
	Extras []byte // from causal.Edit.AppendExtras
	Value  []byte
	// Arrival is zero unless an archive took the edit from its own log.
	Arrival Arrival
	// Fold is an encoded causal.Change, which few edits have. It does all that this row and the table's earlier rows of
	// the key do, so the past state of a busy record takes few rows to read.
	Fold []byte
}

// RowOf returns the row of a batch's i-th edit, whose value has been decoded. It shares the batch's memory.
func RowOf(b *causal.Batch, i int, at Time) Row {
	e := b.Edits[i]
	e.Terms, e.Contested = nil, false
	return Row{
		Position: Position{e.Key, at, b.Dot(i)}, Stamp: b.Time, Index: uint64(i), Author: b.Author,
		Awaits: e.Awaits, Extras: e.AppendExtras(nil), Value: e.Value,
	}
}

// Batch returns the row's edit as a batch of one.
func (r *Row) Batch() (causal.Batch, error) {
	e := causal.Edit{Key: r.Key, Value: r.Value, Awaits: r.Awaits}
	extras := codec.NewReader(r.Extras)
	e.ReadExtras(extras)
	return causal.Batch{First: r.Dot, Time: r.Stamp, Author: r.Author, Edits: []causal.Edit{e}}, extras.Done()
}

// Memory returns about how many bytes a row takes.
func (r *Row) Memory() int {
	const rowBytes, awaitedBytes = 200, 48
	return rowBytes + len(r.Key) + len(r.Author) + awaitedBytes*len(r.Awaits) +
		len(r.Extras) + len(r.Value) + len(r.Fold)
}
