package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
)

// The replica is opened for one change. Its log must drop nothing, whatever limit it is served with.
const giveUpMemory, giveUpLogLimit = 256 << 20, 1 << 60

type damageGiveUpCmd struct {
	Dir target.MemberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The folder of a member that is stopped."`
	// DataLoss is off since every other member must then be refilled. Turn it on when no member has a good copy. See
	// journal/salvage.md.
	DataLoss bool `help:"Do it. Without this, the ranges are only shown."`
}

func (*damageGiveUpCmd) Help() string {
	return display.Help("Empties the damaged ranges of one member, when no member has a good copy of them, and so begins a new generation "+
		"of the cluster. Every other member must then be refilled from it, and salvaged. A copy of the folder is kept beside it.",
		"depot damage give-up --dir /var/lib/depot",
		"depot damage give-up --dir /var/lib/depot --data-loss")
}

func (c *damageGiveUpCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	id, err := c.Dir.Load()
	if err != nil {
		return err
	}
	opts := node.Options{Dir: c.Dir.Data(), Identity: id, Memory: giveUpMemory, LogLimit: giveUpLogLimit}
	given, err := node.GiveUp(ctx, opts, !c.DataLoss)
	if errors.Is(err, datadir.ErrNothingToGiveUp) {
		if _, missing := os.Stat(c.Dir.Data() + ".damaged"); missing == nil {
			t.Printf("an earlier give-up has kept a copy. If that has not been salvaged, these steps are still due:\n")
			c.printSteps(t, id.Self().Name, filepath.Base(c.Dir.Data())+".damaged")
		}
		return exit.Fail(exit.Failed, "depot scrub and depot damage list, while the member runs", "%w", err)
	} else if err != nil {
		return err
	}
	var ranges []client.KeyRange
	for _, r := range given.Ranges {
		ranges = append(ranges, client.KeyRange(r))
	}
	if printRanges(t, ranges); given.RetirementsLost {
		t.Printf("lost: some retirements\n")
	}
	if !c.DataLoss {
		return exit.Fail(exit.Usage, "--data-loss, if every member is in reach and this one still says no_good_copy or retirements_lost",
			"nothing was given up")
	} else if given.RosterLost {
		t.Notef("the roster was damaged too: afterwards, check depot member list and depot token list")
	}
	if given.BlocksLost {
		t.Notef("the list of people who are shut out was damaged too, so nobody can sign on: afterwards, check depot issuer list, and set each issuer again")
	}
	t.Printf("gave up %s, and began a new generation. Next:\n", display.Count(int64(len(ranges)), "range"))
	c.printSteps(t, id.Self().Name, given.Kept)
	return nil
}

func (c *damageGiveUpCmd) printSteps(t *terminal.Terminal, member, kept string) {
	t.Printf(`
  1. Start %s.
  2. At every other member: stop it, rename its data to data.old, and start it.
  3. Copy each of those folders to %s, under a name of its own.
  4. Salvage them all at once: depot salvage %s FOLDER...
`, member, c.Dir, display.ShellWord(kept))
}
