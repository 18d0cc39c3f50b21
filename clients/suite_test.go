//go:build linux

// Package clients_test holds the Go, Python and TypeScript clients to one suite, against a real cluster.
// A small driver in each language turns a request into a call of its client.
package clients_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/shaper"
)

func TestEveryClientPassesTheSuite(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, *stage) driver{"go": goClient, "python": python, "node": node, "browser": browser} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			d := start(t, s)
			for _, story := range []struct {
				name string
				tell func(*user)
			}{
				{"values", values}, {"documents", documents}, {"conflicts", conflicts}, {"pages", pages}, {"conditions", conditions},
				{"conditional batches", conditionalBatches}, {"many reads", manyReads}, {"the feed", feed}, {"queries", queries},
				{"claims", claims}, {"gateways", gateways}, {"tidied paths", tidiedPaths},
				{"arrays", arrays}, {"large counts", largeCounts}, {"numbered fields", numberedFields}, {"partial reads", partialReads}, {"pauses", pauses},
				{"missing operands", missingOperands}, {"updates beside a conflict", updatesBesideAConflict}, {"foreign answers", foreignAnswers},
				{"watched sessions", watchedSessions}, {"renewals", renewals}, {"declarations", declarations},
				{"files", files}, {"files on a bad line", filesOnABadLine},
				{"retries", retries}, {"unseen repeats", unseenRepeats}, {"watches", watches}, {"refusals", refusals}, {"sessions", sessions},
			} {
				t.Run(story.name, func(t *testing.T) {
					u := &user{t, s, d}
					u.connect(s.Token, patience)
					story.tell(u)
				})
			}
		})
	}
}

// The other clients look at their clocks once they have a connection, and fetch has no such moment.
func TestJavaScriptEndsARetryThatSleptWhateverItsTimeout(t *testing.T) {
	t.Parallel()
	project := installPackage(t)
	run(t, ".", "cp", "testdata/sleep.mjs", project)
	run(t, project, "node", "sleep.mjs")
}

func TestAWatchFinishesItsEventBeforeItMakesRoom(t *testing.T) {
	t.Parallel()
	project := installPackage(t)
	run(t, ".", "cp", "testdata/room.mjs", project)
	run(t, project, "node", "room.mjs")
}

func TestJavaScriptSaysWhenItWouldChangeAValue(t *testing.T) {
	t.Parallel()
	project := installPackage(t)
	run(t, ".", "cp", "testdata/values.mjs", project)
	run(t, project, "node", "values.mjs")
}

// A second attempt would find the file spent, and store an empty value.
func TestPythonTakesNoFileForAValue(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "-c", `
import io, unittest
from depot_ledger import Client
unittest.TestCase().assertRaises(TypeError, Client("http://127.0.0.1:1", "token", retry_for=0).put, "k", io.BytesIO(b"x"))`)
}

func TestPythonKeepsNoSessionFromAnAnswerThatIsCutInItsHeaders(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	var answered atomic.Bool
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		if session := r.Header.Get("Depot-Session"); session != "" {
			t.Errorf("it sent the session %q", session)
		}
		if answered.Swap(true) {
			io.WriteString(w, `{"key":"k","context":"c","siblings":[]}`)
		} else if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			io.WriteString(conn, "HTTP/1.1 200 OK\r\nDepot-Session: half")
			conn.Close()
		}
	}))
	defer member.Close()
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "-c", `import sys, depot_ledger; depot_ledger.Client(sys.argv[1], "token").get("k")`, member.URL)
}

func TestAPythonErrorCanBeHandedToAnotherProcess(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "-c", `
import pickle
from depot_ledger import DepotError, OutcomeUnknown, SessionLost
for error in DepotError("invalid", "no", 422), OutcomeUnknown("lost", "key"), SessionLost("session_lost", "gone"):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))`)
}

// Processes that share a connection read each other's answers.
func TestAPythonProcessLeavesItsParentsConnectionAlone(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	callers := make(chan string, 3)
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		callers <- r.RemoteAddr
		io.WriteString(w, `{"key":"`+path.Base(r.URL.Path)+`","context":"c","siblings":[]}`)
	}))
	defer member.Close()
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "testdata/fork.py", member.URL)
	if len(callers) != cap(callers) {
		t.Fatalf("there were %d calls", len(callers))
	} else if parent, child, again := <-callers, <-callers, <-callers; child == parent || again != parent {
		t.Errorf("the parent called from %s, its child from %s, and then the parent from %s", parent, child, again)
	}
}

