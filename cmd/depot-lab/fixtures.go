package main

import (
	"context"
	"io"

	"depotledger.example/depot/internal/lab/fixture"
)

type fixturesCmd struct {
	Out        string   `arg:"" type:"existingdir" help:"The folder for the archives."`
	Prerelease string   `required:"" type:"existingfile" help:"The depot program of commit 00cc468."`
	V10        string   `name:"v1.0" required:"" type:"existingfile" help:"That of release 1.0."`
	V11        string   `name:"v1.1" required:"" type:"existingfile" help:"That of release 1.1, built with CGO_ENABLED=0."`
	V20        string   `name:"v2.0" required:"" type:"existingfile" help:"That of release 2.0."`
	V30        string   `name:"v3.0" required:"" type:"existingfile" help:"That of release 3.0."`
	V40        string   `name:"v4.0" required:"" type:"existingfile" help:"That of release 4.0."`
	Kernel     string   `required:"" type:"existingfile" help:"A Linux image, for the QEMU guest that is resumed from a snapshot."`
	Only       []string `placeholder:"SCENE" help:"Play only some of prerelease, 1.0, 1.1, fold, copy, rename, 2.0, 2.0-edge, 3.0, 3.0-edge, 4.0 and 4.0-edge."`
}

func (c fixturesCmd) Run(ctx context.Context, out io.Writer) error {
	return fixture.Make(ctx, fixture.Options{
		Prerelease: c.Prerelease, V10: c.V10, V11: c.V11, V20: c.V20, V30: c.V30, V40: c.V40,
		Kernel: c.Kernel, Out: c.Out, Only: c.Only, Progress: out,
	})
}
