//go:build linux

package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/cli/mirror/postgrestest"
	"depotledger.example/depot/internal/document"
)

// The stories share one server, and each has a member and a table of its own.
func TestMirror(t *testing.T) {
	postgres := postgrestest.Start(t)
	for name, story := range map[string]func(*stage){
		"text stays text":                 textStaysText,
		"what jsonb refuses is kept raw":  whatJSONBRefusesIsKeptRaw,
		"a gap is mended by a scan":       aGapIsMendedByAScan,
		"a scan goes on where it stopped": aScanGoesOnWhereItStopped,
		"an old disk is noticed":          anOldDiskIsNoticed,
		"a later mirror takes over":       aLaterMirrorTakesOver,
		"other tables are left alone":     otherTablesAreLeftAlone,
		"a rescan mends a changed table":  aRescanMendsAChangedTable,
		"large and broken documents pass": largeAndBrokenDocumentsPass,
		"a member that is behind is left": aMemberThatIsBehindIsLeft,
		"refusals end it":                 refusalsEndIt,
	} {
		t.Run(name, func(t *testing.T) { story(newStage(t, postgres, name)) })
	}
}

func textStaysText(s *stage) {
	s.opts.Table, s.opts.Prefix = `Wagons"; drop {state}; --$1.é`, `it's%/`
	s.patch(`it's%/'); delete --\`, `{"note": "'); drop table x; -- \\ \"é🚂", "km": 9007199254740993.10}`)
	s.patch(`it's-other`, `{}`)
	s.once()
	s.patch(`it's%/{rows},NULL`, `{"NULL": "NULL"}`)
	_, err := s.member.Put(s.t.Context(), `it's%/value`, []byte("no document"), "")
	s.must(err)
	s.once()
	s.wantRows(`it's%/'); delete --\ {"km": 9007199254740993.10, "note": "'); drop table x; -- \\ \"é🚂"}`, `it's%/{rows},NULL {"NULL": "NULL"}`)
	s.want("select 'exact' from {state} where as_of > now() - interval '1 hour' and as_of <= now() and scanned is null", "exact")
}

func whatJSONBRefusesIsKeptRaw(s *stage) {
	for n := range 9 {
		s.patch(fmt.Sprint(n), `{"n":1}`)
	}
	s.patch("2", `{"text":"\u0000"}`)
	s.once()
	s.patch("5", `{"huge":1e999999}`)
	seen := s.get("7").Context
	for _, patch := range []string{`{"n":"\u0000"}`, `{"n":2}`} {
		_, err := s.member.Patch(s.t.Context(), "7", json.RawMessage(patch), seen)
		s.must(err)
	}
	s.once()
	s.want("select key || ' ' || split_part(raw, '\"doc\":', 2) from {rows} where doc is null and conflicts is null order by key",
		`2 {"n":1,"text":"\u0000"}}`, `5 {"huge":1e999999,"n":1}}`, `7 {}}`)
	s.want(`select key from {rows} where strpos(raw, '"value":"\u0000"') > 0`, "7")
	s.patch("2", `{"text":null}`)
	s.once()
	s.want("select count(*)::text from {rows} where raw is null and doc = '{\"n\":1}'", "7")
}

// gapOnce has the member refuse the next position that it is given, as after a state delta.
func (s *stage) gapOnce() {
	var refused atomic.Bool
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/changes" || r.URL.Query().Get("after") == client.Now || refused.Swap(true) {
			return false
		}
		refuse(w, http.StatusGone, client.ErrPositionGone)
		return true
	})
}

func aGapIsMendedByAScan(s *stage) {
	for _, key := range []string{"a", "b", "c", "d"} {
		s.patch(key, `{"n":{"$inc":1}}`)
	}
	s.once()
	s.delete("a")
	s.delete("d")
	s.patch("b", `{"n":{"$inc":1}}`)
	s.gapOnce()
	s.once()
	s.wantRows(`b {"n": 2}`, `c {"n": 1}`)
}

func aScanGoesOnWhereItStopped(s *stage) {
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		s.patch(key, `{"n":1}`)
	}
	ctx, stop := context.WithCancel(s.t.Context())
	var asked []string
	s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if query := r.URL.Query(); r.URL.Path == "/v1/docs" {
			query.Set("limit", "1")
			r.URL.RawQuery = query.Encode()
			if asked = append(asked, query.Get("after")); len(asked) == 4 { // so the page of b has been saved
				stop()
			}
		}
		return false
	})
	if err := Run(ctx, s.opts); !errors.Is(err, context.Canceled) {
		s.t.Fatalf("the run ended with %v", err)
	}
	s.want("select 'scanning' from {state} where as_of is null and scanned in ('b', 'c')", "scanning")
	s.delete("a")
	s.patch("b", `{"n":2}`)
	s.delete("e")
	s.once()
	s.wantRows(`b {"n": 2}`, `c {"n": 1}`, `d {"n": 1}`)
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(asked[1:], "") {
		s.t.Errorf("the scan began again: its pages were after %q", asked)
	}
}

// The position is from before the copy of the disk, and the rows from after it.
func anOldDiskIsNoticed(s *stage) {
	s.patch("a", `{"n":1}`)
	s.once()
	position := s.query("select position from {state}")[0]
	rollBack := s.copyDisk()
	s.patch("b", `{"n":1}`)
	s.once()
	s.query("update {state} set position = $1", position)
	rollBack()
	s.once()
	s.wantRows(`a {"n": 1}`)
}

