package index

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/view/selector"
)

var (
	// ErrBadCursor refuses an After that no page of the same query gave.
	ErrBadCursor = fmt.Errorf(`%w: after must be the "next" of an earlier page, with the same prefix, where, reverse, count, group and sum`, selector.ErrBad)
	// ErrCursorGone says that a query cannot go on without the risk of missing a document, or giving one twice.
	ErrCursorGone = errors.New("the index has changed since the query's first page, and this member does not have it as it was then; begin the query again")
)

// A cursor says where a query's next page begins.
type cursor struct {
	folder string // of the index, or empty for a scan
	// The state of that index which the first page read.
	opening, version, digest uint64
	// last is the key of the last entry that has been passed or, in a scan, of the last document.
	last []byte
	// shifted is as in walker.belongs.
	shifted []uint64
}

func (c *cursor) encode(q *Query) []byte {
	b := codec.AppendFixed(nil, q.hash())
	if len(c.shifted) > 0 { // which the hash's complement announces
		b = codec.AppendUint(codec.AppendFixed(nil, ^q.hash()), len(c.shifted))
		for _, shift := range c.shifted {
			b = codec.AppendFixed(b, shift)
		}
	}
	b = codec.AppendBytes(b, c.folder)
	if c.folder != "" {
		b = codec.AppendFixed(codec.AppendUint(codec.AppendFixed(b, c.opening), c.version), c.digest)
	}
	return append(b, c.last...)
}

// parseCursor returns nil for a query's first page.
func parseCursor(q *Query) (*cursor, error) {
	if len(q.After) == 0 {
		return nil, nil
	}
	r := codec.NewReader(q.After)
	hash := r.Fixed()
	c := new(cursor)
	if hash == ^q.hash() {
		hash = ^hash
		for range r.Fitting(r.Uint(), 8) {
			c.shifted = append(c.shifted, r.Fixed())
		}
	}
	if c.folder = string(r.Bytes()); c.folder != "" {
		c.opening, c.version, c.digest = r.Fixed(), r.Uint(), r.Fixed()
	}
	if c.last = r.Rest(); r.Failed() || len(c.last) == 0 || hash != q.hash() {
		return nil, ErrBadCursor
	}
	return c, nil
}

// hash stands for all of a query that must not change from page to page.
func (q *Query) hash() uint64 {
	b := codec.AppendBool(codec.AppendBool(codec.AppendBytes(codec.AppendBytes(nil, q.Prefix), q.Group), q.Reverse), q.counts())
	for _, c := range q.Where {
		b = codec.AppendUint(codec.AppendBytes(b, c.Path), len(c.Intervals))
		for _, i := range c.Intervals {
			b = codec.AppendBytes(codec.AppendBytes(b, i.From), i.To)
		}
		if c.Exists != nil {
			b = codec.AppendBool(b, *c.Exists)
		}
	}
	b = append(b, q.Sum...)
	return xxhash.Sum64(b)
}

// lease returns the cursor at which a page begins, and keeps the index as that needs it.
// It needs the set's lock. Unless it fails, walk must follow.
func (p *plan) lease(after *cursor) (cursor, error) {
	ix := p.ix
	if after != nil && after.opening == ix.opening {
		var held bool
		if p.entries, held = ix.leases.renew(after.version, ix.tree); held {
			return *after, nil
		}
	}
	c := cursor{folder: ix.folder(), opening: ix.opening, version: ix.Version, digest: ix.Digest}
	if p.inKeyOrder() {
		c.digest = ix.AnyDigest
	}
	if after != nil {
		if c.last = after.last; after.digest != c.digest {
			return cursor{}, ErrCursorGone
		}
	}
	ix.lease()
	p.entries, p.current = ix.tree.Snapshot(), true
	return c, nil
}

// lease keeps the index's present version readable, and returns it. It needs the set's lock.
func (ix *index) lease() version {
	ix.leased = true
	ix.leases.begin(ix.Version)
	return ix.Version
}
