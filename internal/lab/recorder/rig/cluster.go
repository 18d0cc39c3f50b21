// Package rig is the recorder's members: their processes, disks and links, and calls to their API.
package rig

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/recorder/record"
)

// Config describes a cluster.
type Config struct {
	Binary     string
	Work, Out  string // folders for the disks, and for the logs
	Founders   int
	Uncallable int           // how many of the founders are behind NAT
	Disk       string        // "dir", "tmpfs" or "ext4"
	Flags      []string      // for depot serve
	Delay      time.Duration // of every link, each way
	OneCore    bool          // each process runs on one processor at a time, as a depot does
	Progress   io.Writer
}

// A Cluster is the members of one run.
type Cluster struct {
	Config
	Record *record.Recorder
	Net    *Network
	Edges  []*Member // all are added before the load begins
	token  string
	http   *http.Client
	block  *cluster.Block

	mu      sync.Mutex
	members []*Member
	lives   atomic.Int64
	ports   atomic.Int64
}

// Admin is the folder of the cluster's authority.
func (c *Cluster) Admin() string { return filepath.Join(c.Work, "cluster") }

// CLI runs a command of the program against a member.
func (c *Cluster) CLI(p *Process, args ...string) (string, error) {
	return Command(c.Binary, append(args, "--cluster", c.Admin(), "--url", p.url, "--retry-for", "0")...)
}

// NewToken issues a named token with some rights, and returns it with its ID.
func (c *Cluster) NewToken(name, rights string, flags ...string) (token, id string) {
	var made struct{ Token, ID string }
	out := MustCommand(c.Binary, append([]string{"token", "create", "--name", name, "--rights", rights, "--json", "--cluster", c.Admin()}, flags...)...)
	Must(json.NewDecoder(strings.NewReader(out)).Decode(&made))
	return made.Token, made.ID
}

// Members gives the members that have not gone.
func (c *Cluster) Members() []*Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.members), func(m *Member) bool { return m.Gone.Load() })
}

// Staying gives the members that are not being removed.
func (c *Cluster) Staying() []*Member {
	return slices.DeleteFunc(c.Members(), func(m *Member) bool { return m.Leaving.Load() })
}

// Say reports progress.
func (c *Cluster) Say(format string, args ...any) {
	fmt.Fprintf(c.Progress, "%9s  %s\n", record.Seconds(c.Record.Now()), fmt.Sprintf(format, args...))
}

// NewMember makes member number i, which has no disk yet.
func (c *Cluster) NewMember(i int) *Member {
	m := &Member{Name: fmt.Sprintf("m%d", i), ip: c.block.IP(i).String()}
	m.Mount = filepath.Join(c.Work, "disks", m.Name)
	return m
}

// Found makes a cluster and starts its founders. Its record begins with the header.
func Found(config Config, header *record.Entry) *Cluster {
	block, err := cluster.ReserveBlock()
	Must(err)
	c := &Cluster{
		Config: config, Record: record.NewRecorder(), Net: newNetwork(), block: block,
		http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32, IdleConnTimeout: 30 * time.Second}},
	}
	c.Record.Add(header)
	if c.Disk != "dir" {
		MustCommand("mount", "-t", "tmpfs", "-o", "size=4G", "none", c.Work)
	}
	if c.Disk == "ext4" {
		provePowerCuts(c.Work)
	}
	c.found()
	return c
}

func (c *Cluster) found() {
	var list strings.Builder
	var founders []*Member
	for i := 1; i <= c.Founders; i++ {
		m := c.NewMember(i)
		m.Uncallable = i > c.Founders-c.Uncallable
		founders = append(founders, m)
		fmt.Fprintf(&list, "%s %s\n", m.Name, m.Address())
	}
	file := filepath.Join(c.Work, "members.txt")
	Must(os.WriteFile(file, []byte(list.String()), 0o600))
	MustCommand(c.Binary, "cluster", "init", c.Admin(), "--members", file)
	token, err := os.ReadFile(filepath.Join(c.Admin(), "admin", "token"))
	Must(err)
	c.token = strings.TrimSpace(string(token))
	for _, m := range founders {
		c.Install(m, "found")
	}
	for _, m := range founders {
		c.Start(m)
	}
}

// Install gives a member a disk with the folder that was issued for it.
func (c *Cluster) Install(m *Member, why string) {
	c.makeDisk(m)
	Must(c.Net.serve(m, c.Delay))
	c.NewLife(m, why, 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = append(c.members, m)
}

func (c *Cluster) makeDisk(m *Member) {
	Must(os.MkdirAll(m.Mount, 0o700))
	switch c.Disk {
	case "tmpfs":
		MustCommand("mount", "-t", "tmpfs", "-o", "size="+diskSize, "none", m.Mount)
	case "ext4":
		makeExt4(m.Mount)
	}
	MustCommand("cp", "-a", filepath.Join(c.Admin(), m.Name), m.Mount)
	MustCommand("sync", "-f", m.Mount)
}

// NewLife records that a member has another disk, which may be made from a backup's entry.
func (c *Cluster) NewLife(m *Member, why string, from int) {
	m.Life.Store(c.lives.Add(1))
	c.Record.Add(&record.Entry{Kind: record.KindLife, Member: m.Name, Life: int(m.Life.Load()), What: why, From: from, Prefixes: m.Prefixes})
}

// Problem records a broken promise that needs no judging.
func (c *Cluster) Problem(promise, excuse, what string, m *Member, text string, calls ...int) {
	e := &record.Entry{Kind: record.KindProblem, Promise: promise, Excuse: excuse, What: what, Text: text, Calls: calls}
	if m != nil {
		e.Member, e.Life = m.Name, int(m.Life.Load())
	}
	c.Record.Add(e)
}
