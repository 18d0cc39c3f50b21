package field

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/cluster"
)

// edgeTokenFile is in an edge's folder, and holds a token that reads there.
const edgeTokenFile = "token"

// edgeNameOf names the edge of a member.
func edgeNameOf(place int) string { return fmt.Sprintf("e%03d", place) }

// issueEdges adds each edge's folder to the kit's cluster.
func (k Kit) issueEdges(ctx context.Context) error {
	for place := range k.Edges {
		name, dir := edgeNameOf(place), k.path(clusterFolder)
		if _, err := k.depot(ctx, "edge", "add", name, "--cluster", dir, "--prefix", bench.EdgePrefix(place)); err != nil {
			return err
		}
		token, err := k.depot(ctx, "token", "create", "--cluster", dir, "--edge", name, "--name", name+"-crew", "--rights", "read")
		if err != nil {
			return err
		} else if err := os.WriteFile(k.path(clusterFolder, name, edgeTokenFile), token, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// startEdge starts the member's edge, if it has one, and waits until it has filled itself.
func (s *site) startEdge(ctx context.Context) error {
	if s.edge == nil {
		return nil
	}
	token, err := os.ReadFile(filepath.Join(s.edge.Dir, edgeTokenFile))
	if err != nil {
		return err
	}
	s.edge.Token = strings.TrimSpace(string(token))
	if err := s.edge.Start(ctx); err != nil {
		return err
	}
	return s.edge.WaitReady(ctx)
}

// processes returns the member, and its edge if it has one.
func (s *site) processes() []*cluster.Member {
	if s.edge == nil {
		return []*cluster.Member{s.Member}
	}
	return []*cluster.Member{s.Member, s.edge.Member}
}
