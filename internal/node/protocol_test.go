package node_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/vfs"
)

// A socket is a network whose listener is open already.
type socket struct {
	*transport.TCP
	listener net.Listener
}

func (s socket) Listen() (net.Listener, error) { return s.listener, nil }

func TestAMemberOfAnotherProtocolIsRefusedAndNamedInTheLog(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	york, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	leeds, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer leeds.Close()
	must(identity.Found(dir, []roster.Member{{ID: 1, Name: "york", Address: york.Addr().String()}, {ID: 2, Name: "leeds", Address: leeds.Addr().String()}}))
	newer, err := identity.Load(filepath.Join(dir, "york", identity.MemberDir))
	must(err)
	older, err := identity.Load(filepath.Join(dir, "leeds", identity.MemberDir))
	must(err)
	answering, calling := older.PeerServerTLS(), older.PeerClientTLS(1)
	answering.NextProtos, calling.NextProtos = []string{"depot/1"}, []string{"depot/1"}
	go func() {
		for conn, err := leeds.Accept(); err == nil; conn, err = leeds.Accept() {
			_ = tls.Server(conn, answering).Handshake()
			conn.Close()
		}
	}()

	logged, log := io.Pipe()
	data := filepath.Join(dir, "york", "data")
	must(datadir.FoundLocal(vfs.Default, data))
	n, err := node.Start(node.Options{
		Dir: data, Identity: newer, Network: socket{&transport.TCP{}, york}, Logger: slog.New(slog.NewTextHandler(log, nil)),
		GossipInterval: 20 * time.Millisecond, Retention: time.Hour, LogLimit: 1 << 20, Memory: 4 << 20, MaxSiblings: 1,
	})
	must(err)
	defer n.Close()
	defer logged.Close()
	defer time.AfterFunc(30*time.Second, func() { log.Close() }).Stop()

	if conn, err := tls.Dial("tcp", york.Addr().String(), calling); err == nil {
		conn.Close()
		t.Error("a call in the older protocol was taken")
	}
	for lines := bufio.NewScanner(logged); lines.Scan(); {
		if strings.Contains(lines.Text(), "condition=protocol_mismatch") && strings.Contains(lines.Text(), "leeds") {
			return
		}
	}
	t.Error("the log never said that leeds speaks another protocol")
}
