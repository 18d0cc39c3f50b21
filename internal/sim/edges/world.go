// Package edges adds real edges to a simulated cluster. They call the members' real API over
// an HTTP transport in memory, and so do the clients, which are the public Go client.
package edges

import (
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
)

// A World is a cluster and its edges.
type World struct {
	*sim.Cluster
	Edges []*Edge

	handlers sync.Map       // by *node.Node
	calls    sync.WaitGroup // that are being served, and edges that are closing
}

// Run is sim.Run for a story that has edges.
func Run(t *testing.T, config sim.Config, story func(*World)) {
	t.Helper()
	sim.Run(t, config, func(c *sim.Cluster) {
		w := &World{Cluster: c}
		c.T.Cleanup(func() {
			w.calls.Wait()
			time.Sleep(time.Minute) // for the API's timers
		})
		defer func() {
			for _, e := range w.Edges {
				e.PowerCut(0)
			}
		}()
		story(w)
	})
}

func (w *World) publicKey() ed25519.PublicKey { return w.TokenKey().Public().(ed25519.PublicKey) }

// Token signs a grant under a fresh ID, and returns both.
func (w *World) Token(g token.Grant) (text, id string) {
	g.ID = token.NewGrant(w.publicKey()).ID
	text, err := token.Sign(w.TokenKey(), g)
	w.Must(err)
	return text, g.ID
}

// server returns a member's present life.
func (w *World) server(m *sim.Member) server {
	n, up := m.Running()
	if !up {
		return server{}
	}
	handler, made := w.handlers.Load(n)
	if !made {
		handler, _ = w.handlers.LoadOrStore(n, api.New(n, m.Options.Identity, apiOptions))
	}
	return server{handler.(http.Handler), func() bool { return isRunning(m, n) }}
}

func isRunning(m *sim.Member, n *node.Node) bool {
	running, up := m.Running()
	return up && running == n
}

var apiOptions = api.Options{Logger: slog.New(slog.DiscardHandler)}

// Client returns a client of a member, with every right.
func (w *World) Client(m *sim.Member) *client.Client {
	text, _ := w.Token(token.Grant{Name: "admin", Rights: []token.Right{token.Admin}})
	return w.ClientWith(m, client.Options{Token: text})
}

// ClientWith is Client with options, which must have the token.
func (w *World) ClientWith(m *sim.Member, opts client.Options) *client.Client {
	return w.newClient(opts, func(string) server { return w.server(m) })
}

func (w *World) newClient(opts client.Options, find func(host string) server) *client.Client {
	opts.HTTPClient = &http.Client{Transport: &Line{world: w, find: find}}
	c, err := client.New("http://site", opts)
	w.Must(err)
	return c
}
