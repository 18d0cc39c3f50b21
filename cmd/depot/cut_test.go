package main

import (
	"archive/tar"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A proxy that speaks HTTP/1.0 to the member passes a cut answer on as a whole one.
func TestAnAnswerThatEndsEarlyNeverReplacesAGoodFile(t *testing.T) {
	var backup bytes.Buffer
	archive := tar.NewWriter(&backup)
	archive.WriteHeader(&tar.Header{Name: "cluster/c"})
	archive.WriteHeader(&tar.Header{Name: "depot-backup-v2"})
	for _, c := range []struct {
		command, path, answer string
		step                  int
	}{
		{"backup", "/v1/backup", backup.String(), 256},
		{"export", "/v1/kv", `{"items":[{"key":"a","siblings":[{"value":"1"}]}]}`, 1},
		{"export", "/v1/docs", `{"items":[{"key":"a","doc":{}}]}`, 1},
	} {
		for cut := 0; cut <= len(c.answer); cut += c.step {
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Depot-Session", "s")
				if r.URL.Path == c.path {
					io.WriteString(w, c.answer[:cut])
				} else {
					io.WriteString(w, `{"items":[]}`)
				}
			}))
			dir := t.TempDir()
			file := filepath.Join(dir, "nightly")
			os.WriteFile(file, []byte("good"), 0o600)
			var said strings.Builder
			code := run(t.Context(), []string{c.command, file, "--url", proxy.URL, "--token", "t", "--retry-for", "0"}, nil, &said, &said)
			proxy.Close()
			kept, _ := os.ReadFile(file)
			files, _ := os.ReadDir(dir)
			if whole := cut == len(c.answer); (code == 0) != whole || (string(kept) == "good") == whole || len(files) != 1 {
				t.Errorf("%s cut at %d: exit code %d, %d files, and %s", c.path, cut, code, len(files), said.String())
			}
		}
	}
}
