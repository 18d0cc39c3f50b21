package main

import (
	"context"
	"io"

	"depotledger.example/depot/internal/lab/resume"
)

type resumeCmd struct {
	Kernel  string `required:"" type:"existingfile" help:"A Linux image for the guest."`
	Modules string `type:"existingdir" help:"The folder with that kernel's modules, unless it has virtio_net built in."`
}

func (c resumeCmd) Run(ctx context.Context, out io.Writer) error {
	return resume.Run(ctx, resume.Options{Kernel: c.Kernel, Modules: c.Modules, Progress: out})
}
