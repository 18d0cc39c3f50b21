//go:build linux

package demo

import (
	"context"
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
			if !strings.HasPrefix(r.URL.Path, "/demo/") {
				proxy.ServeHTTP(w, r)
			} else if authorize(w, r, m.URL) {
				controls.ServeHTTP(w, r)
			}
		}),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	d.workers.Go(func() { server.Serve(listener) })
	return nil
}

// authorize lets the depot judge a request's token, and passes on its refusal if it has one.
// Any token may list the depots, as it may read the status. Cutting or healing a link needs the
// write right, which is tried with an empty batch: that is a bad request only once the token has passed.
func authorize(w http.ResponseWriter, r *http.Request, depotURL string) bool {
	method, path, passed := http.MethodPost, "/v1/batch", http.StatusBadRequest
	if r.Method == http.MethodGet {
		method, path, passed = http.MethodGet, "/v1/status", http.StatusOK
	}
	probe, err := http.NewRequestWithContext(r.Context(), method, depotURL+path, nil)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return false
	}
	probe.Header.Set("Authorization", r.Header.Get("Authorization"))
	answer, err := http.DefaultClient.Do(probe)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return false
	}
	defer answer.Body.Close()
	if answer.StatusCode == passed {
		io.Copy(io.Discard, answer.Body) // so that the connection is used again
		return true
	}
	w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
	w.WriteHeader(answer.StatusCode)
	io.Copy(w, answer.Body)
	return false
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
		json.NewEncoder(w).Encode(map[string]any{"depots": d.Depots(), "edge": d.Edge()})
	}
	set := func(cut bool) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if name := r.PathValue("name"); name == edgeName {
				d.setEdgeCut(cut)
			} else if !d.setCut(name, cut) {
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
	mux.HandleFunc("POST /demo/edge/token", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(map[string]string{"token": d.EdgeToken()})
	})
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
