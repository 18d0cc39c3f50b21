package records

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/signal"
)

// buildPoll is how often a build's progress is asked for.
const buildPoll = 200 * time.Millisecond

// IndexCmd is depot index.
type IndexCmd struct {
	Create indexCreateCmd `cmd:"" help:"Declare an index, which every member builds."`
	List   indexListCmd   `cmd:"" help:"List the indexes, and how far this member has built each."`
	Delete indexDeleteCmd `cmd:"" help:"Remove an index from every member."`
}

type indexCreateCmd struct {
	Name   string   `arg:"" help:"Letters, digits, dots, dashes and underscores."`
	Fields []string `arg:"" name:"field" sep:"none" help:"1 to 4 paths, such as /batch. Put those that are matched by equality first."`
	Prefix string   `help:"Only documents whose keys start with this."`
	// Wait is off since a build among millions of documents takes minutes. Give it in a script that goes on to query.
	Wait bool `help:"Wait until this member has built it."`
	target.Remote
}

func (*indexCreateCmd) Help() string {
	return display.Help("Declares an index at one member. Each member builds its own in its spare time. Safe to run again.",
		"depot index create by-batch --prefix part/ /batch /kind --wait")
}

func (c *indexCreateCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	index, err := depot.CreateIndex(ctx, client.IndexSpec{Name: c.Name, Prefix: c.Prefix, Fields: c.Fields})
	if err == nil && c.Wait {
		index, err = awaitIndex(ctx, t, depot, index)
	}
	if err != nil {
		return explainQuery(err)
	} else if c.JSON {
		return t.JSON(index)
	}
	t.Printf("%s is declared, and is %s\n", index.Name, indexState(index))
	return nil
}

func awaitIndex(ctx context.Context, t *terminal.Terminal, depot *client.Client, index client.Index) (_ client.Index, err error) {
	bar := t.Progress("building", 100, terminal.InKeys)
	defer bar.Finish()
	for err == nil && !index.Ready() {
		_ = bar.Set(int(100 * index.Progress))
		signal.Sleep(ctx, buildPoll)
		index, err = depot.GetIndex(ctx, index.Name)
	}
	return index, err
}

// indexLagShown is the lag, in seconds, from which queries may be refused.
const indexLagShown = 10

func indexState(index client.Index) string {
	switch {
	case index.Failing:
		return "failing"
	case index.LagSeconds >= indexLagShown:
		return fmt.Sprintf("behind by %d s", index.LagSeconds)
	case index.Ready():
		return index.State
	}
	return fmt.Sprintf("%s (%d%%)", index.State, int(100*index.Progress))
}

type indexListCmd struct{ target.Remote }

func (*indexListCmd) Help() string {
	return display.Help("Lists the cluster's indexes. Their states and sizes are this member's.", "depot index list")
}

func (c *indexListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	indexes, err := depot.Indexes(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return t.JSON(map[string]any{"indexes": indexes})
	case len(indexes) == 0:
		t.Notef("no indexes")
		return nil
	}
	table := t.Table()
	fmt.Fprintln(table, "NAME\tPREFIX\tFIELDS\tSTATE\tSIZE")
	for _, index := range indexes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", index.Name, cmp.Or(index.Prefix, "-"),
			display.Printable([]byte(strings.Join(index.Fields, " "))), indexState(index), display.Size(index.Bytes))
	}
	return table.Flush()
}

type indexDeleteCmd struct {
	Name string `arg:"" help:"The index."`
	target.Remote
}

func (*indexDeleteCmd) Help() string {
	return display.Help("Removes an index everywhere, as the news spreads. No document changes.", "depot index delete by-batch")
}

func (c *indexDeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if err := depot.DeleteIndex(ctx, c.Name); err != nil {
		return explainQuery(err)
	} else if c.JSON {
		return t.JSON(map[string]string{"deleted": c.Name})
	}
	t.Printf("deleted %s\n", c.Name)
	return nil
}
