//go:build linux

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func TestASetsElementsAreTickedAndAdded(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("wagon/7", `{"parts":{"hose":true,"pad":true},"doors":{"locked":true}}`)
	b.open(d.console("view=documents&key=wagon/7"))
	b.choose("parts/hose")
	b.press("Add to parts")
	b.see(".new .reading", "Name the new element")
	b.replace(`[aria-label="New element of parts"]`, "", "axle 1/2")
	b.press("Give doors/locked a value")
	b.replace(field("/doors/locked"), "true", "false")
	b.see(".reading", "even false")
	b.fitsAPhone("set-phone")
	b.press("Save 3 fields")
	d.holdsDocument("wagon/7", `{"doors":{"locked":false},"parts":{"axle 1/2":true,"pad":true}}`)

	b.see(".remarks", "Saved")
	b.addField("parts/buffer", "")
	b.see(".new .reading", "whose elements have the value true")
	b.await(`document.querySelector(".editor .primary").disabled`)
}

func TestARecordOpensOnTheScreenOfAPhone(t *testing.T) {
	b, d, _ := start(t, 1)
	d.fleet()
	b.do("narrow the window", chromedp.EmulateViewport(375, 600))
	b.open(d.console("view=documents&prefix=wagon/"))
	b.press("wagon/1001")
	b.await(`["h2", "[data-path='/km']"].map((part) => document.querySelector(".record " + part).getBoundingClientRect())
		.every((box) => box.top >= 0 && box.bottom <= innerHeight)`)
}
