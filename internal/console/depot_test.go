//go:build linux

package console_test

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
)

// binary builds the depot program once, when a test first needs it.
var binary func() (string, error)

func TestMain(m *testing.M) {
	flag.Parse()
	dir, err := os.MkdirTemp("", "depot-console-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	binary = sync.OnceValues(func() (string, error) { return cluster.Build(context.Background(), dir) })
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}

// A depot is a client of one real depot process.
type depot struct {
	*client.Client
	t          *testing.T
	url, token string
}

func connect(t *testing.T, url, token string) *depot {
	c, err := client.New(url, client.Options{Token: token})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return &depot{c, t, url, token}
}

// start founds a cluster, and runs only its first member.
func start(t *testing.T, members int) (*tab, *depot, *cluster.Cluster) {
	t.Parallel()
	b := newTab(t)
	program, err := binary()
	must(t, err)
	c, err := cluster.Found(t.Context(), cluster.Config{Binary: program, Dir: filepath.Join(t.TempDir(), "cluster"), Members: members})
	must(t, err)
	t.Cleanup(c.Close)
	must(t, cluster.StartAll(t.Context(), c.Members()[:1]))
	return b, connect(t, c.Members()[0].URL, c.Token), c
}

// console returns the address that signs in and goes to a route.
func (d *depot) console(route string) string { return d.url + "/#token=" + d.token + "&" + route }

// behind puts a proxy between the browser and the depot.
func (d *depot) behind(handle func(w http.ResponseWriter, r *http.Request, depot http.Handler)) {
	target, err := url.Parse(d.url)
	must(d.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, proxy) }))
	d.t.Cleanup(func() {
		server.Listener.Close()
		server.CloseClientConnections()
		server.Close()
	})
	d.url = server.URL
}

// refuse answers as a depot does that refuses a call. The fields are those of its problem document.
func refuse(w http.ResponseWriter, status int, fields string) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"status":%d,%s}`, status, fields)
}

// add writes each value with no context, so that each becomes a sibling.
func (d *depot) add(key string, values ...string) {
	d.t.Helper()
	for _, value := range values {
		_, err := d.Batch(d.t.Context(), []client.Op{{Key: key, Value: []byte(value)}})
		must(d.t, err)
	}
}

// holds waits until a key has exactly these values.
func (d *depot) holds(key string, want ...string) {
	d.t.Helper()
	slices.Sort(want)
	var got []string
	defer func() {
		if !slices.Equal(got, want) {
			d.t.Logf("%s holds %q, want %q", key, got, want)
		}
	}()
	eventually(d.t, "the record has the right values", func() bool {
		item, err := d.Get(d.t.Context(), key)
		must(d.t, err)
		got = nil
		for _, s := range item.Siblings {
			got = append(got, string(s.Value))
		}
		slices.Sort(got)
		return slices.Equal(got, want)
	})
}
