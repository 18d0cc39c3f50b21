package main

import (
	"context"
	"errors"
	"io"
	"time"

	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/versus"
)

type versusCmd struct {
	Step string   `arg:"" enum:"fill,edit,miss,catch-up" help:"fill writes the records, and edit runs a load. miss edits records at the first node while another is stopped, and catch-up times its return."`
	URLs []string `arg:"" name:"url" help:"The running nodes: members' URLs, or CouchDB databases'."`

	System   string        `required:"" enum:"depot,couchdb" help:"What the nodes are: depot or couchdb."`
	Token    string        `env:"DEPOT_TOKEN" help:"For depot, a token that may read and write."`
	Records  int           `default:"200000" help:"Records in the store."`
	Seed     uint64        `default:"1" help:"The same seed gives the same keys, nodes and due times."`
	Patience time.Duration `default:"2m" help:"How long to wait for edits to get everywhere."`
	Missed   int           `default:"100000" help:"How many edits miss makes."`
	Load     versus.Load   `embed:"" group:"edit"`
}

func (c versusCmd) Run(ctx context.Context, out io.Writer) error {
	trial := versus.Trial{Catalog: records.Catalog{Seed: c.Seed, Records: c.Records}, Patience: c.Patience}
	if err := trial.Catalog.Check(); err != nil {
		return err
	} else if c.Load.Rate <= 0 || c.Missed < 0 {
		return errors.New("--rate must be above zero, and --missed cannot be below")
	}
	for _, url := range c.URLs {
		node, err := versus.CouchDB(url), error(nil)
		if c.System == "depot" {
			node, err = versus.Depot(url, c.Token)
		}
		if err != nil {
			return err
		}
		trial.Nodes = append(trial.Nodes, node)
	}
	sheet, err := c.take(ctx, trial)
	if err == nil {
		sheet.Print(out)
	}
	return err
}

func (c versusCmd) take(ctx context.Context, trial versus.Trial) (*report.Sheet, error) {
	switch c.Step {
	case "fill":
		return trial.Fill(ctx)
	case "miss":
		return trial.Miss(ctx, c.Missed)
	case "catch-up":
		return trial.CatchUp(ctx)
	}
	return trial.Edit(ctx, c.Load)
}
