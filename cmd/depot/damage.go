package main

import (
	"context"
	"errors"
	"strconv"

	"depotledger.example/depot/client"
)

type damageCmd struct {
	List   damageListCmd   `cmd:"" help:"List the key ranges that are waiting for a good copy, and those that have been given up."`
	Accept damageAcceptCmd `cmd:"" help:"Give up on a good copy, and serve what is left."`
}

type damageListCmd struct{ remote }

func (*damageListCmd) Help() string {
	return help("Keys in the damaged ranges answer 503 damaged at this member, until it has copied them from a peer.", "depot damage list")
}

func (c *damageListCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	ranges, err := depot.Damaged(ctx)
	if err != nil {
		return err
	}
	lost, err := depot.Lost(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return t.json(map[string]any{"ranges": ranges, "lost": lost})
	}
	printRanges(t, "damaged", ranges)
	if len(lost) > 0 {
		printRanges(t, "given up", lost)
	}
	return nil
}

type damageAcceptCmd struct {
	// DataLoss lets keys with no good copy be used again; that gain was not measured. It is off so that nothing is given up by accident. Give it
	// once every member has been asked for a copy. See journal/accepted-losses.md.
	DataLoss bool `required:"" help:"Confirms that writes in these ranges may be lost, and that replaced values may come back."`
	remote
}

func (*damageAcceptCmd) Help() string {
	return help("For the condition no_good_copy. The member asks every other, and joins all that is left of the damaged "+
		"ranges in their stores and logs. The others then copy the result. Run it at one member only. This cannot be undone.",
		"depot damage accept --data-loss")
}

func (c *damageAcceptCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	t.notef("gathering what is left from every member, which can take minutes")
	lost, err := depot.AcceptLoss(ctx)
	if errors.Is(err, client.ErrConflict) {
		return fail(exitUnavailable, "again once they are back and level, or after removing those that are gone for good", "%w", err)
	} else if err != nil {
		return err
	} else if c.JSON {
		return t.json(map[string]any{"ranges": lost})
	}
	printRanges(t, "check", lost)
	return nil
}

func printRanges(t *terminal, label string, ranges []client.KeyRange) {
	if len(ranges) == 0 {
		t.printf("no key is damaged\n")
	}
	for _, r := range ranges {
		end := "the end"
		if r.To != "" {
			end = strconv.Quote(r.To)
		}
		t.printf("%s: from %q up to %s\n", label, r.From, end)
	}
}