func values(u *user) {
	everyByte := make([]byte, 256)
	for i := range everyByte {
		everyByte[i] = byte(i)
	}
	for _, key := range []string{"a//b/../c", "50% off?&#+ é🚂"} {
		u.wantValues(u.do(request{Call: "get", Key: key}))
		first := u.do(request{Call: "put", Key: key, Value: everyByte})
		second := u.do(request{Call: "put", Key: key, Value: []byte("grüße\n")})
		u.want("siblings after a put with no context", second.Siblings, 2)
		read := u.do(request{Call: "get", Key: key})
		u.wantValues(read, string(everyByte), "grüße\n")
		u.want("key and authors", []any{read.Key, read.Authors}, []any{key, []string{"admin", "admin"}})
		u.do(request{Call: "put", Key: key, Context: first.Context})
		u.do(request{Call: "delete", Key: key, Context: second.Context})
		u.wantValues(u.do(request{Call: "get", Key: key}), "")
	}
}

func documents(u *user) {
	const key = "wagon/1"
	u.want("a missing document", u.do(request{Call: "get_doc", Key: key}).Doc, nil)
	u.do(request{Call: "patch", Key: key, Patch: raw(`{"serial":9007199254740993,"ok":1,"parts":{"axle":{},"hose":{}},"stock":10}`)})
	u.do(request{Call: "update", Key: key, Patch: raw(`{"ok":true,"parts":{"axle":{},"pad":{}},"stock":{"$inc":-3}}`)})
	u.want("the update's patch", raw(u.proxy.lastBody()), raw(`{"ok":true,"parts":{"hose":null,"pad":{}},"stock":{"$inc":-3}}`))
	read := u.do(request{Call: "get_doc", Key: key})
	u.want("the document", read.Doc, raw(`{"ok":true,"parts":{"axle":{},"pad":{}},"serial":9007199254740993,"stock":7}`))
	u.refused("context_required", request{Call: "patch", Key: key, Patch: raw(`{"ok":false}`)})
	u.do(request{Call: "delete_doc", Key: key, Context: read.Context})
	u.want("a deleted document", u.do(request{Call: "get_doc", Key: key}).Doc, nil)
}

// In conflicts, York and Leeds edit one wagon while their link is down.
func conflicts(u *user) {
	const key = "wagon/2"
	u.do(request{Call: "patch", Key: key, Patch: raw(`{"status":"in service","pads":"worn"}`)})
	u.converge()
	u.Network.Isolate(shaper.Reset, u.york.Index)
	u.do(request{Call: "update", Key: key, Patch: raw(`{"status":"in works","pads":"replaced"}`)})
	seen, err := u.leeds.GetDoc(u.t.Context(), key)
	must(u.t, err)
	_, err = u.leeds.Patch(u.t.Context(), key, raw(`{"status":"stopped"}`), seen.Context)
	must(u.t, err)
	u.await("York to say that it is behind", func() bool {
		u.do(request{Call: "get_doc", Key: key})
		return u.do(request{Call: "state"}).Behind
	})
	u.Network.Isolate(shaper.Open, u.york.Index)
	u.converge()

	u.refused("unseen_conflict", request{Call: "update", Key: key, Patch: raw(`{"status":"new"}`)})
	u.do(request{Call: "update", Key: key, Patch: raw(`{"wheels":"turned"}`)})
	u.want("documents in conflict", u.do(request{Call: "scan", Key: "wagon/", Docs: true, Conflicts: true}).Keys, []string{key})
	read := u.do(request{Call: "get_doc", Key: key})
	slices.Sort(read.Conflicts["/status"])
	u.want("the conflict", []any{read.Doc, read.Conflicts}, raw(`[{"pads":"replaced","wheels":"turned"},{"/status":["in works","stopped"]}]`))
	u.do(request{Call: "patch", Key: key, Patch: raw(`{"status":"stopped"}`), Context: read.Context})
	u.want("conflicts once resolved", len(u.do(request{Call: "get_doc", Key: key}).Conflicts), 0)
}

