package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/raise"
)

type raiseCmd struct {
	Members int           `default:"100" help:"How many real members."`
	Rate    int           `default:"10" help:"Edits a second, at all members together."`
	Span    time.Duration `default:"20s" help:"The load before the raise, and after it."`
	Round   time.Duration `default:"1s" help:"The members' gossip interval."`
	Depot   string        `type:"existingfile" help:"The depot program. By default it is built from this module."`
	From    string        `type:"existingfile" help:"That of release 3.0. By default it is built from the repository's history."`
}

func (c raiseCmd) Run(ctx context.Context, out io.Writer) error {
	if c.Members < 2 || c.Rate < 1 || c.Span < c.Round+time.Second {
		return errors.New("--members must be at least 2, --rate at least 1, and --span a second longer than --round")
	}
	dir, err := os.MkdirTemp("", "depot-raise-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if c.From == "" {
		c.From, err = cluster.BuildRelease(ctx, dir, cluster.Release30)
	}
	if c.Depot == "" && err == nil {
		c.Depot, err = cluster.Build(ctx, dir)
	}
	if err != nil {
		return err
	}
	return raise.Run(ctx, raise.Options{
		Old: c.From, New: c.Depot, Dir: filepath.Join(dir, "cluster"), Out: out,
		Members: c.Members, Rate: c.Rate, Span: c.Span, Round: c.Round,
	})
}
