package main

import (
	"context"
	"errors"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
)

// The replica is opened for one change. Its log must drop nothing, whatever limit it is served with.
const giveUpMemory, giveUpLogLimit = 256 << 20, 1 << 60

type damageGiveUpCmd struct {
	Dir memberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The folder of a member that is stopped."`
	// DataLoss is off since every other member must then be refilled. Turn it on when no member has a good copy. See
	// journal/salvage.md.
	DataLoss bool `help:"Do it. Without this, the ranges are only shown."`
}

func (*damageGiveUpCmd) Help() string {
	return help("Empties the damaged ranges of one member, when no member has a good copy of them, and so begins a new generation "+
		"of the cluster. Every other member must then be refilled from it, and salvaged. A copy of the folder is kept beside it.",
		"depot damage give-up --dir /var/lib/depot",
		"depot damage give-up --dir /var/lib/depot --data-loss")
}

func (c *damageGiveUpCmd) Run(ctx context.Context, t *terminal) error {
	id, err := c.Dir.load()
	if err != nil {
		return err
	}
	opts := node.Options{Dir: c.Dir.data(), Identity: id, Memory: giveUpMemory, LogLimit: giveUpLogLimit}
	given, err := node.GiveUp(ctx, opts, !c.DataLoss)
	if errors.Is(err, datadir.ErrNothingToGiveUp) {
		return fail(exitFailed, "depot scrub and depot damage list, while the member runs", "%w", err)
	} else if err != nil {
		return err
	}
	var ranges []client.KeyRange
	for _, r := range given.Ranges {
		ranges = append(ranges, client.KeyRange(r))
	}
	if printRanges(t, ranges); given.RetirementsLost {
		t.printf("lost: some retirements\n")
	}
	if !c.DataLoss {
		return fail(exitUsage, "--data-loss, if every member is in reach and this one still says no_good_copy or retirements_lost",
			"nothing was given up")
	} else if given.RosterLost {
		t.notef("the roster was damaged too: afterwards, check depot member list and depot token list")
	}
	if given.BlocksLost {
		t.notef("the list of people who are shut out was damaged too, so nobody can sign on: afterwards, check depot issuer list, and set each issuer again")
	}
	t.printf(`gave up %s, and began a new generation. Next:

  1. Start %s.
  2. At every other member: stop it, rename its data to data.old, and start it.
  3. Copy each of those folders to %s, under a name of its own.
  4. Salvage them all at once: depot salvage %s FOLDER...
`, count(int64(len(ranges)), "range"), id.Self().Name, c.Dir, shellWord(given.Kept))
	return nil
}
