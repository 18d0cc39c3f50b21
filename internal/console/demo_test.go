//go:build linux

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"depotledger.example/depot/internal/cli/demo"
)

// startTour follows the tour until both crews have saved, with leeds still cut off.
func startTour(t *testing.T, config demo.Config) (*tab, *demo.Demo) {
	t.Parallel()
	b := newTab(t)
	var err error
	config.Binary, err = binary()
	must(t, err)
	d, err := demo.Start(t.Context(), config)
	must(t, err)
	t.Cleanup(func() { d.Close() })

	b.open(d.Depots()[0].URL + "/#token=" + d.Token())
	b.see(".figures", "4 of 4")
	if config.EditsPerSecond > 0 {
		b.await(`parseInt(document.querySelectorAll(".figures .value")[1].textContent) > 0`) // the edit rate
	}
	b.press("Cut leeds's link")
	b.want(".tiles .away", "leeds")
	b.see(".conditions", "Trimming is waiting for leeds")
	b.screenshot("demo-network")

	b.press("Open wagon/7 at york")
	b.replace(field("/brake_pads"), "worn", "replaced")
	b.replace(field("/note"), "none", "fit to run")
	b.press("Add to inspections")
	b.screenshot("demo-edit")
	b.press("Save 3 fields")
	b.press("Open wagon/7 at leeds")
	b.see(".caveat", "leeds is cut off or catching up")
	b.replace(field("/status"), "in service", "stopped")
	b.replace(field("/note"), "none", "hot axle box")
	b.press("Add to inspections")
	b.press("Save 3 fields")
	b.see("button", "Heal leeds's link")
	return b, d
}

func TestTheTourKeepsBothCrewsEdits(t *testing.T) {
	b, d := startTour(t, demo.Config{Depots: 4, Records: 10_000, EditsPerSecond: 20})
	b.press("Heal leeds's link")
	b.want(".outcome .good",
		`brake_pads: york's change is kept: it is "replaced".`,
		"inspections: it was 12, york added 1, leeds added 1, and it is 14.",
		`status: leeds's change is kept: it is "stopped".`)
	b.see(".outcome .info", "are both kept")
	b.see(".contested", "fit to run")
	b.see(`[data-path="/brake_pads"] .source`, "york")
	b.see(`[data-path="/status"] .source`, "leeds")
	b.want(".caveat")
	b.screenshot("demo-outcome")
	b.fitsAPhone("demo-outcome-phone")

	b.press("Conflicts")
	b.see(".tally", "with a conflict") // the last view listed the key too
	b.focus(".keys a", demo.SampleKey)
	b.do("open it", chromedp.KeyEvent("\r"))
	b.choose("hot axle box")
	b.screenshot("demo-conflict")
	b.press("Save 1 field")
	b.want(".outcome .warning", `note: it is "hot axle box", and not york's value as it was saved.`)
	b.want(`.keys a:not([href*="wagon%2F8"]) b`, demo.ConflictKey) // the crews make conflicts of their own, in the fleet
	b.want(".keys a:not(:has(.badge))")                            // and those too must have a conflict
	for _, depot := range d.Depots() {
		connect(t, depot.URL, d.Token()).holdsDocument(demo.SampleKey, `{"brake_pads":"replaced","inspections":14,"note":"hot axle box","status":"stopped"}`)
	}
	b.press("Network")
	b.see(".figures", "4 of 4")
	b.fitsAPhone("demo-network-phone")
}

func TestTheTourDoesNotSayThatADiscardedEditWasKept(t *testing.T) {
	b, d := startTour(t, demo.Config{Depots: 4, Records: 10})
	b.press("Heal leeds's link")
	b.see(".outcome .good", "it is 14")
	b.see(".contested", "fit to run")
	b.replace(field("/brake_pads"), "replaced", "worn")
	b.replace(field("/status"), "stopped", "in service")
	b.replace(field("/inspections"), "14", "12")
	b.replace(field("/note"), "", "none")
	b.press("Save 4 fields")
	connect(t, d.Depots()[0].URL, d.Token()).holdsDocument(demo.SampleKey, `{"brake_pads":"worn","inspections":12,"note":"none","status":"in service"}`)
	b.await(`document.querySelectorAll(".outcome .warning").length === 4`)
	b.await(`!/kept|lost/.test(document.querySelector(".demo").textContent)`)
}
