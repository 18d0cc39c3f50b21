package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

const partSchema = `{"prefix": "part/", "schema": {"required": ["kind"], "properties": {
	"kind": {"enum": ["pad", "wheel"]}, "due": {"type": "string", "format": "date"}, "stock": {"minimum": 0},
	"tags": {"maxProperties": 2}, "log": {"items": {"type": "integer"}}}}}`

func withPartSchema(t testing.TB) *depot {
	d := running(t)
	d.do("PUT", "/v1/schemas/parts", partSchema).is(200)
	return d
}

// amend patches a document with the context of a read.
func (d *depot) amend(key, patch string) *reply {
	d.t.Helper()
	return d.do("PATCH", docPath+key, patch, contextHeader, d.do("GET", docPath+key, "").Context)
}

func (r *reply) invalidAt(path string) *reply {
	r.t.Helper()
	var p problem
	if err := json.Unmarshal(r.refused(422, invalid).body, &p); err != nil || p.Path == nil || *p.Path != path || p.Schema == "" || p.Key == "" {
		r.t.Fatalf("got %s, want the path %q", r.body, path)
	}
	return r
}

func TestASchemaJudgesTheDocumentThatAPatchWouldLeave(t *testing.T) {
	d := withPartSchema(t)
	d.do("PATCH", docPath+"part/1", `{"kind": 17}`).invalidAt("/kind")
	d.do("PATCH", docPath+"part/1", `{}`).invalidAt("/kind")
	d.do("PATCH", docPath+"part/1", `{"stock": {"$inc": 1}}`).invalidAt("/kind")
	d.do("GET", docPath+"part/1", "").is(404)
	d.do("PATCH", docPath+"parts", `{"kind": 17}`).is(200)
	d.put("part/1", "a value has no schema").is(200)

	d.amend("part/1", `{"kind": "pad", "stock": {"$inc": 2}, "tags": {"a": true}}`).is(200)
	d.amend("part/1", `{"due": {"$max": "2027-02-01"}, "tags": {"b": true}}`).is(200)
	d.amend("part/1", `{"kind": null}`).invalidAt("/kind")
	d.amend("part/1", `{"tags": {"c": true}}`).invalidAt("/tags")
	d.amend("part/1", `{"tags": {"c": true, "a": null}}`).is(200)
	d.amend("part/1", `{"due": {"$max": "banana"}}`).invalidAt("/due")
	d.amend("part/1", `{"stock": {"$inc": -3}}`).invalidAt("/stock")
	d.amend("part/1", `{"stock": {"$inc": -2}}`).is(200)

	patch := func(key, kind string) op { return op{"op": "patch", "key": key, "patch": op{"kind": kind}} }
	if r := d.do("POST", "/v1/batch", batchOf(patch("part/2", "pad"), patch("part/3", "axle"))).invalidAt("/kind"); r.Key != "part/3" {
		t.Errorf("the refusal names %q", r.Key)
	}
	d.do("GET", docPath+"part/2", "").is(404)

	// These cost too much for the write lock, and the last too much for any write.
	log := func(n int, last string) string { return `{"log": [` + strings.Repeat("1,", n) + last + `]}` }
	d.amend("part/1", log(5000, `"x"`)).invalidAt("/log/5000")
	d.amend("part/1", log(5000, "1")).is(200)
	d.amend("part/1", log(40_000, "1")).is(200)
	d.amend("part/1", `{"kind": 17}`).invalidAt("/kind")
	d.amend("part/1", log(400_000, "1")).refused(413, tooLarge)
}

func TestAnInvalidDocumentCanBeMendedOrDeletedAndARetryIsAnswered(t *testing.T) {
	d := running(t)
	write := func(key string) *reply { return d.do("PATCH", docPath+key, `{"kind": 17}`, idempotencyHeader, key) }
	first := write("part/1").is(200)
	write("part/2").is(200)
	d.do("PUT", "/v1/schemas/parts", partSchema).is(200)
	d.stop()
	d.start()
	if again := write("part/1").is(200); again.Dot != first.Dot {
		t.Errorf("the retry made %s, after %s", again.Dot, first.Dot)
	}
	d.amend("part/1", `{"note": "x"}`).invalidAt("/kind")
	d.amend("part/1", `{"note": "x", "kind": "pad"}`).is(200)
	d.do("DELETE", docPath+"part/2", "", contextHeader, d.do("GET", docPath+"part/2", "").Context).is(200)
	d.do("DELETE", "/v1/schemas/parts", "").is(204)
	write("part/3").is(200)
}

func TestAConflictHidesNothingFromASchema(t *testing.T) {
	d := withPartSchema(t)
	sawNothing := d.do("GET", docPath+"part/1", "").Context
	rival := func(patch string) *reply { return d.do("PATCH", docPath+"part/1", patch, contextHeader, sawNothing) }
	rival(`{"kind": "pad"}`).is(200)
	rival(`{"kind": 17}`).invalidAt("/kind")
	rival(`{"kind": {"a": 1}}`).invalidAt("/kind")
	rival(`{"kind": "wheel"}`).is(200)
	d.amend("part/1", `{"note": "the kind is in conflict, and is not missing"}`).is(200)
}

