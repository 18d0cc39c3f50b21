package api

import (
	"context"
	"io"
	"net/http"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/tunnel"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

var upgrading = []string{"Connection", "Upgrade", "Upgrade", wire.TunnelProtocol}

// tunnel joins an edge to the depot itself.
func (d *depot) tunnel() *tunnel.Conn {
	d.t.Helper()
	r, err := http.NewRequest("POST", "http://"+d.address+wire.FilesPath+"?member=1", nil)
	d.must(err)
	r.Header = http.Header{"Authorization": {"Bearer " + d.token}, "Connection": {"Upgrade"}, "Upgrade": {wire.TunnelProtocol}}
	resp, err := new(http.Transport).RoundTrip(r)
	if d.must(err); resp.StatusCode != http.StatusSwitchingProtocols {
		d.t.Fatalf("the answer is %s", resp.Status)
	}
	conn := tunnel.New(resp.Body.(io.ReadWriteCloser), 1)
	d.t.Cleanup(conn.Close)
	return conn
}

func (d *depot) labelOf(key string) shelf.Label {
	d.t.Helper()
	versions, err := d.node.Files().Ledger.Versions(context.Background(), key)
	d.must(err)
	return shelf.Label{Key: key, Ref: versions[0].Ref}
}

// askForPiece returns the first answer to a get of a file's first piece.
func askForPiece(conn *tunnel.Conn, l shelf.Label) ([]byte, error) {
	get := codec.AppendBool(codec.AppendBool(codec.AppendUint(codec.AppendUint([]byte{'g'}, 0), 1), false), false)
	if err := conn.Send(l.Append(get)); err != nil {
		return nil, err
	}
	return conn.Receive(1 << 10)
}

func TestAnEdgeGetsTheBytesOfItsOwnFilesOnlyAndWhileItsTokenIsGood(t *testing.T) {
	d := keeping(t)
	d.putFile("q/axle", "worn")
	d.putFile("payroll/list", "secret")
	g := d.authority.NewGrant(token.Sync)
	g.Name, g.Prefixes = "quarry", []string{"q/"}
	quarry, own := d.as(d.sign(g)), d.labelOf("q/axle")

	if got, err := askForPiece(quarry.tunnel(), d.labelOf("payroll/list")); err == nil {
		t.Errorf("a file outside its prefixes was answered with %q", got)
	}
	conn, other := quarry.tunnel(), own
	other.SHA256[0]++
	if got, err := askForPiece(conn, other); err != nil || got[0] != 'r' || d.node.Files().DamageFound() > 0 {
		t.Errorf("a wrong hash was answered with %q, or taken for damage: %v", got, err)
	}
	if got, err := askForPiece(conn, own); string(got) != "cworn" {
		t.Errorf("its own file was answered with %q: %v", got, err)
	}
	d.must(d.node.Revoke(t.Context(), g.ID))
	if got, err := askForPiece(conn, own); err == nil {
		t.Errorf("a revoked token was answered with %q", got)
	}
}

func TestARelayIsRefusedWithAReason(t *testing.T) {
	d := keeping(t)
	quarry := d.asEdge("quarry", "q/")
	d.do("POST", wire.FilesPath+"?member=1", "", upgrading...).refused(403, forbidden)
	quarry.do("POST", wire.FilesPath+"?member=1", "").refused(400, badRequest)
	quarry.do("POST", wire.FilesPath+"?member=0", "", upgrading...).refused(400, badRequest)
	quarry.do("POST", wire.FilesPath+"?member=9", "", upgrading...).refused(503, fileUnavailable)
}

func TestOnlyAPullThatAsksForFilesGetsThemAndOnlyARecordIsPushedAsOne(t *testing.T) {
	d := keeping(t)
	d.putFile("q/axle", "worn")
	d.putFile("payroll/list", "secret")
	quarry, pull := d.asEdge("quarry", "q/"), wire.Pull{Prefixes: wire.Prefixes{"q/"}}
	for _, want := range []int{0, 0, 0, 1} {
		_, changes, _, err := quarry.pulling(pull)()
		if d.must(err); len(changes) != want || want > 0 && changes[0].Key != fileref.Prefix+"q/axle" {
			t.Errorf("a pull that lists %v has %v", pull.Streams, changes)
		}
		pull.Streams = append(pull.Streams, wire.TakesFiles)
	}
	record := d.labelOf("q/axle").Ref.Append(nil)
	push := func(key string, value []byte) *reply {
		return quarry.sync(wire.PushPath, quarryPush(wire.Write{Key: key, Value: value}).Encode())
	}
	push(fileref.Prefix+"q/bad", record[:20]).refused(400, badRequest)
	push(fileref.Prefix+"\x01q/bad", record).refused(400, badRequest)
	push(fileref.Prefix+"payroll/list", record).refused(403, forbidden)
	push(fileref.Prefix+"q/copy", record).is(200)
	d.getFile("q/copy").refused(503, fileUnavailable) // since bytes are filed under their key too
}
