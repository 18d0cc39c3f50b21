package cluster

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/shaper"
)

// firstLinePort is where the first edge's shaped line reaches each of its parents, on the parent's IP.
const firstLinePort = 18000

// An Edge is a process that is run as a member's is. Its Index counts the edges.
type Edge struct {
	*Member
	Token string // reads and writes at this edge
	// Line, if it is shaped, knows the edge as 0, and its parents from 1.
	Line *shaper.Network

	parents []string
}

// NewEdge returns the edge whose folder is dir, for a caller that has issued it itself, and will give it its Token.
func NewEdge(dir string, api netip.AddrPort, parent *Member) *Edge {
	e := &Edge{Member: NewMember(parent.binary, dir, api, netip.AddrPort{}), parents: []string{parent.URL}}
	e.Prefer(0, 1)
	return e
}

// AddEdge issues an edge, and does not start it. With no links, it calls its parents directly. It is safe for concurrent use.
func (c *Cluster) AddEdge(ctx context.Context, name string, prefixes []string, parents []*Member, links *shaper.Links) (*Edge, error) {
	c.mu.Lock()
	ip := c.block.IP(blockSize - 1 - len(c.edges)) // members count up from the other end
	e := &Edge{Member: NewMember(c.config.Binary, filepath.Join(c.config.Dir, name), netip.AddrPortFrom(ip, apiPort), netip.AddrPort{})}
	e.Index, c.edges = len(c.edges), append(c.edges, e)
	c.mu.Unlock()

	add := []string{"edge", "add", name, "--cluster", c.config.Dir}
	for _, prefix := range prefixes {
		add = append(add, "--prefix", prefix)
	}
	if _, err := c.Depot(ctx, add...); err != nil {
		return nil, err
	}
	token, err := c.Depot(ctx, "token", "create", "--cluster", c.config.Dir, "--edge", name, "--name", name+"-crew", "--rights", "read,write")
	if e.Token = strings.TrimSpace(string(token)); err == nil && links != nil {
		if e.Line, err = shaper.New(*links); err == nil { // nobody calls an edge, whose own calls come from the usual loopback address
			err = e.Line.Attach(netip.AddrPortFrom(ip, declaredPort), netip.MustParseAddrPort("127.0.0.1:0"))
		}
	}
	for _, m := range parents {
		address := m.listen
		if err == nil && links != nil {
			address = netip.AddrPortFrom(address.Addr(), uint16(firstLinePort+e.Index))
			err = e.Line.Attach(address, m.listen)
		}
		e.parents = append(e.parents, "http://"+address.String())
	}
	e.Prefer(0, len(parents))
	return e, err
}

// MoveTo moves the folder of an edge that is not running into another, which may be on another disk.
func (e *Edge) MoveTo(ctx context.Context, dir string) error {
	if out, err := exec.CommandContext(ctx, "mv", "--", e.Dir, dir).CombinedOutput(); err != nil {
		return fmt.Errorf("move %s: %w: %s", e.Name, err, out)
	}
	return os.Symlink(filepath.Join(dir, e.Name), e.Dir)
}

// Prefer limits the edge to its parents from first until just before end, from its next start.
func (e *Edge) Prefer(first, end int) {
	e.command = []string{"edge", "serve", "--parent", strings.Join(e.parents[first:end], ",")}
}

// Client returns a new client of the edge. The caller closes it.
func (e *Edge) Client() (*client.Client, error) {
	return client.New(e.URL, client.Options{Token: e.Token})
}

func (c *Cluster) closeEdges() {
	for _, e := range c.edges {
		if e.Kill(); e.Line != nil {
			e.Line.Close()
		}
	}
}
