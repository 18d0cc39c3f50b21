//go:build linux

package console_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/client"
)

func (d *depot) fill(prefix string, records int) {
	d.t.Helper()
	var ops []client.Op
	for i := range records {
		ops = append(ops, client.Op{Key: fmt.Sprintf("%s%06d", prefix, i), Value: []byte(`{"status":"serviceable"}`)})
		if len(ops) == client.MaxBatchOps || i == records-1 {
			_, err := d.Batch(d.t.Context(), ops)
			must(d.t, err)
			ops = nil
		}
	}
}

func TestBrowseCreateEditAndDelete(t *testing.T) {
	b, d, _ := start(t, 1)
	d.fill("wagon/", 52)
	d.add("..", "a key that a path cannot hold")
	b.open(d.console("view=records&key=.."))
	b.await(`document.querySelector("textarea").value === "a key that a path cannot hold"`)
	b.press("Close")
	b.replace("[name=prefix]", "", "wagon/\r")
	b.want(".keys li:first-child b", "wagon/000000")
	b.screenshot("records")
	b.press("Next page")
	b.want(".keys b", "wagon/000050", "wagon/000051")

	const key = "wagon/a b?c#d%2F/../+"
	b.replace("[name=key]", "", key+"\r")
	b.replace("textarea", "", `{"serial":12345678901234567890,"pads":"worn"}`)
	b.press("Save")
	b.see(".record", "Saved at d000")
	b.want(".keys b", "wagon/000050", "wagon/000051", key)
	b.replace("textarea", "worn", "new")
	b.press("Save")
	d.holds(key, `{"serial":12345678901234567890,"pads":"new"}`)

	b.press("Delete…")
	b.press("Delete this record")
	b.see(".record", "has no value")
	d.holds(key)
}

func TestAWriteSparesTheValuesThatWereNotShown(t *testing.T) {
	b, d, _ := start(t, 1)
	d.add("k", "first")
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "first", "typed")
	d.add("k", "\xff\x00 binary")
	b.see(".record", "has changed since you opened it")
	b.press("Save")
	d.holds("k", "typed", "\xff\x00 binary")

	b.see(".siblings", "binary data")
	d.add("k", "third")
	b.see(".record", "has changed since you opened it")
	b.press("Keep d000's") // the older sibling, which is the binary one
	d.holds("k", "\xff\x00 binary", "third")
}

func TestALostSessionIsSaidUntilItIsDismissed(t *testing.T) {
	b, d, _ := start(t, 1)
	var wentBack atomic.Bool
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if strings.HasPrefix(r.URL.Path, "/v1/kv/") && wentBack.CompareAndSwap(true, false) {
			refuse(w, http.StatusConflict, `"code":"session_lost"`)
			return
		}
		depot.ServeHTTP(w, r)
	})
	d.add("k", "first")
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "first", "typed")
	b.press("Save")
	b.see(".record", "Saved on this depot's disk.")
	wentBack.Store(true)
	b.see("main", "Check your latest changes")
	d.add("k", "later")
	b.see(".record", "later")
	b.see("main", "Check your latest changes")
	b.await(`!document.body.textContent.includes("Saved on this")`)
	b.press("Dismiss")
	b.await(`!document.body.textContent.includes("Check your latest changes")`)
}

func TestASaveIsNotConfirmedIfTheReadThatFollowsItLosesTheSession(t *testing.T) {
	b, d, _ := start(t, 1)
	var written atomic.Bool
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		reads := r.Method == http.MethodGet
		if reads && strings.HasPrefix(r.URL.Path, "/v1/kv/") && written.CompareAndSwap(true, false) {
			refuse(w, http.StatusConflict, `"code":"session_lost"`)
			return
		}
		if reads {
			depot.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder() // or the browser could read again before the flag is set
		depot.ServeHTTP(answer, r)
		written.Store(true)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		answer.Body.WriteTo(w)
	})
	d.add("k", "first")
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "first", "typed")
	b.press("Save")
	b.see("main", "Check your latest changes")
	d.add("k", "later")
	b.see(".record", "later")
	b.await(`!document.body.textContent.includes("Saved on this")`)
}

// loseFirstAnswer lets the browser's first write be made, and tells the browser that it failed.
func (d *depot) loseFirstAnswer() {
	var writes atomic.Int32
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.Method == http.MethodPost && writes.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
			w = httptest.NewRecorder()
		}
		depot.ServeHTTP(w, r)
	})
}

