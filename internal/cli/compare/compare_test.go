package compare

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

// A model stands in for a replica, since a real one cannot be told to hold the
// wrong records. The command line's tests compare real ones.
type model struct {
	name, clock string
	items       []client.Item // in key order
	// caughtUp, if set, answers the reads of single keys, which come last.
	caughtUp *model
	sent     atomic.Int64 // items, in scans
	partial  string       // a document that is too large to read
}

func key(i int) string { return fmt.Sprintf("wagon/%05d", i) }

func item(key, dot, value string) client.Item {
	return client.Item{Key: key, Siblings: []client.Sibling{{Dot: dot, Value: []byte(value)}}}
}

func wagons(name, clock string, n int) *model {
	m := &model{name: name, clock: clock}
	for i := range n {
		m.items = append(m.items, item(key(i), "a", "exam"))
	}
	return m
}

func (m *model) after(key string) int {
	return sort.Search(len(m.items), func(i int) bool { return m.items[i].Key > key })
}

func (m *model) answer(r *http.Request) any {
	q := r.URL.Query()
	if q.Has("docs") {
		return client.Digest{Partial: m.partial} // it has no other
	}
	limit, _ := strconv.Atoi(q.Get("limit"))
	items, last := m.items[m.after(q.Get("after")):], ""
	if until := q.Get("until"); until != "" {
		items = m.items[m.after(q.Get("after")):m.after(until)]
	}
	if limit > 0 && len(items) > limit {
		items, last = items[:limit], items[limit-1].Key
	}
	switch r.URL.Path {
	case "/v1/status":
		return client.Status{Name: m.name, ClockDigest: m.clock}
	case "/v1/kv":
		m.sent.Add(int64(len(items)))
		return client.Page{Items: items, Next: last}
	case "/v1/digest":
		var text []byte
		for _, it := range items {
			text = append(append(append(text, it.Key...), it.Siblings[0].Dot...), it.Siblings[0].Value...)
		}
		return client.Digest{Digest: fmt.Sprintf("%x", sha256.Sum256(text)), Count: len(items), Last: last}
	}
	if m.caughtUp != nil {
		return m.caughtUp.answer(r)
	}
	key := strings.TrimPrefix(r.URL.Path, "/v1/kv/")
	if i := m.after(key) - 1; i >= 0 && m.items[i].Key == key {
		return m.items[i]
	}
	return client.Item{Key: key}
}

func (m *model) client(t *testing.T) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		json.NewEncoder(w).Encode(m.answer(r))
	}))
	t.Cleanup(server.Close)
	c, _ := client.New(server.URL, client.Options{})
	return c
}

func want(t *testing.T, here, there *model, opts Options, verdict Verdict, keys ...string) Result {
	t.Helper()
	opts.Progress = func(int) {}
	result, err := Replicas(t.Context(), here.client(t), there.client(t), opts)
	var got []string
	for _, d := range result.Differences {
		got = append(got, d.Key)
	}
	if err != nil || result.Verdict != verdict || !slices.Equal(got, keys) {
		t.Fatalf("got %s in %q, and %v; want %s in %q", result.Verdict, got, err, verdict, keys)
	}
	return result
}

func TestReplicasThatAgreeSendNoRecords(t *testing.T) {
	york, leeds := wagons("york", "1", 25_000), wagons("leeds", "1", 25_000)
	if result := want(t, york, leeds, Options{Limit: 10}, Equal); result.Keys != 25_000 || leeds.sent.Load() > 0 {
		t.Errorf("compared %d keys, and was sent %d records", result.Keys, leeds.sent.Load())
	}
}

func TestDamageIsNamedWhereverItLies(t *testing.T) {
	york, leeds := wagons("york", "1", 25_000), wagons("leeds", "1", 25_000)
	leeds.items[10_000] = item(key(10_000), "a", "exan")
	leeds.items[17_123] = item(key(17_123), "b", "exam")
	leeds.items = slices.Delete(leeds.items, 9_999, 10_000) // the last key of a range
	leeds.items = slices.Concat([]client.Item{item("axle", "a", "")}, leeds.items, []client.Item{item("yard", "a", "")})
	keys := []string{"axle", key(9_999), key(10_000), key(17_123), "yard"}

	// Equal clocks prove it at once, however long keys are allowed to settle.
	opts := Options{Limit: 10, Settle: time.Hour}
	want(t, york, leeds, opts, Diverged, keys...)
	if sent := leeds.sent.Load(); sent > 2*narrowestRange*int64(len(keys)) {
		t.Errorf("%d records were sent to find %d keys", sent, len(keys))
	}
	want(t, leeds, york, opts, Diverged, keys...)
}

func TestDifferentClocksAreNotCalledDamage(t *testing.T) {
	york, leeds := wagons("york", "2", 3), wagons("leeds", "1", 2)
	want(t, york, leeds, Options{Limit: 10}, CatchingUp, key(2))
	leeds.caughtUp = york
	want(t, york, leeds, Options{Limit: 10}, Equal)
}

func TestAnEmptyReplicaStopsAtTheLimit(t *testing.T) {
	york, leeds := wagons("york", "1", 0), wagons("leeds", "2", 25_000)
	if result := want(t, york, leeds, Options{Limit: 2}, CatchingUp, key(0), key(1)); !result.Truncated || leeds.sent.Load() > 2*suspectsAtOnce {
		t.Errorf("truncated = %v, after %d records", result.Truncated, leeds.sent.Load())
	}
}

func TestADocumentThatIsReadInPartIsNotSaidToAgree(t *testing.T) {
	york, leeds := wagons("york", "1", 3), wagons("leeds", "1", 3)
	york.partial, leeds.partial = "defects", "defects"
	if _, err := Replicas(t.Context(), york.client(t), leeds.client(t), Options{Limit: 10, Progress: func(int) {}}); err == nil || !strings.Contains(err.Error(), "defects") {
		t.Errorf("got %v", err)
	}
}

func TestTheNamesOfMembersAreNotCompared(t *testing.T) {
	conflict := func(member, value string) string {
		values := []client.FieldValue{{Value: json.RawMessage(value), Member: member}, {Value: json.RawMessage("0"), Member: "leeds"}}
		return ofDocument(client.Document{Doc: json.RawMessage("{}"), Conflicts: []client.Conflict{{Path: "/n", Values: values}}}).contents
	}
	if conflict("york", "1") != conflict("member-1", "1") || conflict("york", "1") == conflict("york", "2") {
		t.Error("want conflicts to differ by their values, and not by their members' names")
	}
}
