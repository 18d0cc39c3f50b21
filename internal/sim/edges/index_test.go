package edges_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// wantIndexRight compares a member's index on /a with a scan, by its values and by its elements.
func (y yard) wantIndexRight(m *sim.Member) {
	ctx, n := y.T.Context(), m.Node()
	y.Await("the index to be ready", 20, func() bool { return m.Status().Indexes[0].State == index.Ready })
	scanned, _, err := n.Scan(ctx, replica.Session{}, replica.Query{Prefix: document.Prefix, Limit: 1000, NoContexts: true})
	y.Must(err)
	for _, c := range []indextest.Case{
		{Where: `{}`, Query: index.Query{Group: "/a"}},
		{Where: `{"/a":{"$contains":"x"}}`, Query: index.Query{Count: true}},
	} {
		pages, err := c.Pages(func(q index.Query) (index.Answer, error) {
			answer, _, err := n.Query(ctx, replica.Session{}, q)
			return answer, err
		})
		y.Must(err)
		y.Must(c.Check(pages, scanned.Items))
	}
}

func TestAnEdgesWritesCarryTheirRowsAndLeaveIndexesRight(t *testing.T) {
	story(t, func(y yard) {
		y.Must(y.a.Node().DeclareIndex(y.T.Context(), replica.Session{}, index.Declaration{Name: "a", Fields: []string{"/a"}}))
		y.Converge()
		random := rand.New(rand.NewPCG(1, 0))
		write := func(c crew, rounds int) {
			for range rounds {
				for range 20 {
					key := fmt.Sprint("wagon/", random.IntN(300))
					_, _ = c.Patch(c.ctx, key, json.RawMessage(indextest.Patch(random)), c.doc(key).Context) // some are refused
				}
				y.Rounds(1)
			}
		}
		for rounds := 0; y.c.Status().IndexEdits.Carried < 100; rounds++ { // references are announced by lot
			if write(y.atQuarry(), 1); rounds == 300 {
				y.T.Fatalf("a third member has followed %+v", y.c.Status().IndexEdits)
			}
		}
		y.quarry.Settle()
		y.Converge()
		y.wantIndexRight(y.c)

		y.Partition(y.a)
		write(y.atQuarry(), 5)
		write(y.at(y.b), 5)
		y.loseHome()
		y.relink(y.quarry)
		write(y.atQuarry(), 10)
		y.quarry.Settle()
		y.Converge()
		for _, m := range []*sim.Member{y.a, y.b, y.c} {
			y.wantIndexRight(m)
		}
	})
}