func TestSavingAgainAfterALostAnswerMakesOneVersion(t *testing.T) {
	b, d, _ := start(t, 1)
	d.loseFirstAnswer()
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "", "once")
	b.press("Save")
	b.see("[role=alert]", "502")
	b.press("Save")
	b.see(".good", "Saved")
	d.holds("k", "once")
}

// A browser sends a request again by itself when a connection that it has used before is closed with no answer.
func TestASaveThatTheBrowserRepeatsIsNotMadeTwiceByAMemberThatHasForgottenIt(t *testing.T) {
	b, d, c := start(t, 2)
	member, peer := c.Members()[0], c.Members()[1]
	must(t, peer.Start(t.Context()))
	must(t, member.Restart(t.Context())) // which flushes, so that the page's session outlasts the log
	must(t, member.WaitReady(t.Context()))
	var writes atomic.Int32
	made, forgotten := make(chan struct{}), make(chan struct{})
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.RemoteAddr = ""; r.Method != http.MethodPost || writes.Add(1) > 1 { // with no address, the proxy does not show itself
			depot.ServeHTTP(w, r)
			return
		}
		r.Header.Set("Depot-Copies", "2")
		depot.ServeHTTP(httptest.NewRecorder(), r)
		close(made)
		select {
		case <-forgotten:
		case <-t.Context().Done():
		}
		panic(http.ErrAbortHandler)
	})
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "", "once")
	b.press("Save")
	<-made
	member.Kill()
	must(t, os.RemoveAll(filepath.Join(member.DataDir(), "log")))
	must(t, member.Start(t.Context()))
	must(t, member.WaitReady(t.Context()))
	close(forgotten)
	b.await(`!!document.querySelector("[role=alert], .good, .sibling")`)
	d.holds("k", "once")
	t.Log("the browser sent it", writes.Load(), "times")
}

func TestASaveIsInDoubtThoughTheBrowsersRepeatOfItIsRefused(t *testing.T) {
	for _, code := range []string{"syncing", "disk_full"} {
		t.Run(code, func(t *testing.T) { refuseTheRepeatOfASave(t, code) })
	}
}

func refuseTheRepeatOfASave(t *testing.T, code string) {
	b, d, _ := start(t, 1)
	var writes atomic.Int32
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.Method != http.MethodPost || writes.Add(1) > 2 {
			depot.ServeHTTP(w, r)
		} else if writes.Load() == 1 {
			depot.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		} else {
			refuse(w, http.StatusServiceUnavailable, `"code":"`+code+`"`)
		}
	})
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "", "once")
	b.press("Save")
	b.see("[role=alert]", "")
	writes.Store(2)
	b.press("Save")
	b.see(".good", "Saved")
	if item, err := d.Get(t.Context(), "k"); err != nil || len(item.Siblings) != 1 {
		t.Errorf("the save made %d versions: %v", len(item.Siblings), err)
	}
}

// The first attempt is made, and its token is revoked before the browser sends it again.
func TestSigningOutSaysThatASaveMayHaveBeenMade(t *testing.T) {
	b, d, _ := start(t, 1)
	var made atomic.Bool
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if made.Load() {
			r.Header.Del("Authorization")
		} else if r.Method == http.MethodPost {
			depot.ServeHTTP(httptest.NewRecorder(), r)
			made.Store(true)
			panic(http.ErrAbortHandler)
		}
		depot.ServeHTTP(w, r)
	})
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "", "once")
	b.press("Save")
	b.see(".sign-in [role=alert]", "Your change to k may have been made")
}

func TestASaveIsInDoubtThoughItsMemberSaysThatItIsRemoved(t *testing.T) {
	b, d, _ := start(t, 1)
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.Method == http.MethodPost {
			refuse(w, http.StatusForbidden, `"code":"member_removed","in_doubt":true`)
		} else {
			depot.ServeHTTP(w, r)
		}
	})
	b.open(d.console("view=records&key=k"))
	b.replace("textarea", "", "once")
	b.press("Save")
	b.see(".warning", "This may have been saved")
}

