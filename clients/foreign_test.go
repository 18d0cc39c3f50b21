//go:build linux

package clients_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A foreignPage is what a proxy may send in place of a member's answer.
type foreignPage struct {
	status            int
	contentType, body string
}

// passingPages stand for a member that is down, so a client tries again.
var passingPages = []foreignPage{
	{200, "text/html", "<html>Back soon</html>"},
	{200, "application/json", `{"status":"maintenance","id":"7","name":"gateway"}`},
	{200, "application/json", `null`},
	{202, "", ""},
	{204, "", ""},
	{404, "text/html", "<html>No such page</html>"},
	{404, "application/json", `{"status":404,"code":"not_found"}`},
	{502, "text/html", "<html>Bad gateway</html>"},
	{503, "application/json", `{"code":503,"message":"try later"}`},
	{503, "application/problem+json", `{"status":503,"code":"maintenance","title":"Down","detail":"back soon"}`},
}

var lastingPages = []foreignPage{{400, "application/problem+json", `{"status":400}`}, {403, "text/html", "<html>Sign in</html>"}}

func (p foreignPage) send(w http.ResponseWriter) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Content-Type", p.contentType)
	w.WriteHeader(p.status)
	io.WriteString(w, p.body)
}

// In foreignAnswers, every kind of call meets every page. None is a success, and none shows that a write was not made.
func foreignAnswers(u *user) {
	u.connect(u.Token, time.Millisecond)
	defer u.proxy.onReads(nil)
	defer u.proxy.unused()
	for _, page := range slices.Concat(passingPages, lastingPages) {
		replace := func(_ http.Handler, w http.ResponseWriter, _ *http.Request) { page.send(w) }
		u.proxy.onReads(replace)
		for code, calls := range map[string][]string{
			"unreachable":     {"get", "get_doc", "read", "scan", "scan_keys", "count", "changes", "indexes", "validate", "update"},
			"outcome_unknown": {"put", "patch", "delete", "delete_doc", "batch", "block", "unblock"},
		} {
			for _, call := range calls {
				q := request{Call: call, Key: "k", Patch: raw(`{"a":1}`), Ops: []request{{Call: "put", Key: "k"}}}
				if call == "read" {
					q.Keys = []string{"k"}
				} else if call == "count" {
					q.Where = raw(`{}`)
				}
				u.proxy.next(replace)
				if got := u.driver(q).Error; got != code {
					u.t.Errorf("%s met %v: got the error %q, want %q", call, page, got, code)
				}
			}
		}
	}
	u.proxy.onReads(nil)
	u.proxy.unused()
	u.do(request{Call: "create_index", Index: "kept", Fields: []string{"/kept"}})
	u.proxy.next(func(_ http.Handler, w http.ResponseWriter, _ *http.Request) { foreignPage{status: 204}.send(w) })
	if got := u.driver(request{Call: "delete_index", Index: "kept"}).Error; got != "outcome_unknown" {
		u.t.Errorf("delete_index met a proxy's 204: got the error %q", got)
	}
	u.do(request{Call: "delete_index", Index: "kept"})
}

// The member carries out every call, and the first answer to each that it accepts is replaced.
func TestEveryClientPassesBehindAProxyThatReplacesAnswers(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, *stage) driver{"go": goClient, "python": python, "node": node, "browser": browser} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			var accepted atomic.Int64
			member := s.proxy.member
			s.proxy.member = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				answer := httptest.NewRecorder()
				member.ServeHTTP(answer, r)
				if answer.Code == http.StatusOK && r.Method != http.MethodOptions {
					if n := int(accepted.Add(1)); n%2 == 1 {
						passingPages[n/2%len(passingPages)].send(w)
						return
					}
				}
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				w.Write(answer.Body.Bytes())
			})
			u := &user{t, s, start(t, s)}
			for _, story := range []func(*user){values, documents, conflicts, pages, conditions, conditionalBatches, queries, claims, arrays, largeCounts, declarations} {
				u.connect(s.Token, patience)
				story(u)
			}
			if n := accepted.Load(); n < 100 {
				t.Errorf("only %d calls were accepted", n)
			}
		})
	}
}

// A client takes a refusal with any other code for a gateway's.
func TestEveryClientKnowsTheCodesOfTheAPI(t *testing.T) {
	find := func(file, pattern string) []byte {
		text, err := os.ReadFile(file)
		must(t, err)
		return regexp.MustCompile(pattern).Find(text)
	}
	var want []string
	must(t, json.Unmarshal(find("../internal/api/openapi.json", `\[\s*"bad_request",[^]]*]`), &want))
	slices.Sort(want)
	for _, file := range []string{"../client/answers.go", "python/src/depot_ledger/answers.py", "js/src/answers.ts", "../internal/console/static/answers.js"} {
		if got := slices.Sorted(strings.FieldsSeq(string(find(file, `bad_request[a-z_\s]*`)))); !slices.Equal(got, want) {
			t.Errorf("%s has the codes %v, want %v", file, got, want)
		}
	}
}
