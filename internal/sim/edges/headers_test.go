package edges_test

import (
	"fmt"
	"strings"
	"testing"
)

// The last offsets come in a later piece than their sums.
func TestANewEdgeTakesAHeaderThatComesInPieces(t *testing.T) {
	story(t, func(y yard) {
		york := y.at(y.a)
		y.quarry.PowerCut(100)
		york.add(5)
		for round := range 9 {
			var fields []string
			for i := range 1000 {
				fields = append(fields, fmt.Sprintf(`"%d-%d%s":{"$inc":1}`, round, i, strings.Repeat("p", 900)))
			}
			york.patch(stock, `{"old":{`+strings.Join(fields, ",")+"}}", "")
			york.patch(stock, `{"old":null,"status":"counted"}`, york.doc(stock).Context)
		}
		van := y.AddEdge("van", []string{stock}, y.a)
		van.Settle()
		y.crew(van.Client()).wantDoc(stock, `{"n":5,"status":"counted"}`)
	})
}
