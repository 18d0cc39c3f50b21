package api

import (
	"cmp"
	"encoding/hex"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/replica"
)

const (
	filePath = "/v1/files/"
	// fileRecords is the space of files' keys.
	fileRecords space = fileref.Prefix

	// ownContextsMax bounds the siblings of a key that are each listed with a context, since each of those names the rest.
	ownContextsMax = 32
)

func fileRoutes() []route {
	put, remove := writing(writeCall.putFile), writing(writeCall.delete)
	return []route{
		{method: "GET", path: filePath, space: fileRecords, right: token.Read, handle: (*call).getFile,
			query: terms{"id", "meta"}, headers: downloadTerms},
		{method: "PUT", path: filePath, space: fileRecords, right: token.Create, handle: put, headers: writeTerms},
		{method: "DELETE", path: filePath, space: fileRecords, right: token.Write, name: "delete_file", handle: remove,
			headers: writeTerms},
		{method: "GET", path: "/v1/files", space: fileRecords, right: token.Read, name: "scan_files",
			handle: paged((*call).scan), query: scanTerms},

		{method: "GET", path: uploadPath, right: token.Create, handle: (*call).getUpload},
		{method: "PUT", path: uploadPath, right: token.Create, handle: (*call).putUpload, query: terms{"for"},
			headers: terms{contentRangeHeader}},
		{method: "DELETE", path: uploadPath, right: token.Create, handle: (*call).deleteUpload},

		{method: "POST", path: wire.FilesPath, right: token.Sync, handle: (*call).relayFiles, query: terms{"member"}},

		{method: "GET", path: "/v1/held-files", right: token.Admin, handle: admin(adminCall.listHeld),
			query: terms{"state", "prefix", "after", "limit"}},
		{method: "GET", path: heldPath, right: token.Admin, handle: admin(adminCall.getHeld), query: terms{"id"},
			headers: downloadTerms},
		{method: "PUT", path: heldPath, right: token.Admin, handle: admin(adminCall.supplyHeld), query: terms{"id"}},
		{method: "DELETE", path: heldPath, right: token.Admin, handle: admin(adminCall.discardHeld), query: terms{"id"}},
	}
}

func (c *call) getFile() error {
	q := c.query()
	meta, id := q.flag("meta"), q.fileID()
	after, err := c.session()
	if err = cmp.Or(c.checkKey(c.subject, token.Read), q.err, err); err != nil {
		return err
	} else if meta && id != nil {
		return badRequest.with("meta describes every sibling, and takes no id")
	} else if meta {
		return c.get()
	}
	item, at, err := c.readItem(after, false)
	if err != nil {
		return err
	}
	defer item.Close()
	c.setSession(at)
	version, err := c.chooseFile(item, id)
	if err != nil {
		return err
	}
	item.Close() // before a download that may take hours
	content, err := c.backend.Files().Read(c.r.Context(), c.subject, version)
	if err != nil {
		return err
	}
	return c.download(content, func() error { return c.checkKey(c.subject, token.Read) })
}

// renewSession gives a session to an answer that reads no record, if this site is current and holds the client's.
// Clients tell a member's answer from a proxy's by that.
func (c *call) renewSession() error {
	after, err := c.session()
	now, lost := c.backend.RenewSession(after)
	if err = cmp.Or(err, lost, c.checkCurrent()); err == nil {
		c.setSession(now)
	}
	return err
}

// fileID returns the parameter id, or nil.
func (q *query) fileID() *fileref.ID {
	if !q.values.Has("id") {
		return nil
	}
	id, err := fileref.ParseID(q.values.Get("id"))
	q.fail(err)
	return &id
}

// chooseFile returns the sibling with an ID, or else the only one. It sets the tag and the context of just that.
func (c *call) chooseFile(item replica.Item, id *fileref.ID) (chosen files.Version, _ error) {
	nth, siblings := -1, 0
	for v, err := range item.All() {
		if err != nil {
			return chosen, err
		}
		ref, err := fileref.Parse(v.Value)
		if err != nil {
			return chosen, err
		} else if id == nil || ref.ID == *id {
			chosen, nth = files.Version{Ref: ref, Dot: v.Dot}, siblings
		}
		siblings++
	}
	switch h := c.w.Header(); {
	case siblings == 0:
		h.Set(contextHeader, string(c.signer.AppendContext(nil, item.Key, item.Context)))
		return chosen, notFound.with("that key has no file")
	case nth < 0:
		return chosen, files.ErrNoSuchFile
	case siblings == 1:
		c.setETag(item)
	case id == nil:
		return chosen, conflict.with("%d files were saved under that key concurrently: ?meta=true lists them, and ?id= reads one",
			siblings)
	default: // the key's tag would let If-Match replace siblings that the client has not seen
		h.Set("ETag", `"`+chosen.ID.String()+`"`)
		item = item.Only(nth)
	}
	c.w.Header().Set(contextHeader, string(c.signer.AppendContext(nil, item.Key, item.Context)))
	return chosen, nil
}

// fileSiblings ends the item of a file. Like restOf, it moves that to the heap.
//
//go:noinline
func (a *answer) fileSiblings(it replica.Item, most int) {
	n := 0
	for v, err := range it.All() {
		if err != nil {
			a.abort(err)
		} else if n > 0 {
			a.raw(",")
		}
		a.fileSibling(it, n, &v)
		if n++; !a.spill() || n == most {
			break
		}
	}
	a.raw("]}")
}

// fileSibling writes the nth sibling of a file's record.
func (a *answer) fileSibling(it replica.Item, nth int, v *causal.Version) {
	ref, err := fileref.Parse(v.Value)
	if err != nil {
		a.abort(err)
	}
	a.raw("{").dot(v.Dot).raw(`,"id":"`).raw(ref.ID.String()).raw(`"`).fileSum(ref).raw(`,"type":`).quote(ref.Type)
	a.raw(`,"here":`).raw(strconv.FormatBool(a.backend.Files().Here(strings.TrimPrefix(it.Key, fileref.Prefix), ref.ID)))
	if siblings := it.Values(); siblings == 1 && !a.noContexts {
		a.raw(",").context(it.Key, it.Context)
	} else if siblings <= ownContextsMax && !a.noContexts {
		a.raw(",").context(it.Key, it.Only(nth).Context)
	}
	a.source(v)
	a.raw("}")
}

// fileSum writes a file's size and hash as two more members of an object.
func (a *answer) fileSum(ref fileref.Ref) *answer {
	a.buf = strconv.AppendInt(a.raw(`,"size":`).buf, ref.Size, 10)
	a.buf = hex.AppendEncode(a.raw(`,"sha256":"`).buf, ref.SHA256[:])
	return a.raw(`"`)
}

// fileHeaders are those of a download that a page of another origin may read.
var fileHeaders = []string{
	contextHeader, fileIDHeader, fileSizeHeader, receivedHeader, digestHeader, contentRangeHeader, "Accept-Ranges", "Content-Disposition",
}
