package api

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

const fitterPath = "/v1/roles/fitter"

// grant declares the role fitter. Each grant is a right, a space and a prefix.
func (d *depot) grant(grants ...string) {
	d.t.Helper()
	var listed []string
	for _, g := range grants {
		right, prefix, _ := strings.Cut(g, " ")
		listed = append(listed, fmt.Sprintf(`{"prefix":%q,"rights":[%q]}`, prefix, right))
	}
	d.do("PUT", fitterPath, `{"grants":[`+strings.Join(listed, ",")+`]}`).is(200)
}

// fitter returns the depot as York's fitter calls it.
func (d *depot) fitter() *depot {
	g := d.authority.NewGrant()
	g.Name, g.Roles, g.Claims = "patel", []string{"fitter"}, map[string]string{"depot": "york"}
	return d.as(d.sign(g))
}

func TestRolesAreDeclaredListedAndDeletedOnlyByAnAdmin(t *testing.T) {
	d := running(t)
	d.do("GET", "/v1/roles", "").mentions(`{"roles":[]}`)
	d.grant("read ", "write ")
	shown := d.do("GET", fitterPath, "").mentions(`{"name":"fitter","grants":[{"prefix":"","rights":["read"]}`)
	d.do("PUT", fitterPath, string(shown.body)).is(200)
	d.do("GET", "/v1/roles", "").mentions(strings.TrimSpace(string(shown.body)))
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		d.fitter().do(method, fitterPath, "").refused(403, forbidden)
	}
	for _, body := range []string{
		``, `null`, `[]`, `{}`, `{"grants":null}`, `{"grants":[],"grant":[]}`, `{"name":"other","grants":[]}`, `{"grants":[null]}`,
		`{"grants":[{"rights":["read"]}]}`, `{"grants":[{"prefix":"a/"}]}`, `{"grants":[{"prefix":"","rights":["sync"]}]}`,
		`{"grants":[{"prefix":"a/","rights":["admin"]}]}`, `{"grants":[{"prefix":"a/{depot}","rights":["read"]}]}`,
		`{"grants":[{"prefix":"\u0000","rights":["read"]}]}`,
	} {
		d.do("PUT", fitterPath, body).refused(400, badRequest)
	}
	for _, name := range []string{"", "a/b", ".a", strings.Repeat("a", 65)} {
		d.do("PUT", "/v1/roles/"+name, `{"grants":[]}`).refused(400, badRequest)
	}
	d.grant("admin ")
	d.fitter().do("DELETE", fitterPath, "").is(204)
	d.do("GET", fitterPath, "").refused(404, notFound)
	d.do("DELETE", fitterPath, "").refused(404, notFound)
}

func TestATokenWithNoMatchingRoleMayMakeNoCall(t *testing.T) {
	d := running(t)
	fitter := d.fitter()
	for range 2 {
		for _, rt := range routes {
			if strings.HasPrefix(rt.path, "/v1/") {
				fitter.do(rt.method, rt.path, "").refused(403, forbidden)
			}
		}
		d.grant("read stock/{region}/")
	}
}

func TestEachKeyOfAWriteNeedsItsOwnRight(t *testing.T) {
	d := running(t)
	d.grant("read order/", "edit order/", "write stock/{depot}/", "read part/")
	fitter := d.fitter()
	made := fitter.do("POST", "/v1/batch", batchOf(putOp("order/1", "closed"), putOp("stock/york/pads", "4"))).is(200).Results
	for _, key := range []string{"part/1", "stock/leeds/pads", "stock/yorkshire/pads", "stock/{depot}/pads", "stock/york"} {
		fitter.do("PUT", keyPath+key, "v").refused(403, forbidden)
		fitter.do("PATCH", docPath+key, "{}").refused(403, forbidden)
		fitter.do("POST", "/v1/batch", batchOf(putOp("order/2", "v"), putOp(key, "v"))).refused(403, forbidden)
	}
	d.get("order/2").holds()
	fitter.get("stock/york/pads").refused(403, forbidden)
	fitter.do("POST", readPath, `{"values":["order/1","stock/york/pads"]}`).refused(403, forbidden)
	fitter.do("PUT", keyPath+"stock/york/pads", "5", ifMatchHeader, `"00"`).refused(403, forbidden)

	fitter.do("DELETE", keyPath+"order/1", "", contextHeader, made[0].Context).refused(403, forbidden)
	fitter.do("POST", "/v1/batch", batchOf(op{"op": "delete", "key": "order/1", "context": made[0].Context})).refused(403, forbidden)
	fitter.do("DELETE", keyPath+"stock/york/pads", "", contextHeader, made[1].Context).is(200)
	fitter.put("order/1", "open", contextHeader, made[0].Context)
	if author := d.get("order/1").holds("open").Siblings[0].Author; author != "patel" {
		t.Errorf("the author is %q", author)
	}
}