// In arrays, an update sends a whole array, of which the program has changed only a part.
func arrays(u *user) {
	const key = "wagon/3"
	stored := `3458764513820540929,3458764513820540930,{"mass":0.1234567890123456789012,"text":{"$inc":1}},1.0,-0,1e400,` + strings.Repeat("7", 5000)
	_, err := u.leeds.Patch(u.t.Context(), key, raw(`{"tags":[`+stored+`]}`), "")
	must(u.t, err)
	u.converge()
	u.do(request{Call: "update", Key: key, Patch: raw(`{"ok":true}`)})
	u.want("the patch of another field", u.proxy.lastBody(), `{"ok":true}`)
	u.do(request{Call: "update", Key: key, Append: map[string]json.RawMessage{"tags": raw(`17`)}})
	u.want("the patch of the array", u.proxy.lastBody(), `{"tags":[`+stored+`,17]}`)
	if strings.Contains(u.t.Name(), "/node/") { // to which this number is the same as a stored one
		u.refused("unseen_field", request{Call: "update", Key: key, Patch: raw(`{"mass":0.12345678901234568}`)})
	}
	u.want("a scan past it", u.do(request{Call: "scan", Key: key, Docs: true}).Keys, []string{key})

	u.refused("bad_request", request{Call: "update", Key: key, Append: map[string]json.RawMessage{"tags": raw(`{"pads":{"$inc":-4}}`)}})
	u.refused("bad_request", request{Call: "update", Key: key, Patch: raw(`{"new":{"bins":[{"$inc":-4}]}}`)})
}

// In numberedFields, each driver gives a name that is all digits as a number.
func numberedFields(u *user) {
	const key = "bay/1"
	seen := u.do(request{Call: "patch", Key: key, Patch: raw(`{"axles":{"3":"unchecked","4":"fit"}}`)}).Context
	u.do(request{Call: "patch", Key: key, Patch: raw(`{"axles":{"3":"cracked"}}`), Context: seen})
	u.do(request{Call: "patch", Key: key, Patch: raw(`{"axles":{"3":"worn"}}`), Context: seen})
	u.refused("unseen_conflict", request{Call: "update", Key: key, Patch: raw(`{"axles":{"3":"fit","4":"fit"}}`)})
	u.do(request{Call: "update", Key: key, Patch: raw(`{"axles":{"4":"fit","5":"worn"}}`)})
	u.want("the update's patch", u.proxy.lastBody(), `{"axles":{"5":"worn"}}`)
}

func partialReads(u *user) {
	u.want("a whole read", []bool{u.do(request{Call: "get", Key: "k"}).Partial, u.do(request{Call: "get_doc", Key: "k"}).Partial}, []bool{false, false})
	u.proxy.onReads(answerWith(200, `{"key":"k","context":"c","siblings":[],"doc":{},"conflicts":[],"partial":true}`))
	defer u.proxy.onReads(nil)
	u.want("a value", u.do(request{Call: "get", Key: "k"}).Partial, true)
	u.want("a document", u.do(request{Call: "get_doc", Key: "k"}).Partial, true)
	u.refused("partial", request{Call: "update", Key: "k", Patch: raw(`{"fit":true}`)})
}

// In pauses, an answer is lost, and the program is then stopped until its time for retries is over.
// By then the member may have forgotten the write.
func pauses(u *user) {
	u.connect(u.Token, 2*impatience)
	u.proxy.next(loseAnswer, overload)
	u.refused("outcome_unknown", request{Call: "patch", Key: "paused", Patch: raw(`{"n":{"$inc":1}}`), PauseSeconds: 2 * impatience.Seconds()})
	u.want("retries that were not made", u.proxy.unused(), 1)
}

func pages(u *user) {
	position := u.do(request{Call: "changes", After: "now"}).Next
	keys := scans(u)
	u.want("changes", slices.Compact(u.do(request{Call: "changes", Key: "page & ", After: position}).Keys), keys)
}

