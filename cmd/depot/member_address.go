package main

import (
	"context"
	"errors"
	"net"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type memberSetAddressCmd struct {
	Name    string `arg:"" help:"The member."`
	Address string `arg:"" help:"The host:port at which peers will reach it."`
	target.Remote
}

func (*memberSetAddressCmd) Help() string {
	return display.Help("The change spreads like an edit, and may be made before or after the member has moved. Its peers need no "+
		"restart, and it needs no new certificate for them. It listens at the new address from its first start after it has heard; "+
		"to have it listen there sooner, give it --peer-listen.",
		"depot member set-address d017 d017.new.example:7401")
}

func (c *memberSetAddressCmd) Validate() error { return identity.CheckAddress(c.Address) }

func (c *memberSetAddressCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if err := depot.SetAddress(ctx, c.Name, c.Address); errors.Is(err, client.ErrNotFound) {
		return noMember(c.Name)
	} else if err != nil {
		return err
	}
	if c.JSON {
		return t.JSON(map[string]any{"name": c.Name, "address": c.Address})
	}
	t.Printf("%s is now at %s\n", c.Name, c.Address)
	host, _, _ := net.SplitHostPort(c.Address)
	t.Notef("If its clients will call it as %s too, run: depot member renew %s --host %[1]s", host, c.Name)
	return nil
}
