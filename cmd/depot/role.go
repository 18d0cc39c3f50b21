package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type roleCmd struct {
	Set    roleSetCmd    `cmd:"" help:"Declare a role, or replace its grants."`
	Get    roleGetCmd    `cmd:"" help:"Show what one role grants."`
	List   roleListCmd   `cmd:"" help:"List the roles, and what each grants."`
	Delete roleDeleteCmd `cmd:"" help:"Take a role's grants from every token that names it."`
}

type roleSetCmd struct {
	Name   string   `arg:"" help:"Letters, digits, dots, dashes and underscores."`
	Read   []string `sep:"none" placeholder:"PREFIX" help:"It may read the keys that start with this. '' is every key."`
	Edit   []string `sep:"none" placeholder:"PREFIX" help:"It may write those keys, but not delete them."`
	Write  []string `sep:"none" placeholder:"PREFIX" help:"It may write and delete those keys."`
	Create []string `sep:"none" placeholder:"PREFIX" help:"It may write those keys only while they have no value."`
	Seal   []string `sep:"none" placeholder:"PREFIX" help:"It may seal those documents."`
	Amend  []string `sep:"none" placeholder:"PREFIX" help:"Its other rights hold for those documents even once they are sealed."`
	// Admin lets the role's holders run the cluster. It is off since it grants everything. Turn it on for the
	// operators' role alone. See journal/switches.md.
	Admin bool `help:"It may do everything."`
	target.Remote
}

func (*roleSetCmd) Help() string {
	return display.Help("Gives a role just these grants, at every member and edge as the news spreads. Repeat a flag for each prefix. "+
		"In a prefix, {depot} is the token's claim of that name.",
		"depot role set fitter --read '' --edit order/ --write 'stock/{depot}/'")
}

func (c *roleSetCmd) Validate() error {
	if len(c.grants()) == 0 {
		return errors.New("give at least one of --read, --create, --edit, --write, --seal, --amend and --admin")
	}
	return nil
}

// grants returns one for each prefix.
func (c *roleSetCmd) grants() (grants []client.Grant) {
	add := func(right string, prefixes ...string) {
		for _, prefix := range prefixes {
			if i := slices.IndexFunc(grants, func(g client.Grant) bool { return g.Prefix == prefix }); i >= 0 {
				grants[i].Rights = append(grants[i].Rights, right)
			} else {
				grants = append(grants, client.Grant{Prefix: prefix, Rights: []string{right}})
			}
		}
	}
	add("read", c.Read...)
	add("create", c.Create...)
	add("edit", c.Edit...)
	add("write", c.Write...)
	add("seal", c.Seal...)
	if add("amend", c.Amend...); c.Admin {
		add("admin", "")
	}
	return grants
}

func (c *roleSetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	role, err := depot.PutRole(ctx, client.Role{Name: c.Name, Grants: c.grants()})
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(role)
	}
	t.Printf("declared the role %s\n", role.Name)
	return nil
}

type roleListCmd struct{ target.Remote }

func (*roleListCmd) Help() string {
	return display.Help("Lists the roles as this member has them. One that was changed in two places at once grants only what both changes did.", "depot role list")
}

func (c *roleListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	roles, err := depot.Roles(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return t.JSON(map[string]any{"roles": roles})
	case len(roles) == 0:
		t.Notef("no roles")
		return nil
	}
	return printRoles(t, roles...)
}

type roleGetCmd struct {
	Name string `arg:"" help:"The role."`
	target.Remote
}

func (*roleGetCmd) Help() string {
	return display.Help("Shows a role as this member has it.", "depot role get fitter")
}

func (c *roleGetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	role, err := depot.GetRole(ctx, c.Name)
	if err != nil {
		return explainRole(c.Name, err)
	} else if c.JSON {
		return t.JSON(role)
	}
	return printRoles(t, role)
}

func explainRole(name string, err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return exit.Fail(exit.NotFound, "depot role list", "no role is called %s", name)
	}
	return err
}

func printRoles(t *terminal.Terminal, roles ...client.Role) error {
	table := t.Table()
	fmt.Fprintln(table, "NAME\tPREFIX\tRIGHTS")
	for _, role := range roles {
		for _, g := range role.Grants {
			fmt.Fprintf(table, "%s\t%q\t%s\n", role.Name, g.Prefix, strings.Join(g.Rights, ","))
		}
		if len(role.Grants) == 0 {
			fmt.Fprintf(table, "%s\t-\t-\n", role.Name)
		}
		if len(role.Concurrent) > 0 {
			t.Notef("%s was changed in %d places at once, and grants only what all of those did; settle it with depot role set %[1]s", role.Name, len(role.Concurrent))
		}
	}
	return table.Flush()
}

type roleDeleteCmd struct {
	Name string `arg:"" help:"The role."`
	target.Remote
}

func (*roleDeleteCmd) Help() string {
	return display.Help("Removes a role everywhere, as the news spreads. A depot that is cut off goes by the role until it hears.", "depot role delete fitter")
}

func (c *roleDeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	return c.Confirm(t, "deleted", c.Name, explainRole(c.Name, depot.DeleteRole(ctx, c.Name)))
}
