package main

import (
	"context"
	"strconv"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type damageCmd struct {
	List   damageListCmd   `cmd:"" help:"List the key ranges that are waiting for a good copy."`
	GiveUp damageGiveUpCmd `cmd:"" help:"Empty the ranges of which no member has a good copy."`
}

type damageListCmd struct{ target.Remote }

func (*damageListCmd) Help() string {
	return display.Help("Keys in the damaged ranges answer 503 damaged at this member, until it has copied them from a peer.", "depot damage list")
}

func (c *damageListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	ranges, err := depot.Damaged(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return t.JSON(map[string]any{"ranges": ranges})
	}
	printRanges(t, ranges)
	return nil
}

func printRanges(t *terminal.Terminal, ranges []client.KeyRange) {
	if len(ranges) == 0 {
		t.Printf("no key is damaged\n")
	}
	for _, r := range ranges {
		end := "the end"
		if r.To != "" {
			end = strconv.Quote(r.To)
		}
		t.Printf("damaged: from %q up to %s\n", r.From, end)
	}
}