// scans writes some keys, which it returns, and lists them in every way.
func scans(u *user) (keys []string) {
	var ops []request
	for i := range 5 {
		keys = append(keys, fmt.Sprint("page & ", i))
		ops = append(ops, request{Call: "put", Key: keys[i], Value: []byte{0xff}}, request{Call: "patch", Key: keys[i], Patch: raw(`{"a":1}`)})
	}
	u.want("results of a batch", len(u.do(request{Call: "batch", Ops: ops}).Keys), len(ops))
	u.want("values", u.do(request{Call: "scan", Key: "page & "}).Keys, keys)
	u.want("documents", u.do(request{Call: "scan", Key: "page & ", Docs: true}).Keys, keys)
	for _, docs := range []bool{false, true} {
		for _, none := range []bool{false, true} {
			found := u.do(request{Call: "scan", Key: "page & ", Docs: docs, NoContexts: none})
			u.want("a scan, and whether it lacks contexts", []any{found.Keys, found.Context == ""}, []any{keys, none})
		}
		for _, call := range []string{"scan", "scan_keys"} {
			found := u.do(request{Call: call, Key: "page & ", Docs: docs, Until: keys[2]})
			u.want("a scan to a bound, and whether it has only keys", []any{found.Keys, found.ETag == ""}, []any{keys[:3], call == "scan_keys"})
			found = u.do(request{Call: call, Key: "page & ", Docs: docs, Until: keys[2], Reverse: true})
			u.want("a scan backwards to a bound", found.Keys, []string{keys[4], keys[3], keys[2]})
		}
	}
	return keys
}

func manyReads(u *user) {
	long := strings.Repeat("compressed ", 1000)
	u.do(request{Call: "put", Key: "many/ø", Value: []byte(long)})
	u.do(request{Call: "patch", Key: "many/ø", Patch: raw(`{"a":1}`)})
	read := request{Call: "read", Keys: []string{"many/none", "many/ø"}}
	u.proxy.next(loseAnswer)
	found := u.do(read).Records
	u.want("what it said of an idempotency key", u.proxy.lastFirsts(2), []string{"", ""})
	u.want("documents", []any{found[0].Key, found[0].Doc, found[1].Doc}, []any{"many/none", nil, raw(`{"a":1}`)})
	u.wantValues(found[2])
	u.wantValues(found[3], long)
	u.do(request{Call: "put", Key: "many/ø", Value: []byte("short"), Options: options{IfMatch: found[3].ETag}})
	u.refused("bad_key", request{Call: "read", Keys: []string{""}})

	u.connect(u.Token, impatience)
	u.proxy.next(slices.Repeat([]fault{problem(500, "internal")}, 100)...)
	u.refused("internal", read) // and not outcome_unknown
	u.proxy.unused()
}

func feed(u *user) {
	elsewhere, err := u.leeds.Changes(u.t.Context(), client.Now, "", 0)
	must(u.t, err)
	resume := u.refused("position_gone", request{Call: "changes", After: elsewhere.Next}).Next
	u.want("the refusal says where to resume", resume != "", true)

	// The wait outlasts the client's own limit on an attempt, and it has no time to try again.
	const timeout = 500 * time.Millisecond
	u.do(request{Call: "connect", URL: u.proxy.URL, Token: u.Token, RetrySeconds: 0.001, TimeoutSeconds: timeout.Seconds()})
	var reads atomic.Int32
	u.proxy.onReads(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		reads.Add(1)
		member.ServeHTTP(w, r)
	})
	defer u.proxy.onReads(nil)
	defer time.AfterFunc(2*timeout, func() {
		ops := []client.Op{{Doc: true, Key: "fed/1", Value: raw(`{"n":{"$inc":1}}`)}, {Doc: true, Key: "fed/2", Value: raw(`{"n":{"$inc":2}}`)}}
		_, _ = u.leeds.Batch(u.t.Context(), ops) // the reader says if it was not made
	}).Stop()
	got := u.do(request{Call: "await_changes", Key: "fed/", After: resume}).Records
	if len(got) != 2 || got[0].Kind == "" || got[0].Kind != got[1].Kind || reads.Load() != 1 {
		u.t.Fatalf("%d calls gave %+v", reads.Load(), got)
	}
	u.want("the documents", []any{got[0].Doc, got[1].Doc}, raw(`[{"n":1},{"n":2}]`))
}

