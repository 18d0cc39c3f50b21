//go:build linux

package clients_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

// behindNginx returns a client of York through the guide's nginx. That ignores the member's request not to
// buffer, as does one that stands behind another, since the first removes the header.
func behindNginx(t *testing.T, s *stage) *client.Client {
	guide, err := os.ReadFile("../docs/deploy.md")
	must(t, err)
	example := regexp.MustCompile("(?s)```nginx(.*?)```").FindStringSubmatch(string(guide))[1]
	example = regexp.MustCompile(`proxy_ssl_.*`).ReplaceAllString(example, "")
	example = regexp.MustCompile(`https://[^/]*`).ReplaceAllString(example, s.york.URL)
	dir := t.TempDir()
	socket, config := filepath.Join(dir, "s"), filepath.Join(dir, "nginx.conf")
	must(t, os.WriteFile(config, fmt.Appendf(nil, `daemon off; master_process off; pid pid; events {}
		http { access_log off; client_body_temp_path body; proxy_temp_path proxy; proxy_ignore_headers X-Accel-Buffering;
		gzip on; gzip_types *; server { listen unix:%s; %s } }`, socket, example), 0o600))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", dir, "-c", config, "-e", "stderr")
	nginx.Stderr = os.Stderr
	must(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }
	depot, err := client.New("http://proxy/york", client.Options{Token: s.Token, RetryFor: patience, HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}})
	must(t, err)
	return depot
}

func TestTheGuidesNginxCarriesStreamsAndLongHeaders(t *testing.T) {
	t.Parallel()
	need(t, "nginx", "nginx", "-v")
	depot := behindNginx(t, newStage(t))
	if _, err := depot.Put(t.Context(), "k", nil, client.Context(strings.Repeat("A", 100<<10))); !errors.Is(err, client.ErrBadContext) {
		t.Errorf("a long context did not reach the member: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, err := range depot.Watch(ctx, "") {
		must(t, err)
		break
	}
}
