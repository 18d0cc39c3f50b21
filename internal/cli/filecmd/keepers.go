package filecmd

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// KeepersCmd is depot keepers.
type KeepersCmd struct {
	Set    keepersSetCmd    `cmd:"" help:"Declare which members keep the files under a prefix."`
	List   keepersListCmd   `cmd:"" help:"List the declarations."`
	Delete keepersDeleteCmd `cmd:"" help:"Remove a declaration."`
}

type keepersSetCmd struct {
	Name        string   `arg:"" help:"The declaration's name: letters, digits, dots, dashes and underscores."`
	Members     []string `arg:"" name:"member" help:"The members that share the files."`
	Prefix      string   `help:"Only the files whose keys start with this. The longest declared prefix holds."`
	Copies      int      `placeholder:"N" help:"How many of the members keep each file. The default is 2."`
	KeepDeleted string   `placeholder:"TIME" help:"How long a deleted file's bytes stay. The default is 30d."`
	target.Remote
}

func (*keepersSetCmd) Help() string {
	return display.Help("Declares keepers, in place of any under that name. Files can be saved only under a prefix that has some. "+
		"They move to new keepers by themselves, and the old ones give them up only then.",
		"depot keepers set photos hq1 hq2 hq3 --prefix wagon/")
}

func (c *keepersSetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	k, err := depot.PutKeepers(ctx, client.Keepers{
		Name: c.Name, Prefix: c.Prefix, Members: c.Members, Copies: c.Copies, KeepDeleted: c.KeepDeleted,
	})
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(k)
	}
	t.Printf("declared the keepers %s: each file under %q goes to %d of %s\n", k.Name, k.Prefix, k.Copies, display.Some(k.Members))
	return nil
}

type keepersListCmd struct{ target.Remote }

func (*keepersListCmd) Help() string {
	return display.Help("Lists the keepers as this member has them.", "depot keepers list")
}

func (c *keepersListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	all, err := depot.Keepers(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return t.JSON(map[string]any{"keepers": all})
	case len(all) == 0:
		t.Notef("no keepers, so no file can be saved; declare some with depot keepers set")
		return nil
	}
	table := t.Table()
	fmt.Fprintln(table, "NAME\tPREFIX\tCOPIES\tKEEP DELETED\tMEMBERS")
	for _, k := range all {
		fmt.Fprintf(table, "%s\t%q\t%d\t%s\t%s\n", k.Name, k.Prefix, k.Copies, k.KeepDeleted, strings.Join(k.Members, ", "))
	}
	return table.Flush()
}

type keepersDeleteCmd struct {
	Name string `arg:"" help:"The declaration's name."`
	target.Remote
}

func (*keepersDeleteCmd) Help() string {
	return display.Help("Removes a declaration. Its files go to the keepers of a shorter prefix. "+
		"It is refused while it has files that no other declaration covers.",
		"depot keepers delete photos")
}

func (c *keepersDeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	err := depot.DeleteKeepers(ctx, c.Name)
	if errors.Is(err, client.ErrNotFound) {
		return exit.Fail(exit.NotFound, "depot keepers list", "no keepers are called %s", c.Name)
	}
	return c.Confirm(t, "deleted", c.Name, err)
}
