package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/field"
	"depotledger.example/depot/internal/lab/records"
)

type fieldCmd struct {
	Found    fieldFoundCmd    `cmd:"" help:"Make the kit that every machine gets: programs, identities and settings."`
	Schedule fieldScheduleCmd `cmd:"" help:"Print what a kit's run does at each second, and when you must cut its links."`
	Fill     fieldFillCmd     `cmd:"" help:"On each machine: give its members new replicas, ahead of the run."`
	Run      fieldRunCmd      `cmd:"" help:"On each machine: fill its members, start them, load and audit them, and leave the results."`
	Progress fieldProgressCmd `cmd:"" help:"On any machine: say in a line how far its run is, or wait for a milestone."`
	Start    fieldStartCmd    `cmd:"" help:"On one machine: tell them all when the load starts."`
	Load     fieldLoadCmd     `cmd:"" hidden:"" help:"Be one member's crews and observer."`
}

type fieldFoundCmd struct {
	Kit      string   `arg:"" type:"path" help:"A new folder."`
	Hosts    []string `required:"" help:"The machines' names, or with --machines one pattern, as in rack%d."`
	Machines int      `help:"How many machines the pattern names, from 0."`
	Each     int      `default:"3" help:"Members on each machine, which needs a core for each. Their loads run on any other cores."`
	Port     int      `default:"7400" help:"The first port. Each member takes four for TCP, and then each machine one for UDP."`
	Records  int      `default:"40000000" help:"Records at the start."`
	Seed     uint64   `required:"" help:"What the records and the edits follow from."`
	Values   string   `default:"generated" help:"As for a benchmark. A file must be at the same path on every machine."`
	Depot    string   `required:"" type:"existingfile" help:"The depot program."`
	Seeder   string   `type:"existingfile" help:"If that is another version's, the depot-lab of that version, to write the records."`
	Lab      string   `type:"existingfile" hidden:"" help:"The depot-lab that makes the load (default: this one)."`

	Extras   bench.Extras   `embed:""`
	Aged     float64        `help:"The share of the documents that start as they would be after many patches, from 0 to 1."`
	Schedule field.Schedule `embed:""`
}

func (c fieldFoundCmd) Run(ctx context.Context) error {
	kit := field.Kit{
		Hosts: c.Hosts, Each: c.Each, Port: c.Port, Extras: c.Extras, Schedule: c.Schedule, Aged: c.Aged,
		Catalog: records.Catalog{Seed: c.Seed, Records: c.Records, Values: records.Values(c.Values)},
	}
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

type fieldScheduleCmd struct {
	Kit string `arg:"" type:"existingdir" help:"The kit."`
}

func (c fieldScheduleCmd) Run(out io.Writer) error {
	kit, err := field.Open(c.Kit)
	if err == nil {
		kit.PrintSchedule(out)
	}
	return err
}

// onMachine says which part of a kit a command is for.
type onMachine struct {
	Kit     string `arg:"" type:"existingdir" help:"This machine's copy of the kit."`
	Machine int    `required:"" help:"This machine's place among the hosts, from 0."`
}

// folders says how a machine keeps its members' folders. A command that touches none has no need of it.
type folders struct {
	Data string `required:"" type:"path" help:"Where to keep its members' folders."`
	// ShareTables takes a third of the disk. It is off since members then share cached pages, which flatters reads.
	// Turn it on if copies do not fit. See journal/one-fill-for-a-run.md.
	ShareTables bool `help:"Let its members share their first tables, if the disk is too small for copies."`
}

func (o onMachine) open(f folders) (*field.Machine, error) {
	kit, err := field.Open(o.Kit)
	if err != nil {
		return nil, err
	}
	m, err := kit.Machine(o.Machine, f.Data)
	if err == nil {
		m.ShareTables = f.ShareTables
	}
	return m, err
}

type fieldFillCmd struct {
	On      onMachine `embed:""`
	Folders folders   `embed:""`
}

func (c fieldFillCmd) Run(ctx context.Context, out io.Writer) error {
	m, err := c.On.open(c.Folders)
	if err != nil {
		return err
	}
	return m.Fill(ctx, out)
}

type fieldRunCmd struct {
	On      onMachine     `embed:""`
	Folders folders       `embed:""`
	Out     string        `required:"" type:"path" help:"Where to leave the results."`
	Linger  time.Duration `default:"30m" help:"How long the members go on serving afterwards, for machines that finish later."`
}

func (c fieldRunCmd) Run(ctx context.Context, out io.Writer) error {
	m, err := c.On.open(c.Folders)
	if err != nil {
		return err
	}
	return m.Run(ctx, c.Out, c.Linger, out)
}

type fieldProgressCmd struct {
	On    onMachine     `embed:""`
	Out   string        `required:"" type:"path" help:"Where its run leaves the results."`
	Await string        `default:"" enum:",serving,ready,main-job,rise,recovery,restart,split,audit,done" placeholder:"MILESTONE" help:"First wait for serving (this machine), ready (all of them), main-job, rise, recovery, restart, split, audit or done."`
	For   time.Duration `default:"9m" help:"How long to wait."`
}

func (c fieldProgressCmd) Run(ctx context.Context, out io.Writer) error {
	m, err := c.On.open(folders{})
	if err != nil {
		return err
	}
	var waitErr error
	if c.Await != "" {
		waiting, cancel := context.WithTimeout(ctx, c.For)
		defer cancel()
		waitErr = field.Await(waiting, c.Out, c.Await)
	}
	line, err := m.Progress(ctx, c.Out)
	if err == nil {
		fmt.Fprintln(out, line)
	}
	return cmp.Or(err, waitErr)
}

type fieldStartCmd struct {
	On onMachine     `embed:""`
	In time.Duration `default:"10s" help:"How far ahead. A start that has been set already stands."`
}

func (c fieldStartCmd) Run(ctx context.Context, out io.Writer) error {
	m, err := c.On.open(folders{})
	if err != nil {
		return err
	}
	start, err := m.Start(ctx, c.In)
	if err == nil {
		fmt.Fprintf(out, "the load starts at %d, in %.0f s\n", start.Unix(), time.Until(start).Seconds())
	}
	return err
}

type fieldLoadCmd struct {
	Kit    string `arg:"" type:"existingdir"`
	Dir    string `required:"" type:"existingdir"`
	Member int    `required:""`
	Core   int    `required:""`
	Start  int64  `required:""`
}

func (c fieldLoadCmd) Run(ctx context.Context) error {
	kit, err := field.Open(c.Kit)
	if err != nil {
		return err
	}
	return kit.Load(ctx, c.Dir, c.Member, c.Core, time.Unix(c.Start, 0))
}
