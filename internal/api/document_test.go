package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
)

func (d *depot) doc(key string) *reply { d.t.Helper(); return d.do("GET", docPath+key, "") }

func (d *depot) patch(key, patch string, headers ...string) *reply {
	d.t.Helper()
	return d.do("PATCH", docPath+key, patch, headers...)
}

// shows checks a document's text, and its conflicts as "path value value".
func (r *reply) shows(doc string, conflicts ...string) *reply {
	r.t.Helper()
	var read struct {
		Doc       json.RawMessage
		Conflicts []struct {
			Path   string
			Values []struct{ Value json.RawMessage }
		}
	}
	if err := json.Unmarshal(r.body, &read); err != nil {
		r.t.Fatal(err)
	}
	var got []string
	for _, c := range read.Conflicts {
		for _, v := range c.Values {
			c.Path += " " + string(v.Value)
		}
		got = append(got, c.Path)
	}
	if string(read.Doc) != doc || fmt.Sprint(got) != fmt.Sprint(conflicts) {
		r.t.Fatalf("%s is %.300s with conflicts %q, want %.300s with %q", r.Key, read.Doc, got, doc, conflicts)
	}
	if doc == "null" {
		return r.is(404)
	}
	return r.is(200)
}

func TestPatchesMergeByFieldAndNoValueWins(t *testing.T) {
	d := running(t)
	nothing := d.doc("wagon/7").shows("null")
	d.patch("wagon/7", `{"pads": "worn", "status": "running", "mass": 20.50, "axles": [1, 2e0]}`, contextHeader, nothing.Context).is(200)
	read := d.doc("wagon/7").shows(`{"axles":[1,2e0],"mass":20.50,"pads":"worn","status":"running"}`)

	york := d.patch("wagon/7", `{"pads": "new", "status": "fit", "axles": null}`, contextHeader, read.Context).is(200)
	d.patch("wagon/7", `{"pads": "new", "status": "stopped"}`, contextHeader, read.Context).is(200)
	d.patch("wagon/7", `{"status": "fit to run", "mass": null}`, contextHeader, york.Context).is(200)
	both := d.doc("wagon/7").shows(`{"pads":"new"}`, `/status "stopped" "fit to run"`)
	d.do("GET", "/v1/docs?conflicts=true", "").lists("wagon/7")

	d.patch("wagon/7", `{"status": "stopped"}`, contextHeader, both.Context).is(200)
	d.do("GET", "/v1/docs?conflicts=true", "").lists()
	settled := d.doc("wagon/7").shows(`{"pads":"new","status":"stopped"}`)
	d.patch("wagon/7", `{"door": "bent"}`).is(200)
	d.do("DELETE", docPath+"wagon/7", "").refused(428, contextRequired)
	d.do("DELETE", docPath+"wagon/7", "", contextHeader, settled.Context).is(200)
	d.do("DELETE", docPath+"wagon/7", "", contextHeader, d.doc("wagon/7").shows(`{"door":"bent"}`).Context).is(200)
	d.doc("wagon/7").shows("null")
}

func TestBadPatchesChangeNothing(t *testing.T) {
	d := running(t)
	const doc = `{"big":9223372036854775807,"name":"pad","part":{"n":1}}`
	seen := d.patch("k", doc).is(200).Context
	many := func(n int, value string) string {
		var fields []string
		for i := range n {
			fields = append(fields, fmt.Sprintf(`"%d":%s`, i, value))
		}
		return "{" + strings.Join(fields, ",") + "}"
	}
	for want, patches := range map[code][]string{
		badRequest: {
			``, `null`, `[]`, `7`, `"a"`, `{`, `{"a":1}{}`, `{"a":1,"a":2}`, `{"a":[{"b":1,"b":1}]}`, "{\"a\":\"\xff\"}",
			`{"$inc":1}`, `{"$set":1}`, `{"a":{"$dec":1}}`, `{"a":{"$inc":1,"b":2}}`, `{"a":{"b":2,"$inc":1}}`,
			`{"a":{"$inc":1.5}}`, `{"a":{"$inc":"1"}}`, `{"a":{"$inc":9223372036854775808}}`, `{"name":"x","big":{"$inc":1}}`,
			strings.Repeat(`{"a":`, document.DepthMax) + "{}" + strings.Repeat("}", document.DepthMax),
			`{"a":` + strings.Repeat("[", 50_000),
		},
		tooLarge: {
			many(document.FieldsMax+1, "null"), `{"` + strings.Repeat("a", document.PathBytesMax) + `":1}`,
			`{"a":"` + strings.Repeat("x", document.BytesMax) + `"}`, `{"a":"` + strings.Repeat("x", document.BytesMax-10) + `"}`,
		},
		notACounter: {`{"name":{"$inc":1}}`, `{"part":{"$inc":1}}`},
	} {
		for _, patch := range patches {
			if r := d.patch("k", patch, contextHeader, seen); r.Code != want {
				t.Errorf("%.60s: %.200s, want %s", patch, r.body, want)
			}
		}
	}
	for _, patch := range []string{`{"name":"pad"}`, `{"name":null}`, `{"name":{"a":1}}`, `{"part":1}`, `{"part":{"n":2}}`} {
		d.patch("k", patch).refused(428, contextRequired)
	}
	d.patch("k", `{}`, contextHeader, d.put("k", "a value").Context).refused(400, badContext)
	d.doc("k").shows(doc)
}

