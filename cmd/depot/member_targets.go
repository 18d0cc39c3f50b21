package main

import (
	"context"
	"fmt"
	"net"

	"depotledger.example/depot/client"
)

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
