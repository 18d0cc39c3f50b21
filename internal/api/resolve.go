package api

import (
	"cmp"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/settle"
)

const (
	resolvePath = "/v1/resolve"
	// resolveBytesMax has room for resolveFieldsMax short paths.
	resolveBytesMax, resolveFieldsMax = 64 << 10, 256
	// A page ends once its values take resolvePageBytesMax, so that its writes fit in a batch. A record whose siblings
	// take resolveRecordBytesMax is left.
	resolvePageBytesMax, resolveRecordBytesMax = 2 << 20, 16 << 20
	// resolveTimeMax ends a page early, if refusals have split its batch into many.
	resolveTimeMax = 5 * time.Second
)

type resolveBody struct {
	Prefix *string     `json:"prefix"`
	Prefer settle.Rule `json:"prefer"`
	Fields []string    `json:"fields"`
	Only   string      `json:"only"`
	After  string      `json:"after"`
	Limit  *int        `json:"limit"`
	Apply  bool        `json:"apply"`
}

// A resolveCall settles one page of conflicts: first the documents', and then the values'.
type resolveCall struct {
	writeCall
	body  resolveBody
	after replica.Session
	plans []resolution
	// done counts the plans that have been written or left, which are the first ones.
	done  int
	wrote bool
	began time.Time
}

// A resolution is the plan of one record.
type resolution struct {
	item *replica.Item
	settle.Plan
}

func (c *call) resolve() (err error) {
	r := &resolveCall{writeCall: writeCall{c}, began: time.Now()}
	if err := c.readJSON(resolveBytesMax, &r.body); err != nil {
		return err
	}
	want, err := r.conflicts()
	if err != nil {
		return err
	} else if r.after, err = c.session(); err != nil {
		return err
	} else if r.body.Apply && !c.access.Allows(token.Edit) {
		return outside(c.access, token.Edit)
	}
	page, at, err := c.readPage(r.after, want)
	if err != nil {
		return err
	}
	defer page.Recycle()
	c.setSession(at)
	bytes, err := r.plan(page.Items)
	if err = cmp.Or(err, c.holdPage(page.Memory()+bytes)); err != nil {
		return err
	}
	if !r.body.Apply {
		r.done = len(r.plans)
	} else if err := r.apply(r.plans); err != nil && (!r.wrote || errors.Is(err, replica.ErrOutcomeUnknown)) {
		return err // after a write, a refusal would say that there was none. The next page meets it again
	}
	var next string
	switch {
	case r.done < len(page.Items):
		next = resolveCursor(c.space, clientKey(page.Items[r.done-1].Key))
	case page.Next != "":
		next = resolveCursor(c.space, page.Next)
	case c.space == documents && r.body.Only == "" && len(r.body.Fields) == 0:
		next = resolveCursor(values, "")
	}
	c.begin(http.StatusOK, jsonType).resolved(r.plans[:r.done], r.body.Apply, next)
	return nil
}

// resolveCursor needs no signature, since it grants nothing.
func resolveCursor(in space, after string) string {
	return map[space]string{documents: "d", values: "v"}[in] + base64.RawURLEncoding.EncodeToString([]byte(after))
}

// conflicts checks the body, sets the call's space, and returns the query of the page.
func (r *resolveCall) conflicts() (q replica.Query, outside error) {
	b := &r.body
	q = replica.Query{ConflictsOnly: true, Limit: *cmp.Or(b.Limit, new(batchOpsMax)), Required: r.requiredFields().Of}
	cursor := cmp.Or(b.After, "d")
	after, badCursor := base64.RawURLEncoding.DecodeString(cursor[1:])
	if q.After, r.space = string(after), documents; b.Only == "values" || cursor[0] == 'v' {
		r.space = values
	}
	isPath := func(path string) bool { return strings.HasPrefix(path, "/") }
	switch {
	case b.Prefix == nil || b.Prefer == settle.Rule{}:
		return q, badRequest.with(`give a prefix, and the rule to prefer; the prefix "" has every key`)
	case b.Only != "" && b.Only != "docs" && b.Only != "values":
		return q, badRequest.with(`only must be "docs" or "values"`)
	case len(b.Fields) > resolveFieldsMax || slices.ContainsFunc(b.Fields, func(p string) bool { return !isPath(p) }):
		return q, badRequest.with("fields must be at most %d paths such as /status", resolveFieldsMax)
	case len(b.Fields) > 0 && b.Only == "values":
		return q, badRequest.with("only documents have fields")
	case q.Limit < 1 || q.Limit > batchOpsMax:
		return q, badRequest.with("limit must be a number from 1 to %d", batchOpsMax)
	case badCursor != nil || !strings.Contains("dv", cursor[:1]) || checkSpelling("", q.After) != nil ||
		r.space == values && (b.Only == "docs" || len(b.Fields) > 0):
		return q, badRequest.with("after must be the next of an earlier answer")
	}
	q.Prefix, q.Within, outside = r.narrow(*b.Prefix)
	return q, cmp.Or(checkSpelling("the prefix", *b.Prefix), outside)
}

