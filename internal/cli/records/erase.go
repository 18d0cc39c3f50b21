package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/signal"
)

// Each report calls every member, so the pause between two doubles.
const erasePauseMin, erasePauseMax = 250 * time.Millisecond, 30 * time.Second

// EraseCmd is depot erase.
type EraseCmd struct {
	Key    string  `arg:"" optional:"" help:"The key."`
	Prefix *string `help:"Every key that starts with this, in place of one key. It only counts them, unless you give --at-most."`
	AtMost *int    `placeholder:"N" help:"Erase the prefix, unless it has more than so many records."`
	Status bool    `help:"Erase nothing, and say how the last erasure of this key or prefix stands."`
	Wait   bool    `help:"Wait until every site is clear, or the rest need a person."`
	target.Remote
}

func (*EraseCmd) Help() string {
	return display.Help("Deletes a key's values, document, seals and files for good, and has every member take them off "+
		"its disk and out of its archive. Nothing undoes it. It says which sites may still hold the bytes, "+
		"and exits with 9 until all are clear.",
		"depot erase staff/4471 --wait",
		"depot erase --prefix staff/4471/ --at-most 12",
		"depot erase --prefix staff/4471/ --status")
}

func (c *EraseCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	scope := client.EraseScope{Key: c.Key, Prefix: *cmp.Or(c.Prefix, new(""))}
	switch {
	case (c.Key == "") == (c.Prefix == nil):
		return exit.Fail(exit.Usage, "depot erase KEY, or depot erase --prefix PREFIX", "give a key or --prefix, and not both")
	case scope == client.EraseScope{}:
		return exit.Fail(exit.Usage, "", "the prefix is empty, and nothing erases every key")
	case c.Status && c.AtMost != nil:
		return exit.Fail(exit.Usage, "", "--status erases nothing, and takes no --at-most")
	case !c.Status:
		if err := c.erase(ctx, t, depot, scope); err != nil {
			return err
		}
	}
	report, err := depot.Erasure(ctx, scope)
	for pause, unclear := erasePauseMin, 0; c.Wait && err == nil && report.Passing; pause = min(2*pause, erasePauseMax) {
		if n := len(unclearSites(report)); n != unclear {
			t.Notef("waiting for %s; --status says why", display.Count(n, "site"))
			unclear = n
		}
		signal.Sleep(ctx, pause)
		report, err = depot.Erasure(ctx, scope)
	}
	if err != nil {
		return err
	} else if c.JSON {
		err = t.JSON(report)
	} else {
		err = showErasure(t, report)
	}
	if err != nil || report.Done {
		return err
	}
	return exit.Fail(exit.CatchingUp, c.command()+" --status --wait",
		"%s may still hold it", display.Count(len(unclearSites(report)), "site"))
}

func (c *EraseCmd) command() string {
	if c.Prefix != nil {
		return "depot erase --prefix " + display.ShellWord(*c.Prefix)
	}
	return "depot erase " + display.ShellWord(c.Key)
}

func (c *EraseCmd) erase(ctx context.Context, t *terminal.Terminal, depot *client.Client, scope client.EraseScope) error {
	erased, err := depot.Erase(ctx, client.EraseRequest{EraseScope: scope, AtMost: c.AtMost, Apply: c.Prefix == nil || c.AtMost != nil})
	switch {
	case errors.Is(err, client.ErrConflict):
		return exit.Fail(exit.Failed, c.command()+", to see what it has", "%v", err)
	case err != nil:
		return err
	case !erased.Applied:
		for _, key := range erased.Keys {
			t.Notef("%s", key)
		}
		return exit.Fail(exit.Usage, c.command()+" --at-most "+strconv.Itoa(erased.Records),
			"nothing is erased without --at-most; that prefix has %s here", display.Count(erased.Records, "record"))
	case erased.Records == 0:
		t.Notef("nothing was live there, so check the spelling; whatever was deleted before is being erased")
	default:
		t.Notef("deleted %s", display.Count(erased.Records, "record"))
	}
	return nil
}

func unclearSites(report client.Erasure) []client.ErasureSite {
	return slices.DeleteFunc(slices.Clone(report.Sites), func(s client.ErasureSite) bool { return s.State == "clear" })
}

func showErasure(t *terminal.Terminal, report client.Erasure) error {
	table, unclear := t.Table(), unclearSites(report)
	for _, site := range unclear {
		name, state := display.Printable([]byte(site.Name)), strings.ReplaceAll(site.State, "_", " ")
		for _, f := range site.Findings {
			fmt.Fprintf(table, "%s\t%s\t%s\n", name, state, display.Printable([]byte(f.Detail)))
			name, state = "", ""
		}
	}
	if err := table.Flush(); err != nil {
		return err
	} else if len(report.Later) > 0 {
		t.Printf("Written since, and not erased: %s.\n", strings.Join(report.Later, ", "))
	}
	t.Printf("Clear: %d of %s.\nNot covered: %s.\n", len(report.Sites)-len(unclear), display.Count(len(report.Sites), "site"),
		strings.Join(report.NotCovered, "; "))
	return nil
}
