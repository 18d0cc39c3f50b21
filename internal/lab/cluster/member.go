package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/shaper"
)

const (
	probeInterval = 25 * time.Millisecond
	logTailBytes  = 4 << 10
)

// probes keeps no connections, since a thousand idle ones would use up descriptors.
var probes = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Member is one member of a cluster, through all of its runs. Only one
// goroutine at a time may start it or change its disk.
type Member struct {
	Index      int
	Name       string
	Dir        string         // holds identity/, data/ and serve.log
	URL        string         // of the client API
	Address    netip.AddrPort // where peers call it
	PeerListen netip.AddrPort // where it really listens for them
	Pprof      netip.AddrPort // free for its --pprof flag

	// These take effect at the next start.
	Flags []string // for `depot serve`
	Env   []string
	Cores []int // none means any

	binary  string
	command []string
	listen  netip.AddrPort
	run     atomic.Pointer[process.Process]
}

// NewMember returns the member whose folder is dir, for a caller that has founded the cluster itself.
func NewMember(binary, dir string, api, peerListen netip.AddrPort) *Member {
	return &Member{
		Name: filepath.Base(dir), Dir: dir, URL: "http://" + api.String(), PeerListen: peerListen,
		binary: binary, command: []string{"serve"}, listen: api,
	}
}

func newMember(config Config, b *Block, index int) (*Member, error) {
	if index >= blockSize-1 {
		return nil, fmt.Errorf("one machine has addresses for %d members at most", blockSize-1)
	}
	name := fmt.Sprintf("d%03d", index)
	if index < len(config.Names) {
		name = config.Names[index]
	}
	at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(b.IP(index+1), port) }
	m := NewMember(config.Binary, filepath.Join(config.Dir, name), at(apiPort), at(declaredPort))
	m.Index, m.Address, m.Pprof = index, at(declaredPort), at(pprofPort)
	m.Flags, m.Env = slices.Clone(config.Flags), slices.Clone(config.Env)
	if config.Links != nil && config.Links.Packets {
		m.Address = shaper.ThroughTunnel(m.PeerListen)
	} else if config.Links != nil {
		m.PeerListen = at(behindPort)
	}
	return m, nil
}

// Install changes the program that the member runs, from its next start.
func (m *Member) Install(program string) { m.binary = program }

// StandIn makes the member write as that many origins from its next start. The program must come from BuildStandIn.
func (m *Member) StandIn(program string, origins int) {
	m.binary, m.Env = program, append(m.Env, fmt.Sprint("STAND_IN_ORIGINS=", origins))
}

// Start runs the member, and waits until its API answers. It may still be syncing.
func (m *Member) Start(ctx context.Context) error {
	if m.Running() {
		return fmt.Errorf("%s is already running", m.Name)
	}
	if err := m.Launch(); err != nil {
		return err
	}
	return m.await(ctx, "/healthz")
}

// Launch runs the member, with its Flags and any more, and does not wait for it.
func (m *Member) Launch(more ...string) error {
	log, err := os.OpenFile(m.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	defer log.Close()
	args := append(slices.Clip(m.command), "--dir", m.Dir, "--listen", m.listen.String())
	if m.PeerListen.IsValid() { // an edge has no peers
		args = append(args, "--peer-listen", m.PeerListen.String())
	}
	cmd := exec.Command(m.binary, lastOfEach(slices.Concat(args, m.Flags, more))...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), m.Env...), log, log
	run, err := process.Start(cmd, m.Cores)
	if err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	m.run.Store(run)
	return nil
}

// WaitReady waits until the member answers about keys.
func (m *Member) WaitReady(ctx context.Context) error { return m.await(ctx, "/readyz") }

func (m *Member) await(ctx context.Context, path string) error {
	for m.Running() {
		if resp, err := probes.Get(m.URL + path); err == nil {
			resp.Body.Close()
			if resp.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-time.After(probeInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for %s of %s: %w; its log ends:\n%s", path, m.Name, ctx.Err(), m.LogTail())
		}
	}
	return m.notRunning()
}

func (m *Member) notRunning() error {
	return fmt.Errorf("%s %s; its log ends:\n%s", m.Name, m.Fate(), m.LogTail())
}

// Fate says what has become of the member's last process. Its log cannot, since a signal leaves nothing there.
func (m *Member) Fate() string {
	run := m.run.Load()
	switch {
	case run == nil:
		return "was never started"
	case run.Running():
		return fmt.Sprintf("is running, as process %d", run.PID())
	case run.Wait() == nil:
		return fmt.Sprintf("is not running: process %d stopped cleanly, as it does only for SIGTERM or SIGINT", run.PID())
	}
	return fmt.Sprintf("is not running: process %d ended with %v", run.PID(), run.Wait())
}

// Running reports whether the member has a process, paused or not.
func (m *Member) Running() bool {
	run := m.run.Load()
	return run != nil && run.Running()
}

// PID returns the id of the member's process, or 0 if it has none.
func (m *Member) PID() int {
	if !m.Running() {
		return 0
	}
	return m.run.Load().PID()
}

// Kill sends SIGKILL, and waits until the process is gone.
func (m *Member) Kill() {
	_ = m.end(syscall.SIGKILL) // the error says only that it was killed
}

// Stop sends SIGTERM, waits, and returns an error unless the exit was clean.
func (m *Member) Stop() error { return m.end(syscall.SIGTERM) }

func (m *Member) end(s syscall.Signal) error {
	if !m.Running() {
		return nil
	}
	m.signal(s)
	m.Resume()
	if err := m.run.Load().Wait(); err != nil {
		return fmt.Errorf("stop %s: %w; its log ends:\n%s", m.Name, err, m.LogTail())
	}
	return nil
}

// Restart kills the member, and starts it again.
func (m *Member) Restart(ctx context.Context) error {
	m.Kill()
	return m.Start(ctx)
}

// Pause freezes the member. Its sockets stay open.
func (m *Member) Pause() { m.signal(syscall.SIGSTOP) }

// Resume wakes a paused member.
func (m *Member) Resume() { m.signal(syscall.SIGCONT) }

func (m *Member) signal(s syscall.Signal) {
	if run := m.run.Load(); run != nil {
		run.Signal(s)
	}
}

// LogTail returns the end of what the member has printed, over all its runs.
func (m *Member) LogTail() string {
	log, err := os.ReadFile(m.logPath())
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailBytes):])
}

func (m *Member) logPath() string { return filepath.Join(m.Dir, "serve.log") }
