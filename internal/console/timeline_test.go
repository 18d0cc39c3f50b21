package console_test

import (
	"encoding/json"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

func TestATimelineShowsWhatEachEditChanged(t *testing.T) {
	b, d, _ := start(t, 1)
	patch := func(text string, seen client.Context) client.Context {
		time.Sleep(2 * time.Millisecond) // so that no two have one time
		written, err := d.Patch(t.Context(), "wheelset/1", json.RawMessage(text), seen)
		must(t, err)
		return written.Context
	}
	open := func() {
		b.see(".timeline summary", "History")
		evaluate[bool](b, `document.querySelector(".timeline").open = true`)
	}
	first := patch(`{"tread":31,"serial":12345678901234567890}`, "")
	b.open(d.console("view=documents&key=wheelset/1"))
	open()
	b.see(".timeline", "No archive keeps")

	_, err := d.SetArchives(t.Context(), client.Archives{Members: []string{"d000"}})
	must(t, err)
	eventually(t, "the archive begins", func() bool {
		archives, err := d.Archives(t.Context())
		return err == nil && archives.Statuses[0].State == "keeping"
	})
	patch(`{"tread":30,"serial":12345678901234567891,"note":"<img src=x>"}`, first)
	patch(`{"tread":22}`, first)
	b.want(".timeline li:first-child ins", "30", "22")
	b.see(".timeline li:first-child", "made a conflict")
	b.want(".timeline li:last-child del", "12345678901234567890", "31")
	b.want(".timeline li:last-child ins", `"<img src=x>"`, "12345678901234567891", "30")
	b.press("As it was")
	b.see(".timeline li:first-child", "tread was in conflict: 30 or 22")
	b.screenshot("timeline")
	b.fitsAPhone("timeline")
}
