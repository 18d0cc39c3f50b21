package schedule

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// buildRounds is how long an index may take to be ready once faults have stopped. One whose disk failed is opened again only after ten.
const buildRounds = 15

// Queries returns a schedule of one of the other kinds, in which the documents have indexes, and clients query them too.
func Queries(seed uint64) *Schedule {
	kinds := []func(uint64) *Schedule{Interrupting, Random, SlowTransfers, Rotting, Dictionaries, Aging, Faltering}
	s := kinds[seed%uint64(len(kinds))](seed)
	s.Load.Documents, s.Load.Queries = true, true
	return s
}

var declarations = []index.Declaration{{Name: "n", Fields: []string{"/n"}}, {Name: "a-b", Fields: []string{"/a", "/b"}}, {Name: "inner", Fields: []string{"/a/n"}}}

// queries between them read most of the indexes' entries.
var queries = []indextest.Case{
	{Where: `{"/n":{"$gte":0}}`, Query: index.Query{Limit: 3}},
	{Where: `{"/n":{"$in":[0,1000,2000]}}`, Query: index.Query{Count: true}},
	{Where: `{}`, Query: index.Query{Group: "/n"}},
	{Where: `{}`, Query: index.Query{Group: "/a"}},
	{Where: `{}`, Query: index.Query{Group: "/a/n"}},
	{Where: `{"/a":{"$prefix":""}}`, Query: index.Query{Limit: 100, Reverse: true}},
	{Where: `{"/a":{"$contains":"n"}}`, Query: index.Query{Group: "/b"}},
}

func (p *play) declareIndexes() {
	for _, d := range declarations {
		p.Must(p.Members[0].Node().DeclareIndex(p.T.Context(), replica.Session{}, d))
	}
	p.Converge()
}

// query holds each item of an answer to the oracle. It compares the whole answer with a scan, unless an edit has come
// between the two, and reports whether it has.
func (p *play) query(v visit, c indextest.Case) (compared bool) {
	ctx, cancel := p.patience()
	defer cancel()
	r := v.node.Replica()
	position := r.Applied()
	pages, err := c.Pages(func(q index.Query) (index.Answer, error) {
		answer, _, err := v.node.Query(ctx, v.client.session, q)
		return answer, err
	})
	scanned, _, scanErr := v.node.Scan(ctx, replica.Session{}, replica.Query{Prefix: document.Prefix, Limit: 10_000, NoContexts: true})
	p.mu.Lock()
	defer p.mu.Unlock()
	if errors.Is(err, index.ErrBuilding) {
		p.reached[IndexBuilding]++
		return false
	} else if !p.answered(v, err) {
		return false
	}
	p.noteDisplaced()
	for _, page := range pages {
		for _, item := range page.Items {
			if err := p.oracle.CheckGet(item, v.moment()); err != nil && !v.clockIsGone() {
				p.fail("query at %s: %v", v, err)
			}
			p.offer(item.Key, item.Context)
			v.kept.Join(p.oracle.Edits(item.Key, v.before))
		}
	}
	if scanErr != nil || scanned.Next != "" || v.node.Replica() != r || r.Log().Head() != position {
		return false
	} else if err := c.Check(pages, scanned.Items); err != nil {
		p.fail("at %s, %v", v, err)
	}
	p.reached[QueryCompared]++
	return true
}

// checkIndexes demands that a member's indexes become ready, and then answer every query.
func (p *play) checkIndexes(m *sim.Member) {
	p.Await("every index to answer as a scan does", buildRounds, func() bool {
		return !slices.ContainsFunc(queries, func(c indextest.Case) bool { return !p.query(p.depots[m.ID-1].visit(false), c) })
	})
}
