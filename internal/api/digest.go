package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"net/http"

	"depotledger.example/depot/internal/replica"
)

// A digest sums up a range of keys. It depends on what they hold, and never on
// how the replica pages them or how far it has trimmed.
type digest struct {
	until string // empty for no end
	limit int

	hash    hash.Hash
	scratch []byte
	count   int
	last    string
	cut     bool // the range has keys past the limit
}

func (c *call) digest() error {
	q := c.query()
	d := digest{until: q.key("until"), limit: q.limit(digestLimitDefault, digestLimitMax), hash: sha256.New()}
	page := replica.Page{Next: q.key("after")}
	c.space = q.space()
	at, err := c.session()
	if err = cmp.Or(q.err, err); err != nil {
		return err
	}
	for more := true; more; more = d.addPage(page) {
		page, at, err = c.readPage(at, replica.Query{Prefix: c.grant.Prefix, After: page.Next, Limit: d.pageSize()})
		if err = cmp.Or(err, c.r.Context().Err()); err != nil {
			return err
		}
	}
	summary := map[string]any{"digest": hex.EncodeToString(d.hash.Sum(nil)), "count": d.count}
	if d.cut {
		summary["last"] = d.last
	}
	c.setSession(at)
	c.sendJSON(http.StatusOK, jsonType, summary)
	return nil
}

// pageSize starts small and doubles, since the range's end may be near. One
// key past the limit shows whether the range is exhausted.
func (d *digest) pageSize() int {
	return min(max(d.count, scanLimitDefault), d.limit-d.count+1, scanLimitMax)
}

// addPage reports whether the next page is wanted.
func (d *digest) addPage(page replica.Page) bool {
	for _, it := range page.Items {
		if d.beyond(clientKey(it.Key)) {
			return false
		}
		if d.cut = d.count == d.limit; d.cut {
			return false
		}
		d.add(it)
	}
	return page.Next != "" && !d.beyond(page.Next)
}

func (d *digest) beyond(key string) bool { return d.until != "" && key > d.until }

func (d *digest) add(it replica.Item) {
	d.scratch = append(binary.AppendUvarint(d.scratch[:0], uint64(len(it.Key))), it.Key...)
	d.hash.Write(binary.AppendUvarint(d.scratch, uint64(len(it.Siblings))))
	d.addDocument(it)
	for _, v := range it.Siblings {
		d.hash.Write(binary.AppendUvarint(v.Dot.Append(d.scratch[:0]), uint64(len(v.Value))))
		d.hash.Write(v.Value)
	}
	d.count, d.last = d.count+1, clientKey(it.Key)
}

func (d *digest) addBytes(b []byte) {
	d.hash.Write(binary.AppendUvarint(d.scratch[:0], uint64(len(b))))
	d.hash.Write(b)
}
