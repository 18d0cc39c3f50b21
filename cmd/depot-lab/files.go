package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/filebench"
	"depotledger.example/depot/internal/lab/shaper"
)

type filesCmd struct {
	Figure string `arg:"" enum:"line,save,large,keeper" help:"line, save, large or keeper. Run line as root, under unshare --net."`

	Mbit      float64       `default:"100" help:"For line: each member's."`
	RoundTrip time.Duration `default:"60ms" help:"For line: between any two members."`
	Loss      float64       `help:"For line: percent of packets lost."`
	Span      time.Duration `default:"30s" help:"For line: how long each of its three parts lasts."`
	Saves     int           `default:"300" help:"For save: how many photos."`
	MiB       int64         `name:"mib" default:"1024" help:"For large: the file's size."`
	Files     int64         `default:"1000000" help:"For keeper: how many it comes to hold. Each takes 4 KiB."`
	Depot     string        `type:"existingfile" help:"The depot program. By default it is built from this module."`
}

func (c filesCmd) Run(ctx context.Context, out io.Writer) error {
	if c.Mbit <= 0 || c.Span < time.Second || c.Saves < 1 || c.MiB < 1 || c.Files < 1000 {
		return errors.New("--mbit, --saves and --mib must be above 0, --span at least 1s, and --files at least 1000")
	}
	dir, err := os.MkdirTemp("", "depot-files-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if c.Depot == "" {
		if c.Depot, err = cluster.Build(ctx, dir); err != nil {
			return err
		}
	}
	bench := filebench.Bench{Binary: c.Depot, Dir: filepath.Join(dir, "cluster"), Out: out}
	switch c.Figure {
	case "line":
		return bench.Line(ctx, shaper.Links{RoundTrip: c.RoundTrip, BitsPerSecond: int64(c.Mbit * 1e6), Loss: c.Loss / 100}, c.Span)
	case "save":
		return bench.Save(ctx, c.Saves)
	case "large":
		return bench.Large(ctx, c.MiB<<20)
	}
	return bench.Keeper(ctx, c.Files)
}