func TestASchemaShowsNoValueToAWriterWhoMayNotRead(t *testing.T) {
	d := withPartSchema(t)
	d.amend("part/low", `{"kind": "pad", "stock": {"$inc": 1}, "due": {"$max": "2020-01-01"}}`).is(200)
	d.amend("part/high", `{"kind": "pad", "stock": {"$inc": 900}, "due": {"$max": "2030-01-01"}}`).is(200)
	writer := d.as(d.sign(d.authority.NewGrant(token.Write)))
	for _, key := range []string{"part/low", "part/high"} {
		writer.do("PATCH", docPath+key, `{"stock": {"$inc": -50}}`).invalidAt("/stock")
		writer.do("PATCH", docPath+key, `{"due": {"$max": "2025-banana"}}`).invalidAt("/due")
		own := writer.do("PATCH", docPath+key, `{"note": 1}`).is(200).Context
		writer.do("PATCH", docPath+key, `{"stock": -50}`, contextHeader, own).invalidAt("/stock")
		writer.do("PATCH", docPath+key, `{"stock": {"$inc": 50}, "due": {"$max": "2025-01-01"}}`).is(200)
	}
}

func TestWritersAtOneMemberCannotPassABoundTogether(t *testing.T) {
	d := withPartSchema(t)
	d.amend("part/1", `{"kind": "pad", "stock": {"$inc": 100}}`).is(200)
	var drawn atomic.Int64
	var crews sync.WaitGroup
	for crew := range 8 {
		crews.Go(func() {
			for i := range 25 { // a long note has the batch drafted before it takes the write lock
				note := op{"op": "patch", "key": fmt.Sprint("note/", crew, "/", i), "patch": op{"text": strings.Repeat("x", crew%2*5000)}}
				draw := op{"op": "patch", "key": "part/1", "patch": op{"stock": op{"$inc": -1}}}
				if d.do("POST", "/v1/batch", batchOf(note, draw)).resp.StatusCode == 200 {
					drawn.Add(1)
				}
			}
		})
	}
	if crews.Wait(); drawn.Load() != 100 {
		t.Errorf("%d of 100 were drawn", drawn.Load())
	}
}

func TestBadSchemasAndIssuersAreNotDeclared(t *testing.T) {
	d := running(t)
	for _, body := range []string{`{"schema": {}}`, `{"prefix": ""}`, `{"prefix": "", "schema": null}`, `{"prefix": "", "schema": {"$ref": "other.json"}}`} {
		d.do("PUT", "/v1/schemas/bad", body).refused(400, badRequest)
	}
	for _, body := range []string{`{}`, `{"issuer": "a", "audience": "b", "jwks": {"keys": [{"kty": "oct", "k": "YQ"}]}}`} {
		d.do("PUT", "/v1/issuers/bad", body).refused(400, badRequest)
	}
	d.do("GET", "/v1/schemas/bad", "").refused(404, notFound)
	d.do("GET", "/v1/issuers/bad", "").refused(404, notFound)
	d.do("PUT", blockPath, "").refused(400, badRequest)
	d.do("DELETE", blockPath+"nobody", "").refused(404, notFound)
	d.as(d.sign(d.authority.NewGrant(token.Read, token.Write))).do("PUT", blockPath+"jo", "").refused(403, forbidden)
}

func TestValidateFindsEachInvalidDocument(t *testing.T) {
	d := withPartSchema(t)
	var got struct{ Invalid []finding }
	d.must(json.Unmarshal(d.do("POST", validatePath, `{"docs": [{"key": "x", "doc": {}}, {"key": "part/1", "doc": {}}]}`).is(200).body, &got))
	if len(got.Invalid) != 1 || got.Invalid[0].Index != 1 || got.Invalid[0].Path != "/kind" {
		t.Errorf("got %+v", got)
	}
	huge := `{"docs": [{"key": "part/1", "doc": {"x": [` + strings.Repeat(`{"":0},`, 300_000) + `0]}}]}`
	d.do("POST", validatePath, huge).refused(413, tooLarge)
	d.do("POST", validatePath, `{"docs": [{"key": "x"}]}`).refused(400, badRequest)
	d.as(d.sign(d.authority.NewGrant(token.Read))).do("POST", validatePath, `{"docs": [{"key": "x", "doc": {}}]}`).is(200)
	narrow := d.authority.NewGrant(token.Write)
	narrow.Prefix = "stock/"
	d.as(d.sign(narrow)).do("POST", validatePath, `{"docs": [{"key": "part/1", "doc": {}}]}`).refused(403, forbidden)
}
