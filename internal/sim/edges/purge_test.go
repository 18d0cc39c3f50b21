package edges_test

import (
	"bytes"
	"testing"

	"depotledger.example/depot/internal/sim/edges"
)

const secret = "Priyanka Raghunathan"

// remains returns an edge's files that hold the secret. An edge compresses no value.
func remains(e *edges.Edge) []string {
	return e.Disk.Remains(secret, func(stored []byte) ([]byte, error) { return bytes.Clone(stored), nil })
}

func TestARemovedFieldLeavesAnEdgeThoughItsPatchLives(t *testing.T) {
	story(t, func(y yard) {
		a := y.at(y.a)
		a.fill(0, 300) // so that nothing else asks for a compaction
		a.patch(stock, `{"driver":"`+secret+`","crew":{"`+secret+`":true},"km":1}`, "")
		y.settle()
		y.Rounds(200)
		if len(remains(y.quarry)) == 0 {
			y.T.Fatal("the search finds nothing before the removal")
		}
		events := y.atQuarry().watch("")
		a.patch(stock, `{"driver":null,"crew":{"`+secret+`":null},"by":"a"}`, a.doc(stock).Context)
		y.settle()
		later := y.AddEdge("siding", held, y.b)
		y.settle()
		y.Rounds(150)
		for _, e := range y.Edges {
			if found := remains(e); len(found) > 0 {
				y.T.Errorf("%s still has it in %v", e, found)
			}
		}
		for _, event := range events() {
			if event == "reset" {
				y.T.Error("a watch that had kept up was reset")
			}
		}
		y.quarry.Restart()
		y.atQuarry().wantDoc(stock, `{"by":"a","crew":{},"km":1}`)
		y.atQuarry().patch(stock, `{"km":2}`, y.atQuarry().doc(stock).Context)
		later.Restart()
		y.settle()
		a.wantDoc(stock, `{"by":"a","crew":{},"km":2}`)
		y.atQuarry().wantSameAs(a, held...)
	})
}
