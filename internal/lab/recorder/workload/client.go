package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/url"
	"strconv"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// A Client is pinned to its home and keeps a session, or has no home and roams without one.
type Client struct {
	*Load
	name    string
	Rng     *rand.Rand
	home    *rig.Member
	Stopped func() bool

	session, sessionLife int
	header               string
	past                 []*Request // answered, and to be sent again later
}

// edge gives the client's home if that is an edge, and otherwise nil.
func (cl *Client) edge() *rig.Member {
	if cl.home != nil && cl.home.IsEdge() {
		return cl.home
	}
	return nil
}

// send makes a call, and fills in the entry apart from the answer's body.
func (cl *Client) send(p *rig.Process, e *record.Entry, method, path string, body []byte, header map[string]string) rig.Answer {
	e.Member, e.Life, e.Client = p.Member.Name, p.Life, cl.name
	if cl.home == p.Member {
		if cl.session == 0 {
			cl.session = int(cl.sessions.Add(1))
		}
		e.Session = cl.session
		if cl.header != "" {
			header["Depot-Session"], e.SessionLife = cl.header, cl.sessionLife
		}
	}
	e.Start = cl.c.Record.Now()
	a := cl.c.Call(p, method, path, body, header)
	e.End = cl.c.Record.Now()
	e.Status, e.Code, e.Text = a.Status, a.Problem.Code, a.Problem.Detail
	if cl.home == p.Member {
		if e.Code == "session_lost" {
			cl.session, cl.header = 0, ""
		} else if e.Code == "" {
			cl.header, cl.sessionLife = a.Header.Get("Depot-Session"), p.Life
		}
	}
	if a.Status == 503 && a.Header.Get("Retry-After") == "" || e.Code == "" && a.Header.Get("Depot-Session") == "" {
		cl.c.Problem("D20", "", "header", p.Member, fmt.Sprintf("%s %s: %d lacks Retry-After or Depot-Session", method, path, a.Status))
	}
	return a
}

// PathOf is the API's path for documents or for values.
func PathOf(docs bool) string {
	if docs {
		return "/v1/docs"
	}
	return "/v1/kv"
}

// Get reads one record. Its result is zero after an error.
func (cl *Client) Get(m *rig.Member, docs bool, key string) Context {
	p := m.Process.Load()
	if p == nil {
		return Context{}
	}
	e := &record.Entry{Kind: record.KindRead, Docs: docs, Key: key}
	a := cl.send(p, e, "GET", PathOf(docs)+"/"+url.PathEscape(key), nil, map[string]string{})
	var w Listed
	if e.Code == "" && Decode(a.Body, &w) != nil {
		e.Code = "bad_answer"
	}
	if e.Code != "" {
		cl.c.Record.Add(e)
		return Context{}
	}
	e.Items = []record.Item{w.item()}
	c := Context{text: w.Context, Entry: cl.c.Record.Add(e), Item: e.Items[0]}
	if a.Status == 200 {
		c.tag = a.Header.Get("ETag")
	}
	if key[0] != 'l' {
		cl.remember(cl.Rng, shelf{cl.edge(), docs, key}, c)
	}
	return c
}

// Page reads one page, and leaves it to the caller to record. Until is where to go on.
func (cl *Client) Page(p *rig.Process, docs bool, prefix, after string, limit int) *record.Entry {
	return cl.page(p, &record.Entry{Docs: docs, Key: prefix, After: after, Limit: limit})
}

// page asks for the page that an entry describes, and adds the answer to it.
func (cl *Client) page(p *rig.Process, e *record.Entry) *record.Entry {
	e.Kind, e.Scan = record.KindRead, true
	query := url.Values{"limit": {strconv.Itoa(e.Limit)}}
	for name, value := range map[string]string{"prefix": e.Key, "after": e.After, "until": e.Until} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if e.Reverse {
		query.Set("reverse", "true")
	}
	a := cl.send(p, e, "GET", PathOf(e.Docs)+"?"+query.Encode(), nil, map[string]string{})
	var page struct {
		Items []Listed
		Next  string
	}
	if e.Code == "" && Decode(a.Body, &page) != nil {
		e.Code = "bad_answer"
	}
	for _, w := range page.Items {
		e.Items = append(e.Items, w.item())
	}
	e.Until = cmp.Or(page.Next, e.Until)
	if e.Code == "undecodable" {
		e.Until = a.Problem.Key
	}
	return e
}

