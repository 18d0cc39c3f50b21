package main

import (
	"path/filepath"

	"depotledger.example/depot/internal/auth/identity"
)

type edgeAddCmd struct {
	Name   string   `arg:"" help:"The edge's name."`
	Prefix []string `required:"" sep:"none" help:"The edge holds the keys that start with this. Give it once for each prefix."`
	Host   []string `help:"A name or IP address by which clients reach the edge."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON."`
	authorityDir
}

func (*edgeAddCmd) Help() string {
	return help("Issues an identity in DIR/NAME, with no network. Copy that folder to the edge's machine. A tablet needs only its token. "+
		"To change the prefixes, run this again with all that the edge should hold, and copy identity/ over the old one.",
		"depot edge add quarry --cluster ./hollin --prefix wagon/12 --prefix stock/quarry/ --host quarry.example")
}

func (c *edgeAddCmd) Run(t *terminal) error {
	authority, err := c.load()
	if err != nil {
		return err
	}
	earlier, err := authority.EdgeGrants(c.Name)
	if err != nil {
		return err
	}
	dir, text := c.member(c.Name), ""
	grant, err := authority.NewEdgeGrant(c.Name, c.Prefix)
	if err == nil {
		text, err = authority.IssueEdge(dir.identity(), grant, c.Host)
	}
	if err != nil {
		return &failure{err: err, code: settingExit(err), try: "depot edge add --help"}
	}
	if c.JSON {
		return t.json(map[string]any{"name": c.Name, "dir": dir.String(), "prefixes": grant.Prefixes, "id": grant.ID, "token": text})
	}
	if len(earlier) > 0 {
		t.printf("%s now holds %q. Copy %s over the one on its machine.\n", c.Name, grant.Prefixes, dir.identity())
		t.notef("once its earlier writes have been sent: depot token revoke %s", earlier[len(earlier)-1].ID)
		return nil
	}
	t.printf("added %s. Copy %s to its machine, and start it:\n\n  depot edge serve --dir %s --parent https://MEMBER:7400\n\n", c.Name, dir, shellWord(dir.String()))
	t.printf("A tablet needs only %s.\n", filepath.Join(dir.identity(), identity.TokenFile))
	t.notef("to shut it out: depot token revoke %s", grant.ID)
	return nil
}