// The next key would otherwise go to the record's title, and be lost.
func TestARecordLeavesTheFocusWhereItsUserHasSincePutIt(t *testing.T) {
	b, d, _ := start(t, 1)
	d.add("k", "first")
	writes := make(chan struct{}, 1)
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.Method == http.MethodPost {
			select {
			case <-writes:
			case <-t.Context().Done():
			}
		}
		depot.ServeHTTP(w, r)
	})
	wantFocus := func(story, shown, selector string) {
		t.Helper()
		b.await(`document.querySelector("textarea:enabled").value === %q`, shown)
		if !evaluate[bool](b, `document.activeElement.matches(%q)`, selector) {
			t.Errorf("%s, the focus is on %s, want %s", story, evaluate[string](b, "document.activeElement.tagName"), selector)
		}
	}
	save := func(value string, meanwhile func()) {
		b.replace("textarea", "", value)
		b.press("Save")
		meanwhile()
		writes <- struct{}{}
		b.see(".good", "Saved")
	}
	b.open(d.console("view=records"))
	b.press("first")
	wantFocus("on opening", "first", ".record h2")
	save("second", func() {})
	wantFocus("after a save", "second", ".record h2")
	save("third", func() { b.focus("[name=prefix]", "") })
	wantFocus("after moving on during a save", "third", "[name=prefix]")

	b.press("Close")
	b.see(".record", "Choose a record")
	b.await(`!new MutationObserver((_, self) => (self.disconnect(), document.querySelector("[name=prefix]").focus())).observe(document.querySelector(".record"), {childList: true})`)
	b.press("third")
	wantFocus("after moving on the moment that it opened", "third", "[name=prefix]")
}

func TestAMergeKeepsEachChosenFieldAsItWasWritten(t *testing.T) {
	b, d, _ := start(t, 1)
	d.add("k",
		`{"serial":9007199254740993,"2":1.50,"1":{"pad":"a, \"b\" }","same":[1,{}]},"gone":null,"__proto__":{}}`,
		`{"1": {"same": [1, {}], "pad": "c"}, "2": 1.50, "serial": 9007199254740992, "added": [], "__proto__": {}}`)
	b.open(d.console("view=conflicts&key=k"))
	b.want(".differs th", "serial differs", "1.pad differs", "gone differs", "added differs")
	for _, choice := range []string{"9007199254740993", `"a, `, "gone from d000: absent", "added from d000: []"} {
		b.choose(choice)
	}
	b.press("Save merged")
	d.holds("k", `{"serial":9007199254740993,"2":1.50,"1":{"pad":"a, \"b\" }","same":[1,{}]},"__proto__":{},"added":[]}`)
	b.see("footer", "No conflicts")
}

func TestALongSearchForConflictsGoesOnOnlyWhenAsked(t *testing.T) {
	b, d, _ := start(t, 1)
	d.add("z", "one", "other")
	var scans atomic.Int32
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.URL.Path == "/v1/kv" && scans.Add(1) <= 6 { // as a node answers after 50,000 records with no conflict
			w.Header().Set("Depot-Session", d.Session())
			fmt.Fprintf(w, `{"items":[],"next":"a%d"}`, scans.Load())
			return
		}
		depot.ServeHTTP(w, r)
	})
	b.open(d.console("view=conflicts"))
	b.see("button", "Keep looking")
	b.see("footer", "Looked as far as a4")
	b.press("Keep looking")
	b.want(".keys b", "z")
}

func TestAWatchIsOpenOnlyWhileWantedVisibleAndWithinBudget(t *testing.T) {
	b, d, _ := start(t, 1)
	var opened, closed atomic.Int32
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.URL.Path == "/v1/watch" {
			opened.Add(1)
			defer closed.Add(1)
		}
		depot.ServeHTTP(w, r)
	})
	b.open(d.console("view=records&prefix=wagon/"))
	b.see("footer", "No records")
	if opened.Load() != 0 {
		t.Fatal("the console watched without being asked")
	}
	b.press("Watch live")
	b.see(".notice", "Watching")
	for _, key := range []string{"wagon/2", "elsewhere", "wagon/1"} {
		d.add(key, "new")
	}
	b.want(".keys b", "wagon/1", "wagon/2")

	b.setHidden(true)
	eventually(t, "hiding the page closes its watch", func() bool { return closed.Load() == 1 })
	b.setHidden(false)
	eventually(t, "showing the page opens another", func() bool { return opened.Load() == 2 })
	eventually(t, "a flood closes the watch", func() bool {
		d.fill("wagon/", 1000)
		return closed.Load() >= 2
	})
	b.see(".notice", "Showing a sample")
	b.await(`document.querySelectorAll(".keys .changed").length === 50`)
	b.screenshot("watch")
}
