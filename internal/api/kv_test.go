package api

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
)

func TestAWriteReplacesExactlyWhatItsContextSaw(t *testing.T) {
	d := running(t)
	nothing := d.get("wagon/7").holds()
	pad := d.put("wagon/7", "pad", contextHeader, nothing.Context)
	wheel := d.put("wagon/7", "wheel")
	d.get("wagon/7").holds("pad", "wheel")

	d.put("wagon/7", "wheel turned", contextHeader, wheel.Context)
	both := d.get("wagon/7").holds("pad", "wheel turned")
	if s := both.Siblings[0]; s.Dot != pad.Dot || s.Member != "a" || time.Since(s.Time).Abs() > time.Hour {
		t.Errorf("the first sibling is %+v, want dot %s, made at a just now", s, pad.Dot)
	}

	d.put("wagon/7", "door")
	d.do("DELETE", "/v1/kv/wagon/7", "").refused(428, contextRequired)
	d.do("DELETE", "/v1/kv/wagon/7", "", contextHeader, both.Context).is(200)
	d.do("DELETE", "/v1/kv/wagon/7", "", contextHeader, d.get("wagon/7").holds("door").Context).is(200)
	d.get("wagon/7").holds()
}

func TestKeysAreTakenAsSpelled(t *testing.T) {
	d := running(t)
	paths := []string{"a/b", "a//b", "a/../b", "b", "a/./b", "a/b/", "/a", "..", "a%20b+c", "a%25%3F%23%22%5C", "v%C3%A4g", strings.Repeat("k", keyBytesMax)}
	for _, path := range paths {
		d.put(path, path)
	}
	for _, path := range paths {
		if want, _ := url.PathUnescape(path); d.get(path).holds(path).Key != want {
			t.Errorf("%s is not the key %q", path, want)
		}
	}
	d.get("a%2Fb").holds("a/b")
}

