package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/selector"
)

const (
	// queryBytesMax has room for a full $in of the longest values.
	queryBytesMax  = 2 << 20
	queryFieldsMax = 100
)

// A queryBody is the request of POST /v1/query.
type queryBody struct {
	Prefix   string         `json:"prefix"`
	Where    jsontext.Value `json:"where"`
	After    string         `json:"after"`
	Limit    *int           `json:"limit"`
	Reverse  bool           `json:"reverse"`
	Fields   pathList       `json:"fields"`
	Contexts *bool          `json:"contexts"`
	Count    bool           `json:"count"`
	Group    string         `json:"group"`
	Sum      string         `json:"sum"`
	Scan     bool           `json:"scan"`
	Index    string         `json:"index"`
	Format   string         `json:"format"`
}

type pathList []string

func (paths *pathList) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	if dec.PeekKind() == 'n' {
		return dec.SkipValue()
	}
	*paths = pathList{} // an empty list asks for keys alone
	return decodeList(dec, (*[]string)(paths), new(budget.Pace), "fields must be an array of paths", queryFieldsMax, badRequest.with("fields may have at most %d paths", queryFieldsMax))
}

// find answers a query.
func (c *call) find() error {
	var body queryBody
	q, err := c.readQuery(&body)
	if err != nil {
		return err
	}
	after, err := c.session()
	if err != nil {
		return err
	} else if body.Format == "csv" {
		return c.sendCSV(after, q)
	}
	found, at, err := c.runQuery(after, q)
	if err != nil {
		return err
	} else if err := c.holdPage(found.Memory); err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, jsonType)
	if a.found(&q, &found); found.Next != nil {
		a.raw(`,"next":`).quote(c.signer.Cursor(found.Next))
	}
	if found.Index != "" {
		a.raw(`,"index":`).quote(found.Index)
	}
	a.raw("}\n").end()
	return nil
}

func (c *call) readQuery(body *queryBody) (index.Query, error) {
	if err := cmp.Or(c.readJSON(queryBytesMax, body), c.authenticate(), body.checkFormat()); err != nil { // a slow body can take long
		return index.Query{}, err
	}
	q := index.Query{
		Limit: *cmp.Or(body.Limit, new(scanLimitDefault)), Reverse: body.Reverse, Fields: body.Fields,
		NoContexts: body.Contexts != nil && !*body.Contexts, Count: body.Count, Group: body.Group, Sum: body.Sum,
		Scan: body.Scan, Index: body.Index,
	}
	if q.Limit < 1 || q.Limit > scanLimitMax {
		return q, badRequest.with("limit must be a number from 1 to %d", scanLimitMax)
	}
	for _, path := range q.Fields {
		if err := selector.CheckPath(path); err != nil {
			return q, badRequest.with("in fields, %v", err)
		}
	}
	if err := selector.CheckPath(q.Group); err != nil && q.Group != "" {
		return q, badRequest.with("in group, %v", err)
	}
	if err := selector.CheckPath(q.Sum); err != nil && q.Sum != "" {
		return q, badRequest.with("in sum, %v", err)
	}
	var signed bool
	if q.After, signed = c.signer.OpenCursor(body.After); !signed && body.After != "" {
		return q, index.ErrBadCursor
	}
	var bad, outside error
	q.Where, bad = selector.Parse(body.Where)
	q.Prefix, q.Within, outside = c.narrow(body.Prefix)
	return q, cmp.Or(checkSpelling("prefix", body.Prefix), bad, outside)
}

// runQuery gives up if the client does, since a count may take seconds.
func (c *call) runQuery(after replica.Session, q index.Query) (found index.Answer, at replica.Session, err error) {
	if !c.queries.Enter(c.r.Context(), pageWeight) {
		return index.Answer{}, replica.Session{}, overloaded.with("too many queries are in progress")
	}
	defer c.queries.Leave(pageWeight)
	ctx, cancel := context.WithTimeout(c.r.Context(), nodePatience)
	defer cancel()
	c.pace.Wait(func() { found, at, err = c.node.Query(ctx, after, q) }) // a query has a pace of its own
	return found, at, err
}

// found opens the answer's object, and writes its first member.
func (a *answer) found(q *index.Query, found *index.Answer) {
	switch {
	case q.Group != "":
		a.raw(`{"groups":`).list(len(found.Groups), func(i int) {
			a.raw(`{"value":`).json(found.Groups[i].Value.JSON())
			a.raw(",").total(q, &found.Groups[i].Total).raw("}")
		})
	case q.Count || q.Sum != "":
		a.raw("{").total(q, &found.Total)
	case q.Fields != nil: // with no context and no tag, which would stand for fields that the client has not seen
		a.raw(`{"items":`).list(len(found.Items), func(i int) {
			a.raw(`{"key":`).quote(clientKey(found.Items[i].Key)).document(found.Items[i].Document)
			a.raw("}")
		})
	default:
		a.noContexts = q.NoContexts
		a.raw(`{"items":`).items(found.Items)
	}
}

// total writes the members of a count, and of its sum if the query has one.
func (a *answer) total(q *index.Query, t *index.Total) *answer {
	if a.buf = strconv.AppendInt(a.raw(`"count":`).buf, t.Count, 10); q.Sum != "" {
		a.buf = t.Sum.Append(a.raw(`,"sum":`).buf)
		a.buf = strconv.AppendInt(a.raw(`,"skipped":`).buf, t.Skipped, 10)
	}
	return a
}