func conditionalBatches(u *user) {
	const part = "moved/part"
	u.do(request{Call: "patch", Key: part, Patch: raw(`{"wagon":"1"}`)})
	read := options{IfMatch: u.do(request{Call: "scan", Key: part, Docs: true}).ETag}
	move := func(to string) request {
		return request{Call: "batch", Ops: []request{
			{Call: "put", Key: "moved/" + to, Value: []byte("part"), Options: options{IfAbsent: true}},
			{Call: "patch", Key: part, Patch: raw(`{"wagon":"` + to + `"}`), Options: read},
		}}
	}
	u.do(move("2"))
	u.refused("precondition_failed", move("3"))
	now := u.do(request{Call: "get_doc", Key: part})
	u.want("the part", now.Doc, raw(`{"wagon":"2"}`))
	read.IfMatch = now.ETag
	u.refused("precondition_failed", move("2"))
	u.want("the wagons", u.do(request{Call: "scan", Key: "moved/"}).Keys, []string{"moved/2"})
}

func conditions(u *user) {
	const key = "bay/3"
	create := request{Call: "put", Key: key, Value: []byte("booked"), Options: options{IfAbsent: true, Copies: 2}}
	u.want("copies", u.do(create).Copies, 2)
	u.refused("precondition_failed", create)
	free := request{Call: "put", Key: key, Value: []byte("free"), Options: options{IfMatch: u.do(request{Call: "get", Key: key}).ETag}}
	u.do(free)
	u.refused("precondition_failed", free)
	u.wantValues(u.do(request{Call: "get", Key: key}), "free")
}

// In claims, an update finds its change made already. That was by another caller, so its precondition must fail.
func claims(u *user) {
	const key = "bay/4"
	claim := request{Call: "update", Key: key, Patch: raw(`{"booked":1}`), Options: options{IfAbsent: true}}
	u.do(claim)
	u.refused("precondition_failed", claim)
	next := request{Call: "update", Key: key, Patch: raw(`{"booked":2}`), Options: options{IfMatch: u.do(request{Call: "get_doc", Key: key}).ETag}}
	u.do(next)
	u.refused("precondition_failed", next)

	// An empty patch would be a write, which a concurrent delete had not seen.
	before := u.do(request{Call: "get_doc", Key: key})
	next.Options = options{IfMatch: before.ETag, Copies: 2}
	u.want("copies", u.do(next).Copies, 0)
	u.do(request{Call: "delete_doc", Key: key, Context: before.Context})
	u.want("the deleted document", u.do(request{Call: "get_doc", Key: key}).Doc, nil)

	claim.Options.IdempotencyKey = "claim"
	u.do(claim)
	u.refused("outcome_unknown", claim)
}

// In gateways, a proxy that has no route to the member answers in JSON.
func gateways(u *user) {
	u.connect(u.Token, impatience)
	u.proxy.onReads(func(_ http.Handler, w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, `{"message":"no route"}`)
	})
	defer u.proxy.onReads(nil)
	u.refused("unreachable", request{Call: "get", Key: "wagon/1"})
	u.refused("unreachable", request{Call: "get_doc", Key: "wagon/1"})
}

// In retries, increments are made and their answers lost. Each must count once.
// A token that cannot read may take a count past 64 bits.
func largeCounts(u *user) {
	const key, most = "large", `{"n":{"$inc":9223372036854775807}}`
	york, err := u.Client(u.york)
	must(u.t, err)
	_, err = york.Patch(u.t.Context(), key, raw(`{"n":{"$inc":1}}`), "")
	must(u.t, err)
	u.want("rounded, of a small count", u.do(request{Call: "get_doc", Key: key}).Rounded, false)
	scanner, err := client.New(u.york.URL, client.Options{Token: u.writeOnlyToken()})
	must(u.t, err)
	for range 2 {
		_, err = scanner.Patch(u.t.Context(), key, raw(most), "")
		must(u.t, err)
	}
	u.do(request{Call: "update", Key: key, Patch: raw(`{"n":{"$inc":-2}}`)})
	if read := u.do(request{Call: "get_doc", Key: key}); !read.Rounded && !strings.Contains(string(read.Doc), "18446744073709551613") {
		u.t.Errorf("it reads %s, and does not say that this is rounded", read.Doc)
	}
}

