//go:build linux

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
)

// click clicks some times where a control is at first, and lets the page be drawn after each click.
func (b *tab) click(selector, text string, times int) {
	b.t.Helper()
	b.focus(selector, text)
	at := evaluate[[]float64](b, `((r) => [r.x + r.width / 2, r.y + r.height / 2])(`+withText+`.getBoundingClientRect())`, selector, text)
	for clicks := range times {
		b.do("click "+text, chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(clicks+1)))
		evaluate[bool](b, `new Promise((resolve) => requestAnimationFrame(() => resolve(true)))`)
	}
}

func TestADoubleClickPressesOnlyOneButton(t *testing.T) {
	b, d, _ := start(t, 1)
	for _, key := range []string{"first", "second", "third"} {
		d.patch(key, `{"note":"of `+key+`"}`)
	}
	b.open(d.console("view=documents"))
	for _, key := range []string{"first", "second"} {
		b.press("of " + key)
		b.typed(field("/note"), "of "+key)
		b.replace(field("/note"), "", "typed")
	}
	b.press("of third")
	b.typed(field("/note"), "of third")
	b.want(".unsaved a", "first", "second")
	b.click("button", "Discard", 2)
	b.want(".unsaved a", "second")

	b.click("button", "Delete…", 2)
	b.press("Cancel")
	d.holdsDocument("third", `{"note":"of third"}`)
}

func TestABoxKeepsTheFocusWhenItsRecordChanges(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"note":"","status":"fit"}`)
	b.open(d.console("view=documents&key=k"))
	b.click(field("/note"), "", 1)
	d.patch("k", `{"status":"stopped"}`)
	b.await(`document.querySelector(%q).value === "stopped" || document.querySelector(".remarks .warning")`, field("/status"))
	b.do("type", chromedp.KeyEvent("worn\r"))
	d.holdsDocument("k", `{"note":"worn","status":"stopped"}`)
}

func TestAFieldHasTheNameThatWasTyped(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"a~b":1}`)
	b.open(d.console("view=documents&key=k"))
	b.want(".fields label", "a~b")
	b.addField("a~b", "2")
	b.see(".fields .warning", "There is already a field a~b.")
	b.press("Undo the new field")
	for _, name := range []string{"gap~1mm", "t~0", `speed/"km/h"`} {
		b.addField(name, "3")
	}
	b.press("Save 3 fields")
	d.holdsDocument("k", `{"a~b":1,"gap~1mm":3,"speed":{"km/h":3},"t~0":3}`)
	b.want(".fields label", "a~b", "gap~1mm", `speed/"km/h"`, "t~0")
}
