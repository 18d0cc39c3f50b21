package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

var (
	metricName   = regexp.MustCompile(`\b(depot|process|go)_[a-z_]+`)
	labelMatcher = regexp.MustCompile(`\b(\w+)(?:=|!=|=~)"([^"]+)"`)
	metricFamily = regexp.MustCompile(`(?m)^# TYPE (depot_\w+)`)
)

func (d *depot) scrape() string { return string(d.do("GET", "/metrics", "").is(200).body) }

// A stalledScraper takes nothing of its answer until the test ends.
type stalledScraper struct {
	*httptest.ResponseRecorder
	stalled func()
	ended   <-chan struct{}
}

func (s stalledScraper) Write([]byte) (int, error) {
	s.stalled()
	<-s.ended
	return 0, net.ErrClosed
}

func TestStalledScrapesDoNotShutOutPrometheus(t *testing.T) {
	d := running(t)
	for range 20 {
		writing, stalled := context.WithCancel(t.Context())
		go d.server.ServeHTTP(stalledScraper{httptest.NewRecorder(), stalled, t.Context().Done()}, httptest.NewRequest("GET", "/metrics", nil))
		<-writing.Done()
	}
	d.scrape()
}

func TestMetricsCountWhatHappened(t *testing.T) {
	d := running(t)
	d.put("k", "v")
	d.put("k", "w")
	d.get("k").holds("v", "w")
	d.get("").refused(400, badKey)
	text := d.scrape()
	for _, line := range []string{
		`depot_ready 1`,
		`depot_edits_written_total 2`,
		`depot_read_siblings_bucket{le="1"} 0`,
		`depot_read_siblings_bucket{le="2"} 1`,
		`depot_request_duration_seconds_count{call="put"} 2`,
		`depot_request_errors_total{code="bad_key"} 1`,
		`depot_request_errors_total{code="overloaded"} 0`,
	} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

func TestSeriesDoNotGrowWithMembers(t *testing.T) {
	d := running(t)
	// Conditions come and go, and there is a fixed list of them.
	count := func() int {
		text := d.scrape()
		return strings.Count(text, "\ndepot_") - strings.Count(text, "\ndepot_condition{")
	}
	before := count()
	for i := range 30 {
		d.must(d.node.AddMember(t.Context(), roster.Member{ID: causal.MemberID(100 + i), Name: fmt.Sprint("depot", i), Address: fmt.Sprint("127.0.0.1:", 3+i)}))
	}
	if after := count(); after != before || strings.Contains(d.scrape(), "depot7") {
		t.Errorf("%d series became %d, or one names a member", before, after)
	}
}

func TestAlertsDashboardAndGuideNameRealMetrics(t *testing.T) {
	d := found(t)
	d.loseDisk()                                                                 // so that there is a condition to show
	d.start().asEdge("quarry", "q/").do("POST", "/v1/sync/report", "{}").is(204) // and an edge
	text := d.scrape()
	for path, parse := range map[string]func([]byte, any) error{
		"../../deploy/prometheus-alerts.yml":  yaml.Unmarshal,
		"../../deploy/grafana-dashboard.json": json.Unmarshal,
		"../../docs/monitoring.md":            func([]byte, any) error { return nil },
	} {
		file, err := os.ReadFile(path)
		d.must(err)
		d.must(parse(file, new(any)))
		names := metricName.FindAllString(string(file), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(text) {
				t.Errorf("%s names %s, which no member serves", path, name)
			}
		}
	}

	guide, _ := os.ReadFile("../../docs/monitoring.md")
	for _, family := range metricFamily.FindAllStringSubmatch(text, -1) {
		if !strings.Contains(string(guide), "`"+family[1]+"`") {
			t.Errorf("docs/monitoring.md does not explain %s", family[1])
		}
	}
}

// An alert on a label that no series has would never fire, and nobody would know.
func TestAlertsSelectRealLabels(t *testing.T) {
	text := running(t).scrape() + `{job="depot"}` // which Prometheus adds
	rules, err := os.ReadFile("../../deploy/prometheus-alerts.yml")
	matchers := labelMatcher.FindAllStringSubmatch(string(rules), -1)
	if len(matchers) == 0 {
		t.Fatalf("the rules select no label: %v", err)
	}
	for _, m := range matchers {
		for value := range strings.SplitSeq(m[2], "|") {
			if !regexp.MustCompile(`[{,]` + m[1] + `="` + value + `"`).MatchString(text) {
				t.Errorf("no series has %s=%q", m[1], value)
			}
		}
	}
}

func TestARetryIsNotCountedAsAnEdit(t *testing.T) {
	d := running(t)
	for range 3 {
		d.put("k", "v", idempotencyHeader, "once")
	}
	if got := d.node.Status().EditsWritten; got != 1 {
		t.Errorf("one write and two retries count as %d edits", got)
	}
}
