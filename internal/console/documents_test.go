//go:build linux

package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/client"
)

// field selects the box in which a field of the open document is typed.
func field(path string) string {
	return fmt.Sprintf(`[data-path=%q] :is(textarea, input:not([type]))`, path)
}

// patch applies each patch with the same context, so that they are concurrent.
func (d *depot) patch(key string, patches ...string) {
	d.t.Helper()
	doc, err := d.GetDoc(d.t.Context(), key)
	must(d.t, err)
	for _, patch := range patches {
		_, err := d.Batch(d.t.Context(), []client.Op{{Doc: true, Key: key, Value: []byte(patch), Context: doc.Context}})
		must(d.t, err)
	}
}

// holdsDocument waits until a document has this text, and these conflicts, each as "path value value".
func (d *depot) holdsDocument(key, text string, conflicts ...string) {
	d.t.Helper()
	got, want := "", strings.Join(append([]string{text}, conflicts...), " ")
	defer func() {
		if got != want {
			d.t.Logf("%s is %s, want %s", key, got, want)
		}
	}()
	eventually(d.t, "the document has the right fields", func() bool {
		doc, err := d.GetDoc(d.t.Context(), key)
		must(d.t, err)
		got = string(doc.Doc)
		for _, c := range doc.Conflicts {
			got += " " + c.Path
			for _, v := range c.Values {
				got += " " + string(v.Value)
			}
		}
		return got == want
	})
}

func (b *tab) addField(name, value string) {
	b.t.Helper()
	b.press("Add a field")
	b.replace(".new:last-child input:placeholder-shown", "", name+"\t"+value)
}

func TestBrowseCreateEditAndDeleteDocuments(t *testing.T) {
	b, d, _ := start(t, 1)
	for i := range 51 {
		d.patch(fmt.Sprintf("wagon/%02d", i), `{"status":"fit"}`)
	}
	d.add("wagon/99", "a plain value, which is not listed here")
	b.open(d.console("view=documents"))
	b.press("Next page")
	b.want(".keys b", "wagon/50")

	const key = "wagon/a b?c#d%2F/../+"
	b.replace("[name=key]", "", key+"\r")
	b.addField("brakes/pads", "worn")
	b.addField("serial", "12345678901234567890")
	b.addField("parts", `{"a/b~":true,"hose":true}`)
	b.addField("stock", "10")
	b.press("Save 4 fields")
	d.holdsDocument(key, `{"brakes":{"pads":"worn"},"parts":{"a/b~":true,"hose":true},"serial":12345678901234567890,"stock":10}`)
	b.want(".keys b", "wagon/50", key)

	b.addField("brakes", "would replace the pads")
	b.see(".warning", "There is already a field brakes/pads")
	b.press("Undo the new field")
	b.replace(field("/serial"), "", "12345678901234567891x")
	b.see(".warning", "serial must be JSON")
	b.see("button:disabled", "Save")
	b.replace(field("/serial"), "1x", "1")
	b.replace(field("/brakes/pads"), "worn", "42")
	b.press(`Remove parts/"a/b~"`)
	b.press("Add to stock")
	b.replace(field("/stock"), "", "-4")
	b.press("Save 4 fields")
	d.holdsDocument(key, `{"brakes":{"pads":"42"},"parts":{"hose":true},"serial":12345678901234567891,"stock":6}`)

	b.press("Watch live")
	b.see(".notice", "Watching")
	b.press("Delete…")
	b.press("Delete this record")
	b.see(".record", "There is no such document")
	b.want(".keys code", "(deleted)", `{"status":"fit"}`)
	d.holdsDocument(key, "null")
}

