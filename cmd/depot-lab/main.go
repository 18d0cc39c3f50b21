// Command depot-lab measures and checks Depot Ledger on real processes, sockets
// and disks. docs/testing.md is its guide.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commands struct {
	Bench    benchCmd    `cmd:"" help:"Run a standard benchmark on this machine."`
	Record   recordCmd   `cmd:"" help:"Record real members under faults of disks and operators too, and judge them by the list of promises."`
	Field    fieldCmd    `cmd:"" help:"Run several members on each of many machines."`
	Report   reportCmd   `cmd:"" help:"Check the results of a run across machines, and print where its time went."`
	Simulate simulateCmd `cmd:"" help:"Predict how fast edits spread, with real protocol cores on modelled machines."`
	Versus   versusCmd   `cmd:"" help:"Measure a replica that only applies, in Depot Ledger, NATS, PostgreSQL or Valkey."`
	Fixtures fixturesCmd `cmd:"" help:"Have the programs of earlier releases write the folders that test migration."`
	Resume   resumeCmd   `cmd:"" help:"Resume a member in a QEMU guest from a snapshot of its memory, and check that no write is lost."`
	Cutover  cutoverCmd  `cmd:"" help:"Upgrade real members from release 1.1 under load, and check that no write is lost."`
	Raise    raiseCmd    `cmd:"" help:"Time the raise of the level among real members, and the edits that it holds up."`
	Files    filesCmd    `cmd:"" help:"Measure files: what they cost edits on a line, a save, a large one, and a keeper of many."`
	Seed     seedCmd     `cmd:"" help:"Fill a founder with the workload's records, before its first start."`
}

// exitStatus is the error of a child process that has already said what went wrong.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	if status, ok := errors.AsType[exitStatus](err); ok {
		os.Exit(int(status))
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "depot-lab:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) error {
	parser, err := kong.New(&commands{},
		kong.Name("depot-lab"),
		kong.Description("Measure and check Depot Ledger on real processes, sockets and disks."),
		kong.Writers(stdout, stderr),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)))
	if err != nil {
		return err
	}
	command, err := parser.Parse(args)
	if err != nil {
		return fmt.Errorf("%w\ntry: depot-lab --help", err)
	}
	return command.Run()
}
