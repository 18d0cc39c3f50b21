package api

import (
	"cmp"
	"net/http"

	"depotledger.example/depot/internal/replica"
)

var errTooManyReads = overloaded.with("too many reads are in progress")

func (c *call) get() error {
	after, err := c.session()
	if err = cmp.Or(c.checkKey(c.subject), err); err != nil {
		return err
	}
	item, at, err := c.readItem(after)
	if err != nil {
		return err
	}
	if err := c.holdAnswer(itemBytes(item)); err != nil {
		return err
	}
	if c.space == values {
		c.metrics.Siblings.Observe(float64(len(item.Siblings)))
	}
	c.setSession(at)
	status := http.StatusOK
	if !item.Exists() {
		status = http.StatusNotFound
	}
	a := c.begin(status, jsonType)
	a.item(item)
	a.raw("\n").end()
	return nil
}

func (c *call) readItem(after replica.Session) (replica.Item, replica.Session, error) {
	if !c.reads.Enter(c.r.Context(), 1) {
		return replica.Item{}, replica.Session{}, errTooManyReads
	}
	defer c.reads.Leave(1)
	return c.node.Get(c.deadlines.next(), after, c.space.stored(c.subject))
}

func (c *call) scan() error {
	q := c.query()
	prefix, outside := c.narrow(q.key("prefix"))
	want := replica.Query{
		Prefix:        prefix,
		After:         q.key("after"),
		Limit:         q.limit(scanLimitDefault, scanLimitMax),
		ConflictsOnly: q.flag("conflicts"),
	}
	after, err := c.session()
	if err = cmp.Or(q.err, outside, err); err != nil {
		return err
	}
	page, at, err := c.readPage(after, want)
	if err != nil {
		return err
	}
	bytes := 0
	for _, it := range page.Items {
		bytes += itemBytes(it)
	}
	if err := c.holdAnswer(bytes); err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, jsonType)
	a.raw(`{"items":`).list(len(page.Items), func(i int) { a.item(page.Items[i]) })
	if page.Next != "" {
		a.raw(`,"next":`).quote(page.Next)
	}
	a.raw("}\n").end()
	return nil
}

// readPage takes and returns the bounds of a page as clients spell them.
func (c *call) readPage(after replica.Session, q replica.Query) (replica.Page, replica.Session, error) {
	if !c.reads.Enter(c.r.Context(), pageWeight) {
		return replica.Page{}, replica.Session{}, errTooManyReads
	}
	defer c.reads.Leave(pageWeight)
	q.Prefix, q.After = c.space.stored(q.Prefix), c.space.stored(q.After)
	page, at, err := c.node.Scan(c.deadlines.next(), after, q)
	page.Next = clientKey(page.Next)
	return page, at, err
}
