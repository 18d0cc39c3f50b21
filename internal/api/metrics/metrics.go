// Package metrics shows a member to Prometheus. No label holds a member's
// name, a key or a token, so the number of series is the same in a cluster of
// six and of a thousand, and a scrape needs no token. Only a parent's own edges
// are named. docs/monitoring.md explains each metric.
package metrics

import (
	"bytes"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/node"
)

// scrapesMax allows for a pair of Prometheus servers and someone with curl.
const scrapesMax = 4

// An Observer is a histogram.
type Observer = prometheus.Observer

// Sources are read at each scrape, so that they cost nothing in between.
type Sources struct {
	Status            func() node.Status
	Members           func() []node.MemberStatus
	EdgeStatus        func() (node.Status, edge.SyncStatus) // at an edge, in place of those two
	Edges             func() []parent.Edge                  // whose parent this member is
	CertificateExpiry func() time.Time
	Bytes, Watchers   *admission.Budget
	ErrorCodes        []string // counted from zero, so that a rate sees the first error
}

// Metrics serves one member's metrics, and takes the API's measurements.
type Metrics struct {
	Siblings Observer // values returned by each read of one key

	scrapes http.Handler
	latency *prometheus.HistogramVec
	errors  *prometheus.CounterVec
}

// New returns the metrics of one member, in a registry of their own.
func New(from Sources) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		snapshot(from))
	factory := promauto.With(registry)
	m := &Metrics{
		scrapes: promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: scrapesMax, DisableCompression: true}),
		Siblings: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "depot_read_siblings",
			Help:    "Values returned by each read of one key. More than one is a conflict.",
			Buckets: []float64{0, 1, 2, 4, 16, 64, 256, 1024},
		}),
		latency: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "depot_request_duration_seconds",
			Help:    "Time taken by the calls that were answered with no error.",
			Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
		}, []string{"call"}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "depot_request_errors_total",
			Help: "Requests answered with an error, by its code.",
		}, []string{"code"}),
	}
	for _, code := range from.ErrorCodes {
		m.errors.WithLabelValues(code)
	}
	return m
}

// ServeHTTP makes the whole answer before it sends any, or a few strangers who
// were slow to take theirs would hold all the places for scrapes.
func (m *Metrics) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	held := &heldAnswer{ResponseWriter: w}
	m.scrapes.ServeHTTP(held, r)
	w.Write(held.body.Bytes())
}

// A heldAnswer gathers a body in memory, and passes the headers through.
type heldAnswer struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (h *heldAnswer) Write(p []byte) (int, error) { return h.body.Write(p) }

// Latency returns the histogram of one kind of call, in seconds.
func (m *Metrics) Latency(call string) Observer { return m.latency.WithLabelValues(call) }

// CountError counts one answer with an error code.
func (m *Metrics) CountError(code string) { m.errors.WithLabelValues(code).Inc() }
