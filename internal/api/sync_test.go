package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

// asEdge returns the same depot, called with an edge's token.
func (d *depot) asEdge(name string, prefixes ...string) *depot {
	g := d.authority.NewGrant(token.Sync)
	g.Name, g.Prefixes = name, prefixes
	return d.as(d.sign(g))
}

func (d *depot) sync(path string, request []byte) *reply {
	d.t.Helper()
	return d.do("POST", path, string(wire.Deflate(request)))
}

func quarryPush(writes ...wire.Write) wire.Push {
	push := wire.Push{Stream: wire.NewStream("quarry", 1), Home: 1, First: 1}
	for _, w := range writes {
		push.Ops = append(push.Ops, wire.Op{Author: "j.patel", Writes: []wire.Write{w}})
	}
	return push
}

func (d *depot) pushed(push wire.Push) (pushed wire.Pushed) {
	d.t.Helper()
	d.must(json.Unmarshal(d.sync(wire.PushPath, push.Encode()).is(200).body, &pushed))
	return pushed
}

// pulling returns what gives a pull's next commit, and the keys and the stale bits that came before it.
func (d *depot) pulling(pull wire.Pull) func() (wire.Commit, wire.Changes, wire.Stale, error) {
	resp := d.open("POST", wire.PullPath, bytes.NewReader(wire.Deflate(pull.Encode())))
	d.t.Cleanup(func() { resp.Body.Close() })
	frames, err := wire.NewReader(resp.Body)
	d.must(err)
	return func() (_ wire.Commit, changes wire.Changes, stale wire.Stale, _ error) {
		for {
			frame, err := frames.Next()
			switch frame := frame.(type) {
			case wire.Changes:
				changes = append(changes, frame...)
			case wire.Stale:
				stale = frame
			case wire.Commit:
				return frame, changes, stale, err
			case nil:
				return wire.Commit{}, changes, nil, err
			}
		}
	}
}

func TestAPushThatIsRepeatedOrOutOfOrderMakesNothingTwice(t *testing.T) {
	d := running(t)
	increment := wire.Write{Key: document.Prefix + "q/stock", Value: []byte(`{"n":{"$inc":2}}`)}
	edge, push := d.asEdge("quarry", "q/"), quarryPush(increment, increment, wire.Write{Key: "q/note", Value: []byte("x")})
	for _, push := range []wire.Push{push, push, quarryPush(increment)} { // to make the last again would take the receipt back
		if got := edge.pushed(push); got != (wire.Pushed{Made: 3}) {
			t.Errorf("the push was answered %+v", got)
		}
	}
	early, orphan := quarryPush(increment), quarryPush(increment)
	early.First, orphan.First, orphan.Ops[0].After = 5, 4, []causal.Dot{{Origin: wire.NewStream("dead", 1), Counter: 1}}
	early.Unblock = true // which is about other streams
	forked := quarryPush(increment)
	forked.First, forked.Hashes = 4, []uint64{7, 9}
	for _, push := range []wire.Push{early, orphan, forked} {
		if got := edge.pushed(push); got.Made != 3 || got.Waiting == "" {
			t.Errorf("operation %d was answered %+v", push.First, got)
		}
	}
	orphan.Unblock = true
	edge.pushed(orphan)
	if doc := string(d.do("GET", docPath+"q/stock", "").is(200).Doc); doc != `{"n":6}` {
		t.Errorf("three increments of 2 made %s", doc)
	}
	if s := d.get("q/note").holds("x").Siblings[0]; s.Member != "quarry" || s.Author != "j.patel" {
		t.Errorf("the write is put down to %q at %q", s.Author, s.Member)
	}
}