func retries(u *user) {
	add := request{Call: "patch", Key: "stock", Patch: raw(`{"n":{"$inc":1}}`)}
	inBrowser, first := strings.Contains(u.t.Name(), "/browser/"), "true"
	if !inBrowser {
		u.do(request{Call: "put", Key: "first"})
		u.want("what a client with no session says of its key", u.proxy.lastFirsts(1), []string{"true"})
	}
	if inBrowser || strings.Contains(u.t.Name(), "/node/") { // the JavaScript client cannot give its word
		u.do(request{Call: "get_doc", Key: "stock"})
		first = "its session"
	}
	u.proxy.next(loseAnswer, overload, cutAnswerShort)
	u.do(add)
	u.want("the attempts that say they are first", u.proxy.lastFirsts(4), []string{first, "", "", ""})

	// A refusal after a lost answer does not mean that the write was not made.
	u.proxy.next(loseAnswer, revoke)
	add.Options.IdempotencyKey = "the second"
	u.refused("outcome_unknown", add)
	u.do(add)
	u.want("the same, under the caller's key", u.proxy.lastFirsts(3), []string{"", "", ""})
	u.want("the count", u.do(request{Call: "get_doc", Key: "stock"}).Doc, raw(`{"n":2}`))

	// An update reads again, so its second patch is not its first.
	update := request{Call: "update", Key: "updated", Patch: raw(`{"n":{"$inc":1}}`)}
	update.Options.IdempotencyKey = "the third"
	u.do(update)
	u.refused("outcome_unknown", update)
	u.want("the updated count", u.do(request{Call: "get_doc", Key: "updated"}).Doc, raw(`{"n":1}`))

	u.connect(u.Token, impatience)
	if !inBrowser {
		u.proxy.next(overload)
		u.refused("overloaded", request{Call: "put", Key: "stock"})
		return
	}
	// A browser sends a write again by itself, so a page sees only the refusal of the second.
	for _, refusal := range []fault{overload, fillDisk} {
		u.proxy.next(hangUp, refusal)
		u.refused("outcome_unknown", request{Call: "put", Key: "stock"})
	}
}

// A write is made, and then is sent again by a proxy or a browser, when its token has ended.
func unseenRepeats(u *user) {
	add := request{Call: "patch", Key: "repeated", Patch: raw(`{"n":{"$inc":1}}`)}
	u.proxy.next(repeatRevoked)
	u.refused("outcome_unknown", add)
	u.want("the count", u.do(request{Call: "get_doc", Key: "repeated"}).Doc, raw(`{"n":1}`))
	if !strings.Contains(u.t.Name(), "/browser/") {
		return
	}
	for _, unmarked := range []fault{problem(401, "unauthenticated"), problem(403, "member_removed")} { // as from release 1.0
		u.proxy.next(hangUp, unmarked)
		u.refused("outcome_unknown", add)
	}
}

func watches(u *user) {
	u.want("the first event", u.do(request{Call: "watch", Key: "watched/"}).Kind, "ready")
	u.do(request{Call: "put", Key: "watched/1", Value: []byte("one")})
	u.wantValues(u.do(request{Call: "next"}), "one")

	// What is written while the stream is broken comes once it has been resumed.
	u.proxy.breakStreams()
	u.do(request{Call: "put", Key: "unwatched"})
	u.do(request{Call: "put", Key: "watched/2", Value: []byte("two")})
	u.proxy.mendStreams()
	event := u.do(request{Call: "next"})
	u.want("the next event", []string{event.Kind, event.Key}, []string{"change", "watched/2"})

	u.do(request{Call: "watch", Key: "watched/", Docs: true})
	u.do(request{Call: "patch", Key: "watched/3", Patch: raw(`{"a":1}`)})
	u.want("a document's event", u.do(request{Call: "next"}).Doc, raw(`{"a":1}`))

	u.do(request{Call: "watch", Key: "watched/", NoContexts: true})
	u.do(request{Call: "put", Key: "watched/4", Value: []byte("four")})
	bare := u.do(request{Call: "next"})
	u.want("which events have a context", []any{event.Context != "", bare.Key, bare.Context}, []any{true, "watched/4", ""})
}

