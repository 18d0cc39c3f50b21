// Package cluster runs a cluster of real depot processes on one machine, and
// does to its members what the world would.
//
// Each cluster takes a block of loopback addresses of its own, one for each
// member, so that any number can run at once. No member outlives the program
// that started it.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/shaper"
)

// Config describes a cluster to found.
type Config struct {
	Binary  string // the depot program; see Build
	Dir     string // where `depot cluster init` writes; the caller removes it
	Members int
	Names   []string      // for the first members; the rest are d000, d001 and so on
	Links   *shaper.Links // nil joins the members directly, with no Network
	Flags   []string      // added to each `depot serve`
	Env     []string      // added to each member's environment
}

// Cluster is a founded cluster, whose members may or may not be running.
type Cluster struct {
	Token   string          // has every right at every member
	Network *shaper.Network // knows members by their Index

	config Config
	block  *Block

	mu      sync.Mutex
	members []*Member
	edges   []*Edge
}

// Found makes the members' folders and links, and starts no member.
func Found(ctx context.Context, config Config) (*Cluster, error) {
	if config.Members < 1 {
		return nil, errors.New("a cluster needs at least one member")
	}
	c := &Cluster{config: config}
	if err := c.found(ctx); err != nil {
		c.Close()
		return nil, fmt.Errorf("found a cluster of %d: %w", config.Members, err)
	}
	return c, nil
}

func (c *Cluster) found(ctx context.Context) (err error) {
	if c.config.Links != nil {
		if c.Network, err = shaper.New(*c.config.Links); err != nil {
			return err
		}
	}
	if c.block, err = ReserveBlock(); err != nil { // after the network, which may have brought loopback up
		return err
	}
	var list strings.Builder
	for range c.config.Members {
		m, err := c.declare()
		if err != nil {
			return err
		}
		fmt.Fprintln(&list, m.Name, m.Address)
	}
	file, err := os.CreateTemp("", "depot-members-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(list.String())
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if _, err := c.Depot(ctx, "cluster", "init", c.config.Dir, "--members", file.Name()); err != nil {
		return err
	}
	token, err := os.ReadFile(filepath.Join(c.AdminDir(), "token"))
	c.Token = strings.TrimSpace(string(token))
	return err
}

// declare gives the next member its name, addresses and link.
func (c *Cluster) declare() (*Member, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m, err := newMember(c.config, c.block, len(c.members))
	if err == nil && c.Network != nil {
		err = c.Network.Attach(m.Address, m.PeerListen)
	}
	if err != nil {
		return nil, err
	}
	c.members = append(c.members, m)
	return m, nil
}

// Members returns the members, in the order of their Index.
func (c *Cluster) Members() []*Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.members)
}

// AdminDir returns the folder of the cluster's authority.
func (c *Cluster) AdminDir() string { return filepath.Join(c.config.Dir, "admin") }

// Start starts every member that is not running, and waits until all are ready.
func (c *Cluster) Start(ctx context.Context) error { return StartAll(ctx, c.Members()) }

// StartAll starts those of members that are not running, and waits until all are ready.
// They start together: one that waited long for its neighbours would link to others.
func StartAll(ctx context.Context, members []*Member) error {
	var starts errgroup.Group
	for _, m := range members {
		if !m.Running() {
			starts.Go(func() error { return m.Launch() })
		}
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	for _, m := range members {
		if err := m.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Add declares a new member through a running one, and does not start it.
func (c *Cluster) Add(ctx context.Context, through *Member) (*Member, error) {
	m, err := c.declare()
	if err != nil {
		return nil, err
	}
	_, err = c.Depot(ctx, "member", "add", m.Name, m.Address.String(), "--cluster", c.config.Dir, "--url", through.URL)
	return m, err
}

// Depot runs a depot command with the cluster's token, and returns its output.
func (c *Cluster) Depot(ctx context.Context, args ...string) ([]byte, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, c.config.Binary, args...)
	cmd.Env = append(os.Environ(), "DEPOT_TOKEN="+c.Token)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return out, fmt.Errorf("depot %s: %w: %s", strings.Join(args, " "), err, strings.TrimSpace(stderr.String()))
	}
	return out, nil
}

// Close kills every member, and frees the addresses. The folders stay.
func (c *Cluster) Close() {
	c.closeEdges()
	KillAll(c.Members())
	if c.Network != nil {
		c.Network.Close()
	}
	if c.block != nil {
		c.block.Release()
	}
}

// KillAll kills members at the same moment, and waits until they are gone.
func KillAll(members []*Member) {
	var kills sync.WaitGroup
	for _, m := range members {
		kills.Go(m.Kill)
	}
	kills.Wait()
}
