package api

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/view/index"
)

// A turningNode calls turn before each page but a query's first. It ends every page of totals after one group.
type turningNode struct {
	Node
	turn func() error
}

func (n turningNode) Query(ctx context.Context, after replica.Session, q index.Query) (index.Answer, replica.Session, error) {
	again := q.After != nil
	if again {
		if err := n.turn(); err != nil {
			return index.Answer{}, replica.Session{}, err
		}
	}
	if q.Sum == "" {
		return n.Node.Query(ctx, after, q)
	}
	q.After = nil
	found, at, err := n.Node.Query(ctx, after, q)
	if !again {
		found.Groups, found.Next = found.Groups[:1], []byte("again")
	}
	return found, at, err
}

func TestACSVHasEveryPageOrIsBrokenOff(t *testing.T) {
	d := found(t)
	var failing atomic.Bool
	d.wrap = func(n Node) Node {
		return turningNode{n, func() error {
			if failing.Load() {
				return index.ErrCursorGone
			}
			return nil
		}}
	}
	d.start()
	const documents = csvPage + batchOpsMax
	want := "\ufeffkey,/n,/kind\n"
	for first := 0; first < documents; first += batchOpsMax {
		var ops []string
		for n := first; n < first+batchOpsMax; n++ {
			ops = append(ops, fmt.Sprintf(`{"op":"patch","key":"k%04d","patch":{"n":%[1]d,"kind":"=%d"}}`, n, n%2))
			want += fmt.Sprintf("k%04d,%[1]d,'=%d\n", n, n%2)
		}
		d.do("POST", "/v1/batch", `{"ops":[`+strings.Join(ops, ",")+`]}`).is(200)
	}
	const list, totals = `{"format": "csv", "fields": ["/n", "/kind"]}`, `{"format": "csv", "group": "/kind", "sum": "/n", "scan": true}`
	if r := d.find(list).is(200); string(r.body) != want || !strings.HasPrefix(r.resp.Header.Get("Content-Type"), "text/csv") || r.session() == "" {
		t.Errorf("the answer has %d bytes, want %d, and begins %.60q; its headers are %v", len(r.body), len(want), r.body, r.resp.Header)
	}
	d.find(totals).mentions("\ufeff/kind,count,sum,skipped\n'=0,3000,4497000,0\n'=1,1500,2250000,0\n") // the first group is in both pages

	failing.Store(true)
	d.find(totals).refused(410, positionGone)
	for _, coding := range []string{"identity", "gzip"} {
		resp := d.open("POST", queryPath, strings.NewReader(list), "Accept-Encoding", coding)
		if _, err := io.Copy(io.Discard, resp.Body); err == nil || resp.StatusCode != 200 {
			t.Errorf("with the coding %s, a CSV that lacks a page ends well, and has the status %d", coding, resp.StatusCode)
		}
		resp.Body.Close()
	}
}

func TestACSVThatCannotBeWholeIsRefused(t *testing.T) {
	d := running(t)
	for body, reason := range map[string]string{
		`{"format": "xlsx"}`: "format must be",
		`{"format": "csv"}`:  "needs fields",
		`{"format": "csv", "fields": ["/a"], "limit": 5}`: "no limit",
		`{"format": "csv", "count": true, "after": "x"}`:  "no after",
	} {
		d.find(body).refused(400, badRequest).mentions(reason)
	}
	d.find(`{"format": "csv", "fields": [], "where": {"/a": 1}}`).refused(400, noIndex)
	d.find(`{"format": "csv", "count": true, "scan": true}`).mentions("count\n0\n")
}
