package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/cutover"
)

type cutoverCmd struct {
	From       string        `default:"884e4637" placeholder:"COMMIT" help:"The program to begin with. HEAD shows what the restarts alone cost."`
	Members    int           `default:"100" help:"How many real members."`
	Stragglers int           `default:"5" help:"How many of them are upgraded late, one at a time."`
	Spread     time.Duration `default:"10s" help:"The time over which the rest are upgraded."`
	Gap        time.Duration `default:"10s" help:"The time before each step."`
	Round      time.Duration `default:"1s" help:"The members' gossip interval. Raise it where they lack processors."`
	Pace       time.Duration `default:"200ms" help:"The time between two writes at one member."`
}

func (c cutoverCmd) Run(ctx context.Context, out io.Writer) error {
	dir, err := os.MkdirTemp("", "depot-cutover-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	old, oldErr := cluster.BuildRelease(ctx, dir, c.From)
	program, err := cluster.Build(ctx, dir)
	if err := errors.Join(oldErr, err); err != nil {
		return err
	}
	return cutover.Run(ctx, cutover.Options{
		Old: old, New: program, Dir: filepath.Join(dir, "cluster"), Out: out,
		Members: c.Members, Stragglers: c.Stragglers, Spread: c.Spread, Gap: c.Gap, Pace: c.Pace, Round: c.Round,
	})
}