// readMany reads the keys of the latest batch in one call. That batch is likely to be on its way.
func (cl *Client) readMany(p *rig.Process) {
	ops := cl.lastBatch.Load()
	if ops == nil {
		return
	}
	e, asked := &record.Entry{Kind: record.KindRead}, map[string][]string{}
	for _, kind := range []string{"docs", "values"} {
		for _, op := range *ops {
			if op.Docs == (kind == "docs") && record.Holds(p.Member.Prefixes, op.Key) {
				asked[kind], e.Asked = append(asked[kind], op.Key), append(e.Asked, record.StoreKey(op.Docs, op.Key))
			}
		}
	}
	if e.Asked == nil {
		return
	}
	body, _ := json.Marshal(asked)
	a := cl.send(p, e, "POST", "/v1/read", body, map[string]string{})
	var answer struct{ Docs, Values []Listed }
	if e.Code == "" && Decode(a.Body, &answer) != nil {
		e.Code = "bad_answer"
	}
	for i, w := range append(answer.Docs, answer.Values...) {
		it := w.item()
		it.Docs = i < len(answer.Docs)
		e.Items = append(e.Items, it)
	}
	cl.c.Record.Add(e)
}

// Attempt sends a write, and again with the next token while it is told that another has made it. It returns nil if the member is down.
func (cl *Client) Attempt(r *Request) (e *record.Entry, c Context) {
	for range cl.authors[cl.edge()] {
		if e, c = cl.attemptOnce(r); e == nil || !e.InDoubt || e.Code != "idempotency_mismatch" {
			return e, c
		}
	}
	cl.c.Problem("D11", "", "no-first-answer", r.member, fmt.Sprintf("every author of write %d is told that another has made it", r.Number))
	return e, c
}

func (cl *Client) attemptOnce(r *Request) (*record.Entry, Context) {
	p := r.member.Process.Load()
	if p == nil || p.Life != r.life {
		return nil, Context{}
	}
	// A retry has another token than the attempt before it, so that an author shows which one made the write.
	authors := cl.authors[cl.edge()]
	author, header := authors[(r.Number+r.attempts)%len(authors)], r.header()
	header["Authorization"] = "Bearer " + author.token
	r.attempts++
	e := &record.Entry{
		Kind: record.KindWrite, Write: r.Number, Ops: r.ops, First: r.marked,
		Author: author.name, CopiesWanted: r.Copies, Reuses: r.reuses, Condition: r.condition,
	}
	a := cl.send(p, e, r.method, r.path, r.body, header)
	r.marked = r.marked && a.Status == 503
	e.InDoubt = a.Problem.InDoubt
	type result struct{ Dot, Context string }
	var answer struct {
		result
		Results []result
	}
	if e.Code == "" {
		if json.Unmarshal(a.Body, &answer); answer.Results == nil {
			answer.Results = []result{answer.result}
		}
		for _, result := range answer.Results {
			e.Dots = append(e.Dots, result.Dot)
			e.ContextsHash = crc32.Update(e.ContextsHash, crc32.IEEETable, []byte(result.Context))
		}
		e.Copies, _ = strconv.Atoi(a.Header.Get("Depot-Copies"))
	}
	id := cl.c.Record.Add(e)
	var first Context
	for i, result := range answer.Results {
		// A counter is to be set only with the context of a read.
		if op := r.ops[i]; op.Key[0] == 'v' || op.Key[0] == 'd' {
			c := Context{text: result.Context, Entry: id}
			cl.remember(cl.Rng, shelf{cl.edge(), op.Docs, op.Key}, c)
			if i == 0 {
				first = c
			}
		}
	}
	return e, first
}

// unknownsMax ends the retries of a write, since a member that may have lost its record of it says so for ten minutes.
const unknownsMax = 5

// Write retries a write in doubt at the same member, for as long as that keeps its disk.
func (cl *Client) Write(m *rig.Member, r *Request) (last *record.Entry, c Context) {
	r.encode()
	r.member, r.life, r.first = m, int(m.Life.Load()), time.Now()
	if _, forgetful := cl.forgetful.Load(r.life); forgetful { // or that member would make no writes to judge
		r.marked = cl.Rng.IntN(20) > 0
	}
	for doubt, unknowns := false, 0; ; time.Sleep(rig.Round) {
		e, c := cl.Attempt(r)
		if e != nil {
			last = e
			if e.Code == "" {
				if cl.Rng.IntN(10) == 0 && r.Copies == 0 {
					cl.past = append(cl.past, r)
				}
				return e, c
			}
			doubt = doubt || e.Status == 0 || e.Status == 500
			if e.Code == "outcome_unknown" {
				unknowns++
			}
		}
		if unknowns == unknownsMax {
			cl.forgetful.Store(r.life, true)
		}
		if !doubt || unknowns == unknownsMax || e != nil && e.Status/100 == 4 || int(m.Life.Load()) != r.life || cl.Stopped() || time.Since(r.first) > time.Minute {
			return last, c
		}
	}
}
