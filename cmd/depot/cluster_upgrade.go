package main

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type clusterUpgradeCmd struct {
	Without []string `placeholder:"NAME" help:"Members not to wait for. One that is on 3.0 is cut off until it is upgraded."`
	target.Remote
}

func (*clusterUpgradeCmd) Help() string {
	return display.Help("Raises the member at --url to this release's level, and each other member follows at its next link. "+
		"Every member must have reported this release, though they need not be up together. After it, none can go back to 3.0.",
		"depot cluster upgrade",
		"depot cluster upgrade --without d204,d311")
}

func (c *clusterUpgradeCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	status, err := depot.Status(ctx)
	if err != nil {
		return err
	} else if status.Format.Newest == 0 {
		return exit.Fail(exit.Failed, "installing this release there first", "%s runs release %s", status.Name, status.Version)
	}
	level, err := depot.Upgrade(ctx, c.Without...)
	switch {
	case errors.Is(err, client.ErrConflict):
		return &exit.Failure{Err: err, Code: exit.Failed, Try: "upgrading those members, or naming them with --without"}
	case errors.Is(err, client.ErrNotFound):
		return &exit.Failure{Err: err, Code: exit.NotFound, Try: "depot member list"}
	case err != nil:
		return err
	case c.JSON:
		return t.JSON(map[string]any{"name": status.Name, "level": level})
	}
	t.Printf("%s is at level %d, and each other member follows at its next link\n", status.Name, level)
	return nil
}

// describeLevel says what a member's level is, and what the operator must do to raise it.
func describeLevel(f client.Format) string {
	switch {
	case f.InUse >= f.Newest:
		return fmt.Sprint(f.InUse)
	case len(f.Awaits) > 0:
		return fmt.Sprintf("%d; level %d awaits the upgrade of %s", f.InUse, f.Newest, display.Some(f.Awaits))
	}
	return fmt.Sprintf("%d; run depot cluster upgrade for level %d", f.InUse, f.Newest)
}
