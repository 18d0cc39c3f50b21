package api

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

type events struct {
	d      *depot
	body   io.Closer
	lines  *bufio.Reader
	lastID string
}

// watch opens a stream and reads its ready event.
func (d *depot) watch(query string, headers ...string) *events {
	d.t.Helper()
	resp := d.open("GET", "/v1/watch?"+query, nil, headers...)
	if resp.StatusCode != 200 {
		d.read(resp).is(200)
	}
	conform(d.t, resp, []byte("event"))
	e := &events{d: d, body: resp.Body, lines: bufio.NewReader(resp.Body)}
	d.t.Cleanup(func() { resp.Body.Close() })
	e.expect("ready")
	return e
}

// next returns an empty name at the stream's clean end.
func (e *events) next() (name string, item reply) {
	e.d.t.Helper()
	for {
		line, err := e.lines.ReadString('\n')
		if err == io.EOF {
			return "", item
		}
		e.d.must(err)
		switch field, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); {
		case field == "event":
			name = value
		case field == "id":
			e.lastID = value
		case field == "data":
			e.d.must(json.Unmarshal([]byte(value), &item))
		case line == "\n" && name != "":
			return name, item
		}
	}
}

func (e *events) expect(want string) reply {
	e.d.t.Helper()
	name, item := e.next()
	if name != want {
		e.d.t.Fatalf("the next event is %q (%s), want %q", name, item.Key, want)
	}
	return item
}

func (e *events) change(key, values string) reply {
	e.d.t.Helper()
	item := e.expect("change")
	if got := strings.Join(item.values(), ","); item.Key != key || got != values {
		e.d.t.Fatalf("%s changed to %q, want %s to %q", item.Key, got, key, values)
	}
	return item
}

func TestAWatchFollowsItsPrefix(t *testing.T) {
	d := running(t)
	d.put("w/before", "v")
	e := d.watch("prefix=w/")
	d.put("elsewhere", "v")
	d.put("w/1", "two\n\nlines")
	item := e.change("w/1", "two\n\nlines")
	d.do("DELETE", "/v1/kv/w/1", "", contextHeader, item.Context).is(200)
	e.change("w/1", "")
}

func TestAWatchCutInsideABatchResumesWithTheRest(t *testing.T) {
	d := running(t)
	e := d.watch("")
	d.do("POST", "/v1/batch", batchOf(putOp("a", "v"), putOp("b", "v"), putOp("c", "v"))).is(200)
	seen := map[string]bool{e.expect("change").Key: true}
	e.body.Close()
	d.put("d", "v")

	e = d.watch("", "Last-Event-ID", e.lastID)
	e = d.watch("", "Last-Event-ID", e.lastID) // cut again, just after ready
	for !seen["d"] {
		seen[e.expect("change").Key] = true
	}
	if len(seen) != 4 {
		t.Errorf("saw changes to %v, want a to d", seen)
	}
	e = d.watch("", "Last-Event-ID", e.lastID)
	d.put("e", "v")
	e.change("e", "v")
}

func TestAWatchThatCannotResumeSaysReset(t *testing.T) {
	d := running(t)
	for _, id := range []string{"nonsense", d.id.Signer().Session(signed.Session{Origin: 2 << 40, Position: 1})} {
		e := d.watch("", "Last-Event-ID", id)
		e.expect("reset")
		d.put(id, "v")
		e.change(id, "v")
	}
}

func TestAWatchEndsWithItsToken(t *testing.T) {
	d := running(t)
	revoked, brief := d.authority.NewGrant(token.Read), d.authority.NewGrant(token.Read)
	busy, silent := d.as(d.sign(revoked)).watch(""), d.as(d.sign(revoked)).watch("prefix=none")
	d.do("POST", "/v1/revocations", `{"id":"`+revoked.ID+`"}`).is(200)
	d.put("secret", "v")
	busy.expect("")
	silent.expect("")

	for life := 2 * time.Second; ; life *= 2 { // until the token outlives the opening of the watch
		brief.Expires = time.Now().Add(life)
		resp := d.as(d.sign(brief)).open("GET", "/v1/watch", nil)
		if d.read(resp); resp.StatusCode != 401 {
			break
		}
	}
	if time.Now().Before(brief.Expires.Truncate(time.Second)) {
		t.Error("the watch ended before its token expired")
	}
}

