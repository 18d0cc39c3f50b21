package node_test

import (
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/vfs"
)

// Its certificate still passes the handshake, and each call that it kept open could hold a whole frame.
func TestARemovedMemberCannotKeepACallOpenByNeverSayingWhatItWants(t *testing.T) {
	const ping = 6 // a kind of frame
	dir := t.TempDir()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	york := roster.Member{ID: 1, Name: "york", Address: ln.Addr().String()}
	must(t, identity.Found(dir, []roster.Member{york, {ID: 2, Name: "leeds", Address: "127.0.0.1:1"}}))
	own, err := identity.Load(filepath.Join(dir, "york", identity.MemberDir))
	must(t, err)
	stolen, err := identity.Load(filepath.Join(dir, "leeds", identity.MemberDir))
	must(t, err)
	data := filepath.Join(dir, "york", "data")
	must(t, datadir.FoundLocal(vfs.Default, data))
	n, err := node.Start(node.Options{
		Dir: data, Identity: own, Network: socket{&transport.TCP{}, ln}, Logger: slog.New(slog.DiscardHandler),
		GossipInterval: 20 * time.Millisecond, Retention: time.Hour, LogLimit: 1 << 20, Memory: 4 << 20, MaxSiblings: 1,
	})
	must(t, err)
	defer n.Close()

	const patience = 20 * time.Second
	thief := &transport.Endpoint{Identity: stolen, Network: &transport.TCP{}, ConnectTimeout: patience, AnswerTimeout: patience, Timeout: patience}
	before, err := thief.Dial(t.Context(), york, nil)
	must(t, err)
	defer before.Close()
	must(t, before.Send(ping, nil))
	_, err = n.RemoveMember(t.Context(), "leeds", true)
	must(t, err)
	after, err := thief.Dial(t.Context(), york, nil)
	must(t, err)
	defer after.Close()

	giveUp := time.Now().Add(patience)
	for stillOpen := []*transport.Conn{before, after}; len(stillOpen) > 0; time.Sleep(10 * time.Millisecond) {
		stillOpen = slices.DeleteFunc(stillOpen, func(conn *transport.Conn) bool { return conn.Send(ping, nil) != nil })
		if time.Now().After(giveUp) {
			t.Fatalf("%d of its 2 calls are still open", len(stillOpen))
		}
	}
}
