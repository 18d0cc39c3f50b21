package shaper

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"
)

const patience = 30 * time.Second

// bench is a network whose members are listeners that the test accepts from.
type bench struct {
	*Network
	declared  []netip.AddrPort
	listeners []*net.TCPListener
}

func newBench(t testing.TB, members int, links Links) *bench {
	t.Helper()
	n, err := New(links)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	b := &bench{Network: n}
	ip := [4]byte{127, 253}
	rand.Read(ip[2:3])
	for i := range members {
		ip[3] = byte(i + 1)
		ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: ip[:]})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { ln.Close() })
		declared := netip.AddrPortFrom(netip.AddrFrom4(ip), 17401)
		actual := netip.AddrPortFrom(declared.Addr(), uint16(ln.Addr().(*net.TCPAddr).Port))
		if links.Packets {
			declared = ThroughTunnel(actual)
		}
		if err := n.Attach(declared, actual); err != nil {
			t.Fatal(err)
		}
		b.declared, b.listeners = append(b.declared, declared), append(b.listeners, ln)
	}
	return b
}

func (b *bench) call(t testing.TB, from, to int) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: b.listeners[from].Addr().(*net.TCPAddr).IP}}
	conn, err := dialer.Dial("tcp", b.declared[to].String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (b *bench) answer(t testing.TB, member int) net.Conn {
	t.Helper()
	b.listeners[member].SetDeadline(time.Now().Add(patience))
	conn, err := b.listeners[member].Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// hear reads one byte, within the given time.
func hear(conn net.Conn, within time.Duration) error {
	conn.SetReadDeadline(time.Now().Add(within))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func wantPasses(t *testing.T, from, to net.Conn) {
	t.Helper()
	from.Write([]byte{1})
	if err := hear(to, patience); err != nil {
		t.Fatalf("a byte did not pass: %v", err)
	}
}

func wantSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	if err := hear(conn, 200*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read ended with %v, want silence", err)
	}
}

func wantBroken(t *testing.T, conn net.Conn) {
	t.Helper()
	if err := hear(conn, patience); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read ended with %v, want a broken connection", err)
	}
}

func TestEveryByteArrivesInOrderBeforeTheCloseAndIsCounted(t *testing.T) {
	b := newBench(t, 2, Links{RoundTrip: 10 * time.Millisecond, Loss: 0.01})
	caller, callee := b.call(t, 0, 1), b.answer(t, 1)
	sent := make([]byte, 3*window)
	rand.Read(sent)
	go func() {
		caller.Write(sent)
		caller.Close()
	}()
	wantSilence(t, b.call(t, 1, 0)) // meanwhile the receiver is slow, and the window fills
	callee.SetReadDeadline(time.Now().Add(patience))
	if got, err := io.ReadAll(callee); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("received %d bytes of %d, or other ones: %v", len(got), len(sent), err)
	}
	up, _ := b.Bytes(0)
	if _, down := b.Bytes(1); up != int64(len(sent)) || down != up {
		t.Errorf("counted %d bytes up and %d down, want %d", up, down, len(sent))
	}
}

func TestAMemberThatCannotBeCalledCanCallOut(t *testing.T) {
	b := newBench(t, 2, Links{})
	b.BarCalls(Reset, 0)
	b.Heal()
	wantBroken(t, b.call(t, 1, 0))
	caller, callee := b.call(t, 0, 1), b.answer(t, 1)
	wantPasses(t, caller, callee)
	wantPasses(t, callee, caller)
}

func TestAOneWayBlackHoleHoldsBytesUntilItHeals(t *testing.T) {
	b := newBench(t, 3, Links{RoundTrip: 20 * time.Millisecond})
	ab, ba := b.call(t, 0, 1), b.answer(t, 1)
	ac, ca := b.call(t, 0, 2), b.answer(t, 2)
	b.Cut(BlackHole, []int{0}, []int{1})
	ab.Write([]byte{1})
	wantSilence(t, ba)
	wantPasses(t, ba, ab)
	wantPasses(t, ac, ca)
	b.Heal()
	if err := hear(ba, patience); err != nil {
		t.Fatalf("the held byte did not arrive: %v", err)
	}
}

