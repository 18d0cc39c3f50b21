//go:build linux

package console_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"depotledger.example/depot/internal/cli/demo"
)

func startDemo(t *testing.T, config demo.Config) (*tab, *demo.Demo) {
	t.Parallel()
	b := newTab(t)
	var err error
	config.Binary, err = binary()
	must(t, err)
	d, err := demo.Start(t.Context(), config)
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return b, d
}

// startTour follows the tour until both crews have saved, with leeds still cut off.
func startTour(t *testing.T, config demo.Config) (*tab, *demo.Demo) {
	b, d := startDemo(t, config)
	b.open(d.Depots()[0].URL + "/#token=" + d.Token())
	b.see(".figures", "4 of 4")
	if config.EditsPerSecond > 0 {
		b.await(`parseInt(document.querySelectorAll(".figures .value")[1].textContent) > 0`) // the edit rate
	}
	b.press("Cut leeds's link")
	b.want(".tiles .away", "leeds")
	b.see(".conditions", "leeds has been unreachable since")
	b.see(".members", "none for")
	b.want(".state.good", "ready")
	b.see(".conditions", "Trimming is waiting for leeds")
	b.screenshot("demo-network")

	b.press("Open wagon/7 at york")
	b.replace(field("/brake_pads"), "worn", "replaced")
	b.replace(field("/note"), "none", "fit to run")
	b.press("Add to inspections")
	b.screenshot("demo-edit")
	b.press("Save 3 fields")
	b.press("Open wagon/7 at leeds")
	b.want(".state.warning", "cut off")
	b.see(".caveat", "leeds is cut off or catching up")
	b.replace(field("/status"), "in service", "stopped")
	b.replace(field("/note"), "none", "hot axle box")
	b.press("Add to inspections")
	b.press("Save 3 fields")
	b.see("button", "Heal leeds's link")
	return b, d
}

func TestTheTourKeepsBothCrewsEdits(t *testing.T) {
	b, d := startTour(t, demo.Config{Depots: 4, Records: 5, EditsPerSecond: 50})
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
	b.want(".keys b", demo.ConflictKey, demo.SampleKey)
	b.focus(".keys a", demo.SampleKey)
	b.do("open it", chromedp.KeyEvent("\r"))
	b.choose("hot axle box")
	b.screenshot("demo-conflict")
	b.press("Save 1 field")
	b.see(".outcome .good", `note: the crews disagreed, and "hot axle box" was then chosen at leeds.`)
	b.want(".outcome .warning")
	b.see(".tour", "That is the end of the tour")
	b.want(".keys b", demo.ConflictKey)
	b.want("nav .badge", "1")
	b.screenshot("demo-end")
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
	b.want(".outcome li",
		`brake_pads: it was changed again afterwards, at leeds, and is "worn".`,
		`note: it was changed again afterwards, at leeds, and is "none".`,
		"inspections: it was changed again afterwards, at leeds, and is 12.",
		`status: it was changed again afterwards, at leeds, and is "in service".`)
	b.await(`!/kept|lost/.test(document.querySelector(".demo").textContent)`)
}

func TestTheTourBeginsAgainAtAPageThatItHasLeftBehind(t *testing.T) {
	b, d := startTour(t, demo.Config{Depots: 4, Records: 5})
	b.press("Heal leeds's link")
	b.see(".outcome .good", "it is 14")
	b.open(d.Depots()[0].URL)
	b.see(".tour", "step 1")
}

func TestTheDemoTakesAnyTokenThatItsDepotsDo(t *testing.T) {
	b, d := startDemo(t, demo.Config{Depots: 2, Records: 1})
	program, err := binary()
	must(t, err)
	signIn := func(rights string) {
		token, err := exec.Command(program, "token", "create", "--cluster", d.Dir(), "--rights", rights).Output()
		must(t, err)
		b.replace("#token", "", strings.TrimSpace(string(token))+"\r")
	}
	b.open(d.Depots()[0].URL)
	signIn("read")
	b.press("Cut leeds's link")
	b.see(".demo [role=alert]", "lacks the write right")
	if d.Depots()[1].Cut {
		t.Error("a token that may only read has cut a link")
	}
	b.press("Sign out")
	signIn("read,write")
	b.press("Cut leeds's link")
	b.see(".tour", "step 2")
}

func TestTheTourCountsAStepThatWasRepeatedAfterGoingBack(t *testing.T) {
	b, d := startTour(t, demo.Config{Depots: 4, Records: 5})
	b.open(d.Depots()[0].URL) // whose page knows only york's edit
	b.press("Open wagon/7 at leeds")
	b.want(".state.warning", "cut off")
	b.press("Add to inspections")
	b.press("Save 1 field")
	b.see(".remarks", "Saved")
	b.press("Heal leeds's link")
	b.see(".outcome .good", "inspections: it was 12, york added 1, leeds added 1, leeds added 1, and it is 15.")
}

func TestTheTourSaysThatANumberWhichBothCrewsTypedCountsOnce(t *testing.T) {
	b, d := startDemo(t, demo.Config{Depots: 4, Records: 5})
	b.open(d.Depots()[0].URL + "/#token=" + d.Token())
	b.press("Cut leeds's link")
	for _, depot := range []string{"york", "leeds"} {
		b.press("Open wagon/7 at " + depot)
		b.see(".depots [aria-current]", depot)
		b.replace(field("/inspections"), "12", "13")
		b.press("Save 1 field")
	}
	b.press("Heal leeds's link")
	b.see(".outcome .info", "both crews typed 13, so it is 13")
	b.see(".tour", "That is the end of the tour")
}
