package main

import (
	"context"
	"io"

	"depotledger.example/depot/internal/lab/versus"
)

type versusCmd struct {
	Trial versus.Trial `embed:""`
}

func (c versusCmd) Run(ctx context.Context, out io.Writer) error {
	sheet, err := c.Trial.Run(ctx)
	if err == nil {
		sheet.Print(out)
	}
	return err
}
