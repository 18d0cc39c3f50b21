package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyAConnectionWithNothingWaitingAndAShortRoundTripHasNoQueue(t *testing.T) {
	for info, want := range map[unix.TCPInfo]bool{
		{Min_rtt: 60_000, Rtt: 63_000}:                   false,
		{Min_rtt: 60_000, Rtt: 63_000, Notsent_bytes: 1}: true,
		{Min_rtt: 60_000, Rtt: 120_000}:                  true,
	} {
		if showsQueue(&info) != want {
			t.Errorf("with a round trip of %d µs and %d bytes unsent, got %v", info.Rtt, info.Notsent_bytes, !want)
		}
	}
}

// This checks what the kernel does, since no guide of its promises it.
func TestARestartGivesAFreshBBRAndLeavesAFullConnectionAlone(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	network := new(TCP)
	near, err := network.Dial(t.Context(), ln.Addr().String())
	far, farErr := ln.Accept()
	if err != nil || farErr != nil {
		t.Fatal(err, farErr)
	}
	defer near.Close()
	defer far.Close()
	if network.WithoutBBR() {
		t.Skip("the kernel does not offer BBR")
	}
	hasEstimate := func() (has bool) {
		control(near, func(fd int) {
			bbr, err := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
			if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || name != "bbr" {
				t.Fatalf("the connection uses %q, or: %v", name, err)
			}
			has = bbr.Bw_lo|bbr.Bw_hi != 0
		})
		return has
	}
	go io.CopyN(far, far, 1<<10)
	buf := make([]byte, 1<<10)
	near.Write(buf)
	if _, err := io.ReadFull(near, buf); err != nil || !hasEstimate() {
		t.Fatalf("BBR has not measured the line, or: %v", err)
	}
	if control(near, restartBBR); hasEstimate() {
		t.Error("BBR has kept its state")
	}

	for err == nil { // nothing more is read
		near.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		_, err = near.Write(make([]byte, 64<<20))
	}
	if restartIdleBBR(near) {
		t.Error("BBR was restarted with bytes waiting")
	}
}
