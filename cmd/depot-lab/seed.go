package main

import (
	"context"
	"errors"
	"path/filepath"

	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
)

type seedCmd struct {
	Dir     string  `required:"" type:"existingdir" help:"The founder's folder, as given to depot serve. It must never have run."`
	Records int     `default:"40000000" help:"How many records."`
	Seed    uint64  `required:"" help:"What the records follow from. Give every founder the same."`
	Values  string  `default:"generated" help:"As for a benchmark."`
	Indexes int     `default:"0" enum:"0,1,2,3" help:"How many indexes to declare and build. The values must be documents."`
	Aged    float64 `help:"The share of the documents that have been patched many times, from 0 to 1."`
}

func (c seedCmd) Run(ctx context.Context) error {
	catalog := records.Catalog{Seed: c.Seed, Records: c.Records, Values: records.Values(c.Values)}
	past := seed.Past{Indexed: records.IndexedFields[:c.Indexes], Aged: c.Aged}
	if err := errors.Join(catalog.Check(), past.Check(catalog)); err != nil {
		return err
	}
	return seed.Write(ctx, filepath.Join(c.Dir, "data"), catalog, past)
}
