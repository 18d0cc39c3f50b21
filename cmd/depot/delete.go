package main

import (
	"context"

	"depotledger.example/depot/client"
)

type deleteCmd struct {
	Key     string      `arg:"" help:"The key."`
	Context contextFlag `help:"Delete exactly what this context, from depot get, had seen."`
	remote
}

func (*deleteCmd) Help() string {
	return help("Deletes the key's one value, and prints it. If the key has siblings, it refuses, unless --context "+
		"shows that you have seen them. A value saved concurrently at another depot survives.",
		"depot delete wagon/7",
		`depot delete wagon/7 --context "$context"`)
}

func (c *deleteCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	old := client.Item{Context: client.Context(c.Context)}
	if c.Context == "" {
		var err error
		if old, err = readSingle(ctx, depot, c.Key, "deleting it"); err != nil {
			return err
		}
		if len(old.Siblings) == 0 {
			return noValue(c.Key)
		}
	}
	result, err := depot.Delete(ctx, c.Key, old.Context)
	if err != nil {
		return err
	}
	return receipt{c.Key, result, old.Siblings}.print(t, "deleted", c.JSON)
}
