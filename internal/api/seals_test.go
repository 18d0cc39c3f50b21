package api

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/seal"
)

const (
	order      = docPath + "order/2"
	orderSeals = sealPath + "order/2"
)

func (d *depot) with(rights ...token.Right) *depot {
	g := d.authority.NewGrant(rights...)
	g.Name = "ann"
	return d.as(d.sign(g))
}

// sealAs has a signer seal the order as d reads it.
func (d *depot) sealAs(signer *depot, body string) *reply {
	d.t.Helper()
	return signer.do("POST", orderSeals, body, ifMatchHeader, d.do("GET", order, "").ETag)
}

func (r *reply) lacks(text string) *reply {
	if r.t.Helper(); strings.Contains(string(r.body), text) {
		r.t.Fatalf("%.500s has %s", r.body, text)
	}
	return r
}

func TestASealedDocumentRefusesEveryWriteButAnAmendment(t *testing.T) {
	d := running(t)
	before := d.do("PATCH", order, `{"tread":31,"hours":{"$inc":2}}`).is(200).Context
	signed := d.sealAs(d.with(token.Read, token.Edit, token.Seal), `{"patch":{"status":"closed","hours":{"$inc":1}}}`).is(200)
	read := d.do("GET", order, "").mentions(`"sealed":true`).lacks("amended")
	d.do("GET", orderSeals, "").mentions(`{"dot":"` + signed.Dot + `","doc":{"hours":3,"status":"closed","tread":31},` +
		`"in_force":true,"differs":[],"member":"a","author":"ann","time":"`)

	for _, seen := range []string{"", before, signed.Context, read.Context} {
		for _, patch := range []string{`{"note":1}`, `{"hours":{"$inc":1}}`, `{"_seal":null}`, `{}`} {
			d.do("PATCH", order, patch, contextHeader, seen).refused(409, sealed)
		}
	}
	d.do("DELETE", order, "", contextHeader, before).refused(409, sealed)
	d.do("POST", "/v1/batch", batchOf(putOp("k", "v"), op{"op": "delete_doc", "key": "order/2", "context": read.Context})).refused(409, sealed)
	d.get("k").is(404)
	d.with(token.Write).do("DELETE", order+"?amend=true", "", contextHeader, read.Context).refused(403, forbidden)
	d.sealAs(d.with(token.Read, token.Write, token.Seal), `{"patch":{"tread":30}}`).refused(409, sealed)
	d.sealAs(d.with(token.Read, token.Seal), "").is(200) // a second signature
	d.sealAs(d.with(token.Read, token.Edit, token.Seal, token.Amend), `{"patch":{"tread":30}}`).is(200)
	d.do("GET", order, "").mentions(`"sealed":true`).lacks("amended")
	d.do("GET", orderSeals, "").mentions(`"tread":31},"in_force":false,"differs":["/tread"]`).mentions(`"tread":30},"in_force":true`)
	d.do("GET", "/v1/docs?conflicts=true", "").lists()

	gone := d.with(token.Write, token.Amend).do("DELETE", order+"?amend=true", "", contextHeader, d.do("GET", order, "").Context).is(200)
	if all := d.do("GET", orderSeals, "").lacks(`"in_force":true`); strings.Count(string(all.body), `"doc"`) != 3 {
		t.Errorf("after the delete, the seals are %s", all.body)
	}
	d.do("PATCH", order, `{"tread":1}`, contextHeader, signed.Context).refused(409, sealed)
	d.do("PATCH", order, `{"tread":1}`, contextHeader, gone.Context).is(200)
}

