package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/field"
	"depotledger.example/depot/internal/lab/records"
)

type fieldCmd struct {
	Found fieldFoundCmd `cmd:"" help:"Make the kit that every machine gets: programs, identities and settings."`
	Fill  fieldFillCmd  `cmd:"" help:"On each machine: give its members new replicas."`
	Run   fieldRunCmd   `cmd:"" help:"On each machine: run its members and their loads, and leave the results."`
}

type fieldFoundCmd struct {
	Kit      string   `arg:"" type:"path" help:"A new folder."`
	Hosts    []string `required:"" help:"The machines' names, or with --machines one pattern, as in rack%d."`
	Machines int      `help:"How many machines the pattern names, from 0."`
	Each     int      `default:"3" help:"Members on each machine, which needs a core for each. Their loads run on any other cores."`
	Port     int      `default:"7400" help:"The first port. Each member takes four more."`
	Records  int      `default:"40000000" help:"Records at the start."`
	Seed     uint64   `required:"" help:"What the records and the edits follow from."`
	Values   string   `default:"generated" help:"As for a benchmark. A file must be at the same path on every machine."`
	Depot    string   `required:"" type:"existingfile" help:"The depot program."`
	Seeder   string   `type:"existingfile" help:"If that is another version's, the depot-lab of that version, to write the records."`
	Lab      string   `type:"existingfile" hidden:"" help:"The depot-lab that makes the load (default: this one)."`

	Extras bench.Extras `embed:""`
}

func (c fieldFoundCmd) Run(ctx context.Context) error {
	kit := field.Kit{Hosts: c.Hosts, Each: c.Each, Port: c.Port, Extras: c.Extras, Catalog: records.Catalog{Seed: c.Seed, Records: c.Records, Values: records.Values(c.Values)}}
	if c.Machines > 0 {
		if len(c.Hosts) != 1 || strings.Count(c.Hosts[0], "%") != 1 {
			return errors.New("with --machines, --hosts is one pattern, as in rack%d")
		}
		kit.Hosts = nil
		for i := range c.Machines {
			kit.Hosts = append(kit.Hosts, fmt.Sprintf(c.Hosts[0], i))
		}
	}
	self, err := os.Executable()
	if err := errors.Join(err, kit.Catalog.Check()); err != nil {
		return err
	}
	lab := cmp.Or(c.Lab, self)
	return kit.Found(ctx, c.Kit, field.Programs{Depot: c.Depot, Lab: lab, Seeder: cmp.Or(c.Seeder, lab)})
}

// onMachine says which part of a kit a command is for.
type onMachine struct {
	Kit     string `arg:"" type:"existingdir" help:"This machine's copy of the kit."`
	Machine int    `required:"" help:"This machine's place among the hosts, from 0."`
	Data    string `required:"" type:"path" help:"Where to keep its members' folders."`
}

func (o onMachine) open() (*field.Machine, error) {
	kit, err := field.Open(o.Kit)
	if err != nil {
		return nil, err
	}
	return kit.Machine(o.Machine, o.Data)
}

type fieldFillCmd struct {
	On onMachine `embed:""`
}

func (c fieldFillCmd) Run(ctx context.Context, out io.Writer) error {
	m, err := c.On.open()
	if err != nil {
		return err
	}
	return m.Fill(ctx, out)
}

type fieldRunCmd struct {
	On       onMachine `embed:""`
	Settings field.Run `embed:""`
	Out      string    `required:"" type:"path" help:"Where to leave the results. A file named done appears there last."`
}

func (c fieldRunCmd) Run(ctx context.Context, out io.Writer) error {
	m, err := c.On.open()
	if err != nil {
		return err
	}
	return m.Run(ctx, c.Settings, c.Out, out)
}
