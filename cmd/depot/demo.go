package main

import (
	"errors"

	"depotledger.example/depot/internal/cli/display"
)

type demoCmd struct {
	Depots  int `default:"5" help:"How many depots, from 2 to 12."`
	Records int `default:"10000" help:"How many sample records."`
	Rate    int `default:"20" help:"Edits a second, by simulated crews. 0 is none."`
	Port    int `default:"7400" help:"The first depot's port; the others follow. 0 picks free ones."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print the addresses and the token as JSON, for a script."`
}

func (*demoCmd) Help() string {
	return display.Help("Runs each depot as a process of its own, 60 ms from the others, and one edge, until Ctrl-C, and then deletes everything. "+
		"In its console you can cut a depot's link, make a conflict, heal the link and resolve it. It needs Linux.",
		"depot demo",
		"depot demo --depots 12 --records 100000 --rate 100")
}

func (c *demoCmd) Validate() error {
	if c.Records < 1 || c.Records > 10_000_000 || c.Rate < 0 || c.Rate > 1000 {
		return errors.New("--records must be from 1 to 10,000,000, and --rate from 0 to 1,000")
	}
	return nil
}
