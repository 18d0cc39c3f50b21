package main

import (
	"context"
	"errors"

	"depotledger.example/depot/client"
)

type clusterFinalizeCmd struct{ remote }

func (*clusterFinalizeCmd) Help() string {
	return help("Run this when every member has the new release, and you will not go back. Each member then shuts older "+
		"releases out of its data folder as soon as it hears, and the new format comes into use once all have. This cannot be undone.",
		"depot member list",
		"depot cluster finalize")
}

func (c *clusterFinalizeCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	f, err := depot.Finalize(ctx)
	switch {
	case errors.Is(err, client.ErrConflict):
		return &failure{err: err, code: exitFailed, try: "depot member list, and upgrade or remove those members"}
	case err != nil:
		return err
	case c.JSON:
		return t.json(f)
	case f.InUse == f.Reads:
		t.printf("format %d is in use, and is the newest that this member reads\n", f.InUse)
	default:
		t.printf("format %d will be used once every member has heard; until then, depot status names those that have not\n", f.Pinned)
	}
	return nil
}
