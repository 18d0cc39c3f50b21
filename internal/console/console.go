// Package console is the web console: static files, built into the program.
//
// The files hold no data and need no token. The page gets everything from /v1
// with its user's token, so it can do nothing that the token cannot.
//
// The folder static is served as it is, with no build step. update-lib.sh refreshes the libraries in static/lib.
// The tests drive Chromium against real processes, and -screenshots DIR saves the guide's pictures.
package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"
)

//go:embed static
var static embed.FS

// policy is the second defence against a stored value running as markup. The
// first is that the page only ever makes text nodes of values. With no trusted
// types allowed, the browser refuses innerHTML and its kind altogether.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// types does not come from the mime package, whose answers vary with the machine.
var types = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".mjs":  "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Handler serves the page at / and its files under /console/.
// The page uses only relative addresses, so a proxy may serve it under any path.
func Handler() http.Handler { return http.HandlerFunc(serve) }

func serve(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		http.Error(w, "the console only has files to GET; the API is under /v1", http.StatusMethodNotAllowed)
		return
	}
	name := strings.TrimPrefix(r.URL.Path, "/console")
	switch r.URL.Path {
	case "/", "/console":
		name = "/index.html"
	case "/console/", "/console/index.html":
		// The page names its files relative to the root. [http.Redirect] would make this absolute, and lose a proxy's path.
		header.Set("Location", "../")
		w.WriteHeader(http.StatusFound)
		return
	}
	content, err := static.ReadFile("static" + name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	if kind, ok := types[path.Ext(name)]; ok {
		header.Set("Content-Type", kind)
	}
	header.Set("Cache-Control", "no-cache") // so that an upgrade never mixes old files with new
	header.Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(content)))
	r.Header.Del("Range") // a stranger could ask for thousands, and leave the answer unread
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
}
