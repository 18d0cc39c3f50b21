package main

import (
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/auth/identity"
)

type memberRenewCmd struct {
	Names    []string      `arg:"" optional:"" name:"name" help:"The members."`
	All      bool          `help:"Every member that has a folder in --cluster."`
	Lifetime time.Duration `placeholder:"DURATION" help:"How long the certificates last, if not as long as the first."`
	Host     []string      `help:"Another name or IP address by which clients reach the member."`
	JSON     bool          `help:"Print JSON, one object a line."`
	authorityDir
}

func (*memberRenewCmd) Help() string {
	return help("Rewrites DIR/NAME/identity/member.crt, with no network. Copy that one file, which is not secret, over "+
		"the old one on the member's machine. The member picks it up with no restart.",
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

func (c *memberRenewCmd) Run(t *terminal) error {
	authority, err := c.load()
	if err != nil {
		return err
	}
	if c.All {
		if c.Names, err = identity.Issued(c.Cluster); err != nil {
			return err
		}
	}
	if c.Lifetime == 0 {
		c.Lifetime = identity.Lifetime
	}
	for _, name := range c.Names {
		dir := c.member(name).identity()
		if err := authority.Renew(dir, c.Lifetime, c.Host...); err != nil {
			return fmt.Errorf("renew %s: %w", name, err)
		}
		until := time.Now().Add(c.Lifetime).UTC().Truncate(time.Second)
		if !c.JSON {
			t.printf("renewed %s until %s: copy %s/member.crt to its machine\n", name, until.Format(time.DateOnly), dir)
		} else if err := t.json(map[string]any{"name": name, "expires": until}); err != nil {
			return err
		}
	}
	return nil
}
