//go:build linux

package console_test

import (
	"net/url"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/console/browsertest"
)

// searchFor returns the route of a search by some conditions.
func searchFor(conditions string) string {
	return "view=documents&where=" + url.QueryEscape(conditions)
}

func TestAWordIsSearchedForWhileWatching(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("wagon/4471", `{"status":"stopped"}`)
	b.open(d.console("view=documents"))
	b.press("Watch live")
	b.see(".notice", "Watching")
	b.replace("[name=prefix]", "", "4471\r")
	b.see(".found", "1 document")
}

func TestApplyingTheSameConditionsSearchesAgain(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("wagon/1", `{"status":"stopped"}`)
	b.open(d.console(searchFor(`[["status","is","stopped"]]`)))
	b.see(".found", "1 document")
	d.patch("wagon/2", `{"status":"stopped"}`)
	b.press("Apply")
	b.see(".found", "2 documents")
}

func TestTwoConditionsOfOneKindOnAFieldAreNamed(t *testing.T) {
	b, d, _ := start(t, 1)
	b.open(d.console(searchFor(`[["status","is","fit"],["status","is","stopped"]]`)))
	b.see(".critical", "status has “is” twice")
}

func TestASetsItemIsFoundThoughItLooksLikeANumber(t *testing.T) {
	browsertest.NewTab(t) // which skips the test where there is no browser
	bugtest.ExpectFailure(t, "Console7", `the search says "0 documents"`, func(t *testing.T) {
		b, d, _ := start(t, 1)
		d.patch("wagon/1", `{"parts":{"4471":true}}`)
		b.open(d.console(searchFor(`[["parts","$contains","4471"]]`)))
		b.see(".found b", "document")
		if found := evaluate[string](b, `document.querySelector(".found b").textContent`); found != "1 document" {
			t.Errorf("the search says %q", found)
		}
	})
}
