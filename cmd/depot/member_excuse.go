package main

import (
	"context"
	"errors"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type memberExcuseCmd struct {
	Names []string `arg:"" name:"name" help:"The members that it need not wait for."`
	// AcceptStaleData ends a wait that lasts as long as another depot's outage. It is off since the member may then show old records.
	// Turn it on once you have read the risk. See journal/first-start.md.
	AcceptStaleData bool `help:"Accept that it may lack edits which only those members hold."`
	target.Remote
}

func (*memberExcuseCmd) Help() string {
	return display.Help("A member with a new or old disk answers once it has heard from every other, and depot status names those that it "+
		"waits for. This lets it do without some of them, with no restart. Give the --url of the member that is waiting. "+
		"Without --accept-stale-data it only says what that risks.",
		"depot member excuse d204 --url https://d017.example:7400",
		"depot member excuse d204 d311 --url https://d017.example:7400 --accept-stale-data")
}

func (c *memberExcuseCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	status, err := depot.Status(ctx)
	if err != nil {
		return err
	}
	names := strings.Join(c.Names, ", ")
	if !c.AcceptStaleData {
		return exit.Fail(exit.Failed, "the same with --accept-stale-data",
			"%s would lack any edit that has reached only %s, even one that it has confirmed itself, and show what that replaced, "+
				"until they are back. It would also vouch for other old disks. No edit is lost by it", status.Name, names)
	}
	if err := depot.Excuse(ctx, c.Names...); errors.Is(err, client.ErrNotFound) {
		return &exit.Failure{Err: err, Code: exit.Failed, Try: "depot status, which names the members that it waits for"}
	} else if err != nil {
		return err
	}
	if c.JSON {
		return t.JSON(map[string]any{"name": status.Name, "excused": c.Names})
	}
	t.Printf("%s does not wait for %s\n", status.Name, names)
	return nil
}
