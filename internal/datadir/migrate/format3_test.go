package migrate_test

import (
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

func TestAFolderOfFormat3OpensUnconvertedWithItsDeclarations(t *testing.T) {
	_, members := unpack(t, "2.0-killed")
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
	must(t, edge.Start(t.Context()))
	defer edge.Kill()
	got := depot("get", "siding/1", "--json", "--url", edge.URL, "--token", edge.Token)
	if want := `{"due":"2027-02","km":130,"status":"unsent"}`; !strings.Contains(got, want) {
		t.Errorf("got %s, want %s", got, want)
	}
}
