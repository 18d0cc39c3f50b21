package main

import (
	"context"
	"errors"
	"fmt"
	"net"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
)

type memberSetAddressCmd struct {
	Name    string `arg:"" help:"The member."`
	Address string `arg:"" help:"The host:port at which peers will reach it."`
	remote
}

func (*memberSetAddressCmd) Help() string {
	return help("The change spreads like an edit, and may be made before or after the member has moved. Its peers need no "+
		"restart, and it needs no new certificate for them. It listens at the new address from its first start after it has heard; "+
		"to have it listen there sooner, give it --peer-listen.",
		"depot member set-address d017 d017.new.example:7401")
}

func (c *memberSetAddressCmd) Validate() error { return identity.CheckAddress(c.Address) }

func (c *memberSetAddressCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	if err := depot.SetAddress(ctx, c.Name, c.Address); errors.Is(err, client.ErrNotFound) {
		return fail(exitNotFound, "depot member list", "there is no member called %s", c.Name)
	} else if err != nil {
		return err
	}
	if c.JSON {
		return t.json(map[string]any{"name": c.Name, "address": c.Address})
	}
	t.printf("%s is now at %s\n", c.Name, c.Address)
	host, _, _ := net.SplitHostPort(c.Address)
	t.notef("If its clients will call it as %s too, run: depot member renew %s --host %[1]s", host, c.Name)
	return nil
}

type memberTargetsCmd struct {
	Port int `default:"7400" help:"The port of the members' client API."`
	remote
}

func (*memberTargetsCmd) Help() string {
	return help("Prints a file for Prometheus's file_sd_configs. Each target is the host of a member's peer address, "+
		"and its instance label is the member's name. Removed members are left out.",
		"depot member targets > /etc/prometheus/depots.json")
}

func (c *memberTargetsCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	members, err := depot.Members(ctx)
	if err != nil {
		return err
	}
	var groups []any
	for _, m := range members {
		if host, _, _ := net.SplitHostPort(m.Address); m.State != "removed" {
			groups = append(groups, map[string]any{
				"targets": []string{net.JoinHostPort(host, fmt.Sprint(c.Port))},
				"labels":  map[string]string{"instance": m.Name},
			})
		}
	}
	return t.json(groups)
}
