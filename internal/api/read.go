package api

import (
	"cmp"
	"net/http"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
)

var errTooManyReads = overloaded.with("too many reads are in progress")

func (c *call) get() error {
	if c.parameters.Has(atParameter) {
		return c.getPast()
	}
	q := c.query()
	most, sources := q.limit(0, siblingLimitMax), q.flag("sources")
	after, err := c.session()
	if err = cmp.Or(c.checkKey(c.subject, token.Read), q.err, err); err != nil {
		return err
	}
	item, at, err := c.readItem(after, sources)
	if err != nil {
		return err
	}
	defer item.Close()
	if err := c.holdAnswer(item.Memory()); err != nil {
		return err
	}
	if c.space == values {
		c.metrics.Siblings.Observe(float64(item.Values()))
	}
	c.setSession(at)
	if most > 0 {
		item = item.First(most) // before its tag, which would stand for siblings that are not shown
	}
	c.setETag(item)
	status := http.StatusOK
	if !item.Exists() {
		status = http.StatusNotFound
	}
	a := c.begin(status, jsonType)
	a.item(item, most)
	a.raw("\n").end()
	return nil
}

func (c *call) readItem(after replica.Session, sources bool) (replica.Item, replica.Session, error) {
	if !c.reads.Enter(c.r.Context(), 1) {
		return replica.Item{}, replica.Session{}, errTooManyReads
	}
	defer c.reads.Leave(1)
	ctx := c.deadlines.next()
	if sources {
		ctx = document.WithSources(ctx)
	}
	return c.backend.Get(ctx, after, c.space.stored(c.subject))
}

func (c *call) scan() error {
	q := c.query()
	prefix, within, outside := c.narrow(q.key("prefix"))
	want := replica.Query{
		Prefix:        prefix,
		Within:        within,
		After:         q.key("after"),
		Until:         q.key("until"),
		Reverse:       q.flag("reverse"),
		KeysOnly:      q.flag("keys_only"),
		Limit:         q.limit(scanLimitDefault, scanLimitMax),
		ConflictsOnly: q.flag("conflicts"),
		NoContexts:    q.noContexts(),
		Required:      c.requiredFields().Of,
	}
	increments := q.flag("increments")
	after, err := c.session()
	if err = cmp.Or(q.err, outside, err); err != nil {
		return err
	}
	page, at, err := c.readPage(after, want)
	if err != nil {
		return err
	}
	defer page.Recycle()
	if err := c.holdPage(page.Memory()); err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, jsonType)
	if a.noContexts = want.NoContexts; increments {
		a.incrementsOf = c.clusterTag
	}
	if a.raw(`{"items":`); want.KeysOnly {
		a.list(len(page.Items), func(i int) { a.raw(`{"key":`).quote(clientKey(page.Items[i].Key)).raw("}") })
	} else {
		a.items(page.Items)
	}
	if page.Next != "" {
		a.raw(`,"next":`).quote(page.Next)
	}
	a.raw("}\n").end()
	return nil
}

// readPage takes and returns the bounds of a page as clients spell them.
func (c *call) readPage(after replica.Session, q replica.Query) (replica.Page, replica.Session, error) {
	if !c.pages.Enter(c.r.Context(), pageWeight) {
		return replica.Page{}, replica.Session{}, errTooManyReads
	}
	defer c.pages.Leave(pageWeight)
	q.Prefix, q.Within = c.space.stored(q.Prefix), q.Within.Prepend(string(c.space))
	if q.After != "" {
		q.After = c.space.stored(q.After)
	}
	if q.Until != "" {
		q.Until = c.space.stored(q.Until)
	}
	page, at, err := c.backend.Scan(c.deadlines.next(), after, q)
	page.Next = clientKey(page.Next)
	return page, at, err
}
