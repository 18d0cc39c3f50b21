package main

import (
	"context"
	"fmt"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/compare"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type verifyCmd struct {
	Other  string        `arg:"" name:"other-url" help:"The member to compare with the one at --url."`
	Settle time.Duration `default:"10s" help:"How long a key may differ while edits are still on their way."`
	Limit  uint          `default:"100" help:"Stop after naming this many keys."`
	target.Remote
}

func (*verifyCmd) Help() string {
	return display.Help("Compares every key, dot, value, document, seal and file's record of two replicas by their hashes, and names the keys that differ. "+
		"Exits with 9 if the two are still exchanging edits, and with 8 if they have had the same edits and "+
		"differ all the same, which means damage.",
		"depot verify https://d002.example:7400",
		"depot verify --url https://d001.example:7400 https://d002.example:7400 --json")
}

func (c *verifyCmd) Run(ctx context.Context, t *terminal.Terminal, here *client.Client) error {
	there, err := c.ConnectTo(c.Other)
	if err != nil {
		return err
	}
	bar := t.Progress("comparing keys", -1, terminal.InKeys)
	result, err := compare.Replicas(ctx, here, there, compare.Options{
		Settle:   c.Settle,
		Limit:    max(int(c.Limit), 1),
		Progress: func(keys int) { bar.Add(keys) },
	})
	bar.Finish()
	if err == nil && c.JSON {
		err = t.JSON(result)
	} else if err == nil {
		err = printComparison(t, result)
	}
	if err != nil {
		return err
	}
	differ := display.Count(len(result.Differences), "key")
	if result.Truncated {
		differ += " or more"
	}
	switch result.Verdict {
	case compare.CatchingUp:
		return exit.Fail(exit.CatchingUp, "depot member list, to see who is behind; then verify again",
			"the clocks differ, so %s and %s are still catching up: they differ in %s", result.Here, result.There, differ)
	case compare.Diverged:
		return exit.Fail(exit.Diverged, "verifying each against a third member, to find the damaged one; docs/runbook.md says how to refill it",
			"%s and %s have delivered the same edits, yet differ in %s", result.Here, result.There, differ)
	}
	return nil
}

func printComparison(t *terminal.Terminal, result compare.Result) error {
	if result.Verdict == compare.Equal {
		t.Printf("%s and %s agree on %s\n", result.Here, result.There, display.Count(result.Keys, "key"))
		return nil
	}
	table := t.Table()
	fmt.Fprintf(table, "KEY\tDOTS AT %s\tDOTS AT %s\n", result.Here, result.There)
	for _, d := range result.Differences {
		if d.Document {
			fmt.Fprintf(table, "%s\t(a document)\t\n", d.Key)
			continue
		} else if d.File {
			d.Key += " (a file)"
		} else if d.Seals {
			d.Key += " (its seals)"
		}
		fmt.Fprintf(table, "%s\t[%s]\t[%s]\n", d.Key, display.Some(d.Here), display.Some(d.There))
	}
	return table.Flush()
}
