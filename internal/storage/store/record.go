package store

import (
	"iter"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/wide"
)

// A Record is a key's versions at one moment. Nearly all are narrow, and are in memory.
// A wide one is read as its cursors move, and must be closed. The zero Record is empty.
type Record struct {
	narrow causal.Record
	long   *lsm.Long
	fail   func(error) error // is told why a wide one cannot be read, and says what to report
}

// Narrow returns all of a record that is not wide. It must not be changed.
func (r Record) Narrow() (_ causal.Record, narrow bool) { return r.narrow, r.long == nil }

// Header returns the record's header, which must not be changed.
func (r Record) Header() (causal.Header, error) {
	c := r.Cursor()
	return c.Header, c.Err()
}

// Size returns the bytes that a wide record is folded from, and the memory that it
// and one cursor keep for as long as they are open. Both are zero for a narrow one.
func (r Record) Size() (bytes, memory int64) {
	if r.long == nil {
		return 0, 0
	}
	return wide.Size(operands(r.long.Operands))
}

// Close lets go of a wide record's files. No cursor may be used after it.
func (r Record) Close() {
	if r.long != nil {
		r.long.Close()
	}
}

// Whole returns all the versions, however many. It is for keys that no client can write.
func (r Record) Whole() (causal.Record, error) {
	c := r.Cursor()
	return c.Page(Limit{Values: AllValues}), c.Err()
}

// A Cursor moves through a record's versions in dot order, and loads only the values that it is asked for.
type Cursor struct {
	// Header is the record's, and must not be changed.
	Header causal.Header

	rest   []causal.Version // of a narrow record; of a wide one, only the current
	reader *wide.Reader
	fail   func(error) error
	err    error
}

// Cursor returns one that stands at the first version.
func (r Record) Cursor() Cursor {
	c := Cursor{Header: r.narrow.Header, rest: r.narrow.Versions, fail: r.fail}
	if r.long != nil {
		c.reader = wide.NewReader(operands(r.long.Operands))
		c.Next()
		c.Header = c.reader.Header()
	}
	return c
}

// Valid reports whether the cursor stands at a version.
func (c *Cursor) Valid() bool { return len(c.rest) > 0 }

// Before reports whether it stands at a version whose dot is no higher than last.
func (c *Cursor) Before(last causal.Dot) bool { return c.Valid() && c.Head().Dot.Compare(last) <= 0 }

// Next moves to the next version.
func (c *Cursor) Next() {
	if c.reader == nil {
		c.rest = c.rest[1:]
		return
	}
	for c.rest = nil; len(c.rest) == 0 && c.reader.Next(); {
		c.rest = c.reader.Change().Adds
	}
	if err := c.reader.Err(); err != nil {
		c.rest, c.err = nil, c.fail(readError(err))
	}
}

// All yields the remaining versions, perhaps without their values, and moves on. Each lasts until the next.
func (c *Cursor) All() iter.Seq[*causal.Version] {
	return func(yield func(*causal.Version) bool) {
		for c.Valid() && yield(c.Head()) {
			c.Next()
		}
	}
}

// SkipThrough moves past the versions whose dots are no higher than last.
func (c *Cursor) SkipThrough(last causal.Dot) {
	for c.Before(last) {
		c.Next()
	}
}

// Head returns the current version, perhaps without its value. It lasts until the cursor moves.
func (c *Cursor) Head() *causal.Version { return &c.rest[0] }

// Length returns how long the current value is once it is decoded.
func (c *Cursor) Length() int {
	if c.reader == nil {
		return wide.Length(c.rest[0].Value)
	}
	return c.reader.Length()
}

// Take returns the current version, which lasts as long as the record does, and moves on. It
// may lack its value unless that is asked for. If it cannot be read, the cursor ends.
func (c *Cursor) Take(value bool) (_ causal.Version, ok bool) {
	taken := c.rest
	if c.reader != nil && value {
		taken = c.reader.Load().Adds
	} else if c.reader != nil {
		taken = c.reader.Head().Adds
	}
	if c.Next(); len(taken) == 0 {
		return causal.Version{}, false
	}
	return taken[0], true
}

// Err returns the error that ended the cursor early, if one did.
func (c *Cursor) Err() error { return c.err }

// A Limit says where a page of versions ends. What is zero does not limit it.
type Limit struct {
	Through  causal.Dot
	Versions int
	Bytes    int // about; the last version may pass it
	// Values chooses those that are loaded. If it is nil, none need be.
	Values func(causal.Dot) bool
}

// AllValues is for a Limit.
func AllValues(causal.Dot) bool { return true }

// headBytes is about what a version takes in memory, apart from its author, its value and its cut.
const headBytes = 160

// Page takes versions up to a limit. Every page has the header.
func (c *Cursor) Page(l Limit) (page causal.Record) {
	if l.Through == (causal.Dot{}) {
		l.Through = causal.LastDot
	}
	narrow, n := c.rest, 0
	page.Header = c.Header
	for size := 0; c.Before(l.Through) && (l.Versions == 0 || n < l.Versions) && (l.Bytes == 0 || size < l.Bytes); n++ {
		v, ok := c.Take(l.Values != nil && l.Values(c.Head().Dot))
		if size += headBytes + len(v.Author) + len(v.Value) + len(v.Cut); ok && c.reader != nil {
			page.Versions = append(page.Versions, v)
		}
	}
	if c.reader == nil {
		page.Versions = narrow[:n:n]
	}
	return page
}
