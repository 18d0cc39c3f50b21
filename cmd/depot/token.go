package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/issuer"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/system/declared"
)

type tokenCmd struct {
	Create tokenCreateCmd `cmd:"" help:"Create a token."`
	List   tokenListCmd   `cmd:"" help:"List the tokens that have been created."`
	Revoke tokenRevokeCmd `cmd:"" help:"Revoke a token at every member."`
}

type tokenCreateCmd struct {
	Name     string        `help:"Who holds it. This is shown as the author of its writes."`
	Rights   []token.Right `enum:"read,create,edit,write,seal,amend,admin" help:"Any of ${enum}. With no --role, the default is read."`
	Prefix   []string      `sep:"none" help:"Its --rights hold only for keys that start with this. May be repeated."`
	Role     []string      `placeholder:"NAME" help:"It has this role's grants too. May be repeated."`
	Claim    []string      `sep:"none" placeholder:"NAME=VALUE" help:"Fills {NAME} in its roles' prefixes. May be repeated."`
	Edge     string        `placeholder:"NAME" help:"Make it for this edge, and no other site."`
	Lifetime time.Duration `placeholder:"DURATION" help:"How long it lasts, if not until it is revoked."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON."`
	target.AuthorityDir
}

func (*tokenCreateCmd) Help() string {
	return display.Help("Signs a token that every member accepts at once, with no network. The token is shown only now. "+
		"Its id, by which it can be revoked, stays in depot token list.",
		"depot token create --cluster ./hollin --name j.patel --rights read,write --prefix wagon/",
		"depot token create --cluster ./hollin --name j.patel --role fitter --claim depot=york",
		"depot token create --cluster ./hollin --lifetime 30d --json")
}

func (c *tokenCreateCmd) Validate() error {
	if c.Lifetime < 0 {
		return errors.New("--lifetime must be positive")
	} else if len(c.Prefix) > 1 && slices.Contains(c.Prefix, "") {
		return errors.New("an empty --prefix is every key, and would undo the others")
	}
	for _, name := range c.Role {
		if err := declared.CheckName(name); err != nil {
			return fmt.Errorf("--role %q: %w", name, err)
		}
	}
	_, err := c.claims()
	return err
}

func (c *tokenCreateCmd) claims() (map[string]string, error) {
	claims := map[string]string{}
	for _, claim := range c.Claim {
		name, value, _ := strings.Cut(claim, "=")
		switch {
		case name == "" || value == "":
			return nil, fmt.Errorf("--claim %q must be a name and a value, such as depot=york", claim)
		case claims[name] != "":
			return nil, fmt.Errorf("--claim gives %q twice, and a claim has one value", name)
		case strings.Contains(value, "/") || token.CheckPrefix(claim) != nil:
			return nil, fmt.Errorf("--claim %q could fill no prefix: it must be UTF-8, and its value have no slash or control character", claim)
		}
		claims[name] = value
	}
	return claims, nil
}

func (c *tokenCreateCmd) Run(t *terminal.Terminal) error {
	authority, err := c.Load()
	if err != nil {
		return err
	}
	if len(c.Rights)+len(c.Role) == 0 {
		c.Rights = []token.Right{token.Read}
	}
	grant := authority.NewGrant(c.Rights...)
	if c.Edge != "" {
		if known, err := authority.EdgeGrants(c.Edge); err != nil {
			return err
		} else if len(known) == 0 {
			return exit.Fail(exit.NotFound, "depot edge add "+display.ShellWord(c.Edge)+" --prefix PREFIX", "no edge is called %s", c.Edge)
		}
	}
	grant.Name, grant.Edge, grant.Roles = c.Name, c.Edge, c.Role
	if grant.Claims, _ = c.claims(); len(c.Prefix) == 1 { // Validate has passed the claims
		grant.Prefix = c.Prefix[0]
	} else {
		grant.Prefixes = c.Prefix
	}
	if c.Lifetime > 0 {
		grant.Expires = time.Now().Add(c.Lifetime).UTC().Truncate(time.Second)
	}
	text, err := authority.Token(grant)
	if err != nil {
		return &exit.Failure{Err: err, Code: exit.Usage, Try: "depot token create --help"}
	}
	if c.JSON {
		return t.JSON(struct {
			Token string `json:"token"`
			token.Grant
		}{text, grant})
	}
	t.Printf("%s\n", text)
	t.Notef("to take it back: depot token revoke %s", grant.ID)
	return nil
}

type tokenRevokeCmd struct {
	ID string `arg:"" name:"id-or-token" help:"The token's id, or the token itself."`
	target.Remote
}

func (*tokenRevokeCmd) Help() string {
	return display.Help("The revocation spreads like an edit, and is permanent. A depot that is cut off accepts the token until it hears.",
		"depot token revoke 5k2xq7mzr4h6tcw3yd7bnfj2ae",
		`depot token revoke "$(cat tablet.token)"`)
}

func (c *tokenRevokeCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	const try = "the whole token, or the id that depot token create printed"
	id := strings.TrimSpace(c.ID)
	if issuer.IsToken(id) {
		return exit.Fail(exit.Usage, "depot issuer block PERSON", "that is a provider's token, which cannot be revoked here")
	} else if strings.Contains(id, ".") { // no id has one. The member checks the id, whichever way it came.
		grant, err := token.Inspect(id)
		if err != nil {
			return exit.Fail(exit.Usage, try, "not an id, and %w", err)
		}
		id = grant.ID
	}
	if err := depot.RevokeToken(ctx, id); errors.Is(err, client.ErrBadRequest) {
		return &exit.Failure{Err: err, Code: exit.Usage, Try: try}
	} else if err != nil {
		return err
	}
	if c.JSON {
		return t.JSON(map[string]any{"id": id, "revoked": true})
	}
	t.Printf("revoked %s\n", id)
	return nil
}
