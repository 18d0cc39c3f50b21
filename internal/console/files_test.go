//go:build linux

package console_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/shaper"
)

func (d *depot) keepFiles() {
	_, err := d.PutKeepers(d.t.Context(), client.Keepers{Name: "all", Members: []string{"d000"}})
	must(d.t, err)
}

// pick chooses a file in the form, as if from the disk. parts is JavaScript for a promise of its contents.
func (b *tab) pick(name, mediaType, parts string) {
	b.await(`document.querySelector("[type=file]")`)
	evaluate[bool](b, `Promise.resolve(%s).then((part) => {
		const [input, chosen] = [document.querySelector("[type=file]"), new DataTransfer()];
		chosen.items.add(new File([part], %q, { type: %q }));
		input.files = chosen.files;
		input.dispatchEvent(new Event("change", { bubbles: true }));
	}), true`, parts, name, mediaType)
	b.await(`document.querySelector("[type=file]").files.length === 1`)
}

func TestAPhotoIsSavedShownReplacedAndDeleted(t *testing.T) {
	b, d, _ := start(t, 1)
	const red = `((c) => { const g = c.getContext("2d"); g.fillStyle = "red"; g.fillRect(0, 0, 40, 30); return c; })(
		new OffscreenCanvas(40, 30)).convertToBlob()`
	b.open(d.console("view=files&prefix=wagon/7/"))
	b.pick("axle.png", "image/png", red)
	b.press("Save")
	b.see(".file", "keepers")
	d.keepFiles()
	b.press("Save")
	b.want(".keys b", "wagon/7/axle.png")
	b.await(`String(document.querySelector("canvas:not([hidden])")?.getContext("2d").getImageData(39, 29, 1, 1).data) ===
		"255,0,0,255"`)
	b.screenshot("files")
	b.fitsAPhone("files")

	var pieces atomic.Int32
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.Method == http.MethodPut && pieces.Add(1) == 2 {
			r.Body = io.NopCloser(io.LimitReader(r.Body, 1000))
			depot.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		depot.ServeHTTP(w, r)
	})
	b.open(d.console("view=files&key=wagon/7/axle.png"))
	b.pick("notes.txt", "text/plain", `"0123456".repeat(700_000)`)
	b.press("Replace")
	b.see(".file article", "text/plain")
	file, err := d.OpenFile(t.Context(), "wagon/7/axle.png", client.FilePart{})
	must(t, err)
	defer file.Close()
	if got, err := io.ReadAll(file); string(got) != strings.Repeat("0123456", 700_000) {
		t.Errorf("the file has %d bytes: %v", len(got), err)
	}

	b.press("Delete…")
	b.press("Delete at every depot")
	b.see(".file", "This key has no file")
}

func TestNothingInAFileRunsInTheConsole(t *testing.T) {
	b, d, _ := start(t, 1)
	d.keepFiles()
	const page = `<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"><script>top.ran = true</script></svg>`
	for _, mediaType := range []string{"image/svg+xml", "text/html", "image/png"} {
		_, err := d.PutFile(t.Context(), "<img src=x onerror=ran=true>", strings.NewReader(page), mediaType, "")
		must(t, err)
	}
	b.open(d.console("view=conflicts"))
	b.press("List them")
	b.press("3 siblings")
	b.see(".file", "not a picture that the browser can draw")
	b.want(".file article button", "Download", "Delete…", "Download", "Delete…", "Show", "Download", "Delete…")
	if evaluate[bool](b, `Boolean(window.ran || document.querySelector("main :is(img, iframe, object, canvas:not([hidden]))"))`) {
		t.Error("a file has become part of the page")
	}
}

func TestAFileIsSavedInAnEdgesConsoleWhileItsLineIsCut(t *testing.T) {
	y := startQuarry(t, 1)
	_, err := y.york.PutKeepers(t.Context(), client.Keepers{Name: "all", Members: []string{"york"}})
	must(t, err)
	_, err = y.york.PutFile(t.Context(), "wagon/7/first", strings.NewReader("first"), "text/plain", "")
	must(t, err)
	y.open(connect(t, y.quarry.URL, y.quarry.Token).console("view=files&prefix=wagon/7/"))
	y.want(".keys b", "wagon/7/first")
	y.quarry.Line.Isolate(shaper.Reset, 0)
	y.pick("notes.txt", "text/plain", `"worn"`)
	y.press("Save")
	y.want(".keys b", "wagon/7/first", "wagon/7/notes.txt")
}
