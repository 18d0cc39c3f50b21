//go:build linux

package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"depotledger.example/depot/internal/console/browsertest"
)

// screenshots renews the pictures in the guides. It is off since a test should leave no files. Give it after the console's look has changed.
// The gain was not measured, and there is no journal entry.
var screenshots = flag.String("screenshots", "", "a folder to save pictures of the console in")

// patience is how long any one wait may take. It only ends a test that has failed.
const patience = 90 * time.Second

// A tab is a browser with one page. Its test fails on any script error or breach of the policy.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func newTab(t *testing.T) *tab {
	var listener sync.WaitGroup
	t.Cleanup(listener.Wait) // once the browser has stopped
	ctx := browsertest.NewTab(t)
	must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 800)))
	messages := chromedp.Console(ctx)
	listener.Go(func() {
		for m, err := range messages {
			// The browser also logs each 4xx answer, of which some are expected.
			if err == nil && m.Source != "network" && (m.IsException() || m.Type == "error") {
				t.Errorf("the page reported: %s", m)
			}
		}
	})
	return &tab{t, ctx}
}

func (b *tab) do(what string, steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatalf("%s: %v", what, err)
	}
}

func (b *tab) open(url string) {
	b.t.Helper()
	b.do("open "+url, chromedp.Navigate(url))
}

// evaluate returns a JavaScript expression's value.
func evaluate[T any](b *tab, format string, args ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
	must(b.t, err)
	return value
}

// await waits until a JavaScript expression is true, through any change of page.
func (b *tab) await(format string, args ...any) {
	b.t.Helper()
	condition := fmt.Sprintf("Boolean("+format+")", args...)
	for deadline := time.Now().Add(patience); ; time.Sleep(25 * time.Millisecond) {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition))
		if holds {
			return
		}
		if time.Now().After(deadline) {
			b.screenshot("failed-" + b.t.Name())
			b.t.Fatalf("never true: %s (%v); the page says:\n%s", condition, err, evaluate[string](b, "document.body.innerText"))
		}
	}
}

const withText = `[...document.querySelectorAll(%q)].find((e) => e.textContent.includes(%q))`

// see waits until an element that matches selector holds text.
func (b *tab) see(selector, text string) {
	b.t.Helper()
	b.await(withText, selector, text)
}

// want waits until the elements that match selector have exactly these texts.
func (b *tab) want(selector string, texts ...string) {
	b.t.Helper()
	b.await(`[...document.querySelectorAll(%q)].map((e) => "[" + e.textContent + "]").join("") === %q`, selector, bracketed(texts))
}

func bracketed(texts []string) (all string) {
	for _, text := range texts {
		all += "[" + text + "]"
	}
	return all
}

// focus moves to a control. Tests work every control by keyboard, so one that needs a mouse fails them.
func (b *tab) focus(selector, text string) {
	b.t.Helper()
	b.await(`((e) => (e.focus(), e.tabIndex >= 0 && document.activeElement === e))(((e) => e.control ?? e)(`+withText+`))`, selector, text)
}

func (b *tab) press(text string) {
	b.t.Helper()
	b.focus("a, button", text)
	b.do("press "+text, chromedp.KeyEvent("\r"))
}

func (b *tab) choose(label string) {
	b.t.Helper()
	b.focus("label", label)
	b.do("choose "+label, chromedp.KeyEvent(" "))
}

// replace types keys over the first old in a text box, or over all of it if old is empty.
func (b *tab) replace(selector, old, keys string) {
	b.t.Helper()
	b.focus(selector, "")
	b.await(`((e, old, at = e.value.indexOf(old)) => (e.setSelectionRange(at, at + (old || e.value).length), at >= 0))(document.activeElement, %q)`, old)
	b.do("type "+keys, chromedp.KeyEvent(keys))
}

// setHidden does to the page what a switch to another tab does.
func (b *tab) setHidden(hidden bool) {
	b.t.Helper()
	b.await(`Object.defineProperty(document, "hidden", {value: %t, configurable: true}).dispatchEvent(new Event("visibilitychange"))`, hidden)
}

// fitsAPhone fails the test if, 375 pixels wide, the page or anything in it must be scrolled sideways.
func (b *tab) fitsAPhone(name string) {
	b.t.Helper()
	b.do("narrow the window", chromedp.EmulateViewport(375, 700))
	b.await(`innerWidth === 375 && ![...document.querySelectorAll("html, body *")].some((e) =>
		e.scrollWidth > e.clientWidth + 1 && (e.matches("html") || /auto|scroll/.test(getComputedStyle(e).overflowX)))`)
	b.screenshot(name)
	b.do("widen the window", chromedp.EmulateViewport(1280, 800))
}

func (b *tab) screenshot(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	must(b.t, err)
	must(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644))
}