func aLaterMirrorTakesOver(s *stage) {
	s.patch("a", `{"n":1}`)
	ended := s.start(behindMax)
	s.await("select key from {rows}", "a")
	s.once()
	s.patch("b", `{"n":1}`)
	if err := <-ended; !errors.Is(err, ErrTakenOver) {
		s.t.Fatalf("the first mirror ended with %v", err)
	}
	s.wantRows(`a {"n": 1}`)

	// Nor does one take the table back when it connects again.
	ended = s.start(behindMax)
	s.await("select key from {rows} order by key", "a", "b")
	s.query("update {state} set writer = 'another'")
	s.query("select pg_terminate_backend(pid)::text from pg_stat_activity where application_name = 'depot mirror'")
	if err := <-ended; !errors.Is(err, ErrTakenOver) {
		s.t.Fatalf("a mirror that connected again ended with %v", err)
	}
}

func otherTablesAreLeftAlone(s *stage) {
	s.query("create table {rows} as select 'theirs' as key")
	s.refused("to show that it is a mirror")
	s.want("select key from {rows}", "theirs")
	s.query("drop table {rows}")

	s.patch("a", `{"n":1}`)
	s.once()
	s.opts.Prefix = "b"
	s.refused(`mirrors the prefix ""`)
	other := newStage(s.t, s.postgres, s.opts.Table)
	other.refused("not of the cluster")
	s.wantRows(`a {"n": 1}`)

	// The state that is left behind is no claim to a later table of that name.
	s.opts.Prefix, s.opts.Rescan = "", true
	s.query("alter table {rows} rename to former_mirror_rows")
	s.query("create table {rows} (like former_mirror_rows including all)")
	s.query("insert into {rows} (key) values ('theirs')")
	s.refused("made the present table")
	s.wantRows("theirs")
}

func aRescanMendsAChangedTable(s *stage) {
	s.patch("a", `{"n":1}`)
	s.patch("b", `{"n":1}`)
	s.once()
	s.query("drop table {rows}")
	s.once()
	s.query("update {rows} set key = 'stray' where key = 'a'")
	s.query("update {rows} set doc = '{}'")
	s.opts.Rescan = true
	s.once()
	s.wantRows(`a {"n": 1}`, `b {"n": 1}`)
}

func largeAndBrokenDocumentsPass(s *stage) {
	var ops []client.Op
	for n := range 24 { // more than one page of the feed has room for
		s.patch(fmt.Sprint("large/", n), `{"text":"`+strings.Repeat("x", 900_000)+`"}`)
		ops = append(ops, client.Op{Doc: true, Key: fmt.Sprint("large/", n), Value: []byte(`{"n":1}`)})
	}
	s.once()
	_, err := s.member.Batch(s.t.Context(), ops)
	s.must(err)
	broken := causal.Edit{Key: document.Prefix + "large/10-broken", Value: []byte("\xfe\x40no zstd frame")}
	batch := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}, Edits: []causal.Edit{broken}}
	_, err = s.node.Replica().Deliver(s.t.Context(), [][]byte{batch.Append(nil)})
	s.must(err)
	var reads atomic.Int64
	s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/v1/docs/") {
			reads.Add(1)
		}
		return false
	})
	for _, s.opts.Rescan = range []bool{false, true} {
		s.once()
		s.want("select count(*)::text from {rows} where doc->>'n' = '1' and length(doc->>'text') = 900000", "24")
		s.want("select key from {rows} where partial and doc is null", "large/10-broken")
	}
	if reads.Load() < 2 {
		s.t.Errorf("the feed left out %d documents, so no large one", reads.Load())
	}
}

// behindWriter says that a member is cut off.
type behindWriter struct{ http.ResponseWriter }

func (w behindWriter) WriteHeader(status int) {
	w.Header().Set("Depot-Behind", "7200")
	w.ResponseWriter.WriteHeader(status)
}

func aMemberThatIsBehindIsLeft(s *stage) {
	var isBehind atomic.Bool
	first := s.serve(func(w http.ResponseWriter, r *http.Request) {
		if isBehind.Load() {
			w = behindWriter{w}
		}
		s.api().ServeHTTP(w, r)
	})
	second := s.opts.Members[0]
	s.opts.Members = []*client.Client{first}
	isBehind.Store(true)
	s.once()
	s.want("select 'old' from {state} where as_of < now() - interval '2 hours'", "old")

	isBehind.Store(false)
	s.query("update {state} set as_of = null")
	s.opts.Members = []*client.Client{second, first}
	s.start(0)
	s.await("select member from {state} where as_of is not null", first.URL()) // which it has followed last
	isBehind.Store(true)
	s.await("select member from {state}", second.URL())
}

func refusalsEndIt(s *stage) {
	var log strings.Builder
	good := s.opts.Database
	s.opts.Logger = slog.New(slog.NewTextHandler(&log, nil))
	wrong, err := ParseDatabase(strings.Replace(s.postgres.URL, postgrestest.Password, "wrong-s3cret", 1))
	s.must(err)
	s.opts.Database = wrong
	if said := s.refused("password authentication failed").Error() + log.String(); strings.Contains(said, "s3cret") {
		s.t.Errorf("the password is in %s", said)
	}

	s.opts.Database = good
	s.patch("a", `{"n":1}`)
	ended := s.start(behindMax)
	s.await("select key from {rows}", "a")
	s.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		refuse(w, http.StatusUnauthorized, client.ErrUnauthenticated)
		return true
	})
	if err := <-ended; !errors.Is(err, client.ErrUnauthenticated) {
		s.t.Errorf("with a revoked token it ended with %v", err)
	}
}
