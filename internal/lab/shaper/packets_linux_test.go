package shaper

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// inOwnNamespace reports whether the test has a network to itself. If not, it runs the test again in a process that has.
func inOwnNamespace(t *testing.T) bool {
	const mark = "SHAPER_TEST_NAMESPACE"
	if os.Getenv(mark) != "" {
		return true
	}
	device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("this machine gives no tunnel device: %v", err)
	}
	device.Close()
	var out bytes.Buffer
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), mark+"=1"), &out, &out
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := cmd.Start(); err != nil {
		t.Skipf("this user cannot make a network namespace: %v", err)
	} else if err := cmd.Wait(); err != nil {
		t.Errorf("%v:\n%s", err, &out)
	}
	return false
}

func TestTCPMendsLostPacketsAndOutlastsACut(t *testing.T) {
	if !inOwnNamespace(t) {
		return
	}
	b := newBench(t, 2, Links{Packets: true, RoundTrip: 2 * time.Millisecond, BitsPerSecond: 100e6, Loss: 0.02})
	caller, callee := b.call(t, 0, 1), b.answer(t, 1)
	sent, got := make([]byte, 1<<20), make([]byte, 1<<20)
	rand.Read(sent)
	go caller.Write(sent)
	callee.SetReadDeadline(time.Now().Add(patience))
	if _, err := io.ReadFull(callee, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the bytes differ, or: %v", err)
	}
	const headerBytes, payloadBytes = 40, 1460 // of a full packet, at best
	if carried, _ := b.Bytes(0); carried < int64(len(sent)+len(sent)/payloadBytes*headerBytes) {
		t.Errorf("%d bytes took only %d with their headers", len(sent), carried)
	}

	b.Isolate(BlackHole, 0)
	caller.Write([]byte{1})
	wantSilence(t, callee)
	if b.Heal(); hear(callee, patience) != nil {
		t.Error("the byte was not sent again")
	}
	if _, err := New(Links{Packets: true}); err == nil {
		t.Error("a namespace that has a network was taken over")
	}
}
