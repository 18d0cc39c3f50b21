package main

import (
	"context"
	"path/filepath"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type edgeAddCmd struct {
	Name   string   `arg:"" help:"The edge's name."`
	Prefix []string `required:"" sep:"none" help:"The edge holds the keys that start with this. Give it once for each prefix."`
	Host   []string `help:"A name or IP address by which clients reach the edge."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON."`
	target.AuthorityDir
}

func (*edgeAddCmd) Help() string {
	return display.Help("Issues an identity in DIR/NAME, with no network. Copy that folder to the edge's machine. A tablet needs only its token. "+
		"To change the prefixes, run this again with all that the edge should hold, and copy identity/ over the old one.",
		"depot edge add quarry --cluster ./hollin --prefix wagon/12 --prefix stock/quarry/ --host quarry.example")
}

func (c *edgeAddCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	authority, lock, err := c.LoadToChange(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	earlier, err := authority.EdgeGrants(c.Name)
	if err != nil {
		return err
	}
	dir, text := c.Member(c.Name), ""
	grant, err := authority.NewEdgeGrant(c.Name, c.Prefix)
	if err == nil {
		text, err = authority.IssueEdge(dir.Identity(), grant, c.Host)
	}
	if err != nil {
		return &exit.Failure{Err: err, Code: settingExit(err), Try: "depot edge add --help"}
	}
	if c.JSON {
		return t.JSON(map[string]any{"name": c.Name, "dir": dir.String(), "prefixes": grant.Prefixes, "id": grant.ID, "token": text})
	}
	if len(earlier) > 0 {
		t.Printf("%s now holds %q. Copy %s over the one on its machine.\n", c.Name, grant.Prefixes, dir.Identity())
		t.Notef("once its earlier writes have been sent: depot token revoke %s", earlier[len(earlier)-1].ID)
		return nil
	}
	t.Printf("added %s. Copy %s to its machine, and start it:\n\n  depot edge serve --dir %s --parent https://MEMBER:7400\n\n", c.Name, dir, display.ShellWord(dir.String()))
	t.Printf("A tablet needs only %s.\n", filepath.Join(dir.Identity(), identity.TokenFile))
	t.Notef("to shut it out: depot token revoke %s", grant.ID)
	return nil
}
