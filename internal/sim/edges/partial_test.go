package edges_test

import (
	"strings"
	"testing"
)

func TestAnEdgeReplacesTheNumberThatAPartialReadShowedInACounter(t *testing.T) {
	story(t, func(y yard) {
		q, b := y.atQuarry(), y.at(y.b)
		old := b.patch(wagon, `{"id":7}`, "")
		for range 36 {
			b.patch(wagon, `{"photo":"`+strings.Repeat("x", 1_000_000)+`"}`, old)
		}
		b.patch(wagon, `{"pads":100,"discs":100,"unseen":1}`, old)
		b.patch(wagon, `{"pads":{"$inc":1},"discs":{"$inc":1}}`, "")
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
