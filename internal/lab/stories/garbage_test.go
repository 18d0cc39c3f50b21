package stories

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/replication/transport"
)

const (
	floodBytes  = 1 << 30
	residentMax = 256 << 20
)

func TestGarbageAndHugeFramesOnThePeerPortChangeNothing(t *testing.T) {
	s, all := newStage(t, 3)
	victim, peer, rogue := all[0], all[1], all[2]
	s.edit(victim, "wagon/7", "before")
	s.converge(all...)
	s.must(rogue.Stop())
	noise := rand.NewChaCha8([32]byte{})

	s.wantHangUp("a stranger's noise", s.dial(victim), func(w io.Writer) { io.CopyN(w, noise, floodBytes) })
	s.wantHangUp("a stranger's silence", s.dial(victim), func(io.Writer) {})
	s.wantHangUp("a member's noise", s.dialAs(rogue, victim), func(w io.Writer) { io.CopyN(w, noise, floodBytes) })
	for kind := range byte(32) {
		s.wantHangUp("a frame of noise", s.dialAs(rogue, victim), func(w io.Writer) { sendFrame(w, kind, 1000, noise) })
		s.wantHangUp("a huge frame", s.dialAs(rogue, victim), func(w io.Writer) { sendFrame(w, kind, floodBytes, zeros{}) })
		s.wantHangUp("a frame of zeros", s.dialAs(rogue, victim), func(w io.Writer) { sendFrame(w, kind, 1<<20, zeros{}) })
	}

	usage, err := process.UsageOf(victim.PID())
	if err != nil || usage.PeakResident > residentMax {
		t.Fatalf("the member has held %d MiB: %v", usage.PeakResident>>20, err)
	}
	s.want([]depot{victim}, "wagon/7", "before")
	s.edit(peer, "wagon/7", "after")
	s.converge(victim, peer)
	s.want([]depot{victim}, "wagon/7", "after")
}

func (s *stage) dial(to depot) net.Conn {
	conn, err := net.Dial("tcp", to.PeerListen.String())
	s.must(err)
	return conn
}

// dialAs gets past the handshake, with a real member's certificate.
func (s *stage) dialAs(caller, to depot) net.Conn {
	own, err := identity.Load(filepath.Join(caller.Dir, "identity"))
	s.must(err)
	callee, err := identity.Load(filepath.Join(to.Dir, "identity"))
	s.must(err)
	config := own.PeerClientTLS(callee.Self().ID)
	config.NextProtos = []string{transport.Protocol(format.Current)}
	conn := tls.Client(s.dial(to), config)
	s.must(conn.HandshakeContext(s.ctx))
	return conn
}

// wantHangUp sends something, and checks that the member ends the connection.
// Sending may fail at any point: that is the member hanging up.
func (s *stage) wantHangUp(what string, conn net.Conn, send func(io.Writer)) {
	s.t.Helper()
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience / 2))
	send(conn)
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Fatalf("the member kept listening to %s", what)
	}
}

// sendFrame frames a payload as transport.Conn does.
func sendFrame(w io.Writer, kind byte, length uint64, payload io.Reader) {
	w.Write(binary.AppendUvarint([]byte{kind}, length))
	io.CopyN(w, payload, int64(length))
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}
