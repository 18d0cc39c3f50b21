package transport

import (
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
)

func TestWhereAMemberListensFollowsFromItsDeclaredAddress(t *testing.T) {
	for declared, want := range map[string][]string{
		"york.example:7401":  {":7401"},
		"192.0.2.1:7401":     {"192.0.2.1:7401", ":7401"},
		"[2001:db8::1]:7401": {"[2001:db8::1]:7401", ":7401"},
		"127.0.0.2:7401":     {"127.0.0.2:7401"},
		"localhost:7401":     {"localhost:7401"},
	} {
		if got := bindAddresses(declared); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", declared, got, want)
		}
	}
}

func TestAPortThatIsTakenIsReportedAndThenBoundOnceItIsFree(t *testing.T) {
	other, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	tcp := &TCP{Declared: other.Addr().String()}
	ln, _ := tcp.Listen()
	if _, err := tcp.Listening(); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("while the port is taken it reports %v", err)
	}
	other.Close()
	ln.(*listener).bind() // as Accept does every second
	if address, err := tcp.Listening(); address != tcp.Declared {
		t.Errorf("once the port is free it reports %q and %v", address, err)
	}
	ln.Close()
	if _, err := ln.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, Accept returns %v", err)
	}
}
