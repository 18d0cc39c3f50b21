package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/vfs"
)

// foundingWorkers overlaps the syncs of founding many replicas.
const foundingWorkers = 32

type clusterCmd struct {
	Init    clusterInitCmd    `cmd:"" help:"Found a cluster: its authority, and a folder for each member."`
	Upgrade clusterUpgradeCmd `cmd:"" help:"Raise the cluster's level, once every member has this release."`
	Rotate  clusterRotateCmd  `cmd:"" help:"Replace the authority, the token key and every member's key."`
}

type clusterInitCmd struct {
	Dir     string `arg:"" predictor:"dir" help:"Where to put it."`
	Members string `required:"" placeholder:"FILE" predictor:"file" help:"One \"name host:port\" a line: where peers reach each member. With -, standard input."`
}

func (*clusterInitCmd) Help() string {
	return display.Help("Needs no network. Copy each DIR/NAME to its machine before its first start. Keep DIR/admin safe, "+
		"and off those machines: it issues members and tokens.",
		`printf 'york 10.0.0.1:7401\nleeds 10.0.0.2:7401\n' > members.txt`,
		"depot cluster init ./hollin --members members.txt")
}

func (c *clusterInitCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	in, _, err := t.Open(ctx, c.Members)
	if err != nil {
		return err
	}
	defer in.Close()
	members, err := readMembers(in)
	if err != nil {
		return exit.Fail(exit.Usage, `one "name host:port" a line`, "%s: %w", c.Members, err)
	}
	if err := c.found(members); err != nil {
		return err
	}
	t.Printf("founded a cluster of %s in %s. Start each on its machine, and talk to one:\n\n", display.Count(len(members), "member"), c.Dir)
	t.Printf("  depot serve --dir %s\n", display.ShellWord(filepath.Join(c.Dir, members[0].Name)))
	t.Printf("  export DEPOT_TOKEN=$(cat %s)\n  depot status\n", display.ShellWord(filepath.Join(c.Dir, identity.AdminDir, identity.TokenFile)))
	return nil
}

func (c *clusterInitCmd) found(members []roster.Member) error {
	folders := []string{filepath.Join(c.Dir, identity.AdminDir)}
	for _, m := range members {
		folders = append(folders, filepath.Join(c.Dir, m.Name))
	}
	for _, folder := range folders {
		if entries, _ := os.ReadDir(folder); len(entries) > 0 {
			return exit.Fail(exit.Failed, "another folder, or depot member add to grow the cluster that is there", "%s already exists", folder)
		}
	}
	if err := identity.Found(c.Dir, members); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(foundingWorkers)
	found := datadir.FoundLocal
	if len(members) > 1 && slices.ContainsFunc(members, mayBeElsewhere) {
		found = datadir.Found
	}
	for _, folder := range folders[1:] {
		group.Go(func() error { return found(vfs.Default, target.MemberDir(folder).Data()) })
	}
	return group.Wait()
}

// mayBeElsewhere reports whether a member's address could be another machine's.
func mayBeElsewhere(m roster.Member) bool {
	host, _, _ := net.SplitHostPort(m.Address) // which has been checked
	return !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback()
}
