package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// An instant node answers with no work, which leaves the API's own cost.
type instant struct {
	Node
	item    replica.Item
	results []replica.Result
	at      replica.Session
}

func (n instant) Get(context.Context, replica.Session, string) (replica.Item, replica.Session, error) {
	return n.item, n.at, nil
}

func (n instant) Write(_ context.Context, _ replica.Session, r replica.Request) ([]replica.Result, replica.Session, error) {
	return n.results[:len(r.Ops)], n.at, nil
}

type discard struct{ header http.Header }

func (d discard) Header() http.Header       { return d.header }
func (discard) Write(p []byte) (int, error) { return len(p), nil }
func (discard) WriteHeader(status int) {
	if status != http.StatusOK {
		panic(status)
	}
}

func BenchmarkHandler(b *testing.B) {
	const key = "wagon/00412345/part/0003"
	value := strings.Repeat(`{"part":"brake pad 1234"}`, 10)
	dot := causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1000}
	n := instant{at: replica.Session{Origin: dot.Origin, Position: 1}}
	n.item = replica.Item{Key: key, Siblings: []causal.Version{{Dot: dot, Value: []byte(value)}}, Context: causal.Context{Seen: causal.DotSet{causal.UpTo(dot)}}}
	var ops []op
	for i := range batchOpsMax {
		ops = append(ops, putOp(fmt.Sprint(key, i), value))
		n.results = append(n.results, replica.Result{Dot: dot, Context: n.item.Context})
	}
	d := found(b)
	d.wrap = func(real Node) Node { n.Node = real; return n }
	d.start().grant("read ", "edit wagon/", "write stock/{depot}/")

	for _, call := range [][3]string{{"GET", keyPath + key, ""}, {"PUT", keyPath + key, value}, {"POST", "/v1/batch", batchOf(ops...)}} {
		for name, caller := range map[string]*depot{"rights": d, "role": d.fitter(), "provider": d.signedOn("jo")} {
			b.Run(call[0]+"/"+name, func(b *testing.B) {
				body, w := strings.NewReader(call[2]), discard{http.Header{}}
				r := httptest.NewRequest(call[0], call[1], body)
				r.Header.Set("Authorization", "Bearer "+caller.token)
				r.Header.Set(sessionHeader, d.id.Signer().Session(signed.Session{Origin: dot.Origin, Position: 1}))
				if call[0] == "PUT" {
					r.Header.Set(contextHeader, string(d.id.Signer().AppendContext(nil, key, n.item.Context)))
				}
				r.Header.Set(idempotencyHeader, "once")
				b.ReportAllocs()
				for b.Loop() {
					body.Seek(0, io.SeekStart)
					d.server.ServeHTTP(w, r)
				}
			})
		}
	}
}