func TestABlackHoleHidesAHangUpAndDelaysACall(t *testing.T) {
	b := newBench(t, 2, Links{RoundTrip: 20 * time.Millisecond})
	old, answered := b.call(t, 0, 1), b.answer(t, 1)
	b.Isolate(BlackHole, 1)
	old.Close()
	fresh := b.call(t, 0, 1)
	wantSilence(t, answered)
	wantSilence(t, fresh)
	b.Heal()
	wantBroken(t, answered)
	wantPasses(t, fresh, b.answer(t, 1))
}

func TestAResetBreaksConnectionsAndRefusesCalls(t *testing.T) {
	b := newBench(t, 2, Links{})
	caller, callee := b.call(t, 0, 1), b.answer(t, 1)
	b.Partition(Reset, []int{0}, []int{1})
	wantBroken(t, caller)
	wantBroken(t, callee)
	wantBroken(t, b.call(t, 1, 0))
}

func (b *bench) spare(descriptors int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.descriptors = descriptorsEach*int64(len(b.ports)+spareMembers) + descriptors
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestACallBeyondTheDescriptorsWaitsUntilOneEnds(t *testing.T) {
	b := newBench(t, 2, Links{})
	b.spare(callDescriptors)
	caller, callee := b.call(t, 0, 1), b.answer(t, 1)
	second := b.call(t, 0, 1)
	eventually(t, "the second call is counted as delayed", func() bool { return b.Delayed() == 1 })
	wantSilence(t, second)
	caller.Close()
	wantBroken(t, callee)
	wantPasses(t, second, b.answer(t, 1))
}

func TestACallIntoABlackHoleHoldsOneDescriptor(t *testing.T) {
	b := newBench(t, 3, Links{})
	b.spare(callDescriptors + 1)
	b.Isolate(BlackHole, 2)
	lost := b.call(t, 0, 2)
	eventually(t, "it holds one", func() bool { return b.held.Load() == 1 })
	caller, callee := b.call(t, 0, 1), b.answer(t, 1)
	wantPasses(t, caller, callee)
	lost.Close()
	caller.Close()
	eventually(t, "all are given back", func() bool { return b.held.Load() == 0 })
}

func TestFlowsShareTheirMembersLines(t *testing.T) {
	links := Links{RoundTrip: 60 * time.Millisecond, BitsPerSecond: 8_000_000} // a byte a microsecond
	a, b, c, d := &port{}, &port{}, &port{}, &port{}
	for _, step := range []struct {
		what     string
		from, to *port
		sent     time.Duration
	}{
		{"on idle lines", a, b, 10 * time.Millisecond},
		{"behind the sender's other flow", a, c, 20 * time.Millisecond},
		{"behind the receiver's other flow", d, b, 20 * time.Millisecond},
		{"the other way", b, a, 10 * time.Millisecond},
	} {
		f := flow{from: step.from, to: step.to}
		if got, want := f.arrival(0, links, 10_000), step.sent+links.RoundTrip/2-tick; got != want {
			t.Errorf("10 kB %s is due after %s, want %s", step.what, got, want)
		}
	}
}

func TestLossStallsItsShareOfPackets(t *testing.T) {
	links, stalled := Links{RoundTrip: 60 * time.Millisecond, Loss: 0.1}, 0
	for range 10_000 {
		if (&flow{from: new(port), to: new(port)}).arrival(0, links, 100) > links.RoundTrip {
			stalled++
		}
	}
	if stalled < 800 || stalled > 1200 {
		t.Errorf("%d of 10,000 packets were stalled, want about 1,000", stalled)
	}
}

// BenchmarkSmallWrites echoes a byte on each of 2,000 connections at once. An
// operation is 4,000 writes through the shaper, and takes 60 ms if it keeps up.
func BenchmarkSmallWrites(b *testing.B) {
	const members, connections = 200, 2000
	network := newBench(b, members, Links{RoundTrip: 60 * time.Millisecond, BitsPerSecond: 100e6})
	var callers []net.Conn
	for i := range connections {
		callers = append(callers, network.call(b, i%members, (i+1)%members))
	}
	for i := range connections {
		callee := network.answer(b, (i+1)%members)
		go io.Copy(struct{ io.Writer }{callee}, struct{ io.Reader }{callee}) // the wrappers rule out splice
	}
	b.ResetTimer()
	var echoes sync.WaitGroup
	for _, caller := range callers {
		echoes.Go(func() {
			for range b.N {
				caller.Write([]byte{1})
				hear(caller, patience)
			}
		})
	}
	echoes.Wait()
}
