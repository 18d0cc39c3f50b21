package api

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/view/index"
)

func (d *depot) find(body string) *reply { d.t.Helper(); return d.do("POST", queryPath, body) }

// declare returns once the index is ready.
func (d *depot) declare(name, body string) {
	d.t.Helper()
	d.do("PUT", indexPath+name, body).is(200)
	d.await("the index is ready", func() bool { return d.do("GET", indexPath+name, "").is(200).State == index.Ready })
}

// revise patches a document with the context of a fresh read.
func (d *depot) revise(key, patch string) {
	d.t.Helper()
	d.do("PATCH", docPath+key, patch, contextHeader, d.do("GET", docPath+key, "").Context).is(200)
}

func (r *reply) mentions(want string) *reply {
	r.t.Helper()
	if !strings.Contains(string(r.body), want) {
		r.t.Fatalf("the answer %.600s lacks %s", r.body, want)
	}
	return r
}

func TestARecallFindsTheBlockWhoseBatchIsInConflict(t *testing.T) {
	d := running(t)
	d.revise("part/1", `{"batch": "B0042", "due": "2027-01-20"}`)
	d.revise("part/2", `{"batch": "B0007", "due": "2027-01-10"}`)
	d.revise("wagon/1", `{"batch": "B0042"}`)
	const recall = `{"prefix": "part/", "where": {"/batch": "B0042"}`
	d.find(recall+"}").refused(400, noIndex).mentions(`"declare":{"name":"by-batch","prefix":"part/","fields":["/batch"]}`)
	d.find(recall + `, "scan": true}`).lists("part/1")

	d.declare("by-batch", `{"prefix": "part/", "fields": ["/batch", "/due"]}`)
	seen := d.do("GET", docPath+"part/2", "").Context
	for _, batch := range []string{"B0042", "B0043"} {
		d.do("PATCH", docPath+"part/2", `{"batch": "`+batch+`"}`, contextHeader, seen).is(200)
	}
	found := d.find(recall+"}").lists("part/2", "part/1").mentions(`"index":"by-batch"`)
	found.mentions(strings.TrimSpace(string(d.do("GET", docPath+"part/2", "").body)))
	d.find(recall+`, "reverse": true}`).lists("part/1", "part/2")
	d.find(recall + `, "fields": ["/due"], "limit": 1}`).mentions(`{"items":[{"key":"part/2","doc":{"due":"2027-01-10"},"conflicts":[]}],"next":`)
	d.find(`{"prefix": "part/", "where": {"/batch": {"$prefix": "B"}}, "count": true}`).mentions(`{"count":2,"index":"by-batch"}`)
	d.find(`{"prefix": "part/", "group": "/batch"}`).mentions(`{"groups":[{"value":"B0042","count":2},{"value":"B0043","count":1}]`)
	d.do("GET", "/v1/status", "").mentions(`"indexes":[{"name":"by-batch"`)

	d.do("PATCH", docPath+"part/2", `{"batch": "B0043"}`, contextHeader, found.Items[0].Context, sessionHeader, found.session()).is(200)
	d.find(recall + "}").lists("part/1")
	d.do("DELETE", indexPath+"by-batch", "").is(204)
	d.find(recall+"}").refused(400, noIndex)
	d.do("GET", "/v1/indexes", "").mentions(`{"indexes":[]}`)
}

func TestAQueryKeepsWithinItsToken(t *testing.T) {
	d := running(t)
	d.declare("by-status", `{"fields": ["/status"]}`)
	for _, key := range []string{"staff/1", "wagon/1", "wagon/2"} {
		d.revise(key, `{"status": "unfit"}`)
	}
	grant := d.authority.NewGrant(token.Read)
	grant.Prefix = "wagon/"
	reader := d.as(d.sign(grant))
	const unfit = `{"where": {"/status": "unfit"}`
	reader.find(unfit+"}").lists("wagon/1", "wagon/2")
	reader.find(unfit + `, "count": true}`).mentions(`"count":2`)
	reader.find(`{"group": "/status"}`).mentions(`"count":2`)
	reader.find(unfit+`, "prefix": "staff/"}`).refused(403, forbidden)
	reader.do("PUT", indexPath+"other", `{"fields": ["/a"]}`).refused(403, forbidden)
	reader.do("DELETE", indexPath+"by-status", "").refused(403, forbidden)
	d.as(d.sign(d.authority.NewGrant(token.Write))).find(unfit+"}").refused(403, forbidden)

	next := d.find(unfit + `, "limit": 1}`).lists("staff/1").Next
	if raw, err := base64.RawURLEncoding.DecodeString(next); err != nil || strings.Contains(string(raw), "staff") {
		t.Errorf("next shows the key that it follows: %q, %v", raw, err)
	}
	reader.find(unfit+`, "after": "`+next+`"}`).refused(400, badRequest)
	d.find(unfit+`, "after": "`+next+`"}`).lists("wagon/1", "wagon/2")
}

