//go:build linux

package console_test

import (
	"testing"

	"depotledger.example/depot/internal/cli/demo"
)

func TestTheTourMakesAConflictAndResolvesIt(t *testing.T) {
	t.Parallel()
	b := newTab(t)
	program, err := binary()
	must(t, err)
	d, err := demo.Start(t.Context(), demo.Config{Binary: program, Depots: 4, Records: 10_000, EditsPerSecond: 20})
	must(t, err)
	t.Cleanup(func() { d.Close() })

	b.open(d.Depots()[0].URL + "/#token=" + d.Token())
	b.see(".figures", "4 of 4")
	b.await(`parseInt(document.querySelectorAll(".figures .value")[1].textContent) > 0`) // the edit rate
	b.press("Cut leeds's link")
	b.want(".tiles .away", "leeds")
	b.see(".conditions", "Trimming is waiting for leeds")
	b.screenshot("demo-network")

	b.press("Open wagon/7 at york")
	b.replace("textarea", "worn", "replaced")
	b.screenshot("demo-edit")
	b.press("Save")
	b.press("Open wagon/7 at leeds")
	b.see(".here", "leeds")
	b.replace("textarea", "in service", "stopped: hot axle box")
	b.press("Save")
	b.press("Heal leeds's link")

	b.see(".siblings thead", "york")
	b.see(".siblings thead", "leeds")
	b.want(".differs th", "status differs", "brake_pads differs")
	b.press("Conflicts")
	b.press(demo.SampleKey)
	b.choose("status from leeds")
	b.see("button:disabled", "Save merged")
	b.choose("brake_pads from york")
	b.see("button:enabled", "Save merged")
	b.screenshot("demo-conflict")
	b.press("Save merged")
	b.see(".tour", "Resolved")
	b.want(".keys a:not([href*=part]) b", demo.ConflictKey) // the crews make conflicts of their own, among the parts
	b.want(".keys a:not(:has(.badge))")                     // and those too must have siblings
	for _, depot := range d.Depots() {
		connect(t, depot.URL, d.Token()).holds(demo.SampleKey, `{"status":"stopped: hot axle box","brake_pads":"replaced","odometer_km":412300}`)
	}
}