func TestABadRequestFromAnEdgeIsRefusedAndChangesNothing(t *testing.T) {
	d := running(t)
	edge, good := d.asEdge("quarry", "q/"), wire.Write{Key: "q/1", Value: []byte("x")}
	offset := causal.Count{Path: "/n", Dot: causal.Dot{Origin: 1, Counter: 1}}
	status := map[code]int{badRequest: 400, forbidden: 403, tooLarge: 413}
	for want, writes := range map[code][]wire.Write{
		forbidden: {{Key: "other"}, {Key: document.Prefix + "other", Delete: true}},
		tooLarge:  {{Key: "q/2", Value: make([]byte, valueBytesMax+1)}},
		badRequest: {
			{}, {Key: "q/\n"}, {Key: roster.Prefix + "removed/2"}, {Key: "q/" + strings.Repeat("k", keyBytesMax)},
			{Key: "q/2", Delete: true, Value: []byte("x")}, {Key: document.Prefix + "q/2", Value: []byte("[]")},
			{Key: document.Prefix + "q/2", Delete: true, Offsets: causal.Counts{offset, offset}},
		},
	} {
		for _, bad := range writes {
			edge.sync(wire.PushPath, quarryPush(good, bad).Encode()).refused(status[want], want)
		}
	}
	for want, spoilers := range map[code][]func(*wire.Push){
		forbidden: {func(p *wire.Push) { p.Stream = wire.NewStream("siding", 1) }},
		tooLarge: {
			func(p *wire.Push) { p.Ops = slices.Repeat(p.Ops, wire.OperationsMax+1) },
			func(p *wire.Push) { p.Ops[0].Writes = slices.Repeat(p.Ops[0].Writes, wire.WritesMax+1) },
		},
		badRequest: {
			func(p *wire.Push) { p.First = 0 }, func(p *wire.Push) { p.Ops[0].Author = "a\x00b" },
			func(p *wire.Push) { p.Ops[0].Writes = nil }, func(p *wire.Push) { p.Ops[0].Writes = []wire.Write{good, good} },
		},
	} {
		for _, spoil := range spoilers {
			push := quarryPush(good)
			spoil(&push)
			edge.sync(wire.PushPath, push.Encode()).refused(status[want], want)
		}
	}
	whole := string(wire.Deflate(quarryPush(good).Encode()))
	for _, body := range []string{"", "{}", whole[:len(whole)-1], whole + "x"} {
		edge.do("POST", wire.PushPath, body).refused(400, badRequest)
	}
	edge.sync(wire.PullPath, make([]byte, wire.RequestBytesMax+1)).refused(413, tooLarge)
	edge.sync(wire.PullPath, wire.Pull{Prefixes: wire.Prefixes{"q"}}.Encode()).refused(403, forbidden)
	edge.sync(wire.PullPath, wire.Pull{Prefixes: wire.Prefixes{"q/"}, Position: []byte("forged")}.Encode()).refused(409, parent.CompareRequired)
	d.asEdge("quarry", "").sync(wire.PullPath, wire.Pull{Prefixes: wire.Prefixes{roster.Prefix}}.Encode()).refused(400, badRequest)
	edge.do("POST", wire.ReportPath, `{"pending":-1}`).refused(400, badRequest)
	edge.get("q/1").refused(403, forbidden)
	d.sync(wire.PushPath, quarryPush(good).Encode()).refused(403, forbidden)
	if clock := d.node.Replica().Clock(); len(clock) > 0 {
		t.Errorf("the refused requests made the edits %v", clock)
	}
}

func TestAPullSendsWhatDiffersWithinItsPrefixesUntilItsTokenIsRevoked(t *testing.T) {
	d := running(t)
	for _, key := range []string{"p", "q/1", "q/2", "r"} {
		d.put(key, "x")
	}
	edge, pull := d.asEdge("quarry", "q/"), wire.Pull{Prefixes: wire.Prefixes{"q/"}}
	sent := func(changes wire.Changes, want ...string) {
		t.Helper()
		if !slices.EqualFunc(changes, want, func(c wire.Change, key string) bool { return c.Key == key }) {
			t.Fatalf("it sent %+v, want %q", changes, want)
		}
	}
	filled, changes, _, _ := edge.pulling(pull)()
	sent(changes, "q/1", "q/2")

	pull.Hashes = []uint64{7, wire.Hash("q/1", changes[0].Record())}
	_, changes, stale, _ := edge.pulling(pull)()
	if sent(changes, "q/2"); !stale.Has(0) || stale.Has(1) {
		t.Errorf("the stale bits are %b", stale)
	}

	d.put("r", "y")
	d.put("q/3", "x")
	pull.Hashes, pull.Position = nil, filled.Position
	next := edge.pulling(pull)
	_, changes, _, _ = next()
	sent(changes, "q/3")

	grant, _ := token.Inspect(edge.token)
	d.do("POST", revocationsPath, fmt.Sprintf(`{"id":%q}`, grant.ID)).is(200)
	d.put("q/4", "x")
	for err := error(nil); err == nil; sent(changes) {
		_, changes, _, err = next()
	}
}

func TestAReportShowsInTheListOfEdgesAndTheMetrics(t *testing.T) {
	d := running(t)
	edge := d.asEdge("quarry", "q/")
	edge.pulling(wire.Pull{Prefixes: wire.Prefixes{"q/"}})()
	edge.do("POST", wire.ReportPath, `{"pending":3,"oldest_pending_ms":900000,"lag_ms":250,"waiting":"no link"}`).is(204)
	var list struct{ Edges []parent.Edge }
	d.must(json.Unmarshal(d.do("GET", "/v1/edges", "").is(200).body, &list))
	if e := list.Edges[0]; e.Name != "quarry" || e.Parent != "a" || !e.Connected || e.LagSeconds != 0.25 || e.OldestUnsentSeconds < 900 || e.Waiting != "no link" {
		t.Errorf("the list has %+v", list.Edges)
	}
	if want := `depot_edge_unsent_writes{edge="quarry"} 3`; !strings.Contains(d.scrape(), want) {
		t.Errorf("the metrics lack %s", want)
	}
}
