package migrate_test

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/storage/disk"
)

// atEachLevel runs a test on the killed members of each release of format 3, as they were and after a raise.
func atEachLevel(t *testing.T, test func(t *testing.T, members []*member)) {
	for _, name := range []string{"2.0-killed", "3.0-killed"} {
		for _, raised := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " raised=", raised), func(t *testing.T) {
				_, members := unpack(t, name)
				if york := members[0]; raised {
					york.start()
					must(t, york.node.Format().Raise())
					york.stop()
				}
				test(t, members)
			})
		}
	}
}

func TestMembersOfFormat3AgreeThroughARaiseAsTheOldProgramDid(t *testing.T) {
	atEachLevel(t, func(t *testing.T, members []*member) {
		for range 2 {
			for _, m := range members {
				m.start()
			}
			converge(t, members...)
			for _, m := range members {
				if m.shows(m.old.Agreed); m.node.Format().Level() != members[0].node.Format().Level() {
					t.Errorf("%s is not at York's level", m.name)
				}
			}
			for _, m := range members {
				m.stop()
			}
		}
	})
}

func TestAFolderOfFormat3OpensUnconvertedWithItsDeclarations(t *testing.T) {
	atEachLevel(t, opensWithItsDeclarations)
}

func opensWithItsDeclarations(t *testing.T, members []*member) {
	york := members[0]
	york.start()
	if disk.Exists(york.disk, filepath.Join(dataDir, migrate.OldDir)) {
		t.Error("the folder was converted")
	}
	if got := york.call("GET", "/v1/roles/fitter", "").Body.String(); !strings.Contains(got, "stock/{depot}/") {
		t.Errorf("the role is %s", got)
	}
	if got := york.call("PATCH", documentPath("order/1"), `{"pads": 4}`); got.Code != 422 {
		t.Errorf("a patch that the schema forbids got %s", got.Body)
	}
	await(t, "the stored index answers", func() bool {
		return strings.Contains(york.call("GET", "/v1/indexes", "").Body.String(), `"ready"`)
	})
	if got := york.call("POST", "/v1/query", `{"prefix": "wagon/", "where": {"/status": "unsent at york"}}`).Body.String(); !strings.Contains(got, `"wagon/1"`) {
		t.Errorf("the query gave %s", got)
	}
}

func TestTheRetryKeysAndSessionsOfFormat3StillHold(t *testing.T) {
	for _, name := range []string{"2.0-stopped", "2.0-killed", "3.0-stopped", "3.0-killed", "4.0-stopped", "4.0-killed"} {
		f, members := unpack(t, name)
		for i, m := range members {
			m.start()
			p := f.Keyed[i]
			got := m.call("PATCH", p.Path, p.Patch, "Idempotency-Key", p.IdempotencyKey, "Depot-Session", p.Session)
			if got.Code != 200 || text(withoutContext(t, got.Body.Bytes())) != text(withoutContext(t, p.Answer)) {
				t.Errorf("%s: %s answers the retry with %s, and first answered %s", name, m.name, got.Body, p.Answer)
			}
			m.shows(m.old.Own)
			m.stop()
		}
	}
}

func TestTheContextsAndTagsOfFormat3StandForWhatTheirReadsShowed(t *testing.T) {
	atEachLevel(t, contextsAndTagsStand)
}

func contextsAndTagsStand(t *testing.T, members []*member) {
	york := members[0]
	york.start()
	remove := func(path string, read []byte) {
		old := decode[struct{ Context, ETag string }](t, read)
		if now := decode[struct{ ETag string }](t, york.call("GET", path, "").Body.Bytes()); now.ETag != old.ETag {
			t.Errorf("the tag of %s was %q, and is %q", path, old.ETag, now.ETag)
		}
		deleted := york.call("DELETE", path, "", "Depot-Context", old.Context)
		if left := york.call("GET", path, ""); deleted.Code != 200 || left.Code != 404 {
			t.Errorf("deleting %s got %s, and left %s", path, deleted.Body, left.Body)
		}
	}
	for key, read := range york.old.Own.Values {
		remove(valuePath(key), read)
	}
	for key, read := range york.old.Own.Documents {
		remove(documentPath(key), read)
	}
	members[1].start()
	members[2].start()
	converge(t, members...)
	for _, m := range members { // each had an unsent value of this key
		if got := decode[record](t, m.call("GET", valuePath("wagon/6"), "").Body.Bytes()); len(got.Siblings) != 2 {
			t.Errorf("%s has %+v, want the two values that York had not seen", m.name, got.Siblings)
		}
	}
}

func TestAnEdgesFolderOfFormat3HasItsRecordsAndItsUnsentWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program")
	}
	f, _ := unpack(t, "2.0-killed")
	program, err := cluster.Build(t.Context(), t.TempDir())
	must(t, err)
	depot := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		must(t, err)
		return strings.TrimSpace(string(out))
	}
	listen := func() (net.Listener, netip.AddrPort) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		return l, netip.MustParseAddrPort(l.Addr().String())
	}
	silent, parent := listen()
	defer silent.Close()
	reserved, port := listen() // the edge takes this port at another loopback address
	defer reserved.Close()

	depot("edge", "add", "quarry", "--cluster", f.Dir, "--prefix", "siding/")
	edge := cluster.NewEdge(f.MemberDir("quarry"), netip.AddrPortFrom(netip.MustParseAddr("127.0.0.3"), port.Port()), cluster.NewMember(program, t.TempDir(), parent, parent))
	edge.Token = depot("token", "create", "--cluster", f.Dir, "--edge", "quarry")
	edge.Flags = []string{"--accept-stale-data"} // unpacked files are copies
	must(t, edge.Start(t.Context()))
	defer edge.Kill()
	got := depot("get", "siding/1", "--json", "--url", edge.URL, "--token", edge.Token)
	if want := `{"due":"2027-02","km":130,"status":"unsent"}`; !strings.Contains(got, want) {
		t.Errorf("got %s, want %s", got, want)
	}
}
