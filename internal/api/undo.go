package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/undo"
)

const (
	undoPath = "/v1/undo"
	// undoBytesMax has room for a key and a cursor, however they are escaped.
	undoBytesMax = 32 << 10
	// undoEditsMax is the most edits whose records make one page, and the default.
	undoEditsMax = 1000
)

type undoBody struct {
	Author      string  `json:"author"`
	Key         *string `json:"key"`
	Prefix      *string `json:"prefix"`
	Since       string  `json:"since"`
	Until       *string `json:"until"`
	After       string  `json:"after"`
	Limit       *int    `json:"limit"`
	Apply       bool    `json:"apply"`
	DespiteGaps bool    `json:"despite_gaps"`
}

// An undoCall plans a page of an undo at an archive, and is the undo.Member that makes its writes.
type undoCall struct {
	writeCall
	body  undoBody
	edits history.Query
	after replica.Session
}

func (c *call) undo() (err error) {
	u := &undoCall{writeCall: writeCall{c}}
	if err := c.readJSON(undoBytesMax, &u.body); err != nil {
		return err
	} else if u.edits, err = u.chosenEdits(); err != nil {
		return err
	} else if u.after, err = c.session(); err != nil {
		return err
	} else if u.body.Apply && !c.access.Allows(token.Edit) {
		return outside(c.access, token.Edit)
	}
	answer, err := u.plan(nil)
	if err != nil {
		return err
	}
	page, bytes := answer.Undo, 0
	for i := range page.Plans {
		bytes += page.Plans[i].Bytes()
	}
	if err := c.holdPage(bytes); err != nil {
		return err
	}
	err = undo.Apply(c.r.Context(), u, page)
	// A refusal would say that nothing was written. The next page meets the error again, if it lasts.
	wrote := slices.ContainsFunc(page.Plans, func(p undo.Plan) bool { return p.Write != nil })
	if err != nil && (!wrote || errors.Is(err, replica.ErrOutcomeUnknown)) {
		return err
	}
	c.begin(http.StatusOK, jsonType).undone(&answer, u.body.Apply, c.node)
	return nil
}

func (u *undoCall) chosenEdits() (q history.Query, _ error) {
	b := &u.body
	q = history.Query{Author: &b.Author, Exact: b.Key != nil, Until: table.Never}
	q.Limit = *cmp.Or(b.Limit, new(undoEditsMax))
	since, err := time.Parse(time.RFC3339, b.Since)
	if q.Since = table.StartOf(since); err == nil && b.Until != nil {
		var until time.Time
		until, err = time.Parse(time.RFC3339, *b.Until)
		q.Until = table.EndOf(until)
	}
	from, badCursor := base64.RawURLEncoding.DecodeString(b.After)
	switch q.After.Key = string(from); {
	case b.Author == "":
		return q, badRequest.with("give the author whose edits are to be undone")
	case err != nil:
		return q, badRequest.with("since, and until if it is given, must be times such as 2027-01-05T12:00:00Z")
	case q.Since > q.Until:
		return q, badRequest.with("since is later than until")
	case (b.Key == nil) == (b.Prefix == nil):
		return q, badRequest.with(`give either a key or a prefix; the prefix "" has every key`)
	case q.Limit < 1 || q.Limit > undoEditsMax:
		return q, badRequest.with("limit must be a number from 1 to %d", undoEditsMax)
	case badCursor != nil || !utf8.Valid(from):
		return q, badRequest.with("after must be the next of an earlier answer")
	case q.Exact:
		q.Keys = keyset.Set{*b.Key}
		return q, cmp.Or(checkSpelling("the author", b.Author), u.checkKey(*b.Key, token.Read))
	}
	stem, within, outside := u.narrow(*b.Prefix)
	if q.Keys = within; within == nil {
		q.Keys = keyset.Set{stem}
	}
	return q, cmp.Or(checkSpelling("the author", b.Author), checkSpelling("the prefix", *b.Prefix), outside)
}