func TestDocumentsAndValuesHaveKeysOfTheirOwn(t *testing.T) {
	d := running(t)
	digest := func(docs bool) string { return d.do("GET", fmt.Sprint("/v1/digest?docs=", docs), "").is(200).Digest }
	d.do("POST", "/v1/batch", batchOf(
		putOp("a/1", "value"), op{"op": "patch", "key": "a/1", "patch": op{"n": 1}},
		op{"op": "patch", "key": "a/2", "value": `{"n": 2}`}, op{"op": "patch", "key": "b/1", "value": op{"n": 3}},
	)).is(200)
	d.get("a/1").holds("value")
	d.do("GET", "/v1/kv", "").lists("a/1")
	first := d.do("GET", "/v1/docs?limit=2", "").lists("a/1", "a/2")
	d.do("GET", "/v1/docs?after="+first.Next, "").lists("b/1")

	ofValues, ofDocuments := digest(false), digest(true)
	gone := op{"op": "delete_doc", "key": "a/1", "context": d.doc("a/1").shows(`{"n":1}`).Context}
	d.do("POST", "/v1/batch", batchOf(gone, op{"op": "patch", "key": "a/2", "patch": op{"n": 4}})).refused(428, contextRequired)
	if digest(true) != ofDocuments {
		t.Error("a part of a refused batch was made")
	}
	d.do("POST", "/v1/batch", batchOf(gone)).is(200)
	if digest(false) != ofValues || digest(true) == ofDocuments {
		t.Error("the wrong digest has changed")
	}

	grant := d.authority.NewGrant(token.Read, token.Write)
	grant.Prefix = "a/"
	limited := d.as(d.sign(grant))
	limited.do("GET", "/v1/docs", "").lists("a/2")
	limited.doc("b/1").refused(403, forbidden)
	limited.patch("b/1", `{"m":1}`).refused(403, forbidden)
}

func TestARetriedIncrementCountsOnce(t *testing.T) {
	d := running(t)
	seen := d.patch("stock", `{"pads": 1000, "bin": 4}`).is(200).Context
	take := func() *reply {
		return d.patch("stock", `{"pads": {"$inc": -1}}`, idempotencyHeader, "job 1", contextHeader, seen).is(200)
	}
	first := take()
	d.stop()
	if again := d.start(); take().Context != first.Context {
		t.Error("the retry got another answer")
	} else {
		again.doc("stock").shows(`{"bin":4,"pads":999}`)
	}
	d.patch("stock", `{"pads": {"$inc": -2}}`, idempotencyHeader, "job 1", contextHeader, seen).refused(422, idempotencyMismatch)
}

func TestAWatchFollowsDocumentsOrValuesAndNotBoth(t *testing.T) {
	d := running(t)
	ofValues, ofDocuments := d.watch(""), d.watch("docs=true")
	d.patch("first", `{"n":1}`).is(200)
	d.put("second", "v")
	d.patch("third", `{"n":1}`).is(200)
	ofValues.change("second", "v")
	ofDocuments.change("first", "")
	d.patch("third", `{"n":2}`, contextHeader, ofDocuments.change("third", "").Context).is(200)
	d.doc("third").shows(`{"n":2}`)
}

func TestAWriteOnlyTokenCannotFindACountByWhatOverflows(t *testing.T) {
	d := running(t)
	scanner := d.as(d.sign(token.Grant{ID: "scanner", Rights: []token.Right{token.Write}}))
	const probe = `{"n":{"$inc":9223372036854775707}}` // which overflows a count of over 100
	d.patch("low", `{"n":100}`).is(200)
	d.patch("high", `{"n":101}`).is(200)
	d.patch("high", probe).is(400)
	scanner.patch("low", probe).is(200)
	scanner.patch("high", probe).is(200)
	scanner.patch("high", probe).is(200)
	d.doc("high").shows(`{"n":18446744073709551515}`)
}

