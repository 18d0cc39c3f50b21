package versus

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/shaper"
)

// A site is where a system's two servers run.
type site struct {
	dir                       string
	writerCores, replicaCores []int
}

// A server is one of the two, in a system other than Depot Ledger.
type server struct {
	name, dir string
	address   netip.AddrPort // for clients
	cores     []int
}

// A pair is such servers. The replica calls the writer at link, which counts the bytes.
type pair struct {
	site
	writer, replica server
	link            netip.AddrPort
	network         *shaper.Network
	cleanups        []func()
}

const clientPort, peerPort, linkPort = 7400, 7401, 7402

// lay takes the addresses, and leads the link to a port of the writer.
func (p *pair) lay(port uint16) error {
	block, err := cluster.ReserveBlock()
	if err != nil {
		return err
	}
	p.atClose(block.Release)
	if p.network, err = shaper.New(shaper.Links{}); err != nil {
		return err
	}
	p.atClose(p.network.Close)
	p.writer = server{"writer", filepath.Join(p.dir, "writer"), netip.AddrPortFrom(block.IP(1), clientPort), p.writerCores}
	p.replica = server{"replica", filepath.Join(p.dir, "replica"), netip.AddrPortFrom(block.IP(2), clientPort), p.replicaCores}
	p.link = netip.AddrPortFrom(block.IP(1), linkPort)
	// The replica is never called, and its calls come from the kernel's choice of address.
	caller := netip.MustParseAddrPort("127.0.0.1:0")
	return errors.Join(
		p.network.Attach(p.link, netip.AddrPortFrom(block.IP(1), port)), p.network.Attach(netip.AddrPortFrom(block.IP(2), linkPort), caller),
		os.Mkdir(p.writer.dir, 0o700), os.Mkdir(p.replica.dir, 0o700))
}

// start runs a server until close, which sends it stop. It returns once connect succeeds, or with the log of a server that has ended.
func (p *pair) start(ctx context.Context, s server, command []string, stop os.Signal, connect func() error) (pid int, _ error) {
	log, err := os.Create(s.dir + ".log")
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, log, log
	running, err := process.Start(cmd, s.cores)
	if err != nil {
		return 0, err
	}
	ctx, ended := context.WithCancel(ctx)
	go func() { running.Wait(); ended() }()
	p.atClose(func() { running.Signal(stop); running.Wait() })
	if err := retry(ctx, connect); err != nil {
		said, _ := os.ReadFile(log.Name())
		return 0, fmt.Errorf("%w\n%s", err, said)
	}
	return running.PID(), nil
}

func (p *pair) wireBytes() int64 {
	sent, received := p.network.Bytes(0)
	return sent + received
}

func (p *pair) atClose(cleanup func()) { p.cleanups = append(p.cleanups, cleanup) }

func (p *pair) close() {
	for _, cleanup := range slices.Backward(p.cleanups) {
		cleanup()
	}
}
