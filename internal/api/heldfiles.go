package api

import (
	"cmp"
	"net/http"

	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

// heldPath is for the copies on this member's own disk, whatever the records show.
const heldPath = "/v1/held-files/"

var heldStates = map[string]shelf.Shelf{
	"kept": shelf.Kept, "unsent": shelf.Unsent, "short": shelf.Partial, "deleted": shelf.Deleted,
	"pinned": shelf.Pinned, "cached": shelf.Cached,
}

func (c adminCall) listHeld() error {
	q := c.query()
	want := files.HeldQuery{
		On: heldStates[q.values.Get("state")], Prefix: q.key("prefix"), Limit: q.limit(scanLimitDefault, siblingLimitMax),
	}
	if want.On == shelf.Nowhere {
		q.fail(badRequest.with("state must be kept, unsent, short, deleted, pinned or cached"))
	}
	if after, ok := shelf.ParseName(q.values.Get("after")); ok {
		want.After = &after
	} else if q.values.Get("after") != "" {
		q.fail(badRequest.with("after must be the next of an earlier page"))
	}
	if err := cmp.Or(q.err, c.renewSession()); err != nil {
		return err
	}
	page, next, err := c.node.Files().Held(c.deadlines.next(), want)
	if err != nil {
		return err
	}
	a := c.begin(http.StatusOK, jsonType)
	a.raw(`{"files":`).list(len(page), func(i int) {
		f := &page[i]
		a.raw(`{"key":`).quote(f.Key).raw(`,"id":`).quote(f.ID.String()).fileSum(f.Ref).raw(`,"type":`).quote(f.Type)
		if f.Orphan {
			a.raw(`,"orphan":true`)
		}
		a.raw("}")
	})
	if next != nil {
		a.raw(`,"next":`).quote(next.String())
	}
	a.raw("}\n").end()
	return nil
}

// heldID returns the ID of the copy that the call is about.
func (c adminCall) heldID() (fileref.ID, error) {
	id, err := fileref.ParseID(c.parameters.Get("id"))
	if c.subject == "" {
		err = badKey.with("the key is empty")
	}
	return id, cmp.Or(checkSpelling("the key", c.subject), err, c.renewSession())
}

func (c adminCall) getHeld() error {
	id, err := c.heldID()
	if err != nil {
		return err
	}
	content, err := c.node.Files().ReadHeld(c.r.Context(), c.subject, id)
	if err != nil {
		return err
	}
	c.audit("read a held file", "id", id)
	c.w.Header().Set("ETag", `"`+id.String()+`"`)
	return c.download(content, func() error { return nil })
}

func (c adminCall) supplyHeld() error {
	id, err := c.heldID()
	if err != nil {
		return err
	}
	body, err := c.streamBody(func() error { return nil })
	if err != nil {
		return err
	} else if err := c.node.Files().Supply(c.deadlines.next(), c.subject, id, body); err != nil {
		return err
	}
	c.audit("supplied a file's bytes", "id", id)
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (c adminCall) discardHeld() error {
	id, err := c.heldID()
	if err != nil {
		return err
	} else if err := c.node.Files().Discard(c.deadlines.next(), c.subject, id); err != nil {
		return err
	}
	c.audit("discarded a deleted file", "id", id)
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}
