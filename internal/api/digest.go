package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
)

// digestPageMax keeps a page within the processor's cache, and what it holds up short.
const digestPageMax = 2000

// A digest sums up a range of keys. It depends on what they hold, and never on
// how the replica pages them or how far it has trimmed or recoded them.
type digest struct {
	until string // empty for no end
	limit int
	pace  *budget.Pace

	hash    hash.Hash
	scratch []byte
	count   int
	last    string
	cut     bool   // the range has keys past the limit
	partial string // the first document that could be read only in part
}

func (c *call) digest() error {
	q := c.query()
	d := digest{until: q.key("until"), limit: q.limit(digestLimitDefault, digestLimitMax), pace: &c.pace, hash: sha256.New()}
	page := replica.Page{Next: q.key("after")}
	for name, asked := range map[string]space{"docs": documents, "files": fileRecords, "seals": seals} {
		if q.flag(name) && c.space != values {
			q.fail(badRequest.with("ask for only one of docs, files and seals"))
		} else if q.flag(name) {
			c.space = asked
		}
	}
	prefix, within, outside := c.narrow("")
	at, err := c.session()
	if err = cmp.Or(q.err, outside, err); err != nil {
		return err
	}
	for more := true; more; {
		if page, at, err = c.readPage(at, replica.Query{Prefix: prefix, Within: within, After: page.Next, Limit: d.pageSize(), Stored: true}); err != nil {
			return err
		}
		if last := len(page.Items) - 1; last >= 0 && page.Items[last].Rest != nil { // any other page is done with at once
			err = c.holdAnswer(page.Memory())
		}
		if err == nil {
			more, err = d.addPage(c.r.Context(), page)
		}
		page.Recycle()
		if c.release(); err != nil {
			return err
		}
	}
	summary := map[string]any{"digest": hex.EncodeToString(d.hash.Sum(nil)), "count": d.count}
	if d.cut {
		summary["last"] = d.last
	}
	if d.partial != "" {
		summary["partial"] = d.partial
	}
	c.setSession(at)
	c.sendJSON(http.StatusOK, jsonType, summary)
	return nil
}

// pageSize starts small and doubles, since the range's end may be near. One
// key past the limit shows whether the range is exhausted.
func (d *digest) pageSize() int {
	return min(max(d.count, scanLimitDefault), d.limit-d.count+1, digestPageMax)
}

// addPage reports whether the next page is wanted.
func (d *digest) addPage(ctx context.Context, page replica.Page) (bool, error) {
	for _, it := range page.Items {
		if d.beyond(clientKey(it.Key)) {
			return false, nil
		}
		if d.cut = d.count == d.limit; d.cut {
			return false, nil
		}
		if err := d.add(ctx, it); err != nil {
			return false, err
		}
	}
	return page.Next != "" && !d.beyond(page.Next), ctx.Err()
}

func (d *digest) beyond(key string) bool { return d.until != "" && key > d.until }

func (d *digest) add(ctx context.Context, it replica.Item) error {
	d.scratch = codec.AppendBytes(d.scratch[:0], it.Key)
	for v, err := range it.All() {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		d.hash.Write(codec.AppendUint(v.Dot.Append(codec.AppendBool(d.scratch, true)), len(v.Value)))
		d.hash.Write(v.Value)
		d.scratch = d.scratch[:0]
		d.pace.Yield()
	}
	d.hash.Write(codec.AppendBool(d.scratch, false))
	d.addDocument(it)
	d.pace.Yield()
	d.count, d.last = d.count+1, clientKey(it.Key)
	return nil
}

func (d *digest) addBytes(b []byte) {
	d.hash.Write(codec.AppendUint(d.scratch[:0], len(b)))
	d.hash.Write(b)
}
