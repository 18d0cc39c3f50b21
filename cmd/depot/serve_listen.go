package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// checkListenAddress refuses an address that could never be bound, whatever the network does.
func checkListenAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if ip, notIP := netip.ParseAddr(host); err == nil && notIP != nil && host != "" {
		err = identity.CheckAddress(net.JoinHostPort(host, "1"))
	} else if ip.IsMulticast() {
		err = errors.ErrUnsupported
	}
	if err != nil || port == "" {
		return fmt.Errorf("%q is not HOST:PORT, such as 127.0.0.1:7400, or :PORT for every address", address)
	}
	return nil
}

// listenWhenUp binds an address, and waits for as long as the machine lacks it or cannot look it up.
// The member goes on exchanging edits meanwhile.
func listenWhenUp(ctx context.Context, address string, dir target.MemberDir, log *slog.Logger) (net.Listener, error) {
	for tries := 0; ; tries++ {
		listener, err := listenAsBefore(ctx, address, dir)
		if err == nil && onLoopback(listener) && isMachineName(address) {
			log.Warn("the name in --listen means loopback on this machine, so no other can connect; give :PORT or an IP",
				"listen", address, "address", listener.Addr())
		}
		if _, lookup := errors.AsType[*net.DNSError](err); !lookup && !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return listener, err
		} else if tries == 0 {
			log.Warn("the address in --listen is not up, and clients will be served once it is; :PORT never waits", "error", err)
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// lookupWait is how long a start waits for the name server, if it remembers what the name last meant.
const lookupWait = 2 * time.Second

// listenAsBefore binds an address. If that has a name which cannot be looked up, it binds what the name last meant,
// since the name server may be beyond a link that is down. A file in the member's folder remembers that.
func listenAsBefore(ctx context.Context, address string, dir target.MemberDir) (net.Listener, error) {
	if !isMachineName(address) {
		return new(net.ListenConfig).Listen(ctx, "tcp", address)
	}
	file := filepath.Join(string(dir), "last-listen-address")
	text, _ := os.ReadFile(file) // there is none at first
	last, remembered := strings.CutPrefix(string(text), address+" ")
	if remembered {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, lookupWait)
		defer cancel()
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if _, lookup := errors.AsType[*net.DNSError](err); lookup && remembered {
		return net.Listen("tcp", last)
	}
	if err == nil && last != listener.Addr().String() {
		_ = disk.WriteFile(vfs.Default, file, []byte(address+" "+listener.Addr().String())) // a full disk must still serve
	}
	return listener, err
}

func isMachineName(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	_, notIP := netip.ParseAddr(host)
	return notIP != nil && host != "" && !strings.EqualFold(host, "localhost")
}

// listenExit returns the exit code for an address that cannot be bound. Another program may give up a port,
// so that is worth a restart, unless one of this member's own other addresses has it.
func listenExit(err error, address string, own ...string) int {
	_, port, _ := net.SplitHostPort(address)
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case 0, syscall.EACCES, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT, syscall.EINVAL:
		return exit.Usage
	case syscall.EADDRINUSE:
		if slices.ContainsFunc(own, func(other string) bool { return strings.HasSuffix(other, ":"+port) }) {
			return exit.Usage
		}
	}
	return exit.Failed
}

func onLoopback(listener net.Listener) bool { return listener.Addr().(*net.TCPAddr).IP.IsLoopback() }
