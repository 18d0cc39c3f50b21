package main

import (
	"context"
	"fmt"
	"net"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type memberTargetsCmd struct {
	Port int `default:"7400" help:"The port of the members' client API."`
	target.Remote
}

func (*memberTargetsCmd) Help() string {
	return display.Help("Prints a file for Prometheus's file_sd_configs. Each target is the host of a member's peer address, "+
		"and its instance label is the member's name. Removed members are left out.",
		"depot member targets > /etc/prometheus/depots.json")
}

func (c *memberTargetsCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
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
	return t.JSON(groups)
}