func TestValuesComeBackByteForByte(t *testing.T) {
	d := running(t)
	for i, value := range []string{
		"", "\x00\n\"\\<\u2028", "\xff\xfe", "\xed\xa0\x80",
		"x" + strings.Repeat("é€🚂", 20_000), // characters straddle the pieces
		strings.Repeat("\x01", valueBytesMax),
		strings.Repeat("\xff", valueBytesMax),
	} {
		key := fmt.Sprint("k", i)
		d.put(key, value)
		unsized := io.MultiReader(strings.NewReader(value))
		d.read(d.open("PUT", keyPath+key, unsized)).is(200)
		d.get(key).holds(value, value)
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	d := running(t)
	own, other := d.put("k", "v").Context, d.put("other", "v").Context
	foreign := found(t).id.Signer()
	before := d.node.Status().ClockDigest

	for _, key := range []string{"", "%00members", "a%0Ab", "%7F", "%C2%85", "%FF", strings.Repeat("k", keyBytesMax+1)} {
		d.get(key).refused(400, badKey)
		d.do("PUT", keyPath+key, "v").refused(400, badKey)
	}
	for _, context := range []string{"nonsense", own[:len(own)-2], other, string(foreign.AppendContext(nil, "k", causal.Context{}))} {
		d.do("PUT", "/v1/kv/k", "v", contextHeader, context).refused(400, badContext)
		d.do("DELETE", "/v1/kv/k", "", contextHeader, context).refused(400, badContext)
	}
	d.do("PUT", "/v1/kv/k", "v", contextHeader, own, contextHeader, own).refused(400, badContext)
	for _, session := range []string{"nonsense", own, foreign.Session(signed.Session{Origin: 1, Position: 1})} {
		d.do("PUT", "/v1/kv/k", "v", sessionHeader, session).refused(400, badRequest)
		d.do("GET", "/v1/kv/k", "", sessionHeader, session).refused(400, badRequest)
	}
	d.do("PUT", "/v1/kv/k", "v", idempotencyHeader, strings.Repeat("i", 256)).refused(400, badRequest)

	huge := strings.Repeat("v", valueBytesMax+1)
	d.do("PUT", "/v1/kv/k", huge).refused(413, tooLarge)
	d.read(d.open("PUT", "/v1/kv/k", io.MultiReader(strings.NewReader(huge)))).refused(413, tooLarge)

	for _, query := range []string{"limit=0", "limit=10001", "limit=x", "conflicts=maybe", "prefix=%zz"} {
		d.do("GET", "/v1/kv?"+query, "").refused(400, badRequest)
	}
	d.do("GET", "/v1/kv?prefix=%00", "").refused(400, badKey)
	d.do("GET", "/v1/nothing", "").refused(404, notFound)
	if allow := d.do("POST", "/v1/kv/k", "v").refused(405, methodNotAllowed).resp.Header["Allow"]; !slices.Equal(allow, []string{"GET", "HEAD", "PUT", "DELETE"}) {
		t.Errorf("Allow: %v", allow)
	}
	if d.node.Status().ClockDigest != before {
		t.Error("a refused request made an edit")
	}
}

func TestARetryGetsTheFirstAnswerEvenAfterARestart(t *testing.T) {
	d := running(t)
	first := d.put("k", "v", idempotencyHeader, "once")
	d.stop()
	d.start()
	if again := d.put("k", "v", idempotencyHeader, "once", sessionHeader, first.session()); string(again.body) != string(first.body) {
		t.Errorf("the retry got %s, want %s", again.body, first.body)
	}
	d.do("PUT", "/v1/kv/k", "w", idempotencyHeader, "once").refused(422, idempotencyMismatch)
	d.do("PUT", "/v1/kv/j", "v", idempotencyHeader, "once").refused(422, idempotencyMismatch)
	d.do("PUT", "/v1/kv/k", "v", idempotencyHeader, "once", contextHeader, first.Context).refused(422, idempotencyMismatch)
	d.get("k").holds("v")
}

func TestOnlyAFirstAttemptIsTakenWhileKeysMayBeForgotten(t *testing.T) {
	d := running(t)
	before := d.get("k").session()
	d.put("k", "v", idempotencyHeader, "once")
	d.stop()
	d.must(os.RemoveAll(filepath.Join(d.data(), "log")))
	d.acceptStale = true
	d.start()
	for giveUp := time.Now().Add(patience); !d.node.Ready() && time.Now().Before(giveUp); {
		time.Sleep(time.Millisecond)
	}
	d.do("PUT", "/v1/kv/k", "v", idempotencyHeader, "once").refused(500, outcomeUnknown)
	d.put("j", "v", idempotencyHeader, "new", firstAttemptHeader, "true")

	// A proxy or a browser may have repeated these.
	d.do("PUT", "/v1/kv/k", "v", idempotencyHeader, "once", firstAttemptHeader, "true", "X-Forwarded-For", "192.0.2.1").refused(500, outcomeUnknown)
	repeated := d.do("PUT", "/v1/kv/k", "v", idempotencyHeader, "once", firstAttemptHeader, before)
	repeated.refused(500, outcomeUnknown)
	d.put("i", "v", idempotencyHeader, "newer", firstAttemptHeader, repeated.session())
	d.put("h", "v", idempotencyHeader, "newest", firstAttemptHeader, d.do("GET", "/v1/status?session=true", "").is(200).session())
}

// removing is a member that refuses writes, as one does that has been removed.
type removing struct{ Node }

func (removing) Write(context.Context, replica.Session, replica.Request) ([]replica.Result, replica.Session, error) {
	return nil, replica.Session{}, node.ErrRemoved
}

func TestARefusalSaysWhenItMayHideAWriteThatWasRepeatedUnseen(t *testing.T) {
	d := found(t)
	d.wrap = func(n Node) Node { return removing{n} }
	d.start()
	for _, from := range [][]string{nil, {"Via", "1.1 gateway"}, {"Origin", "https://tablet.example"}} {
		headers := append([]string{idempotencyHeader, "once"}, from...)
		wantDoubt := func(r *reply, want bool) {
			if got := strings.Contains(string(r.body), `"in_doubt":true`); got != want || strings.Contains(string(r.body), "in_doubt") != want {
				t.Errorf("with %q: %s", from, r.body)
			}
		}
		wantDoubt(d.do("PUT", "/v1/kv/k", "v", headers...).refused(403, memberRemoved), from != nil)
		wantDoubt(d.as("ended").do("PUT", "/v1/kv/k", "v", headers...).refused(401, unauthenticated), from != nil)
		wantDoubt(d.do("PUT", "/v1/kv/%01", "v", headers...).refused(400, badKey), false)
	}
}

func TestAnEmptyDiskNeverAnswersAboutKeys(t *testing.T) {
	d := running(t)
	session := d.put("k", "v").session()
	d.do("GET", "/readyz", "").is(200)
	d.loseDisk()
	d.start()
	for _, path := range []string{"/v1/kv/k", "/v1/kv", "/v1/watch", "/v1/digest", "/readyz"} {
		d.do("GET", path, "", sessionHeader, session).refused(503, syncing)
	}
	d.do("PUT", "/v1/kv/k", "v").refused(503, syncing)
	d.do("GET", "/healthz", "").is(200)
	if got := d.do("GET", "/v1/status", "").is(200).State; got != "syncing" {
		t.Errorf("the state is %q", got)
	}
}

func TestOneWriteResolvesAFullSetOfSiblings(t *testing.T) {
	d := running(t)
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for range 1024 / 16 {
				d.put("hot", "v")
			}
		})
	}
	writers.Wait()
	d.do("PUT", "/v1/kv/hot", "one more").refused(409, tooManySiblings)
	d.put("hot", "merged", contextHeader, d.get("hot").Context)
	d.get("hot").holds("merged")
}