func TestASaveSendsOnlyTheFieldsThatChanged(t *testing.T) {
	b, d, c := start(t, 1)
	d.patch("k", `{"note":"none","pads":"worn","status":"running","stock":10}`)
	b.open(d.console("view=documents&key=k"))
	b.replace(field("/pads"), "worn", "new")
	b.replace(field("/note"), "none", "mine")
	b.replace(field("/status"), "running", "running") // typed, and no different
	b.press("Add to stock")

	token, err := c.Depot(t.Context(), "token", "create", "--cluster", c.AdminDir()+"/..", "--rights", "read,write", "--name", "shunter")
	must(t, err)
	connect(t, d.url, strings.TrimSpace(string(token))).patch("k", `{"note":"theirs","status":"stopped","stock":{"$inc":5}}`)
	b.see(".record", "has changed since you opened it")
	b.press("Save 3 fields")
	d.holdsDocument("k", `{"pads":"new","status":"stopped","stock":16}`, `/note "theirs" "mine"`)
	b.see(`[data-path="/status"] .source`, "shunter at d000")
	b.see(".contested .source", "shunter at d000")
	b.await(`!document.querySelector('[data-path="/pads"] .source').textContent.includes("shunter")`)
}

func TestAnIncrementSavedAgainAfterALostAnswerCountsOnce(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"stock":10}`)
	d.loseFirstAnswer()
	b.open(d.console("view=documents&key=k"))
	b.press("Add to stock")
	b.press("Save")
	b.see("[role=alert]", "502")
	b.see(".record", "has changed since you opened it")
	b.press("Save")
	b.see(".good", "Saved")
	d.holdsDocument("k", `{"stock":11}`)
}

func TestConflictsAreResolvedAFieldAtATime(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"brakes":"none","serial":9007199254740993,"status":"fit"}`, `{"brakes":{"pads":1},"serial":9007199254740992,"status":"stopped"}`, `{"brakes":{"pads":2,"type":"disc"}}`)
	d.add("k", "one", "other")
	b.open(d.console("view=conflicts"))
	b.want(".keys .badge", "4 conflicts", "2 siblings")
	b.want("nav .badge", "2")
	b.see(".tally", "2 records")
	b.press("4 conflicts")
	b.see("button:disabled", "Save")
	b.see(".contested", "Resolve brakes first")
	b.choose("9007199254740993")
	b.press("Save 1 field")
	d.holdsDocument("k", `{"serial":9007199254740993}`, `/brakes "none" {"type":"disc"}`, "/brakes/pads 1 2", `/status "fit" "stopped"`)

	b.want(".keys .badge", "3 conflicts", "2 siblings")
	b.want(".contested > span > b", "brakes", "brakes/pads", "status")
	b.choose("disc")
	b.replace(field("/status"), "", "awaiting test")
	b.press("Save 2 fields")
	d.holdsDocument("k", `{"brakes":{"type":"disc"},"serial":9007199254740993,"status":"awaiting test"}`, "/brakes/pads 1 2")

	b.want(".keys .badge", "1 conflict", "2 siblings")
	b.press("2 siblings")
	b.see(".siblings", "other")
	b.press("Keep d000's")
	b.want("nav .badge", "1")
}

