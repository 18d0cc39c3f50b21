package migrate_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/lab/fixture"
	"depotledger.example/depot/internal/storage/vfs"
)

// edgeFixtures have none of a member's claims. The test below holds them to the old program's export instead.
var edgeFixtures = []string{
	"2.0-edge-stopped", "2.0-edge-killed", "3.0-edge-stopped", "3.0-edge-killed", "4.0-edge-stopped", "4.0-edge-killed",
}

func TestAnEdgesFolderOfRelease2OpensWholeAndEachWriteArrivesOnce(t *testing.T) {
	for _, name := range edgeFixtures {
		t.Run(name, func(t *testing.T) {
			f, members := unpack(t, name)
			var linked atomic.Bool
			york := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !linked.Load() {
					panic(http.ErrAbortHandler)
				}
				members[0].api.ServeHTTP(w, r)
			}))
			defer york.Close()

			wantOldExport(t, f)
			_, _, stop := startQuarry(t, f, york.URL)
			stop()
			wantOldExport(t, f)
			quarry, crew, stop := startQuarry(t, f, york.URL)
			defer stop()
			wantQuarrysWrites(t, crew, "second")
			for key, dot := range f.Edge.Dots {
				again, err := crew.Patch(t.Context(), "stock/pads", fixture.Increment, "", client.IdempotencyKey(key))
				if must(t, err); again.Dot != dot {
					t.Errorf("the retry of %s got %s, and its first attempt %s", key, again.Dot, dot)
				}
			}
			_, err := crew.Put(t.Context(), "wagon/chain", []byte("third"), f.Edge.Context)
			must(t, err)

			for _, m := range members {
				m.start()
			}
			converge(t, members...)
			linked.Store(true)
			await(t, "every write is made", func() bool { return quarry.Status().Edge.Pending == 0 })
			atYork, err := client.New(york.URL, client.Options{Token: members[0].token})
			must(t, err)
			wantQuarrysWrites(t, atYork, "third")
			wantQuarrysWrites(t, crew, "third")
		})
	}
}

func TestAValueThatRelease2HadLostIsNotSentAsAnEmptyOne(t *testing.T) {
	f, _ := unpack(t, "2.0-edge-stopped")
	data := filepath.Join(f.MemberDir("quarry"), "data")
	must(t, filepath.WalkDir(data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		// More than one bit changes, since the log would correct one.
		return os.WriteFile(path, bytes.Replace(read(t, path), []byte("ballast ballast"), []byte("ballast sleeper"), 1), 0o600)
	}))
	nobody := httptest.NewServer(http.NotFoundHandler())
	defer nobody.Close()
	_, _, stop := startQuarry(t, f, nobody.URL)
	stop()
	outbox, err := edge.ReadOutbox(vfs.Default, data)
	must(t, err)
	defer outbox.Close()
	pending, reported := map[string]bool{}, false
	for entry, err := range outbox.Entries() {
		for _, w := range entry.Writes {
			pending[w.Key] = pending[w.Key] || entry.Pending
		}
		reported = reported || err != nil
	}
	if pending["wagon/large"] || !pending["wagon/batch"] || !pending["wagon/binary"] || !reported {
		t.Errorf("the loss is reported: %t; pending: %v", reported, pending)
	}
}

func TestOneDamagedCopyOfAValueOfRelease2IsNoLoss(t *testing.T) {
	f, _ := unpack(t, "2.0-edge-stopped")
	tables, err := filepath.Glob(filepath.Join(f.MemberDir("quarry"), "data", "store", "*"))
	must(t, err)
	value, damaged := []byte("ballast ballast"), false
	for _, path := range tables {
		data := read(t, path)
		damaged = damaged || bytes.Contains(data, value)
		must(t, os.WriteFile(path, bytes.Replace(data, value, []byte("ballast bellast"), 1), 0o600))
	}
	if !damaged {
		t.Fatal("no table has the value")
	}
	nobody := httptest.NewServer(http.NotFoundHandler())
	defer nobody.Close()
	for range 2 {
		wantOldExport(t, f)
		_, crew, stop := startQuarry(t, f, nobody.URL)
		wantQuarrysWrites(t, crew, "second")
		stop()
	}
}

// startQuarry opens a fixture's edge, and returns a client that has the old program's session.
func startQuarry(t *testing.T, f *fixture.Fixture, parent string) (_ *edge.Edge, _ *client.Client, stop func()) {
	id, err := identity.LoadEdge(filepath.Join(f.MemberDir("quarry"), identity.MemberDir))
	must(t, err)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	quarry, err := edge.Open(edge.Options{
		Dir: filepath.Join(f.MemberDir("quarry"), "data"), Name: id.Name(), Cluster: id.Cluster(), Token: id.SyncToken, Parents: []string{parent}, Logger: logger,
		AcceptStaleData: true, // unpacked files are copies
	})
	must(t, err)
	server := httptest.NewServer(api.NewEdge(quarry, id, api.Options{Memory: 64 << 20, Logger: logger}))
	crew, err := client.New(server.URL, client.Options{Token: f.Edge.Token})
	must(t, err)
	crew.SetSession(f.Edge.Session)
	return quarry, crew, func() {
		server.Close()
		must(t, quarry.Close())
	}
}

// wantOldExport checks that the outbox has the writes that the old program listed, in the same order.
func wantOldExport(t *testing.T, f *fixture.Fixture) {
	t.Helper()
	var got, want []string
	for line := range strings.Lines(f.Edge.Outbox) {
		w := decode[struct {
			Label, State, Home, Key, Value string
			Binary                         []byte `json:"value_base64"`
			Patch                          json.RawMessage
		}](t, []byte(line))
		want = append(want, fmt.Sprintln(w.Label, w.State == "pending", w.Home, w.Key, w.Value+string(w.Binary)+string(w.Patch)))
	}
	outbox, err := edge.ReadOutbox(vfs.Default, filepath.Join(f.MemberDir("quarry"), "data"))
	must(t, err)
	defer outbox.Close()
	for entry, err := range outbox.Entries() {
		must(t, err)
		for _, w := range entry.Writes {
			got = append(got, fmt.Sprintln(entry.Label, entry.Pending, entry.Home, strings.TrimPrefix(w.Key, document.Prefix), string(w.Value)))
		}
	}
	if len(want) < 13 || !slices.Equal(got, want) {
		t.Errorf("the outbox has\n%.80q\nand the old program listed\n%.80q", got, want)
	}
}

func wantQuarrysWrites(t *testing.T, site *client.Client, chain string) {
	t.Helper()
	for key, want := range map[string][]string{
		"wagon/pulled": {"from york"}, "wagon/chain": {chain}, "wagon/empty": {""}, "wagon/binary": {"\xff\x00"},
		"wagon/deleted": nil, "wagon/large": {strings.Repeat("ballast ", 10_000)}, "wagon/batch": {"together"},
	} {
		item, err := site.Get(t.Context(), key)
		must(t, err)
		if !slices.EqualFunc(item.Siblings, want, func(s client.Sibling, value string) bool { return string(s.Value) == value }) {
			t.Errorf("%s has %d values, and should be %.80q", key, len(item.Siblings), want)
		}
	}
	for key, want := range map[string]string{"stock/pads": `{"n":3}`, "wagon/7": `{"due":"2027-02","km":130,"status":"fit"}`, "wagon/deleted": "null"} {
		doc, err := site.GetDoc(t.Context(), key)
		if must(t, err); string(doc.Doc) != want || len(doc.Conflicts) > 0 {
			t.Errorf("%s is %s with %d conflicts, and should be %s", key, doc.Doc, len(doc.Conflicts), want)
		}
	}
}
