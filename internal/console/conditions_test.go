//go:build linux

package console_test

import (
	"fmt"
	"net/url"
	"testing"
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

func TestWhatLooksLikeANumberIsSearchedForAsTextToo(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("wagon/a", `{"parts":{"4471":true},"due":"2027-03-01","axles":6}`)
	d.patch("wagon/b", `{"parts":[4471],"due":2028,"axles":8}`)
	d.patch("wagon/c", `{"parts":[4471,"4471"],"due":"2026-12-31","axles":4}`)
	d.patch("wagon/d", `{"due":"2027-03-01","axles":2}`)
	for i := range 120 { // more than a page, so they are counted
		d.patch(fmt.Sprint("wagon/", i), fmt.Sprintf(`{"parts":[%s],"km":%d}`, []string{`7`, `"7"`, `7,"7"`}[i%3], i))
	}
	for conditions, want := range map[string]string{
		`[["parts","$contains","4471"]]`:               "3 documents",
		`[["due","$gte","2027"],["axles","$gt","05"]]`: "2 documents",
		`[["parts","$contains","7"]]`:                  "120 documents",
		`[["km","$gte","15"]]`:                         "105 documents",
	} {
		b.open(d.console(searchFor(conditions)))
		b.see(".found", want+" whose")
	}
}