// In watchedSessions, a client learns of an edit only from its watch. Its session must be as late as a read's.
func watchedSessions(u *user) {
	u.do(request{Call: "watch", Key: "shown/"})
	began := u.do(request{Call: "state"}).Session
	york, err := u.Client(u.york)
	must(u.t, err)
	_, err = york.Put(u.t.Context(), "shown/1", nil, "")
	must(u.t, err)
	u.want("the event", u.do(request{Call: "next"}).Key, "shown/1")
	position := func(session string) string {
		decoded, err := base64.RawURLEncoding.DecodeString(session)
		must(u.t, err)
		return string(decoded[9:17])
	}
	if now := u.do(request{Call: "state"}).Session; position(now) < position(york.Session()) {
		u.t.Errorf("the session went from %s to %s, and the write's is %s", began, now, york.Session())
	}
	u.do(request{Call: "get", Key: "shown/1"}) // the member accepts it
}

func refusals(u *user) {
	u.refused("bad_context", request{Call: "put", Key: "k", Context: "forged"})
	u.refused("bad_key", request{Call: "get", Key: strings.Repeat("k", 1025)})

	// A member that has lost its record of writes is asked again under the same key, and no other refusal is.
	add := request{Call: "patch", Key: "refused", Patch: raw(`{"n":{"$inc":1}}`)}
	u.proxy.next(problem(500, "outcome_unknown"))
	u.do(add)
	u.proxy.next(problem(500, "outcome_unknown"), problem(428, "context_required"))
	u.refused("outcome_unknown", add)
	u.proxy.next(problem(428, "context_required"))
	u.refused("context_required", request{Call: "update", Key: "refused", Patch: raw(`{"n":100}`)})
	u.want("the count", u.do(request{Call: "get_doc", Key: "refused"}).Doc, raw(`{"n":1}`))
	u.proxy.onReads(problem(403, "member_removed"))
	u.refused("member_removed", request{Call: "get", Key: "k"})
	u.refused("member_removed", request{Call: "scan", Docs: true})
	u.proxy.onReads(nil)

	u.connect("not.a.token", patience)
	u.refused("unauthenticated", request{Call: "get", Key: "k"})
	u.refused("unauthenticated", request{Call: "watch"})
	if strings.Contains(u.t.Name(), "/python/") { // the member hangs up while this is being sent
		u.do(request{Call: "connect", URL: u.york.URL, Token: "not.a.token", RetrySeconds: impatience.Seconds()})
		u.refused("unauthenticated", request{Call: "batch", Ops: slices.Repeat([]request{{Call: "put", Key: "k", Value: make([]byte, 1<<20)}}, 5)})
	}
}

func sessions(u *user) {
	u.do(request{Call: "put", Key: "kept", Value: []byte("v"), Options: options{Copies: 2}})
	session := u.do(request{Call: "state"}).Session
	saved := u.do(request{Call: "watch", Key: "kept"}).Next
	u.york.Kill()
	must(u.t, u.york.Wipe())
	must(u.t, u.york.Start(u.t.Context()))
	u.refused("session_lost", request{Call: "get", Key: "kept"})
	u.do(request{Call: "set_session"})
	u.wantValues(u.do(request{Call: "get", Key: "kept"}), "v")

	// A watch that resumes from the lost disk gives its client no session of that disk.
	u.do(request{Call: "watch", Key: "kept", After: saved})
	u.want("the resumed watch's event", u.do(request{Call: "next"}).Kind, "reset")
	u.wantValues(u.do(request{Call: "get", Key: "kept"}), "v")

	u.do(request{Call: "set_session", After: session})
	u.refused("session_lost", request{Call: "get", Key: "kept"})
}

func raw(text string) json.RawMessage { return json.RawMessage(text) }

func TestSixWatchesInABrowserStarveNoSave(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	u := &user{t, s, browser(t, s)}
	u.do(request{Call: "connect", URL: s.york.URL, Token: s.Token, RetrySeconds: patience.Seconds()})
	u.want("the events", u.do(request{Call: "put_among_watches", Key: "k"}).Keys, slices.Repeat([]string{"k"}, 6))
}
