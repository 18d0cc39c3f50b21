package main

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/issuer"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/provider"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// keySource is the flags that say how to get a provider's keys.
type keySource struct {
	JWKS       string        `name:"jwks" placeholder:"FILE" predictor:"file" help:"Take the keys from this file, and do not call the provider."`
	ProviderCA string        `name:"provider-ca" placeholder:"FILE" predictor:"file" help:"The authority of the provider's certificate, if the system lacks it."`
	KeepOld    time.Duration `default:"24h" help:"How long to go on accepting a key that the provider has withdrawn. Give 0 if it was stolen."`
}

// published returns the provider's present keys, of which there is at least one.
func (s *keySource) published(ctx context.Context, t *terminal.Terminal, iss string) ([]json.RawMessage, error) {
	set, err := s.read(ctx, iss)
	if err != nil { // not wrapped, or the advice would be about the member
		return nil, exit.Fail(exit.Failed, "--provider-ca for a private authority, or --jwks with a file of the keys", "read the keys of %s: %v", iss, err)
	}
	keys, leftOut := provider.Usable(set)
	for _, why := range leftOut {
		t.Notef("left out %v", why)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no key that can check a signature, so nothing was changed", iss)
	}
	return keys, nil
}

func (s *keySource) read(ctx context.Context, iss string) (set issuer.KeySet, _ error) {
	if s.JWKS != "" {
		text, err := os.ReadFile(s.JWKS)
		if err == nil {
			err = json.Unmarshal(text, &set)
		}
		return set, err
	}
	var roots *x509.CertPool
	if s.ProviderCA != "" {
		roots = x509.NewCertPool()
		if pem, err := os.ReadFile(s.ProviderCA); err != nil {
			return set, err
		} else if !roots.AppendCertsFromPEM(pem) {
			return set, fmt.Errorf("%s has no certificate in PEM form", s.ProviderCA)
		}
	}
	return provider.Keys(ctx, iss, roots)
}

type issuerSetCmd struct {
	Name       string   `arg:"" help:"Letters, digits, dots, dashes and underscores."`
	Issuer     string   `required:"" placeholder:"URL" help:"The provider, exactly as its tokens have it in iss."`
	Audience   string   `required:"" help:"What its tokens for this cluster have in aud."`
	RolesClaim string   `default:"groups" help:"The claim that lists a person's roles, or a JSON Pointer to it."`
	NameClaim  string   `default:"sub" help:"The claim that names a person, and becomes the author."`
	AdminRole  []string `placeholder:"ROLE" help:"A role with the admin right that this provider may give. By default it gives none."`
	keySource
	target.Remote
}

func (*issuerSetCmd) Help() string {
	return display.Help("Declares an issuer, in place of any of that name, with the keys that its provider has now.",
		"depot issuer set hollin --issuer https://login.hollin.example --audience depot --name-claim email")
}

func (c *issuerSetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	keys, err := c.published(ctx, t, c.Issuer)
	if err != nil {
		return err
	}
	if old, err := depot.GetIssuer(ctx, c.Name); err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	} else if old.Issuer == c.Issuer {
		keys = issuer.Rotate(old.JWKS.Keys, keys, time.Now(), c.KeepOld)
	}
	stored, err := depot.PutIssuer(ctx, client.Issuer{
		Name: c.Name, Issuer: c.Issuer, Audience: c.Audience, RolesClaim: c.RolesClaim, NameClaim: c.NameClaim, JWKS: client.KeySet{Keys: keys},
		AdminRoles: c.AdminRole,
	})
	if err != nil {
		return err
	}
	return printKeys(t, stored, true, c.JSON)
}

type issuerSyncCmd struct {
	Name string `arg:"" optional:"" help:"The issuer. With none, all of them."`
	keySource
	target.Remote
}

func (*issuerSyncCmd) Help() string {
	return display.Help("Members fetch nothing, so run this every hour on one machine that can reach the provider. It writes only if the keys have changed.",
		"depot issuer sync", "depot issuer sync hollin --keep-old 0")
}

func (c *issuerSyncCmd) Validate() error {
	if c.JWKS != "" && c.Name == "" {
		return errors.New("name the issuer whose keys --jwks has")
	}
	return nil
}

func (c *issuerSyncCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if c.Name != "" {
		is, err := depot.GetIssuer(ctx, c.Name)
		if err != nil {
			return err
		}
		return c.sync(ctx, t, depot, is)
	}
	issuers, err := depot.Issuers(ctx)
	if err == nil && len(issuers) == 0 {
		t.Notef("no issuers")
	}
	for _, is := range issuers {
		err = errors.Join(err, c.sync(ctx, t, depot, is))
	}
	return err
}

func (c *issuerSyncCmd) sync(ctx context.Context, t *terminal.Terminal, depot *client.Client, before client.Issuer) error {
	keys, err := c.published(ctx, t, before.Issuer)
	if err != nil {
		return err
	}
	is, err := depot.GetIssuer(ctx, before.Name) // the provider may have been slow, and a sync must not undo a change made meanwhile
	if err != nil {
		return err
	}
	differs := func(v *client.Issuer) bool {
		return v == nil || v.Issuer != is.Issuer || v.Audience != is.Audience || v.RolesClaim != is.RolesClaim || v.NameClaim != is.NameClaim ||
			!slices.Equal(v.AdminRoles, is.AdminRoles)
	}
	if is.Issuer != before.Issuer || slices.ContainsFunc(is.Concurrent, differs) { // to choose one would accept what another refuses
		return exit.Fail(exit.Failed, "depot issuer list --json, and then depot issuer set", "%s has concurrent changes to more than its keys", is.Name)
	}
	keys = issuer.Rotate(is.JWKS.Keys, keys, time.Now(), c.KeepOld)
	changed := is.Concurrent != nil || !slices.Equal(canonicalKeys(keys), canonicalKeys(is.JWKS.Keys))
	if is.JWKS.Keys = keys; changed {
		if is, err = depot.PutIssuer(ctx, is); err != nil {
			return err
		}
	}
	return printKeys(t, is, changed, c.JSON)
}

// canonicalKeys spells equal sets alike, since a provider may list its keys in any order.
func canonicalKeys(keys []json.RawMessage) (texts []string) {
	for _, key := range keys {
		text := jsontext.Value(key).Clone()
		_ = text.Canonicalize() // or it only seems to have changed
		texts = append(texts, string(text))
	}
	slices.Sort(texts)
	return texts
}

func printKeys(t *terminal.Terminal, is client.Issuer, changed, asJSON bool) error {
	switch keys := display.Count(int64(len(is.JWKS.Keys)), "key"); {
	case asJSON:
		return t.JSON(map[string]any{"name": is.Name, "keys": len(is.JWKS.Keys), "changed": changed})
	case changed:
		t.Printf("%s now has %s\n", is.Name, keys)
	default:
		t.Printf("%s is unchanged, with %s\n", is.Name, keys)
	}
	return nil
}
