package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
)

func (c *call) changes() error {
	q := c.query()
	prefix, outside := c.narrow(q.key("prefix"))
	want := replica.FeedQuery{Prefix: prefix, Limit: q.limit(scanLimitDefault, scanLimitMax)}
	if text := q.values.Get("after"); text == "now" {
		want.Now = true
	} else if text != "" {
		want.After = c.openPosition(q, text)
	}
	after, err := c.session()
	if err = cmp.Or(q.err, outside, err); err != nil {
		return err
	}
	page, at, err := c.readChanges(after, want)
	if err != nil {
		return err
	}
	if err := c.holdPage(page.Memory); err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, jsonType)
	a.raw(`{"changes":`).list(len(page.Edits), func(i int) { a.change(&page.Edits[i]) })
	a.raw(`,"next":`).quote(fmt.Sprint(c.signer.Session(signed.Session(page.Next.Session)), ".", page.Next.Unread))
	a.raw(`,"more":`).raw(strconv.FormatBool(page.More)).raw("}\n").end()
	return nil
}

// openPosition reads a position: a signed session, and a count of edits that needs no signature.
func (c *call) openPosition(q *query, text string) replica.FeedPosition {
	signedSession, count, _ := strings.Cut(text, ".")
	session, signErr := c.openSession(signedSession)
	unread, countErr := strconv.ParseUint(count, 10, 16)
	if signedSession == "" || signErr != nil || countErr != nil {
		q.fail(badRequest.with(`after must be "now", or the next of an earlier answer`))
	}
	return replica.FeedPosition{Session: session, Unread: int(unread)}
}

func (c *call) readChanges(after replica.Session, q replica.FeedQuery) (replica.FeedPage, replica.Session, error) {
	if !c.reads.Enter(c.r.Context(), pageWeight) {
		return replica.FeedPage{}, replica.Session{}, errTooManyReads
	}
	defer c.reads.Leave(pageWeight)
	return c.node.Changes(c.deadlines.next(), after, q)
}

func (a *answer) change(e *replica.FeedEdit) {
	a.raw(`{"key":`).quote(clientKey(e.Key)).raw(",").dot(e.Dot)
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
	a.raw("}")
}
