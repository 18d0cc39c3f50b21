package main

import (
	"context"
	"errors"
	"path/filepath"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type clusterRotateCmd struct {
	// Finish shuts out the old keys; that gain was not measured. It is off since it would shut out members that still have only those. Give it
	// once all have their new identities. See journal/key-rotation.md.
	Finish bool `help:"Stop trusting the old keys. Do this once every member has its identity from the first step."`
	target.AuthorityDir
}

func (*clusterRotateCmd) Help() string {
	return display.Help("Needs no network, and stops no depot. It has two steps, and after each you copy DIR/NAME/identity to each "+
		"member's machine and restart that member, in any order and at any pace. After the first, members trust the old keys "+
		"and the new. After --finish they trust only the new.",
		"depot cluster rotate --cluster ./hollin",
		"depot cluster rotate --cluster ./hollin --finish")
}

func (c *clusterRotateCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	authority, lock, err := c.LoadToChange(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	identities := c.Member("NAME").Identity()
	if !c.Finish {
		if err := identity.BeginRotation(c.Cluster); err != nil {
			return err
		}
		outcome := "made new keys"
		if authority.Rotating() {
			outcome = "a rotation was already under way, so no keys were made. If admin/ may have been copied since it began, finish it and then rotate again"
		}
		t.Printf("%s. Next:\n\n"+
			"  1. Copy each %s to its machine, and restart that member.\n"+
			"  2. Give clients %s, and new tokens from depot token create.\n"+
			"  3. When every member has restarted, run: depot cluster rotate --finish\n",
			outcome, identities, filepath.Join(c.Cluster, identity.AdminDir, "ca.crt"))
		return nil
	}
	if err := identity.FinishRotation(c.Cluster); errors.Is(err, identity.ErrNotRotating) {
		return &exit.Failure{Err: err, Code: exit.Failed, Try: "depot cluster rotate, without --finish"}
	} else if err != nil {
		return err
	}
	t.Printf("dropped the old keys. Copy each %s to its machine again, and restart that member: it then refuses them.\n", identities)
	return nil
}
