package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func TestABatchPutsAndDeletesTogether(t *testing.T) {
	d := running(t)
	body := batchOf(
		op{"op": "delete", "key": "old", "context": d.put("old", "v").Context},
		putOp("empty", ""),
		op{"op": "put", "key": "binary", "value_base64": "/wA="},
		op{"op": "put", "key": "empty binary", "value_base64": ""})
	first := d.do("POST", "/v1/batch", body, idempotencyHeader, "once").is(200)
	respelled := strings.ReplaceAll(body, ",", " , ")
	if again := d.do("POST", "/v1/batch", respelled, idempotencyHeader, "once"); string(again.body) != string(first.body) {
		t.Errorf("the retry got %s, want %s", again.body, first.body)
	}
	d.get("old").holds()
	d.get("empty").holds("")
	d.get("empty%20binary").holds("")
	if got := d.get("binary").holds("\xff\x00").Siblings[0].Dot; got != first.Results[2].Dot {
		t.Errorf("the third op's dot is %s, and its result says %s", got, first.Results[2].Dot)
	}
	d.put("binary", "next", contextHeader, first.Results[2].Context)
	d.get("binary").holds("next")
}

func manyOps(n, valueBytes int) []op {
	ops := make([]op, n)
	for i := range ops {
		ops[i] = putOp(fmt.Sprint("many/", i), strings.Repeat("v", valueBytes))
	}
	return ops
}

func TestTheLargestBatchFitsTheSmallestBudget(t *testing.T) {
	d := running(t)
	body := batchOf(manyOps(batchOpsMax, 8000)...)
	body += strings.Repeat(" ", batchBytesMax-len(body))
	d.do("POST", "/v1/batch", body+" ").refused(413, tooLarge)
	if got := len(d.do("POST", "/v1/batch", body).is(200).Results); got != batchOpsMax {
		t.Errorf("%d results", got)
	}
}

var goodOp = putOp("good", "v")

var badBatches = []struct {
	body   string
	status int
	code   code
}{
	{``, 400, badRequest},
	{`{"ops":[]}`, 400, badRequest},
	{`{"ops":7}`, 400, badRequest},
	{`{"ops":[null]}`, 400, badRequest},
	{batchOf(goodOp)[:20], 400, badRequest},
	{batchOf(goodOp) + "{}", 400, badRequest},
	{`{"ops":[{"op":"put","key":"k","value":"\ud800"}]}`, 400, badRequest},
	{`{"ops":[{"op":"put","key":"k","value":"` + "\xff" + `"}]}`, 400, badRequest},
	{`{"ops":[{"op":"put","key":"k","key":"j","value":""}]}`, 400, badRequest},
	{batchOf(goodOp, goodOp), 400, badRequest},
	{batchOf(goodOp, op{"op": "merge", "key": "k", "value": ""}), 400, badRequest},
	{batchOf(goodOp, op{"op": "put", "key": "k"}), 400, badRequest},
	{batchOf(goodOp, op{"op": "put", "key": "k", "value": "", "value_base64": ""}), 400, badRequest},
	{batchOf(goodOp, op{"op": "put", "key": "k", "value_base64": "?"}), 400, badRequest},
	{batchOf(goodOp, op{"op": "put", "key": "k", "value": "", "contxt": "x"}), 400, badRequest},
	{batchOf(goodOp, op{"op": "put", "key": "k", "value": "", "context": "x"}), 400, badContext},
	{batchOf(goodOp, putOp("\x00member", "v")), 400, badKey},
	{batchOf(goodOp, op{"op": "delete", "key": "k"}), 428, contextRequired},
}

func TestOneBadOpRefusesTheWholeBatch(t *testing.T) {
	d := running(t)
	for _, bad := range badBatches {
		t.Logf("%s", bad.body)
		d.do("POST", "/v1/batch", bad.body).refused(bad.status, bad.code)
	}
	d.do("POST", "/v1/batch", batchOf(manyOps(batchOpsMax+1, 0)...)).refused(413, tooLarge)
	if r := d.do("POST", "/v1/batch", batchOf(goodOp, putOp("k", strings.Repeat("v", valueBytesMax+1)))).refused(413, tooLarge); !strings.HasPrefix(r.Detail, "ops[1]") {
		t.Errorf("%q does not name the op", r.Detail)
	}
	d.do("GET", "/v1/kv", "").lists()
}

// FuzzBatch checks that any body makes one edit for each result, or is refused and makes none.
func FuzzBatch(f *testing.F) {
	d := running(f)
	f.Add(batchOf(goodOp, op{"op": "delete", "key": "k", "context": d.get("k").Context}))
	for _, bad := range badBatches {
		f.Add(bad.body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		r, w := httptest.NewRequest("POST", "/v1/batch", strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+d.token)
		before := d.node.Status().EditsTotal
		d.server.ServeHTTP(w, r)
		made, results := int(d.node.Status().EditsTotal-before), strings.Count(w.Body.String(), `{"dot":`)
		if w.Code >= http.StatusInternalServerError || made != results || (made > 0) != (w.Code == http.StatusOK) {
			t.Errorf("%d edits were made, and the answer was %d %s", made, w.Code, w.Body)
		}
		if held := d.server.bytes.Used(); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}

func TestContextsDoNotCountTowardsABatchsLimit(t *testing.T) {
	d := found(t)
	d.opts.Memory = 1 << 30
	d.start()
	ops := manyOps(batchOpsMax, 8000)
	contexts := 0
	for i, r := range d.do("POST", "/v1/batch", batchOf(ops...)).is(200).Results {
		ops[i]["context"], contexts = r.Context, contexts+len(r.Context)
	}
	body := batchOf(ops...)
	body += strings.Repeat(" ", batchBytesMax+contexts-len(body))
	d.do("POST", "/v1/batch", body+" ").refused(413, tooLarge)
	d.do("POST", "/v1/batch", body).is(200)
}

func FuzzUnquoteAgreesWithTheLibrary(f *testing.F) {
	for _, quoted := range []string{`""`, `"a"`, `"{\"a\":\"\\\"\"}"`, `"\"\n\u00e9\\\ud83d\ude00\""`, `"\\"`} {
		f.Add([]byte(quoted))
	}
	f.Fuzz(func(t *testing.T, quoted []byte) {
		if want, err := jsontext.AppendUnquote(nil, quoted); err == nil {
			if got := unquote(slices.Clone(quoted)); got == nil || string(got) != string(want) {
				t.Errorf("%s became %q, want %q", quoted, got, want)
			}
		}
	})
}
