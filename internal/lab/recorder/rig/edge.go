package rig

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// firstEdge numbers the first edge's IP, above those of all members.
const firstEdge = 1100

// EdgeStatus is how an edge says that it stands with its parent.
type EdgeStatus struct {
	Parent, Failure   string
	Linked, Comparing bool
	Outbox, Pending   int
	Waiting           []struct{ Home, Reason string }
}

// IsEdge reports whether it holds only some prefixes.
func (m *Member) IsEdge() bool { return m.Prefixes != nil }

// IssueEdge makes an edge's identity, and returns the folder that has it.
func (c *Cluster) IssueEdge(name string, prefixes []string) string {
	args := []string{"edge", "add", name, "--cluster", c.Admin()}
	for _, prefix := range prefixes {
		args = append(args, "--prefix", prefix)
	}
	MustCommand(c.Binary, args...)
	return filepath.Join(c.Admin(), name, "identity")
}

// AddEdge issues an edge, gives it a disk, and starts it.
func (c *Cluster) AddEdge(prefixes []string, parents []*Member) {
	name := fmt.Sprintf("e%d", len(c.Edges)+1)
	e := &Member{
		Name: name, ip: c.block.IP(firstEdge + len(c.Edges)).String(), Mount: filepath.Join(c.Work, "disks", name),
		Prefixes: prefixes, uplinks: map[*Member]string{},
	}
	c.IssueEdge(name, prefixes)
	e.token, _ = c.NewToken("reader", "read", "--edge", name)
	c.makeDisk(e)
	c.NewLife(e, "found", 0)
	c.SetParents(e, parents)
	c.Edges = append(c.Edges, e)
	c.Start(e)
}

// Uplink names a member's end of its link with an edge, for cuts. A cut of the member itself
// leaves that link alone, so an edge goes on with a parent that is cut off from its peers.
func Uplink(edge *Member, parent string) string { return edge.Name + "/" + parent }

// SetParents chooses an edge's parents from its next start.
func (c *Cluster) SetParents(e *Member, parents []*Member) {
	e.parents = parents
	for _, m := range parents {
		if e.uplinks[m] != "" {
			continue
		}
		l, err := net.Listen("tcp4", e.ip+":0")
		Must(err)
		e.uplinks[m] = "http://" + l.Addr().String()
		go accept(l, func(in net.Conn) {
			defer in.Close()
			if p := m.Process.Load(); p != nil {
				c.NoteParent(e, m.Name)
				c.Net.carry(in, e.Name, Uplink(e, m.Name), strings.TrimPrefix(p.url, "http://"), c.Delay)
			}
		})
	}
}

// NoteParent records that a member may be an edge's parent from now on.
func (c *Cluster) NoteParent(e *Member, parent string) {
	c.Record.Add(&record.Entry{Kind: record.KindParent, Member: e.Name, Text: parent})
}

// IsOrphan reports whether all of an edge's parents have been removed.
func (m *Member) IsOrphan() bool {
	return !slices.ContainsFunc(m.parents, func(parent *Member) bool { return !parent.Gone.Load() })
}

func (m *Member) edgeCommand() []string {
	args := []string{"edge", "serve"}
	for _, parent := range m.parents {
		args = append(args, "--parent", m.uplinks[parent])
	}
	return args
}