func TestASealNeedsItsRightsAndWhatWasRead(t *testing.T) {
	d := running(t)
	stale := d.do("PATCH", order, `{"tread":31}`).is(200).Context
	etag := d.do("GET", order, "").ETag
	d.sealAs(d.with(token.Read, token.Write, token.Amend), "").refused(403, forbidden)
	d.sealAs(d.with(token.Seal), "").refused(403, forbidden)
	d.sealAs(d.with(token.Read, token.Seal, token.Create), `{"patch":{"a":1}}`).refused(403, forbidden)
	d.sealAs(d.with(token.Read, token.Seal, token.Edit), `{"patch":{"tread":null}}`).refused(403, forbidden)
	d.grant("read ", "seal cert/")
	d.sealAs(d.fitter(), "").refused(403, forbidden)
	d.with(token.Seal).do("GET", orderSeals, "").refused(403, forbidden)

	d.do("POST", orderSeals, "").refused(428, contextRequired)
	d.do("POST", orderSeals, "", ifMatchHeader, "*").refused(428, contextRequired)
	d.do("POST", orderSeals, `{"patch":{"a":1}}`, ifNoneMatchHeader, "*").refused(412, preconditionFailed)
	d.do("POST", sealPath+"absent", "", ifNoneMatchHeader, "*").refused(400, badRequest)
	d.do("POST", sealPath+"absent", "", ifMatchHeader, etag).refused(412, preconditionFailed)
	for _, body := range []string{`[]`, `{"tread":1}`, `{"patch":[]}`, `{"patch":null}`, `{"patch":{"_seal":1}}`, `{"patch":{"$x":1}}`} {
		d.sealAs(d, body).refused(400, badRequest)
	}
	d.do("PATCH", order, `{"tread":30}`, contextHeader, stale).is(200)
	d.do("POST", orderSeals, "", ifMatchHeader, etag).refused(412, preconditionFailed)
	d.do("PATCH", order, `{"tread":22}`, contextHeader, stale).is(200)
	d.sealAs(d, "").refused(409, conflict)
	d.do("GET", orderSeals, "").mentions(`"seals":[]`)
	d.grant("read ", "seal order/", "edit order/")
	d.sealAs(d.fitter(), `{"patch":{"tread":22}}`).is(200)
}

func TestARetriedSealIsMadeOnce(t *testing.T) {
	d := running(t)
	d.do("PATCH", order, `{"hours":1}`).is(200)
	etag := d.do("GET", order, "").ETag
	send := func(body string) *reply {
		return d.do("POST", orderSeals, body, ifMatchHeader, etag, idempotencyHeader, "once", firstAttemptHeader, "true")
	}
	first := send(`{"patch":{"hours":{"$inc":1}}}`).is(200)
	send(`{"patch": {"hours": {"$inc": 1}}}`).is(200).mentions(string(first.body))
	send(``).refused(422, idempotencyMismatch)
	d.do("GET", orderSeals, "").mentions(`"seals":[{"dot":"` + first.Dot + `","doc":{"hours":2},"in_force":true`).lacks("},{")
}

func TestAFieldCalledSealIsOrdinaryUnlessItIsAMark(t *testing.T) {
	d := running(t)
	seen := d.do("PATCH", order, `{"_seal":"lead, no. 4471"}`).is(200).Context
	seen = d.do("PATCH", order, `{"_seal":{"$max":"wax"},"tread":31}`, contextHeader, seen).is(200).Context
	d.do("GET", order, "").mentions(`"_seal":"wax"`).lacks("sealed")
	d.sealAs(d, "").refused(409, conflict)
	d.do("PATCH", order, `{"_seal":null}`, contextHeader, seen).is(200)

	mark := seal.Mark([]byte(`{"tread":31}`))
	for _, forged := range []string{`{"_seal":%q}`, `{"\u005fseal":{"$max":%q}}`} {
		d.do("PATCH", order, fmt.Sprintf(forged, mark)).refused(400, badRequest)
		d.do("PATCH", docPath+"new", strings.Replace(fmt.Sprintf(forged, mark), `"$s`, `"\u0024s`, 1)).refused(400, badRequest)
	}
	d.sealAs(d, "").is(200)
	d.do("GET", order, "").mentions(`"_seal":"` + mark)
}

// A large document is drafted without the write lock, and additions to it from an inventory.
func TestALargeDocumentIsSealedBetweenTwoAdditions(t *testing.T) {
	d := running(t)
	d.do("PATCH", order, `{"text":"`+strings.Repeat("x", 400<<10)+`"}`).is(200)
	for i := range 3 {
		d.do("PATCH", order, fmt.Sprintf(`{"n%d":true}`, i)).is(200)
	}
	d.do("PATCH", order, fmt.Sprintf(`{"_seal":%q}`, seal.Mark(nil))).refused(400, badRequest)
	d.do("PATCH", order, `{"n3":true}`).is(200)
	for range 2 {
		d.sealAs(d, "").is(200)
		d.do("PATCH", order, `{"n4":true}`).refused(409, sealed)
	}
	if all := d.do("GET", orderSeals, ""); strings.Count(string(all.body), `"in_force":true,"differs":[]`) != 2 {
		t.Errorf("the seals are %.300s", all.body)
	}
}

