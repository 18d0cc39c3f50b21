//go:build linux

package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// typed waits until a box that can be typed in holds text.
func (b *tab) typed(selector, text string) {
	b.t.Helper()
	b.await(`document.querySelector(%q).value === %q`, selector+":enabled", text)
}

// reload loads the page again, with no question about unsaved changes.
func (b *tab) reload() {
	b.t.Helper()
	evaluate[bool](b, `(Event.prototype.preventDefault = () => {}, window.old = true, setTimeout(() => location.reload()), true)`)
	b.await(`!window.old && document.querySelector(".top")`)
}

// inSight waits until an element with text is wholly in the window, and nothing covers it.
func (b *tab) inSight(selector, text string) {
	b.t.Helper()
	b.await(`((e, r = e.getBoundingClientRect()) => r.top >= 0 && r.bottom <= innerHeight &&
		e.contains(document.elementFromPoint(r.x + r.width / 2, r.y + r.height / 2)))(`+withText+`)`, selector, text)
}

func TestAFieldIsSavedAsItWasMeantOrNotAtAll(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"count":1,"note":"none","status":"fit"}`, `{"status":"stopped"}`)
	b.open(d.console("view=documents&key=k"))
	b.addField("brakes", "x")
	for _, box := range []string{".new textarea", field("/count"), field("/status")} {
		for typed, complaint := range map[string]string{
			`{"type":"disc","pads":4`: "is broken JSON",
			`[1,2`:                    "is broken JSON",
			`"open`:                   "is broken JSON",
			`null`:                    "cannot hold null",
			`{"a":{"b":null}}`:        "/a/b. To remove a field",
			`{"a":1,"a":2}`:           "the same name twice",
			`{"$inc":1}`:              "cannot begin with $",
		} {
			b.replace(box, "", typed+"\r")
			b.see(".fields .warning", complaint)
			b.see("button:disabled", "Save")
			b.typed(box, typed)
		}
		b.replace(box, "", "2")
		b.want(".fields .warning")
	}
	b.replace(".new textarea", "", "[urgent] look")
	b.replace(field("/note"), "", "null")
	b.see(".fields .info", "this is text too")
	b.screenshot("broken-json")
	b.fitsAPhone("broken-json-phone")
	b.press("Make it text")
	b.press("Add a field")
	b.replace(".new:last-child input", "", "pads\rworn\r") // Enter goes on to the value, and then saves
	d.holdsDocument("k", `{"brakes":"[urgent] look","count":2,"note":"null","pads":"worn","status":2}`)

	b.press("Values")
	b.replace("[name=key]", "", "v\r")
	b.replace("textarea", "", `{"pads":4`)
	b.see(".warning", "broken JSON")
	b.see("button", "Save anyway")
	b.replace("textarea", "", "in service\r")
	d.holds("v", "in service")
}

func TestTypingOutlivesTheViewThePageAndTheToken(t *testing.T) {
	b, d, _ := start(t, 1)
	var ended atomic.Bool
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if ended.Load() {
			r.Header.Del("Authorization")
		}
		depot.ServeHTTP(w, r)
	})
	d.patch("doc", `{"note":"none"}`)
	d.patch("other", `{"note":"other"}`)
	d.add("value", "first")
	d.add("siblings", `{"a":1,"b":1}`, `{"a":2,"b":2}`)
	b.open(d.console("view=documents&key=doc"))
	b.replace(field("/note"), "none", "mine")
	b.addField("pads", "worn")
	b.press("other")
	b.typed(field("/note"), "other")
	b.press("Values")
	b.press("first")
	b.replace("textarea", "first", "typed")
	b.press("2 siblings")
	b.choose("a from d000: 2")
	b.press("Network")
	b.want(".unsaved a", "doc", "value", "siblings")
	b.fitsAPhone("unsaved-phone")
	b.await(`!dispatchEvent(new Event("beforeunload", {cancelable: true}))`) // closing the tab would ask first

	d.add("value", "unseen")
	b.reload()
	ended.Store(true)
	b.see(".sign-in", "401")
	ended.Store(false)
	b.replace("#token", "", d.token+"\r")
	b.press("doc")
	b.press("Save 2 fields")
	d.holdsDocument("doc", `{"note":"mine","pads":"worn"}`)
	b.press("siblings")
	b.choose("b from d000: 1")
	b.press("Save merged")
	d.holds("siblings", `{"a":2,"b":1}`)
	b.press("value")
	b.see(".record", "has changed since you opened it")
	b.typed("textarea", "typed")
	b.press("Save")
	d.holds("value", "typed", "unseen") // the draft has kept the context that it was typed against
	b.see(".remarks .warning", "both are kept")
	b.want(".unsaved")
	b.await(`dispatchEvent(new Event("beforeunload", {cancelable: true}))`)

	b.replace("textarea", "", "private")
	b.await(`window.confirm = () => true`)
	b.press("Sign out")
	b.await(`sessionStorage.length === 0`)
}

