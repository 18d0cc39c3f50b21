package console_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

func TestAnUndoIsPreviewedFromATimelineAndWritesNothing(t *testing.T) {
	b, d, c := start(t, 1)
	_, err := d.SetArchives(t.Context(), client.Archives{Members: []string{"d000"}})
	must(t, err)
	eventually(t, "the archive begins", func() bool {
		archives, err := d.Archives(t.Context())
		return err == nil && archives.Statuses[0].State == "keeping"
	})
	token, err := c.Depot(t.Context(), "token", "create", "--cluster", filepath.Dir(c.AdminDir()), "--name", "o'brien", "--rights", "read,write")
	must(t, err)
	script := connect(t, d.url, strings.TrimSpace(string(token)))
	patch := func(by *depot, text string) {
		time.Sleep(2 * time.Millisecond) // so that no two have one time
		doc, err := by.GetDoc(t.Context(), "wheelset/1")
		must(t, err)
		_, err = by.Patch(t.Context(), "wheelset/1", json.RawMessage(text), doc.Context)
		must(t, err)
	}
	patch(d, `{"serial":12345678901234567890,"note":"<img src=x>"}`)
	patch(script, `{"serial":0,"note":null}`)
	patch(d, `{"note":"turned"}`)

	b.open(d.console("view=documents&key=wheelset/1"))
	b.see(".timeline summary", "History")
	evaluate[bool](b, `document.querySelector(".timeline").open = true`)
	b.see(".timeline li:nth-child(2)", "o'brien")
	evaluate[bool](b, `(document.querySelector(".timeline li:nth-child(2) a").click(), true)`)
	b.see(".undo .total", "put 1 record right, and leave 1 field")
	b.want(".undo .ops ins", "12345678901234567890")
	b.want(".undo .left del", `"<img src=x>"`)
	b.see(".undo .command", `depot undo --author='o'\''brien' --prefix=wheelset/1 --since=20`)
	b.screenshot("undo")
	b.fitsAPhone("undo")

	b.replace(".undo [name=prefix]", "wheelset/1", "wagon/")
	b.press("Preview")
	b.see(".undo .total", "Of 0 edits")
	d.holdsDocument("wheelset/1", `{"note":"turned","serial":0}`)
}
