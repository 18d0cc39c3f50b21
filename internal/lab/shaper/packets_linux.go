package shaper

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// This file carries Links.Packets. The members' kernel sends their packets into a tunnel device, and
// gets each back late or never, so TCP's own retransmission and congestion control are in play.
//
// A member at 127.a.b.c is called at 10.a.b.c, which is routed into the tunnel. Swapping the first bytes
// of a packet's two addresses sends it on to the callee, and leaves its checksums right.

const (
	tunnelName = "depot-lab"
	// loopbackNet and tunnelNet are the first bytes of a member's address, and of the one at which it is called.
	loopbackNet, tunnelNet = 127, 10
	// sourceAt and destinationAt are the offsets of the addresses in an IPv4 header.
	sourceAt, destinationAt = 12, 16
	// queueMax is a router's buffer. A packet that would wait for longer is dropped.
	queueMax = 100 * time.Millisecond
	// pathPacketsMax bounds the packets on their way from one member to another: 490 ms of 100 Mbit/s.
	pathPacketsMax = 4096
)

// ThroughTunnel returns where to call a member that listens on loopback, in a network of packets.
func ThroughTunnel(actual netip.AddrPort) netip.AddrPort {
	ip := actual.Addr().As4()
	ip[0] = tunnelNet
	return netip.AddrPortFrom(netip.AddrFrom4(ip), actual.Port())
}

// openTunnel makes the device. Its route would capture all of 10/8, so it refuses a namespace that has a network.
func openTunnel() (*os.File, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }) {
		return nil, errors.New("real packets need a network namespace of their own\ntry: run this as root, under unshare --net")
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := configureTunnel(fd); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("set up the tunnel: %w", err)
	}
	return os.NewFile(uintptr(fd), tunnelName), nil
}

func configureTunnel(fd int) error {
	const devicePackets = 20_000 // that wait while the lab is off its core
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	set := func(fd int, device string, request uint, fill func(*unix.Ifreq)) error {
		r, _ := unix.NewIfreq(device) // fails only for a long name
		fill(r)
		return unix.IoctlIfreq(fd, request, r)
	}
	up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
	return errors.Join(
		set(fd, tunnelName, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }),
		set(socket, tunnelName, unix.SIOCSIFADDR, func(r *unix.Ifreq) { _ = r.SetInet4Addr([]byte{tunnelNet, 0, 0, 1}) }),
		set(socket, tunnelName, unix.SIOCSIFNETMASK, func(r *unix.Ifreq) { _ = r.SetInet4Addr([]byte{255, 0, 0, 0}) }),
		set(socket, tunnelName, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(devicePackets) }),
		set(socket, tunnelName, unix.SIOCSIFFLAGS, up),
		set(socket, "lo", unix.SIOCSIFFLAGS, up),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+tunnelName+"/route_localnet", []byte("1"), 0))
}

// A packet is on its way to a member.
type packet struct {
	bytes []byte
	due   time.Time
}

// route reads the tunnel until it is closed, and puts each packet on its path.
func (n *Network) route(tunnel *os.File) {
	began, paths := time.Now(), map[[2]*port]chan *packet{}
	for buf := make([]byte, 1<<16); ; {
		size, err := tunnel.Read(buf)
		if err != nil {
			return
		} else if buf[0]>>4 != 4 {
			continue
		}
		buf[destinationAt] = loopbackNet
		from, to := n.portAt(netip.AddrFrom4([4]byte(buf[sourceAt:]))), n.portAt(netip.AddrFrom4([4]byte(buf[destinationAt:])))
		buf[sourceAt] = tunnelNet
		now := time.Since(began)
		if !n.passes(buf[:size], from, to, now) {
			continue
		}
		path := paths[[2]*port{from, to}]
		if path == nil {
			path = make(chan *packet, pathPacketsMax)
			paths[[2]*port{from, to}] = path
			n.owned.Go(func() { n.carry(path, tunnel) })
		}
		sent := from.book(to, now, size, n.links)
		select {
		case path <- &packet{slices.Clone(buf[:size]), began.Add(sent + n.links.RoundTrip/2)}:
			from.up.bytes.Add(int64(size))
			to.down.bytes.Add(int64(size))
		default:
		}
	}
}

// passes reports whether a packet gets through. Any state but Open drops it, since no router resets a connection.
func (n *Network) passes(packet []byte, from, to *port, now time.Duration) bool {
	const flagsAt, syn, ack = 13, 0x02, 0x10 // in a TCP header
	segment := packet[4*(packet[0]&0x0f):]
	calls := len(segment) > flagsAt && segment[flagsAt]&(syn|ack) == syn
	queue := time.Duration(max(from.up.free.Load(), to.down.free.Load())) - now
	if min(from.index, to.index) < 0 || n.state(from, to) != Open || calls && State(to.barred.Load()) != Open {
		return false
	}
	return queue <= queueMax && rand.Float64() >= n.links.Loss
}

// carry hands one path's packets back to the kernel, in order.
func (n *Network) carry(path <-chan *packet, tunnel *os.File) {
	for {
		select {
		case p := <-path:
			time.Sleep(time.Until(p.due))
			_, _ = tunnel.Write(p.bytes) // or else it is lost, as any may be
		case <-n.ctx.Done():
			return
		}
	}
}