// Anybody can work out the tag of a document that has only counters.
func TestAWriteOnlyTokenCannotFindACountByItsTag(t *testing.T) {
	d := running(t)
	scanner := d.as(d.sign(d.authority.NewGrant(token.Write)))
	d.patch("guess", `{"n":{"$inc":100}}`).is(200)
	tag := d.doc("guess").resp.Header.Get("ETag")
	for _, count := range []int{100, 101} {
		key := fmt.Sprint(count)
		d.patch(key, fmt.Sprintf(`{"n":{"$inc":%d}}`, count)).is(200)
		scanner.patch(key, `{"n":{"$inc":0}}`, ifMatchHeader, tag).refused(403, forbidden)
		scanner.patch(key, `{"n":{"$inc":0}}`, ifMatchHeader, "*").is(200)
	}
	d.put("value", "whose hash is in its tag").is(200)
	scanner.do("PUT", keyPath+"value", "another", ifMatchHeader, d.get("value").resp.Header.Get("ETag")).refused(403, forbidden)
}

func TestAWriteOnlyTokenCannotFindARunningSumByItsContexts(t *testing.T) {
	d := running(t)
	scanner := d.as(d.sign(d.authority.NewGrant(token.Write)))
	const probe = 9223372036854775707 // which overflows a sum of over 100
	spellsProbe := func(sum int) bool {
		key := fmt.Sprint(sum)
		d.patch(key, fmt.Sprintf(`{"n":{"$inc":%d}}`, sum)).is(200)
		context := d.spelling(key, scanner.patch(key, fmt.Sprintf(`{"n":{"$inc":%d}}`, probe)))
		return bytes.Contains(context, binary.BigEndian.AppendUint64(nil, probe))
	}
	if spellsProbe(100) != spellsProbe(101) {
		t.Error("its context tells a sum of 100 from one of 101")
	}
}

// The token has been handed a reader's context, which spells out the sums that were read. Its answer must tell it of no other.
func TestAWriteOnlyTokenCannotFindACountByTheContextOfItsSet(t *testing.T) {
	d := running(t)
	scanner := d.as(d.sign(d.authority.NewGrant(token.Write)))
	const count = 7340512986341
	spellsCount := func(key string, r *reply) bool {
		return bytes.Contains(d.spelling(key, r), binary.BigEndian.AppendUint64(nil, count))
	}
	for _, key := range []string{"live", "replaced"} {
		d.patch(key, `{"n":{"$inc":1}}`).is(200)
		handed := d.doc(key).Context
		if d.patch(key, fmt.Sprintf(`{"n":{"$inc":%d}}`, count-1)).is(200); key == "replaced" {
			d.patch(key, `{"n":null,"by":"reader"}`, contextHeader, d.doc(key).Context).is(200)
			handed = scanner.patch(key, `{"other":1}`).Context
		}
		for _, headers := range [][]string{{contextHeader, handed}, {contextHeader, handed, ifMatchHeader, "*"}} {
			if writer, reader := spellsCount(key, scanner.patch(key, `{"n":0}`, headers...)), spellsCount(key, d.doc(key)); !reader || writer {
				t.Errorf("%s: the count is in a reader's context: %t, and in that of a token which may only write: %t", key, reader, writer)
			}
		}
	}
}

// Each patch is a little shorter than the last, so the first to be taken measures whatever else counts towards the limit.
func TestAWriteOnlyTokenCannotFindACountByWhatIsTooLarge(t *testing.T) {
	d := running(t)
	scanner := d.as(d.sign(d.authority.NewGrant(token.Write)))
	longestTaken := func(key string, count int64, before string) int {
		d.patch(key, fmt.Sprintf(`{"n":{"$inc":%d},"other":%q}`, count, before)).is(200)
		for length := document.BytesMax - len(before) - 20; ; length -= 4 {
			if r := scanner.patch(key, `{"n":{"$inc":1},"pad":"`+strings.Repeat("x", length)+`"}`); r.Code != tooLarge {
				r.is(200)
				return length
			}
		}
	}
	// The limit of the document is met first if it holds more already, and otherwise that of the patch with its running sum.
	for _, before := range []string{strings.Repeat("x", document.BytesMax-1000), ""} {
		low, high := longestTaken(fmt.Sprint("low", len(before)), 1, before), longestTaken(fmt.Sprint("high", len(before)), 1<<62, before)
		if low != high {
			t.Errorf("beside %d bytes, a low count leaves room for %d and a high one for %d", len(before), low, high)
		}
	}
}

