package edges_test

import (
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

// readPartly returns the quarry's read of a document, which shows two counters and not the rest of the patch that set them.
func (y yard) readPartly() (crew, client.Document) {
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
	return q, read
}

func TestAnEdgeReplacesTheNumberThatAPartialReadShowedInACounter(t *testing.T) {
	story(t, func(y yard) {
		q, read := y.readPartly()
		q.patch(wagon, `{"pads":50}`, q.patch(wagon, `{"photo":null,"discs":null}`, read.Context))
		q.patch(wagon, `{"photo":null}`, q.doc(wagon).Context)
		y.settle()
		y.everywhere(func(c crew) { c.wantDoc(wagon, `{"id":7,"pads":50,"unseen":1}`) })
	})
}

func TestAnEdgesDeleteAfterAPartialReadLeavesWhatThatDidNotShow(t *testing.T) {
	story(t, func(y yard) {
		q, read := y.readPartly()
		_, err := q.DeleteDoc(q.ctx, wagon, read.Context)
		y.Must(err)
		q.patch(wagon, `{"photo":null,"id":null}`, q.doc(wagon).Context)
		q.wantDoc(wagon, `{"unseen":1}`)
		y.settle()
		y.everywhere(func(c crew) { c.wantDoc(wagon, `{"unseen":1}`) })
	})
}