// plan decides the conflicts of the first items, and returns how many bytes their values take.
func (r *resolveCall) plan(items []replica.Item) (bytes int, err error) {
	for i := 0; i < len(items) && bytes < resolvePageBytesMax && err == nil; i++ {
		next := resolution{item: &items[i]}
		if r.space == documents {
			bytes += next.item.Document.Size()
			next.Plan, err = r.body.Prefer.PlanDocument(next.item.Document, r.body.Fields,
				func(v document.Value) settle.Side { return r.side(v.JSON, &v.From) })
		} else {
			var siblings []settle.Side
			held := 0
			for v, err := range next.item.All() {
				if err != nil {
					return bytes, err
				} else if held += len(v.Value); held > resolveRecordBytesMax {
					break
				}
				siblings = append(siblings, r.side(v.Value, &v))
			}
			next.Plan = r.body.Prefer.PlanValue(siblings, next.item.Partial || held > resolveRecordBytesMax)
			bytes += held
		}
		r.plans = append(r.plans, next)
		r.pace.Yield()
	}
	return bytes, err
}

func (r *resolveCall) side(value []byte, from *causal.Version) settle.Side {
	by := causal.ParseByline(from.Author)
	return settle.Side{
		Value: slices.Clone(value), Member: cmp.Or(by.Edge, r.backend.WrittenAt(from)), Author: by.Name,
		Saved: time.UnixMilli(cmp.Or(by.SavedAt, from.Time)).UTC(),
	}
}

// apply makes some plans' writes in order, as far as time allows. It halves a batch that is refused, until it has found
// the records that are, and leaves their conflicts.
func (r *resolveCall) apply(plans []resolution) error {
	if r.done > 0 && time.Since(r.began) >= resolveTimeMax {
		return nil
	}
	err := r.writeAll(plans)
	refusal := refusalOfKey(err)
	switch {
	case err != nil && refusal.Code == "":
		return err
	case err != nil && len(plans) > 1:
		if err := r.apply(plans[:len(plans)/2]); err != nil {
			return err
		}
		return r.apply(plans[len(plans)/2:])
	case err != nil:
		for i, d := range plans[0].Decisions {
			if d.Kept != nil {
				plans[0].Decisions[i] = settle.Decision{Path: d.Path, Reason: string(refusal.Code) + ": " + refusal.Detail}
			}
		}
	}
	r.done += len(plans)
	return nil
}

// writeAll makes the batch that a client would send, with the contexts that it would have been given.
func (r *resolveCall) writeAll(plans []resolution) error {
	request := replica.Request{Author: r.grant.Name, TokenID: r.grant.ID}
	for _, p := range plans {
		if p.Write == nil {
			continue
		}
		op, err := r.checkOp(batchOp{
			Op: opName(r.space == documents, false), Key: clientKey(p.item.Key), Binary: p.Write,
			Context: string(r.signer.AppendContext(nil, p.item.Key, p.item.Context)),
		})
		if err != nil {
			return err
		}
		request.Ops = append(request.Ops, op)
		r.pace.Yield()
	}
	if len(request.Ops) == 0 {
		return nil
	} else if r.node == nil {
		request.Reauthorize = r.reauthorize
	}
	_, err := r.save(r.after, request)
	r.wrote = r.wrote || err == nil
	return err
}

func (a *answer) resolved(plans []resolution, applied bool, next string) {
	a.raw(`{"applied":`).raw(strconv.FormatBool(applied)).raw(`,"decisions":[`)
	separator := ""
	for _, p := range plans {
		for i := range p.Decisions {
			a.raw(separator).decision(p.item.Key, &p.Decisions[i])
			separator = ","
			a.spill()
		}
	}
	if a.raw("]"); next != "" {
		a.raw(`,"next":`).quote(next)
	}
	a.raw("}\n").end()
}

func (a *answer) decision(key string, d *settle.Decision) {
	side := func(s *settle.Side) {
		a.raw(`{"member":`).quote(s.Member).raw(`,"author":`).quote(s.Author).time("time", s.Saved)
		if document.IsKey(key) {
			a.raw(`,"value":`).json(s.Value)
		} else {
			a.value(s.Value)
		}
		a.raw("}")
	}
	if a.raw(`{"key":`).quote(clientKey(key)); document.IsKey(key) {
		a.raw(`,"path":`).quote(d.Path)
	}
	if d.Kept == nil {
		a.raw(`,"left":`).quote(d.Reason)
	} else {
		a.raw(`,"kept":`)
		side(d.Kept)
		a.raw(`,"dropped":`).list(len(d.Dropped), func(i int) { side(&d.Dropped[i]) })
	}
	a.raw("}")
}