func TestASchemaJudgesWhatIsSignedAndNotItsMark(t *testing.T) {
	d := running(t)
	d.do("PATCH", order, `{"note":"x"}`).is(200)
	d.do("PUT", "/v1/schemas/orders", `{"prefix":"order/","schema":{"properties":{"tread":{}},"required":["tread"],"additionalProperties":false}}`).is(200)
	d.sealAs(d, "").refused(422, invalid)
	d.sealAs(d, `{"patch":{"note":null,"tread":31}}`).is(200)
	d.do("POST", validatePath, fmt.Sprintf(`{"docs":[{"key":"order/2","doc":%s}]}`, d.do("GET", order, "").Doc)).mentions(`"invalid":[]`)
}

func TestASealsPatchReachesTheIndexes(t *testing.T) {
	d := running(t)
	d.do("PUT", indexPath+"by-status", `{"prefix":"order/","fields":["/status"]}`)
	d.do("PATCH", order, `{"status":"open"}`).is(200)
	const closed = `{"prefix":"order/","where":{"/status":"closed"}}`
	d.await("the index is built", func() bool { return d.do("POST", queryPath, closed).Code == "" })
	d.sealAs(d, `{"patch":{"status":"closed"}}`).is(200)
	d.do("POST", queryPath, closed).lists("order/2").mentions(`"sealed":true`)
}

func TestSealsAreListedByThemselvesAndAmongNoOtherRecords(t *testing.T) {
	d := running(t)
	start := d.do("GET", "/v1/changes?after=now", "").Next
	for _, key := range []string{"cert/1", "order/1"} {
		d.with(token.Seal, token.Create).do("POST", sealPath+key, `{"patch":{"mm":31}}`, ifNoneMatchHeader, "*").is(200)
	}
	d.do("GET", "/v1/seals", "").lists("cert/1", "order/1").mentions(`"doc":{"mm":31},"member":"a"`)
	d.grant("read order/")
	d.fitter().do("GET", "/v1/seals?keys_only=true", "").lists("order/1")
	d.do("GET", "/v1/kv", "").lists()
	d.do("GET", "/v1/digest?seals=true", "").mentions(`"count":2`)
	d.do("GET", "/v1/digest?seals=true&docs=true", "").refused(400, badRequest)
	d.do("GET", "/v1/changes?after="+start, "").mentions(`"op":"patch"`).lacks(`"op":"put"`)
}

func TestTheCreateRightChangesNothingThatExists(t *testing.T) {
	d := running(t)
	gauge := d.with(token.Read, token.Create)
	seen := gauge.do("PATCH", order, `{"mm":31}`).is(200).Context
	gauge.do("PATCH", order, `{"more":1}`).refused(412, preconditionFailed)
	gauge.do("PATCH", order, `{"mm":22}`, contextHeader, seen).refused(412, preconditionFailed)
	gauge.do("PATCH", order, `{"mm":22}`, ifMatchHeader, d.do("GET", order, "").ETag).refused(403, forbidden)
	gauge.do("DELETE", order, "", contextHeader, seen).refused(403, forbidden)
	seen = gauge.put("k", "first").is(200).Context
	gauge.do("PUT", keyPath+"k", "second", contextHeader, seen).refused(412, preconditionFailed)
	gauge.do("POST", "/v1/batch", batchOf(putOp("new", "v"), putOp("k", "v"))).refused(412, preconditionFailed)
	d.get("k").holds("first")

	d.grant("create cert/", "edit order/")
	d.fitter().do("POST", "/v1/batch", batchOf(putOp("cert/1", "v"), op{"op": "patch", "key": "order/2", "patch": op{"cert": 1}})).is(200)
	d.fitter().do("PUT", keyPath+"other", "v").refused(403, forbidden)
}
