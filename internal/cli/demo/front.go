//go:build linux

package demo

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

// serveFront proxies one depot until ctx ends, and adds the paths under /demo/.
func (d *Demo) serveFront(ctx context.Context, m *cluster.Member, firstPort int) error {
	target, err := url.Parse(m.URL)
	if err != nil {
		return err
	}
	listener, err := listenNear(firstPort, m.Index)
	if err != nil {
		return err
	}
	d.mu.Lock()
	d.depots = append(d.depots, Depot{Name: m.Name, URL: "http://" + listener.Addr().String()})
	d.mu.Unlock()

	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // A closed browser tab is no news.
	controls := d.controls()
	server := &http.Server{
		ReadHeaderTimeout: 10 * time.Second,
		// Not a ServeMux, which would redirect a key such as a//b to another.
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.HasPrefix(r.URL.Path, "/demo/"):
				proxy.ServeHTTP(w, r)
			case subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+d.Token())) == 1:
				controls.ServeHTTP(w, r)
			default:
				refuse(w, http.StatusUnauthorized, client.ErrUnauthenticated, "this needs the token that depot demo printed")
			}
		}),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	d.workers.Go(func() { server.Serve(listener) })
	return nil
}

func listenNear(firstPort, index int) (net.Listener, error) {
	if firstPort != 0 {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", firstPort+index)); err == nil {
			return listener, nil
		}
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

func (d *Demo) controls() http.Handler {
	list := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(map[string]any{"depots": d.Depots()})
	}
	set := func(cut bool) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if name := r.PathValue("name"); !d.setCut(name, cut) {
				refuse(w, http.StatusNotFound, client.ErrNotFound, "the demo has no depot called "+name)
				return
			}
			list(w, r)
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /demo/depots", list)
	mux.HandleFunc("POST /demo/depots/{name}/cut", set(true))
	mux.HandleFunc("POST /demo/depots/{name}/heal", set(false))
	return mux
}

func refuse(w http.ResponseWriter, status int, code client.Code, detail string) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(client.Error{Status: status, Code: code, Title: http.StatusText(status), Detail: detail})
}

// Depots returns the depots, and whose link is cut.
func (d *Demo) Depots() []Depot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.depots)
}

// setCut cuts or heals one depot's link, and reports whether there is such a depot.
func (d *Demo) setCut(name string, cut bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.IndexFunc(d.depots, func(depot Depot) bool { return depot.Name == name })
	if i < 0 {
		return false
	}
	d.depots[i].Cut = cut
	state := shaper.Open
	if cut {
		state = shaper.Reset
	}
	var connected []int // The paths to another cut depot stay cut.
	for j, other := range d.depots {
		if j != i && !other.Cut {
			connected = append(connected, j)
		}
	}
	d.cluster.Network.Partition(state, []int{i}, connected)
	return true
}