func TestLoadingTheLatestKeepsTypingAndShowsWhatItWouldReplace(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"gone":"here","note":"none","status":"fit","stock":10}`)
	d.add("k", "first")
	b.open(d.console("view=documents&key=k"))
	b.replace(field("/note"), "none", "mine")
	b.replace(field("/gone"), "here", "42")
	b.press("Add to stock")
	b.addField("pads", "worn")
	d.patch("k", `{"gone":null,"note":"theirs","status":"stopped","stock":{"$inc":5}}`)
	b.press("Load the latest")
	b.typed(field("/status"), "stopped")
	b.want(".overtaken code", "theirs")
	b.screenshot("latest")
	b.press("Save 4 fields")
	d.holdsDocument("k", `{"gone":"42","note":"mine","pads":"worn","status":"stopped","stock":16}`)

	b.press("Values")
	b.press("first")
	b.replace("textarea", "first", "typed")
	item, err := d.Get(t.Context(), "k")
	must(t, err)
	_, err = d.Put(t.Context(), "k", []byte("second"), item.Context)
	must(t, err)
	b.press("Load the latest")
	b.want(".overtaken pre", "second")
	b.press("Save")
	d.holds("k", "typed")
}

func TestAnIncrementInDoubtIsNotOfferedAgainAfterAReload(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"note":"none","stock":10}`)
	d.loseFirstAnswer()
	b.open(d.console("view=documents&key=k"))
	b.replace(field("/note"), "none", "mine")
	b.press("Add to stock")
	b.press("Save")
	b.see("[role=alert]", "502")
	b.reload()
	b.see(".remarks", "This may have been saved. Load the record to see.")
	b.see("fieldset:disabled", "Save 2 fields")
	b.press("Load the latest")
	b.see(".remarks", "You were adding 1 to stock, which was 10 and is 11")
	b.typed(field("/note"), "mine")
	b.want(".edited")
}

func TestWhatCameOfASaveIsInSightOnALongRecord(t *testing.T) {
	b, d, _ := start(t, 1)
	var fields []string
	for i := range 80 {
		fields = append(fields, fmt.Sprintf(`"f%02d":%d`, i, i))
	}
	d.patch("k", "{"+strings.Join(fields, ",")+"}")
	b.open(d.console("view=documents&key=k"))
	b.addField("deep", "[")
	b.inSight(".fields .warning", "broken JSON")
	b.replace(field("/f00"), "", "1\r")
	b.inSight(".fields .warning", "broken JSON") // which is why Enter did not save
	b.press("Undo f00")
	b.replace(".new textarea", "", strings.Repeat("[", 40)+strings.Repeat("]", 40))
	b.press("Save 1 field")
	b.inSight("[role=alert]", "Not saved. The depot answered 400")
	b.await(`scrollY > innerHeight && !/Saved/.test(document.querySelector(".record").textContent)`)
	b.replace(".new textarea", "", "shallow\r")
	b.inSight(".good", "Saved")
}

func TestARemovalThatAnotherEditOutlivesIsNotCalledDone(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"note":"none","pads":"worn"}`)
	d.add("k", "first")
	b.open(d.console("view=documents&key=k"))
	b.press("Remove note")
	d.patch("k", `{"note":"theirs"}`)
	b.press("Save 1 field")
	b.see(".remarks .warning", "note is still there")

	deleteBeside := func(edit func()) {
		b.press("Delete…")
		edit()
		b.press("Delete this record")
		b.see(".remarks .warning", "This record still exists")
		b.want(".remarks .good")
		b.screenshot("survived")
		b.press("Delete…")
		b.press("Delete this record")
		b.want(".remarks .good", "Deleted.")
	}
	deleteBeside(func() { d.patch("k", `{"pads":"new"}`) })
	d.patch("k", `{"pads":"late"}`) // as from a depot whose link has come back
	b.see(".remarks .warning", "This record still exists")
	b.press("Values")
	b.press("first")
	deleteBeside(func() { d.add("k", "second") })
}