func TestATypedObjectReplacesTheObjectInAConflict(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"defect":"flat"}`, `{"defect":{"stop":true,"where":{"axle":1,"side":"left"}}}`)
	b.open(d.console("view=documents&key=k"))
	b.replace(field("/defect"), "", `{"where":{"axle":2}}`)
	b.press("Save 1 field")
	d.holdsDocument("k", `{"defect":{"where":{"axle":2}}}`)
}

func TestNoValueIsOffTheSideOfAPhone(t *testing.T) {
	b, d, _ := start(t, 1)
	long := strings.Repeat("0123456789", 30)
	for i := range 5 {
		d.add("k", fmt.Sprintf(`{%q:"%s%d","same":1}`, long[:60], long, i))
	}
	d.patch("k", fmt.Sprintf(`{%q:%q,"status":"a%[2]s","stock":1}`, long[:60], long), `{"status":"b"}`, `{"status":["`+long+`"]}`)
	b.open(d.console("view=conflicts&key=k"))
	b.see(".siblings", long)
	b.fitsAPhone("phone-siblings")
	b.press("1 conflict")
	b.press("Add a field")
	b.fitsAPhone("phone-document")
}

func TestDamageAndALaggingListAreAnnounced(t *testing.T) {
	b, d, _ := start(t, 1)
	var damaged atomic.Int32
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.URL.Path != "/v1/status" {
			depot.ServeHTTP(w, r)
			return
		}
		status, _ := d.Status(t.Context())
		status.Damage.Ranges = int(damaged.Load())
		status.ConflictsLagSeconds = 600
		json.NewEncoder(w).Encode(status)
	})
	damaged.Store(1)
	b.open(d.console("view=conflicts"))
	b.see(".tally", "Any from the last 10 min may not be listed yet")
	b.see(".caveat", "Part of the disk at d000 is damaged")
	damaged.Store(0)
	b.want(".caveat")
}

func TestASaveInDoubtIsSentAgainOnlyAsItWasAndOnlyInTime(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"count":100,"note":"none"}`)
	answers := make(chan string, 1)
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.Method != http.MethodPost || len(answers) == 0 {
			depot.ServeHTTP(w, r)
			return
		}
		status, code, _ := strings.Cut(<-answers, " ")
		if status >= "500" {
			depot.ServeHTTP(httptest.NewRecorder(), r)
		}
		number, _ := strconv.Atoi(status)
		if code != "" {
			refuse(w, number, `"code":"`+code+`"`)
			return
		}
		w.Header().Set("Content-Type", "application/json") // as some gateways' errors are
		w.WriteHeader(number)
		fmt.Fprintf(w, `{"code":%q}`, code)
	})
	fails := func(button, answer string) {
		answers <- answer
		b.press(button)
		b.see("[role=alert]", answer[:3])
	}
	takeFour := func(from, answer string) {
		b.await(`document.querySelector(%q)?.value === %q`, field("/count")+":enabled", from)
		b.press("Add to count")
		b.replace(field("/count"), "", "-4")
		fails("Save 1 field", answer)
	}
	b.open(d.console("view=documents&key=k"))
	takeFour("100", "428 context_required")
	b.press("Read it again")
	b.typed(field("/count"), "-4") // a write that was refused keeps its typing
	b.press("Undo count")

	takeFour("100", "500 outcome_unknown")
	fails("Save again", "403 forbidden")
	if !evaluate[bool](b, "document.querySelector(%q).matches(':disabled')", field("/note")) {
		t.Error("the form can be changed while its save is in doubt")
	}
	b.press("Save again")
	b.see(".good", "Saved")

	takeFour("96", "504")
	// In one step, since the page takes the button away as soon as it is next drawn.
	evaluate[bool](b, `((now, button) => {
		Date.now = () => now() + 600e3;
		button.click();
		return true;
	})(Date.now, [...document.querySelectorAll("button")].find((e) => e.textContent === "Save again"))`)
	b.see("[role=alert]", "too late")
	b.press("Load the latest")
	b.await(`document.querySelector(%q)?.value === "92"`, field("/count")+":enabled")
}

// The tablet sleeps while the connection is being made, and timers stand still meanwhile.
func TestASaveInDoubtIsNotSentOnAConnectionThatWasMadeTooLate(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"count":100}`)
	var posts atomic.Int32
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.Method == http.MethodPost && posts.Add(1) == 1 {
			depot.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		depot.ServeHTTP(w, r)
	})
	b.open(d.console("view=documents&key=k"))
	b.press("Add to count")
	b.replace(field("/count"), "", "-4")
	b.press("Save 1 field")
	b.see("[role=alert]", "504")
	evaluate[bool](b, `((now, send) => Boolean(window.fetch = async (path, options) => {
		if (options.method) {
			Date.now = () => now() + 1200e3;
			await new Promise((wake) => setTimeout(wake, 500));
		}
		return send(path, options);
	}))(Date.now, fetch)`)
	b.press("Save again")
	b.await(`/Saved|Load the record to see/.test(document.querySelector(".record [role=status]").textContent)`)
	if posts.Load() != 1 {
		t.Error("it was sent again after the depot had forgotten it")
	}
}
