package bulk

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/vfs"
)

// A member is a real cluster of one, whose API a test may wrap before serving it.
type member struct {
	API   http.Handler
	token string
}

func startMember(t *testing.T) member {
	const memory = 256 << 20
	dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
	data := filepath.Join(dir, "york", "data")
	must(t, identity.Found(dir, []roster.Member{{ID: 1, Name: "york", Address: "127.0.0.1:7401"}}))
	must(t, datadir.FoundLocal(vfs.Default, data))
	token, err := os.ReadFile(filepath.Join(dir, identity.AdminDir, identity.TokenFile))
	must(t, err)
	id, err := identity.Load(filepath.Join(dir, "york", identity.MemberDir))
	must(t, err)
	n, err := node.Start(node.Options{
		Dir: data, Identity: id, PeerListen: "127.0.0.1:0", Logger: quiet,
		GossipInterval: time.Second, Retention: time.Hour, LogLimit: 1 << 30, Memory: memory, MaxSiblings: 16,
	})
	must(t, err)
	t.Cleanup(func() { must(t, n.Close()) })
	return member{api.New(n, id, api.Options{Memory: memory, Logger: quiet}), strings.TrimSpace(string(token))}
}

func (m member) client(t *testing.T) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m.token == "" { // it is only a stand-in
			w.Header().Set("Depot-Session", "s")
		}
		m.API.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	c, err := client.New(server.URL, client.Options{Token: m.token})
	must(t, err)
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
