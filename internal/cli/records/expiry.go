package records

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// ExpiryCmd is depot expiry.
type ExpiryCmd struct {
	Set    expirySetCmd    `cmd:"" help:"Delete the documents under a prefix once the time in a field has passed."`
	List   expiryListCmd   `cmd:"" help:"Show each expiry, and how its deleting is going."`
	Delete expiryDeleteCmd `cmd:"" help:"End an expiry."`
}

type expirySetCmd struct {
	Name   string   `arg:"" help:"The expiry's name."`
	Prefix string   `required:"" help:"Only documents whose keys start with this."`
	Field  string   `required:"" placeholder:"/expires" help:"The field that holds a time, such as 2027-03-01T00:00:00Z."`
	Grace  string   `placeholder:"7d" help:"How long after that time a document stays. Without it, the present grace stays, or else 7d."`
	By     []string `placeholder:"MEMBER" help:"The members that may do the deleting. Without it, the present ones stay, or else this member does."`
	// Apply declares the expiry. It is off since a wrong prefix or field would delete good documents. Turn it on once
	// the count looks right. See journal/switches.md.
	Apply bool `help:"Declare it. Otherwise the overdue documents are only counted."`
	target.Remote
}

func (*expirySetCmd) Help() string {
	return display.Help("Counts the documents that are overdue. With --apply it has those deleted, and the others as their "+
		"times pass. Make the grace longer than any edge or tablet stays away. Sealed documents stay.",
		"depot expiry set permits --prefix permit/ --field /expires",
		"depot expiry set permits --prefix permit/ --field /expires --grace 30d --by hq1,hq2 --apply")
}

func (c *expirySetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	wanted := client.Expiry{Name: c.Name, Prefix: c.Prefix, Field: c.Field, Grace: c.Grace, By: c.By}
	all, err := depot.Expiries(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(all, func(e client.ExpiryStatus) bool { return e.Name == c.Name }); i >= 0 {
		if !c.Apply { // a declaration keeps its grace by itself, and a count names none
			wanted.Grace = cmp.Or(c.Grace, all[i].Grace)
		}
		if len(c.By) == 0 {
			wanted.By = all[i].By
		}
	}
	if !c.Apply {
		return c.count(ctx, t, depot, wanted)
	}
	e, err := depot.PutExpiry(ctx, wanted)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(e)
	}
	t.Printf("%s deletes the documents under %q once %q is over %s old\n", strings.Join(e.By, " or else "), e.Prefix, e.Field, e.Grace)
	return nil
}

func (c *expirySetCmd) count(ctx context.Context, t *terminal.Terminal, depot *client.Client, e client.Expiry) error {
	n, err := depot.CountOverdue(ctx, e)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(n)
	}
	for _, key := range n.Keys {
		t.Printf("%s\n", display.Printable([]byte(key)))
	}
	t.Printf("overdue, with a time before %s: %d of %s\n", n.Cutoff.Format(time.RFC3339), n.Overdue, display.Count(int(n.Documents), "document"))
	if n.Sealed+n.Undated > 0 {
		t.Printf("never deleted: %d sealed, and %d with no time in %q\n", n.Sealed, n.Undated, e.Field)
	}
	t.Notef("nothing has changed; to declare the expiry, give --apply")
	return nil
}

type expiryListCmd struct{ target.Remote }

func (*expiryListCmd) Help() string {
	return display.Help("Asks the member that does each expiry's deleting how that stands. "+
		"DELETED counts from when that member started or took over.", "depot expiry list")
}

func (c *expiryListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	all, err := depot.Expiries(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(all)
	} else if len(all) == 0 {
		t.Notef("no expiries")
		return nil
	}
	table := t.Table()
	fmt.Fprintln(table, "NAME\tPREFIX\tFIELD\tGRACE\tBY\tDELETED\tSTATE")
	for _, e := range all {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", e.Name, display.Printable([]byte(e.Prefix)), display.Printable([]byte(e.Field)),
			e.Grace, strings.Join(e.By, ","), e.Deleted, expiryState(e))
	}
	return table.Flush()
}

func expiryState(e client.ExpiryStatus) string {
	const namesShown = 5
	state := e.State
	if n := len(e.WaitingFor); n > namesShown {
		state += fmt.Sprintf(" for %s and %d more", strings.Join(e.WaitingFor[:namesShown], ", "), n-namesShown)
	} else if n > 0 {
		state += " for " + strings.Join(e.WaitingFor, ", ")
	}
	for _, trouble := range []string{e.Problem, e.Late} {
		if trouble != "" {
			state += "; " + trouble
		}
	}
	return state
}

type expiryDeleteCmd struct {
	Name string `arg:"" help:"The expiry's name."`
	target.Remote
}

func (*expiryDeleteCmd) Help() string {
	return display.Help("Stops the deleting, and lets overdue documents be patched again. It brings none back.", "depot expiry delete permits")
}

func (c *expiryDeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if err := depot.DeleteExpiry(ctx, c.Name); err != nil {
		return err
	} else if c.JSON {
		return t.JSON(map[string]string{"deleted": c.Name})
	}
	t.Notef("deleted the expiry %s", c.Name)
	return nil
}
