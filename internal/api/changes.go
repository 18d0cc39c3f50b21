package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
)

const (
	// waitMax is the longest that a reader of the feed may wait for an edit.
	waitMax = time.Minute
	// looksApart keeps a reader that waits for a quiet prefix from reading a busy member's log at every commit.
	looksApart = 10 * time.Millisecond
)

func (c *call) changes() error {
	q := c.query()
	asked := q.key("prefix")
	prefix, within, outside := c.narrow(asked)
	want := replica.FeedQuery{Prefix: prefix, Within: within, Limit: q.limit(scanLimitDefault, scanLimitMax), Documents: q.includesDoc()}
	var had reach
	if text := q.values.Get("after"); text == "now" {
		want.Now = true
	} else if text != "" {
		want.After, had = c.openPosition(q, text)
	}
	wait := q.wait(waitMax)
	after, err := c.session()
	if err = cmp.Or(q.err, outside, err, c.checkReach(had, asked, want.After)); err != nil {
		return err
	}
	page, at, err := c.readChanges(after, want)
	if err == nil && wait > 0 && isQuiet(page) {
		goneBefore := page.GoneBefore
		want.After, want.Now = page.Next, false
		page, at, err = c.awaitChanges(after, asked, want, wait)
		page.GoneBefore = goneBefore
	}
	if err != nil {
		return err
	}
	if err := c.holdPage(page.Memory); err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, jsonType)
	a.raw(`{"changes":`).list(len(page.Edits), func(i int) { a.change(&page.Edits[i], want.Documents) })
	a.raw(`,"next":`).quote(c.position(page.Next))
	if !page.GoneBefore.IsZero() {
		a.buf = append(appendTime(a.raw(`,"gone_before":"`).buf, page.GoneBefore.UTC()), '"')
	}
	a.raw(`,"more":`).raw(strconv.FormatBool(page.More)).raw("}\n").end()
	return nil
}

func isQuiet(page replica.FeedPage) bool { return len(page.Edits) == 0 && !page.More }

// awaitChanges returns the first page that is not quiet, or a quiet one when the wait is over or the server stops.
// Each look checks the token, what it may read of the asked prefix, the session and the member's state again.
func (c *call) awaitChanges(after replica.Session, asked string, q replica.FeedQuery, wait time.Duration) (replica.FeedPage, replica.Session, error) {
	if !c.polls.Take(1) {
		return replica.FeedPage{}, replica.Session{}, overloaded.with("too many calls are waiting for changes")
	}
	defer c.polls.Give(1)
	ctx, stop := admission.UntilStop(c.r)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for began := time.Now(); ; signal.Sleep(ctx, looksApart) {
		brief, cancel := context.WithTimeout(ctx, recheckEvery)
		_ = c.node.Replica().Feed().Await(brief, q.After) // the read says if anything is wrong
		cancel()
		c.awaited = time.Since(began)
		had := c.reach()
		err := c.authenticate()
		if err == nil {
			q.Prefix, q.Within, err = c.narrow(asked)
			err = cmp.Or(err, c.checkReach(had, asked, q.After))
		}
		if err != nil {
			return replica.FeedPage{}, replica.Session{}, err
		}
		c.setBehind()
		page, at, err := c.readChanges(after, q)
		if err != nil || !isQuiet(page) || ctx.Err() != nil {
			return page, at, err
		}
		q.After = page.Next
	}
}

func (c *call) readChanges(after replica.Session, q replica.FeedQuery) (replica.FeedPage, replica.Session, error) {
	if !c.pages.Enter(c.r.Context(), feedWeight) {
		return replica.FeedPage{}, replica.Session{}, errTooManyReads
	}
	defer c.pages.Leave(feedWeight)
	return c.node.Changes(c.deadlines.next(), after, q)
}

func (a *answer) change(e *replica.FeedEdit, withDocument bool) {
	if a.changeMembers(e); e.Document != nil {
		a.document(*e.Document)
	} else if withDocument && document.IsKey(e.Key) {
		a.raw(`,"doc_omitted":true`)
	}
	a.raw("}")
}

// changeMembers begins a change's object, and leaves it open.
func (a *answer) changeMembers(e *replica.FeedEdit) {
	a.buf = append(e.AppendID(a.raw(`{"key":`).quote(clientKey(e.Key)).raw(`,"dot":"`).buf), '"')
	switch patch := document.IsKey(e.Key); {
	case patch && e.Tombstone:
		a.raw(`,"op":"delete_doc"`)
	case e.Tombstone:
		a.raw(`,"op":"delete"`)
	case patch && e.Unreadable:
		a.raw(`,"op":"patch"`)
	case e.Unreadable:
		a.raw(`,"op":"put"`)
	case patch:
		a.buf = append(a.raw(`,"op":"patch","value":`).buf, e.Value...)
	default:
		a.raw(`,"op":"put"`).value(e.Value)
	}
	a.source(&e.Version)
	a.buf = append(e.AppendBatchID(a.raw(`,"batch":"`).buf), '"')
}
