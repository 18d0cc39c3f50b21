package rig

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/recorder/record"
)

const (
	// Round is the members' gossip interval.
	Round    = 100 * time.Millisecond
	diskSize = "256M"
	patience = 20 * time.Second // for one answer; longer than any pause

	// Each member has these ports on an IP of its own. They lie below those of outgoing calls.
	declaredPort = ":17401"
	behindPort   = ":17402" // where it really listens, behind the network's proxy
	firstAPIPort = 18000
)

// A Process is one run of `depot serve`. Each has a port of its own, so that a call
// can reach only the disk that its caller meant.
type Process struct {
	Member *Member
	Life   int
	url    string
	child  *process.Process
	ended  chan bool
	Meant  atomic.Bool // its end was asked for
}

// PID is its process id.
func (p *Process) PID() int { return p.child.PID() }

// A Member is one depot, or an edge. Only the fault that holds it changes it.
type Member struct {
	Name, ip   string
	Mount      string // its file system, with its folder inside
	Life       atomic.Int64
	Process    atomic.Pointer[Process]
	Held       atomic.Bool // by a fault
	Leaving    atomic.Bool
	Gone       atomic.Bool
	Idle       atomic.Bool // its clients are told to stay away
	Uncallable bool        // it can only call out
	Joined     bool
	Program    string // that it runs from its next start, if that is not the cluster's Binary

	Prefixes []string // that it holds, if it is an edge
	token    string   // for an edge's API
	parents  []*Member
	uplinks  map[*Member]string // the URL by which an edge reaches each member
}

// Dir is its folder.
func (m *Member) Dir() string { return filepath.Join(m.Mount, m.Name) }

// Address is where its peers call it.
func (m *Member) Address() string { return m.ip + declaredPort }

// Data is the folder of its replica.
func (m *Member) Data() string { return filepath.Join(m.Dir(), "data") }

func (c *Cluster) logFile(m *Member) string { return filepath.Join(c.Out, m.Name+".log") }

// Start starts a member, unless it is running. If it ends by itself, that is a broken promise.
func (c *Cluster) Start(m *Member) {
	if m.Process.Load() != nil {
		return
	}
	listen := fmt.Sprintf("%s:%d", m.ip, firstAPIPort+c.ports.Add(1))
	p := &Process{Member: m, Life: int(m.Life.Load()), url: "http://" + listen, ended: make(chan bool)}
	args := append([]string{"serve", "--peer-listen", m.ip + behindPort}, c.Flags...)
	if m.IsEdge() {
		args = m.edgeCommand()
	}
	cmd := exec.Command(cmp.Or(m.Program, c.Binary), append(args, "--dir", m.Dir(), "--listen", listen)...)
	if c.OneCore {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	}
	log, err := os.OpenFile(c.logFile(m), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	Must(err)
	defer log.Close()
	fmt.Fprintf(log, "--- started at %s of the record, life %d\n", record.Seconds(c.Record.Now()), p.Life)
	cmd.Stderr, cmd.Stdout = log, log
	p.child, err = process.Start(cmd, nil)
	Must(err)
	m.Process.Store(p)
	go func() {
		err := p.child.Wait()
		if !p.Meant.Load() {
			c.Problem("B16", "", "died", m, fmt.Sprintf("the process ended by itself (%v): %s", err, c.lastWords(m)))
		}
		m.Process.CompareAndSwap(p, nil)
		close(p.ended)
	}()
}

func (c *Cluster) lastWords(m *Member) string {
	log, _ := os.ReadFile(c.logFile(m))
	log = log[bytes.LastIndex(log, []byte("--- started")):]
	for _, sign := range []string{"panic:", "fatal error:"} {
		if at := bytes.Index(log, []byte(sign)); at >= 0 {
			return string(log[at:min(len(log), at+600)])
		}
	}
	return string(bytes.TrimSpace(log[max(0, len(log)-300):]))
}

// Signal signals a member, if it is running.
func (c *Cluster) Signal(m *Member, s syscall.Signal) {
	if p := m.Process.Load(); p != nil {
		p.child.Signal(s)
	}
}

// Freeze stops a member with SIGSTOP, and waits until each of its threads has stopped.
// On a busy machine they can otherwise go on answering for a while.
func (c *Cluster) Freeze(m *Member) {
	if p := m.Process.Load(); p != nil {
		p.child.Signal(syscall.SIGSTOP)
		for end := time.Now().Add(patience); !p.frozen() && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
	}
}

func (p *Process) frozen() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.PID()))
	return !slices.ContainsFunc(threads, func(file string) bool {
		status, _ := os.ReadFile(file)
		return running.Match(status)
	})
}

var running = regexp.MustCompile(`(?m)^State:\s+[RSD]`)

// Kill ends a member with SIGKILL.
func (c *Cluster) Kill(m *Member) {
	if p := m.Process.Load(); p != nil {
		p.Meant.Store(true)
		p.child.Signal(syscall.SIGKILL)
		<-p.ended
	}
}

// Stop ends a member as a service manager does.
func (c *Cluster) Stop(m *Member) {
	p := m.Process.Load()
	if p == nil {
		return
	}
	p.Meant.Store(true)
	p.child.Signal(syscall.SIGTERM)
	select {
	case <-p.ended:
	case <-time.After(40 * time.Second):
		p.child.Signal(syscall.SIGQUIT) // leaves its stacks in the log
		c.Problem("B16", "", "hung", m, "the process had not ended 40 s after SIGTERM")
		time.Sleep(time.Second)
		c.Kill(m)
	}
}