func TestEditMayRemoveAFieldButNotTheLast(t *testing.T) {
	d := running(t)
	editor := d.as(d.sign(d.authority.NewGrant(token.Read, token.Edit)))
	editor.revise("order/1", `{"status":"open","note":"x","parts":{"a":1},"n":{"$inc":1}}`)
	editor.revise("order/1", `{"note":null}`)
	seen := editor.do("GET", docPath+"order/1", "").Context
	const emptying = `{"status":null,"parts":null,"n":null}`
	editor.do("PATCH", docPath+"order/1", emptying, contextHeader, seen).refused(403, forbidden)
	editor.do("PATCH", docPath+"order/1", "null", contextHeader, seen).refused(400, badRequest)
	editor.do("DELETE", docPath+"order/1", "", contextHeader, seen).refused(403, forbidden)
	for _, o := range []op{{"op": "delete_doc"}, {"op": "patch", "patch": emptying}} {
		o["key"], o["context"] = "order/1", seen
		editor.do("POST", "/v1/batch", batchOf(o)).refused(403, forbidden)
	}
	d.do("GET", docPath+"order/1", "").mentions(`"doc":{"n":1,"parts":{"a":1},"status":"open"}`)
	d.as(d.sign(d.authority.NewGrant(token.Read, token.Write))).revise("order/1", emptying)
}

// follow returns the keys of every page.
func follow(page func(after string) *reply) (keys []string) {
	for r := page(""); ; r = page(r.Next) {
		for _, item := range r.is(200).Items {
			keys = append(keys, item.Key)
		}
		if r.Next == "" {
			return keys
		}
	}
}

func TestEveryListingKeepsWithinSeveralPrefixes(t *testing.T) {
	d := running(t)
	d.grant("read order/", "read stock/{depot}/", "read tool/", "read wagon/", "write staff/")
	listed := d.authority.NewGrant(token.Read)
	listed.Prefixes = []string{"wagon/", "stock/york/", "order/", "order/1", "tool/"}
	d.declare("by-s", `{"fields":["/s"]}`)
	mine := []string{"order/1", "order/2", "stock/york/1", "stock/york/2", "wagon/1"}
	write := func(keys ...string) {
		for _, key := range keys {
			seen := d.do("GET", docPath+key, "").Context
			for _, v := range []string{"1", "2"} {
				d.put(key, v)
				d.do("PATCH", docPath+key, `{"s":"x","v":`+v+`}`, contextHeader, seen).is(200)
			}
		}
	}
	_, start := d.changes("", "now")
	write(mine...)
	digest := d.do("GET", "/v1/digest", "").Digest
	write("a", "order0", "staff/1", "stock/leeds/1", "stock/yorkshire/1", "z")

	for _, reader := range []*depot{d.fitter(), d.as(d.sign(listed))} {
		for i := range 12 {
			limit, reverse, want := 1+i/2, i%2 == 1, slices.Clone(mine)
			if reverse {
				slices.Reverse(want)
			}
			for _, path := range []string{"/v1/kv?", "/v1/docs?", "/v1/kv?conflicts=true&", "/v1/docs?conflicts=true&", "/v1/kv?keys_only=true&"} {
				got := follow(func(after string) *reply {
					if after != "" && !slices.Contains(mine, after) {
						t.Errorf("%s names %q as its next", path, after)
					}
					return reader.do("GET", fmt.Sprintf("%slimit=%d&reverse=%t&after=%s", path, limit, reverse, url.QueryEscape(after)), "")
				})
				if !slices.Equal(got, want) {
					t.Errorf("%s by %d gives %q, want %q", path, limit, got, want)
				}
			}
			for _, where := range []string{`{"/s":"x"}`, `{"/v":1}`, `{}`} {
				got := follow(func(after string) *reply {
					return reader.find(fmt.Sprintf(`{"where":%s,"scan":true,"limit":%d,"reverse":%t,"after":%q}`, where, limit, reverse, after))
				})
				if !slices.Equal(got, want) {
					t.Errorf("%s by %d gives %q, want %q", where, limit, got, want)
				}
			}
		}
		reader.do("GET", "/v1/kv?after=order/1&until=stock/york/1", "").lists("order/2", "stock/york/1")
		reader.do("GET", "/v1/kv?prefix=st", "").lists("stock/york/1", "stock/york/2")
		reader.do("GET", "/v1/digest", "").mentions(digest)
		reader.find(`{"where":{"/s":"x"},"count":true}`).mentions(`"count":5`)
		reader.find(`{"count":true,"scan":true}`).mentions(`"count":5`)
		reader.find(`{"group":"/s"}`).mentions(`[{"value":"x","count":5}]`)
		reader.find(`{"prefix":"staff/"}`).refused(403, forbidden)
		for _, path := range []string{"kv", "docs", "watch", "changes"} {
			reader.do("GET", "/v1/"+path+"?prefix=staff/", "").refused(403, forbidden)
		}
		lines, _ := reader.changes("include=doc&limit=3", start)
		if len(lines) != 4*len(mine) || slices.ContainsFunc(lines, func(line string) bool { return !slices.Contains(mine, strings.Fields(line)[1]) }) {
			t.Errorf("the feed has %q", lines)
		}
	}
}