func TestSourcesSayWhoLastWroteEachField(t *testing.T) {
	d := running(t)
	as := func(name string) *depot {
		return d.as(d.sign(token.Grant{ID: name, Name: name, Rights: []token.Right{token.Read, token.Write}}))
	}
	as("works").patch("k", `{"a/b":1,"brakes":{"pads":"worn","type":"disc"},"parts":{},"status":"fit","stock":9}`).is(200)
	seen := d.doc("k").Context
	as("fitter").patch("k", `{"brakes":{"pads":"new"},"status":"running"}`, contextHeader, seen).is(200)
	as("shunter").patch("k", `{"status":"stopped","stock":{"$inc":-4}}`, contextHeader, seen).is(200)

	var read struct {
		Sources []struct {
			Path, Author string
			Counter      bool
		}
	}
	if err := json.Unmarshal(d.doc("k?sources=true").is(200).body, &read); err != nil {
		t.Fatal(err)
	}
	const want = "[{/a~1b works false} {/brakes/pads fitter false} {/brakes/type works false} {/parts works false} {/stock shunter true}]"
	if got := fmt.Sprint(read.Sources); got != want {
		t.Errorf("the sources are %s, want %s", got, want)
	}
	if strings.Contains(string(d.doc("k").body), "sources") {
		t.Error("a read that did not ask has sources")
	}
}

func TestARefusedIncrementShowsNoValueToATokenThatCannotRead(t *testing.T) {
	d := running(t)
	d.do("PATCH", docPath+"k", `{"code": "7654321", "count": 7654321}`).is(200)
	writer := d.as(d.sign(d.authority.NewGrant(token.Write)))
	for field, status := range map[string]int{"code": 409, "count": 200} { // a refusal for overflow would show the count
		if r := writer.do("PATCH", docPath+"k", `{"`+field+`": {"$inc": 9223372036854775807}}`); r.resp.StatusCode != status || strings.Contains(string(r.body), "7654321") {
			t.Errorf("it is told %s", r.body)
		}
	}
}

func TestTheContextOfAnIncrementShowsNoOtherClientsSumToATokenThatCannotRead(t *testing.T) {
	d := running(t)
	writer := d.as(d.sign(d.authority.NewGrant(token.Write)))
	const sum = 7654321
	d.patch("live", fmt.Sprintf(`{"n":{"$inc":%d}}`, sum-1)).is(200)
	d.patch("replaced", fmt.Sprintf(`{"n":{"$inc":%d}}`, sum-1)).is(200)
	d.patch("replaced", `{"n":0}`, contextHeader, d.doc("replaced").Context).is(200)
	spells := func(key string, r *reply) bool {
		return bytes.Contains(d.spelling(key, r), binary.BigEndian.AppendUint64(nil, sum))
	}
	for _, key := range []string{"live", "replaced"} {
		if written, read := spells(key, writer.patch(key, `{"n":{"$inc":1}}`)), spells(key, d.doc(key)); written || !read {
			t.Errorf("%s: the sum is in the writer's context: %v, and in a reader's: %v", key, written, read)
		}
	}
}

func TestADigestNamesADocumentThatItCoversInPart(t *testing.T) {
	d := digest{hash: sha256.New()}
	for _, key := range []string{"a", "b", "c"} {
		d.addDocument(replica.Item{Key: documents.stored(key), Document: document.View{JSON: []byte("{}"), Partial: key != "a"}})
	}
	if d.partial != "b" {
		t.Errorf("it names %q", d.partial)
	}
}

// spelling returns the bytes of the context in an answer about a document, as a client has them unless they are encrypted.
func (d *depot) spelling(key string, r *reply) []byte {
	context, err := d.id.Signer().OpenContext(document.Prefix+key, r.is(200).Context)
	d.must(err)
	return context.Append(nil)
}

func TestADocumentIsRefusedOneFieldTooMany(t *testing.T) {
	d := running(t)
	for from := 0; from < document.DocumentFieldsMax; from += document.FieldsMax {
		var fields []string
		for i := from; i < min(from+document.FieldsMax, document.DocumentFieldsMax); i++ {
			fields = append(fields, fmt.Sprintf(`"%d":1`, i))
		}
		d.patch("k", "{"+strings.Join(fields, ",")+"}").is(200)
	}
	d.patch("k", `{"more":1}`).refused(413, tooLarge)
}
