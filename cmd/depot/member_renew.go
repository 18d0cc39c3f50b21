package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type memberRenewCmd struct {
	Names []string `arg:"" optional:"" name:"name" help:"The members."`
	// All spares naming each member. It is off since every renewed file must then be copied out. Give it when all the certificates near their end.
	// The gain was not measured; journal/identity.md has renewal.
	All      bool          `help:"Every member that has a folder in --cluster, apart from those that the member at --url lists as removed."`
	Lifetime time.Duration `placeholder:"DURATION" help:"How long the certificates last, if not as long as the first."`
	Host     []string      `help:"Another name or IP address by which clients reach the member."`
	target.Remote
}

func (*memberRenewCmd) Help() string {
	return display.Help("Rewrites DIR/NAME/identity/member.crt, and needs no network. Copy that one file, which is not secret, over "+
		"the old one on the member's machine. The member picks it up with no restart. During a rotation, copy the whole identity and restart it.",
		"depot member renew d001 d002 --cluster ./hollin",
		"depot member renew --all --cluster ./hollin --lifetime 365d",
		"depot member renew d001 --cluster ./hollin --host ledger.york.example")
}

func (c *memberRenewCmd) Validate() error {
	if c.Lifetime < 0 {
		return errors.New("--lifetime must be positive")
	} else if c.All == (len(c.Names) > 0) {
		return errors.New("name the members, or give --all")
	}
	return nil
}

func (c *memberRenewCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	authority, lock, err := c.LoadToChange(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if c.All {
		if c.Names, err = identity.Issued(c.Cluster); err != nil {
			return err
		}
		c.Names = slices.DeleteFunc(c.Names, c.removed(ctx, t))
	}
	if c.Lifetime == 0 {
		c.Lifetime = identity.Lifetime
	}
	for _, name := range c.Names {
		dir := c.Member(name).Identity()
		if err := authority.Renew(dir, c.Lifetime, c.Host...); err != nil {
			return fmt.Errorf("renew %s: %w", name, err)
		}
		until := time.Now().Add(c.Lifetime).UTC().Truncate(time.Second)
		step := fmt.Sprintf("copy %s/member.crt to its machine", dir)
		if authority.Rotating() { // the certificate is of a key that the depot may not have yet
			step = fmt.Sprintf("a rotation is under way, so copy every file in %s to its machine, and restart it", dir)
		}
		if !c.JSON {
			t.Printf("renewed %s until %s: %s\n", name, until.Format(time.DateOnly), step)
		} else if err := t.JSON(map[string]any{"name": name, "expires": until, "rotating": authority.Rotating()}); err != nil {
			return err
		}
	}
	return nil
}

// removed returns the test of whether a folder is a removed member's. Certificates that have run out can
// put every member out of reach, so without an answer it takes none to be.
func (c *memberRenewCmd) removed(ctx context.Context, t *terminal.Terminal) func(name string) bool {
	var members []client.Member
	depot, err := c.ProvideClient()
	if err == nil {
		members, err = depot.Members(ctx)
	}
	if err != nil {
		t.Notef("Removed members are renewed too, since none could be asked which they are: %v", err)
	}
	return func(name string) bool {
		id, err := identity.Load(c.Member(name).Identity()) // a name may have been given again
		gone := err == nil && slices.ContainsFunc(members, func(m client.Member) bool { return m.State == "removed" && m.ID == uint32(id.Self().ID) })
		if gone {
			t.Notef("left out %s, which has been removed", name)
		}
		return gone
	}
}