// plan asks an archive for the page, or for some of its keys again.
func (u *undoCall) plan(only []string) (archive.Answer, error) {
	answer, err := u.askArchive(func(ctx context.Context, s *archive.Service) (archive.Answer, error) {
		return s.PlanUndo(ctx, undo.Query{Edits: u.edits, Only: only})
	})
	if gaps := answer.Limits(); err == nil && gaps.GapEdits > 0 && !u.body.DespiteGaps {
		return answer, historyIncomplete.with("the archive lacks %d edits that may be of these records, "+
			"some of them made at %s, so an undo could bring back what somebody has replaced; "+
			"wait for it to fetch them, or undo despite the gaps",
			gaps.GapEdits, u.node.MemberName(gaps.Gaps[0].Origin.Member()))
	}
	return answer, err
}

func (u *undoCall) Replan(keys []string) ([]undo.Plan, error) {
	answer, err := u.plan(keys)
	if err != nil {
		return nil, err
	}
	return answer.Undo.Plans, nil
}

// Write makes the writes as a batch would. A dry run goes only as far as the token's rights, if it has any to write.
func (u *undoCall) Write(plans []*undo.Plan) error {
	ops := make([]replica.Op, len(plans))
	for i, plan := range plans {
		w := plan.Write
		ops[i] = replica.Op{Key: plan.Key, Value: w.Value, Delete: w.Delete, If: &w.If, Blind: document.IsKey(plan.Key)}
		if document.IsKey(plan.Key) && !w.Delete {
			if err := ops[i].SetPatch(w.Value); err != nil {
				return err
			}
		}
		u.pace.Yield()
	}
	if !u.body.Apply && !u.access.Allows(token.Edit) {
		return nil
	} else if !u.body.Apply {
		return u.confine(ops)
	}
	_, err := u.save(u.after, replica.Request{Ops: ops, Author: u.grant.Name, TokenID: u.grant.ID})
	return err
}

func (u *undoCall) Refusal(err error) (undo.Reason, string) {
	p := refusalOfKey(err)
	return undo.Reason(p.Code), p.Detail
}

// refusalOfKey returns the problem of a write if that may concern only one of its keys, and otherwise has no code.
// It takes any 4xx to, unless that is about the caller or this member.
func refusalOfKey(err error) problem {
	p, known := problemOf(err)
	if !known || p.Status >= http.StatusInternalServerError && p.Code != undecodable || p.passing(err) {
		return problem{}
	}
	return p
}

func (a *answer) undone(from *archive.Answer, applied bool, n Node) {
	page, edits := from.Undo, 0
	var writes []*undo.Plan
	type leftField struct {
		key string
		*undo.Left
	}
	var left []leftField
	for i := range page.Plans {
		plan := &page.Plans[i]
		if edits += plan.Edits; plan.Write != nil {
			writes = append(writes, plan)
		}
		for j := range plan.Left {
			left = append(left, leftField{plan.Key, &plan.Left[j]})
		}
	}
	a.raw(`{"applied":`).raw(strconv.FormatBool(applied)).raw(`,"edits":`).raw(strconv.Itoa(edits))
	a.raw(`,"ops":`).list(len(writes), func(i int) {
		key, w := writes[i].Key, writes[i].Write
		a.raw(`{"op":`).quote(opName(document.IsKey(key), w.Delete)).raw(`,"key":`).quote(clientKey(key)).diff(w.Diff)
		a.raw("}")
	})
	a.raw(`,"left":`).list(len(left), func(i int) {
		l := left[i]
		a.raw(`{"key":`).quote(clientKey(l.key)).raw(`,"document":`).raw(strconv.FormatBool(document.IsKey(l.key)))
		a.raw(`,"path":`).quote(l.Path).jsonList("now", l.Before).jsonList("old", l.After)
		a.raw(`,"reason":`).quote(string(l.Reason))
		a.raw(`,"detail":`).quote(cmp.Or(l.Detail, l.Reason.Sentence())).raw("}")
	})
	if page.Next != "" {
		a.raw(`,"next":`).quote(base64.RawURLEncoding.EncodeToString([]byte(page.Next))) // it grants nothing
	}
	a.limits(from, n)
	a.raw("}\n").end()
}

// opName returns what a batch calls a write.
func opName(isDocument, deletes bool) string {
	for name, kind := range opKinds {
		if kind.deletes == deletes && (isDocument && kind.space == documents || !isDocument && kind.space == values) {
			return name
		}
	}
	return ""
}
