package edges_test

import (
	"strings"
	"testing"
)

func TestAnEdgeReplacesTheNumberThatAPartialReadShowedInACounter(t *testing.T) {
	story(t, func(y yard) {
		q, last := y.atQuarry(), y.at(y.c)
		old := last.patch(wagon, `{"id":7}`, "")
		y.settle()
		y.Partition(y.a)
		y.Partition(y.b)
		for _, member := range y.Members {
			for range 13 {
				y.at(member).patch(wagon, `{"photo":"`+strings.Repeat("x", 1_000_000)+`"}`, old)
			}
		}
		last.patch(wagon, `{"pads":100,"discs":100,"unseen":1}`, old)
		last.patch(wagon, `{"pads":{"$inc":1},"discs":{"$inc":1}}`, "")
		y.Heal()
		y.settle()
		read := q.doc(wagon)
		if !read.Partial {
			y.T.Fatal("it is read whole")
		}
		q.patch(wagon, `{"pads":50}`, q.patch(wagon, `{"photo":null,"discs":null}`, read.Context))
		q.patch(wagon, `{"photo":null}`, q.doc(wagon).Context)
		y.settle()
		y.everywhere(func(c crew) { c.wantDoc(wagon, `{"id":7,"pads":50,"unseen":1}`) })
	})
}
