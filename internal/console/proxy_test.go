//go:build linux

package console_test

import (
	"net/http"
	"net/url"
	"path"
	"strings"
	"testing"
)

// underAPath serves the depot only under /depot/. As nginx does there, it decodes
// each path, merges its slashes and resolves its dots.
func (d *depot) underAPath() {
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		tidy := path.Clean(r.URL.Path)
		if strings.HasSuffix(r.URL.Path, "/") {
			tidy += "/"
		}
		rest, ok := strings.CutPrefix(tidy, "/depot/")
		if !ok {
			d.t.Errorf("the page asked for %s, which is outside its path", r.URL)
			http.NotFound(w, r)
			return
		}
		r.URL.Path, r.URL.RawPath = "/"+rest, ""
		depot.ServeHTTP(w, r)
	})
	d.url += "/depot"
}

func TestTheConsoleWorksUnderAPathBehindAProxyThatTidiesPaths(t *testing.T) {
	b, d, _ := start(t, 1)
	d.add("wagon/7", "the real record")
	d.patch("wagon/7", `{"note":"the real record"}`)
	d.underAPath()
	b.open(d.url + "/console/#token=" + d.token)
	b.see(".figures", "1 of 1")
	b.await(`document.querySelector(".brand img").naturalWidth > 0 && document.styleSheets.length === 7`)
	b.await(`!document.body.textContent.includes("Loading the console")`)

	for _, key := range []string{"wagon//7", "wagon/x/../7", "wagon/./7", "/wagon/7", "../../..", "..", "a+b &c=%2F"} {
		b.open(d.console("view=records&key=" + url.QueryEscape(key)))
		b.see(".record", "This key has no value")
		b.replace("textarea", "", "another\r")
		d.holds(key, "another")
		b.see(".record", "Saved at d000")

		b.open(d.console("view=documents&key=" + url.QueryEscape(key)))
		b.see(".record", "There is no such document")
		b.addField("note", "another\r")
		d.holdsDocument(key, `{"note":"another"}`)
		b.see(`[data-path="/note"] .source`, "d000")
	}
	d.holds("wagon/7", "the real record")
	d.holdsDocument("wagon/7", `{"note":"the real record"}`)
	b.press("Watch live")
	b.see(".notice", "Watching")
}

func TestTheConsoleTakesNoProxysPageForASave(t *testing.T) {
	b, d, _ := start(t, 1)
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.URL.Path != "/v1/batch" {
			depot.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Write([]byte(`{"status":"maintenance"}`))
	})
	b.open(d.url + "/console/#token=" + d.token)
	b.see(".figures", "1 of 1")
	b.open(d.console("view=records&key=wagon"))
	b.see(".record", "This key has no value")
	b.replace("textarea", "", "stopped\r")
	b.see(".record", "Something else answered 200")
}
