package workload

import (
	"encoding/json"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// An Index is one that every run declares. Queries ask for its first field.
type Index struct {
	Name   string   `json:"-"`
	Prefix string   `json:"prefix"`
	Fields []string `json:"fields"`
}

// Indexes cover the busy documents, which are often in conflict, and those that are written only once.
var Indexes = []Index{
	{"busy", "d/", []string{"/f0"}},
	{"nested", "d/", []string{"/o/a", "/f1"}},
	{"once", "e/", []string{"/f0"}},
}

// DeclareIndexes declares those that a member lacks. Each declaration is an edit, which would spoil a survey.
func (l *Load) DeclareIndexes(m *rig.Member) {
	var listed struct{ Indexes []struct{ Name string } }
	_ = json.Unmarshal(l.c.Call(m.Process.Load(), "GET", "/v1/indexes", nil, nil).Body, &listed) // a refusal lists none
	for _, index := range Indexes {
		if slices.Contains(listed.Indexes, struct{ Name string }{index.Name}) {
			continue
		}
		body, _ := json.Marshal(index)
		if a := l.c.Call(m.Process.Load(), "PUT", "/v1/indexes/"+index.Name, body, nil); a.Status/100 != 2 {
			rig.Must(fmt.Errorf("declare index %s: %d %s", index.Name, a.Status, a.Body))
		}
	}
}

// Everything is a query that each value of the index's first field matches.
func (x Index) Everything(group bool) record.Query {
	return record.Query{Field: x.Fields[0][1:], From: "w", To: "x", Group: group}
}

// addDocument writes a document that nothing will edit, so that no later write can mend an index which has missed it.
func (cl *Client) addDocument() {
	r := cl.NewRequest()
	r.add(record.Op{Docs: true, Key: fmt.Sprint("e/", r.Number), Set: map[string]string{"f0": r.fresh("f0")}}, Context{})
	cl.Write(cl.home, r)
	if p, value := cl.home.Process.Load(), r.ops[0].Set["f0"]; p != nil {
		cl.c.Record.Add(cl.Query(p, "e/", record.Query{Field: "f0", From: value, To: value}, 10))
	}
}

// anyQuery asks for a range of values, or for one that the member has just shown.
func (cl *Client) anyQuery(p *rig.Process) *record.Entry {
	index := Indexes[cl.Rng.IntN(len(Indexes))]
	q := index.Everything(cl.Rng.IntN(3) == 0)
	recent := max(0, cl.writes.Load()-cl.Rng.Int64N(5000))
	if index.Prefix == "e/" || cl.Rng.IntN(3) == 0 {
		q.From = fmt.Sprint("w", recent/1000)
		q.To = q.From + "~"
	} else if shown := cl.Get(p.Member, true, KeyOf("d", cl.skewed(HotDocs))).Item.Fields[q.Field]; len(shown) > 0 {
		q.From = shown[cl.Rng.IntN(len(shown))]
		q.To = q.From
	}
	return cl.Query(p, index.Prefix, q, 3+cl.Rng.IntN(30))
}

// Query reads every page of an answer into one entry, and leaves that to the caller to record.
func (cl *Client) Query(p *rig.Process, prefix string, q record.Query, limit int) *record.Entry {
	var condition any = map[string]string{"$gte": q.From, "$lte": q.To}
	if q.From == q.To {
		condition = q.From
	}
	request := map[string]any{"prefix": prefix, "where": map[string]any{"/" + q.Field: condition}}
	if q.Group {
		request["group"] = "/" + q.Field
	} else {
		request["limit"], request["reverse"] = limit, cl.Rng.IntN(4) == 0
	}
	e := &record.Entry{Kind: record.KindRead, Docs: true, Key: prefix, Query: &q, Groups: map[string]int{}}
	for start := cl.c.Record.Now(); ; {
		body, _ := json.Marshal(request)
		a := cl.send(p, e, "POST", "/v1/query", body, map[string]string{})
		e.Start = start
		var page struct {
			Items  []Listed
			Groups []struct {
				Value string
				Count int
			}
			Next string
		}
		if e.Code == "" && Decode(a.Body, &page) != nil {
			e.Code = "bad_answer"
		}
		for _, w := range page.Items {
			e.Items = append(e.Items, w.item())
		}
		for _, g := range page.Groups {
			e.Groups[g.Value] += g.Count
		}
		if request["after"] = page.Next; page.Next == "" {
			return e
		}
	}
}
