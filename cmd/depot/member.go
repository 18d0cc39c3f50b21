package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type memberCmd struct {
	List       memberListCmd       `cmd:"" help:"List the members, and how each is keeping up."`
	Add        memberAddCmd        `cmd:"" help:"Add a member to a running cluster."`
	SetAddress memberSetAddressCmd `cmd:"" help:"Change the address at which peers call a member."`
	Targets    memberTargetsCmd    `cmd:"" help:"Print the members as scrape targets for Prometheus."`
	Remove     memberRemoveCmd     `cmd:"" help:"Remove a member, once it has handed over its edits."`
	Excuse     memberExcuseCmd     `cmd:"" help:"Let a member with a new disk answer without word from some others."`
	Renew      memberRenewCmd      `cmd:"" help:"Renew members' certificates."`
}

type memberListCmd struct {
	State []string `enum:"current,behind,away,expired,leaving,removed" help:"Only members in these states: ${enum}."`
	target.Remote
}

func (*memberListCmd) Help() string {
	return display.Help("Lists the cluster as the member at --url sees it.",
		"depot member list",
		"depot member list --state away,expired")
}

func (c *memberListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	members, err := depot.Members(ctx)
	if err != nil {
		return err
	}
	members = slices.DeleteFunc(members, func(m client.Member) bool {
		return len(c.State) > 0 && !slices.Contains(c.State, m.State)
	})
	if c.JSON {
		return t.JSON(map[string]any{"members": members})
	}
	table := t.Table()
	fmt.Fprintln(table, "NAME\tADDRESS\tSTATE\tEDITS BEHIND\tHOLDING BACK TRIMMING\tVERSION\tLEVEL\tLINK")
	for _, m := range members {
		holding, level := "-", "-"
		if m.Level != 0 {
			level = fmt.Sprint(m.Level)
		}
		if m.HoldingBackSeconds >= 1 {
			holding = display.Span(m.HoldingBackSeconds).String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			m.Name, m.Address, m.State, humanize.Comma(m.BehindEdits), holding, cmp.Or(m.Version, "-"), level, link(m))
	}
	return table.Flush()
}

func link(m client.Member) string {
	switch {
	case m.Self:
		return "this member"
	case m.Neighbour:
		return "neighbour"
	}
	return "-"
}

func noMember(name string) error {
	return exit.Fail(exit.NotFound, "depot member list", "there is no member called %s", name)
}