func TestAWatchAndAWaitForTheFeedFollowTheirRole(t *testing.T) {
	d := running(t)
	d.grant("read order/", "read stock/{depot}/")
	fitter := d.fitter()
	e := fitter.watch("")
	d.do("POST", "/v1/batch", batchOf(putOp("order/1", "v"), putOp("staff/1", "v"), putOp("stock/york/1", "v"))).is(200)
	e.change("order/1", "v")
	e.change("stock/york/1", "v")

	_, now := d.changes("", "now")
	waited := make(chan *http.Response)
	go func() { waited <- fitter.open("GET", "/v1/changes?wait=30s&after="+now, nil) }()
	d.await("the feed's reader waits", func() bool { return d.server.polls.Used() == 1 })
	d.grant("read stock/{depot}/")
	d.put("order/2", "secret")
	d.put("stock/york/2", "v")
	e.expect("")
	if page := d.read(<-waited).mentions("stock/york/2"); strings.Contains(string(page.body), "order/") {
		t.Errorf("the feed gave %s", page.body)
	}

	e = fitter.watch("", "Last-Event-ID", e.lastID)
	e.expect("reset")
	e.change("stock/york/2", "v")
	d.do("DELETE", fitterPath, "").is(204)
	e.expect("") // though it is quiet
}

func TestAWatchThatResumesWithOtherKeysSaysReset(t *testing.T) {
	d := running(t)
	d.grant("read order/", "read stock/{depot}/")
	fitter := d.fitter()
	e := fitter.watch("")
	d.put("staff/1", "passed over")
	d.put("order/1", "v")
	e.change("order/1", "v")

	d.grant("read order/", "read stock/{depot}/", "write staff/")
	e = d.fitter().watch("", "Last-Event-ID", e.lastID) // another token, which reads the same keys
	d.put("order/2", "v")
	for e.expect("change").Key != "order/2" { // the last change may come again
	}

	for _, wider := range [][]string{{"read order/", "read st"}, {"read "}} {
		d.grant(wider...)
		e.expect("")
		e = fitter.watch("", "Last-Event-ID", e.lastID)
		e = fitter.watch("", "Last-Event-ID", e.lastID) // cut again, just after ready
		e.expect("reset")
	}
	e = fitter.watch("", "Last-Event-ID", e.lastID)
	d.put("staff/2", "v")
	e.expect("change")
}

func TestACallIsRefusedIfItsRoleWasNarrowedWhileItsBodyCame(t *testing.T) {
	d := running(t)
	for call, body := range map[string]string{"PUT /v1/kv/order/1": "v", "POST /v1/read": `{"values":["order/1"]}`, "POST /v1/query": `{"prefix":"order/"}`} {
		d.grant("read ", "write ")
		conn, err := net.Dial("tcp", d.address)
		d.must(err)
		defer conn.Close()
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", call, d.fitter().token, len(body))
		if status := statusOn(conn); status != http.StatusContinue {
			t.Fatalf("the headers were answered %d", status)
		}
		d.grant("read part/", "write part/")
		if fmt.Fprint(conn, body); statusOn(conn) != http.StatusForbidden {
			t.Errorf("%s was not refused", call)
		}
	}
	d.get("order/1").holds()
}

func TestAMemberWhoseDiskMayBeOldGoesByNoRole(t *testing.T) {
	d := running(t)
	d.grant("admin ")
	d.loseDisk()
	d.start().fitter().do("GET", "/v1/status", "").refused(503, syncing)
	d.do("GET", "/v1/status", "").is(200)
}