func TestAStopEndsWatchesCleanly(t *testing.T) {
	d := running(t)
	e := d.watch("")
	d.stop()
	e.expect("")
}

func TestWatchesAreBounded(t *testing.T) {
	d := running(t)
	var last *events
	for range d.server.watchers.Size() {
		last = d.watch("")
	}
	d.do("GET", "/v1/watch", "").refused(503, overloaded)
	last.body.Close()
	d.await("a place is free", func() bool { return d.server.watchers.Used() < d.server.watchers.Size() })
	d.watch("")
}

func TestAResumedWatchDoesNotSetTheSessionBack(t *testing.T) {
	d := running(t)
	old, own := d.put("k", "1").session(), d.put("k", "2").session()
	resp := d.open("GET", "/v1/watch", nil, "Last-Event-ID", old, sessionHeader, own)
	defer resp.Body.Close()
	want, err := d.server.signer.OpenSession(own)
	d.must(err)
	got, err := d.server.signer.OpenSession(resp.Header.Get(sessionHeader))
	if d.must(err); got.Position < want.Position {
		t.Errorf("the client had seen position %d, and was given %d", want.Position, got.Position)
	}
}

func TestAQuietWatchCarriesACommentEveryFifteenSeconds(t *testing.T) {
	d := found(t)
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		ctx, hangUp := context.WithTimeout(c.T.Context(), 50*time.Second) // of simulated time
		defer hangUp()
		request, answer := httptest.NewRequestWithContext(ctx, "GET", "/v1/watch", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+d.token)
		New(c.Member("a").Node(), d.id, d.opts).ServeHTTP(answer, request)
		if got := strings.Count(answer.Body.String(), "\n\n:"); got != 3 {
			c.T.Errorf("%d comments came in 50 s:\n%s", got, answer.Body)
		}
	})
}

func TestAWatchReportsThoughEachReadTakesOverASecond(t *testing.T) {
	d := found(t)
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Member("a")
		a.Put("before", "x", causal.Context{})
		a.Disk.Slow(3 * time.Second)
		ctx, hangUp := context.WithTimeout(c.T.Context(), time.Minute)
		defer hangUp()
		var writers sync.WaitGroup
		for range 2 { // so that the key always has an edit that waits for its sync
			writers.Go(func() {
				for ctx.Err() == nil {
					a.Node().Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{{Key: "busy", Value: []byte("x")}}})
				}
			})
			c.Sleep(time.Second)
		}
		request, answer := httptest.NewRequestWithContext(ctx, "GET", "/v1/watch", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+d.token)
		New(a.Node(), d.id, d.opts).ServeHTTP(answer, request)
		writers.Wait()
		if got := strings.Count(answer.Body.String(), "event: change"); got < 3 {
			c.T.Errorf("%d changes came in a minute:\n%.500s", got, answer.Body)
		}
	})
}

type withdrawing struct {
	Node
	withdrawn atomic.Bool
}

func (n *withdrawing) Withdrawn() bool { return n.withdrawn.Load() }

func TestAWatchEndsOnceItsMemberKnowsThatItIsRemoved(t *testing.T) {
	d, n := found(t), &withdrawing{}
	d.wrap = func(real Node) Node { n.Node = real; return n }
	events := d.start().watch("")
	n.withdrawn.Store(true)
	if name, _ := events.next(); name != "" {
		t.Errorf("it went on with %q", name)
	}
}

func TestAWatchEndsOnceItsMemberKnowsThatItsDiskIsOld(t *testing.T) {
	d := running(t)
	ahead, err := d.id.Signer().OpenSession(d.put("k", "v").session())
	d.must(err)
	ahead.Position += 100
	events := d.watch("")
	d.do("GET", keyPath+"k", "", sessionHeader, d.id.Signer().Session(ahead)).refused(503, syncing)
	_, _, err = d.node.Replica().Write(t.Context(), replica.Request{Ops: []replica.Op{{Key: "k", Value: []byte("one of those that it is catching up on")}}})
	d.must(err)
	if name, item := events.next(); name != "" {
		t.Errorf("it went on with %q, and %q", name, item.values())
	}
}
