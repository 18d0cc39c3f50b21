package main

import (
	"context"
	"fmt"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type issuerCmd struct {
	Set     issuerSetCmd     `cmd:"" help:"Accept the tokens of an OpenID provider."`
	Sync    issuerSyncCmd    `cmd:"" help:"Read the providers' keys, and store them."`
	List    issuerListCmd    `cmd:"" help:"List the issuers, and the people who are shut out."`
	Delete  issuerDeleteCmd  `cmd:"" help:"Stop accepting a provider's tokens."`
	Block   issuerBlockCmd   `cmd:"" help:"Shut a person out."`
	Unblock issuerUnblockCmd `cmd:"" help:"Let a person back in."`
}

type issuerListCmd struct{ target.Remote }

func (*issuerListCmd) Help() string {
	return display.Help("Lists the issuers and the blocks that this member has. --json shows the keys too.", "depot issuer list")
}

func (c *issuerListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	issuers, err := depot.Issuers(ctx)
	if err != nil {
		return err
	}
	blocked, err := depot.Blocks(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(map[string]any{"issuers": issuers, "blocked": blocked})
	}
	table := t.Table()
	if len(issuers) == 0 {
		t.Notef("no issuers")
	} else {
		fmt.Fprintln(table, "NAME\tISSUER\tAUDIENCE\tKEYS\tVERSIONS")
	}
	for _, is := range issuers {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\n",
			is.Name, display.Printable([]byte(is.Issuer)), display.Printable([]byte(is.Audience)), len(is.JWKS.Keys), max(len(is.Concurrent), 1))
	}
	for _, person := range blocked {
		fmt.Fprintf(table, "shut out: %s\n", display.Printable([]byte(person)))
	}
	return table.Flush()
}

type issuerDeleteCmd struct {
	Name string `arg:"" help:"The issuer."`
	target.Remote
}

func (*issuerDeleteCmd) Help() string {
	return display.Help("Each member and edge refuses the provider's tokens once it hears.", "depot issuer delete hollin")
}

func (c *issuerDeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	return c.Confirm(t, "deleted", c.Name, depot.DeleteIssuer(ctx, c.Name))
}

type issuerBlockCmd struct {
	Person string `arg:"" help:"The name in their tokens, as it is shown for an author. Case is ignored."`
	target.Remote
}

func (*issuerBlockCmd) Help() string {
	return display.Help("Each member and edge refuses every provider's token with this name once it hears. For the cluster's own tokens, use depot token revoke.",
		"depot issuer block j.patel@hollin.example")
}

func (c *issuerBlockCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	return c.Confirm(t, "blocked", c.Person, depot.Block(ctx, c.Person))
}

type issuerUnblockCmd struct {
	Person string `arg:"" help:"The name that was blocked."`
	target.Remote
}

func (*issuerUnblockCmd) Help() string {
	return display.Help("Lifts a block. The person's tokens that have not expired work again.", "depot issuer unblock j.patel@hollin.example")
}

func (c *issuerUnblockCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	return c.Confirm(t, "unblocked", c.Person, depot.Unblock(ctx, c.Person))
}