func TestScansPageThroughKeysWithValues(t *testing.T) {
	d := running(t)
	for _, key := range []string{"w/3", "w/1", "w/2", "w/2", "x", "v"} {
		d.put(key, "v")
	}
	d.do("DELETE", "/v1/kv/w/0", "", contextHeader, d.put("w/0", "v").Context).is(200)
	d.do("POST", "/v1/revocations", `{"id":"`+d.authority.NewGrant().ID+`"}`).is(200) // a record of the roster

	d.do("GET", "/v1/kv", "").lists("v", "w/1", "w/2", "w/3", "x")
	d.do("GET", "/v1/kv?prefix=none", "").lists()
	page := d.do("GET", "/v1/kv?prefix=w/&limit=2", "").lists("w/1", "w/2")
	if end := d.do("GET", "/v1/kv?prefix=w/&limit=2&after="+page.Next, "").lists("w/3"); end.Next != "" {
		t.Errorf("the last page goes on to %q", end.Next)
	}
	conflicted := d.do("GET", "/v1/kv?conflicts=true", "").lists("w/2").Items[0]
	d.put("w/2", "merged", contextHeader, conflicted.Context)
	d.do("GET", "/v1/kv?conflicts=true", "").lists()
}

func TestADigestCoversExactlyItsRange(t *testing.T) {
	d := running(t)
	var ops []op
	for i := range 500 {
		ops = append(ops, putOp(fmt.Sprintf("k%03d", i), "v"))
	}
	d.do("POST", "/v1/batch", batchOf(ops...)).is(200)
	digest := func(query string, count int, last string) string {
		t.Helper()
		r := d.do("GET", "/v1/digest?"+query, "").is(200)
		if r.Count != count || r.Last != last {
			t.Errorf("%s covers %d keys up to %q, want %d up to %q", query, r.Count, r.Last, count, last)
		}
		return r.Digest
	}
	all, middle := digest("", 500, ""), digest("after=k099&until=k349", 250, "")
	if digest("limit=500", 500, "") != all || digest("after=k099&limit=250", 250, "k349") != middle {
		t.Error("the same keys have two digests")
	}
	d.put("k099", "v", contextHeader, d.get("k099").Context) // the same value, under a new dot
	if digest("", 500, "") == all || digest("after=k099&until=k349", 250, "") != middle {
		t.Error("an edit must change the digests that cover it, and no others")
	}
}

func TestAContextOfThousandsOfSiblingsFitsInAHeader(t *testing.T) {
	d := running(t)
	var siblings []causal.Range
	for i := range uint64(replica.ContextVersionsMax) {
		siblings = append(siblings, causal.UpTo(causal.Dot{Origin: causal.NewOrigin(2, i), Counter: 1<<32 + i}))
	}
	d.put("hot", "merged", contextHeader, string(d.id.Signer().AppendContext(nil, "hot", causal.Context{Seen: siblings}))).is(200)
}

func TestAScanLeavesOutContextsOnlyIfAsked(t *testing.T) {
	d := running(t)
	d.put("wagon", "one").is(200)
	d.put("wagon", "two").is(200)
	d.do("PATCH", docPath+"wagon", `{"km":1}`).is(200)
	for _, path := range []string{"/v1/kv?", "/v1/kv?conflicts=true&", "/v1/docs?"} {
		for query, want := range map[string]bool{"limit=9": true, "contexts=true": true, "contexts=false": false} {
			page := string(d.do("GET", path+query, "").is(200).body)
			if !strings.Contains(page, `"key":"wagon"`) || strings.Contains(page, `"context"`) != want {
				t.Errorf("%s%s gave %s", path, query, page)
			}
		}
		d.do("GET", path+"contexts=no", "").refused(400, badRequest)
	}
}