func TestBadQueriesAreRefusedWithAReason(t *testing.T) {
	d := running(t)
	d.declare("by-a", `{"fields": ["/a"]}`)
	paths := map[string]int{}
	for i := range 17 {
		paths[fmt.Sprint("/f", i)] = i
	}
	manyPaths, _ := json.Marshal(paths)
	for body, reason := range map[string]string{
		`{"where": []}`:                                                     "where must be an object",
		`{"where": {"a": 1}}`:                                               "begins with a slash",
		`{"where": {"/a~": 1}}`:                                             "spells ~ as ~0",
		`{"where": {"/a": 1, "/a": 2}}`:                                     "duplicate",
		`{"where": {"/a": null}}`:                                           "a value must be",
		`{"where": {"/a": [1]}}`:                                            "use $in",
		`{"where": {"/a": {"$exists": 1}}}`:                                 "takes true or false",
		`{"where": {"/a": {"$ne": null}}}`:                                  "holds no null",
		`{"where": {"/a": {"$ne": [1]}}}`:                                   "a value must be",
		`{"sum": "a"}`:                                                      "in sum",
		`{"where": {"/a": {}}}`:                                             "needs one of the operators",
		`{"where": {"/a": {"b": 1}}}`:                                       "give its whole path",
		`{"where": {"/a": {"$eq": 1}}}`:                                     "is no operator; there are $lt",
		`{"where": {"/a": {"$lt": true}}}`:                                  "$lt takes a number or a string",
		`{"where": {"/a": {"$prefix": 1}}}`:                                 "$prefix takes a string",
		`{"where": {"/a": {"$in": 1}}}`:                                     "$in takes an array",
		`{"where": {"/a": {"$gt": 1, "$contains": 1}}}`:                     "must be alone",
		`{"where": {"/a": {"$in": [0` + strings.Repeat(",0", 1000) + `]}}}`: "at most 1000 values",
		`{"where": {"/a": ` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `}}`: "a value must be",
		`{"where": ` + string(manyPaths) + `}`:                                         "at most 16 paths",
		`{"where": {"/a": 1}, "limit": 0}`:                                             "from 1 to 10000",
		`{"where": {"/a": 1}, "after": "k"}`:                                           "of an earlier page",
		`{"where": {"/a": 1}, "fields": ["b"]}`:                                        "in fields",
		`{"where": {"/a": 1}, "index": "none"}`:                                        "there is no index",
		`{"where": {"/b": 1}, "index": "by-a"}`:                                        "names its first field",
		`{"group": "a"}`:                                                               "in group",
		`{"filter": {"/a": 1}}`:                                                        "/filter is not a field",
	} {
		d.find(body).refused(400, badRequest).mentions(reason)
	}
	d.find(`{"where": {"/a": "` + strings.Repeat("x", 1024) + `"}}`).lists()
	d.find(`{"where": {"/a": "`+strings.Repeat("x", 1025)+`"}}`).refused(413, tooLarge).mentions("at most 1024 bytes")
	d.find(`{"count": true}`).refused(400, noIndex)
}

func TestDeclarationsHaveLimits(t *testing.T) {
	d := running(t)
	for name, body := range map[string]string{
		"": `{"fields": ["/a"]}`, "..": `{"fields": ["/a"]}`, "a/b": `{"fields": ["/a"]}`, strings.Repeat("n", 65): `{"fields": ["/a"]}`,
		"none": `{}`, "twice": `{"fields": ["/a", "/a"]}`, "five": `{"fields": ["/a", "/b", "/c", "/d", "/e"]}`,
		"path": `{"fields": ["a"]}`, "unique": `{"fields": ["/a"], "unique": true}`, "one": `{"name": "other", "fields": ["/a"]}`,
	} {
		d.do("PUT", indexPath+name, body).refused(400, badRequest)
		d.do("DELETE", indexPath+name, "").refused(404, notFound)
	}
	for i := range index.CountMax {
		d.do("PUT", fmt.Sprint(indexPath, i), `{"fields": ["/a"]}`).is(200)
	}
	d.do("PUT", indexPath+"0", `{"fields": ["/a"]}`).is(200)
	d.do("PUT", indexPath+"0", `{"fields": ["/b"]}`).refused(409, conflict).mentions("delete it first")
	d.do("PUT", indexPath+"more", `{"fields": ["/a"]}`).refused(409, conflict).mentions("at most 16 indexes")
	d.do("DELETE", indexPath+"0", "").is(204)
	d.do("PUT", indexPath+"0", `{"fields": ["/b"]}`).is(200)
}

func TestTheGuidesIndexServesItsQueries(t *testing.T) {
	guide, err := os.ReadFile("../../docs/api.md")
	d := running(t)
	d.must(err)
	d.revise("part/1", `{"batch": "B0042", "due": "2027-01-20"}`)
	declaration := regexp.MustCompile(`api /v1/indexes/(\S+) -X PUT --data-binary '(.*)'`).FindSubmatch(guide)
	d.declare(string(declaration[1]), string(declaration[2]))
	queries := regexp.MustCompile(`api /v1/query --data-binary '(.*)'`).FindAllSubmatch(guide, -1)
	d.find(string(queries[0][1])).lists("part/1").mentions(`"index":"by-batch"`)
	d.find(string(queries[1][1])).mentions(`{"groups":[{"value":"B0042","count":1}]`)
}

// A cursor's length is not hidden. If it followed others' entries, a reader could find their values by moving one of its own.
func TestAFullPagesCursorSaysNothingOfOthersEntries(t *testing.T) {
	d := running(t)
	d.declare("pay", `{"fields": ["/pay"]}`)
	d.revise("york/a", `{"pay": 10}`)
	d.revise("york/b", `{"pay": 30}`)
	grant := d.authority.NewGrant(token.Read)
	grant.Prefix = "york/"
	lengths := func() (both [2]int) {
		for i := range both {
			query := fmt.Sprintf(`{"where": {"/pay": {"$gte": 0}}, "limit": 1, "reverse": %t}`, i == 1)
			both[i] = len(d.as(d.sign(grant)).find(query).is(200).Next)
		}
		return both
	}
	alone := lengths()
	d.revise("leeds/a-much-longer-key", `{"pay": 20}`)
	if got := lengths(); got != alone {
		t.Errorf("the cursors had %d bytes, and have %d with another's document between the two", alone, got)
	}
}
