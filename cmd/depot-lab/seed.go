package main

import (
	"context"
	"fmt"
	"path/filepath"

	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
)

type seedCmd struct {
	Dir     string `required:"" type:"existingdir" help:"The founder's folder, as given to depot serve. It must never have run."`
	Records int    `default:"40000000" help:"How many records."`
	Seed    uint64 `required:"" help:"What the records follow from. Give every founder the same."`
}

func (c seedCmd) Run(ctx context.Context) error {
	if c.Records < 1 || c.Records > records.MaxRecords {
		return fmt.Errorf("--records must be from 1 to %d", records.MaxRecords)
	}
	return seed.Write(ctx, filepath.Join(c.Dir, "data"), records.Catalog{Seed: c.Seed, Records: c.Records}, seed.Past{})
}
