// Package browsertest starts a real browser for a test.
package browsertest

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// startLimit only ends a test that has failed.
const startLimit = 90 * time.Second

// NewTab returns the context of a headless browser's one tab, which lasts as long as the test.
// It skips the test under -short, and on a machine that has no browser, unless that is CI's.
func NewTab(t *testing.T, more ...chromedp.ExecAllocatorOption) context.Context {
	if testing.Short() {
		t.Skip("needs a browser")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findBrowser(t)), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(startLimit))
	// The address bar's popups are pages too, and each browser would spend seconds on loading them. The first two
	// features are chromedp's defaults, which this flag replaces.
	options = append(options,
		chromedp.Flag("disable-features", "Translate,BlinkGenPropertyTrees,WebUIOmniboxPopup,WebUIOmniboxAimPopup"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium will not start as root otherwise
	}
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
	})
	return ctx
}

func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatal("CI must test in a browser: install chromium")
	}
	t.Skip("there is no chromium on PATH")
	return ""
}
