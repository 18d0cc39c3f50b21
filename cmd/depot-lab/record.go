package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/recorder"
	"depotledger.example/depot/internal/lab/recorder/fault"
	"depotledger.example/depot/internal/lab/recorder/judge"
	"depotledger.example/depot/internal/lab/recorder/record"
)

type recordCmd struct {
	Seed     uint64        `help:"Decides the settings, the faults and the clients' choices. 0 draws a new one."`
	Faults   string        `default:"plain" help:"Kinds of fault, with commas. Also plain, edges, known, all or none."`
	Duration time.Duration `default:"1m" help:"No phase begins after this long."`
	Phase    time.Duration `default:"7s" help:"The load between two surveys."`
	Members  int           `default:"5" help:"How many members found the cluster."`
	// Uncallable checks the calls back that NAT needs; that gain was not measured. It is off since most members can be called. Turn it on after a
	// change to links or transfers. See journal/call-back.md.
	Uncallable int    `help:"How many of them can only call out, as from behind NAT."`
	Edges      int    `default:"2" help:"How many edges call the members."`
	Archives   int    `help:"How many members keep history, which each survey then judges. Not with --from."`
	Files      bool   `default:"true" negatable:"" help:"Every member also saves, reads and deletes files."`
	Hands      int    `default:"3" help:"How many faults may be under way at once."`
	Rate       int    `default:"500" help:"Pieces of work a second. Each is one to six calls."`
	Binary     string `type:"existingfile" help:"The depot program. By default it is built from this module."`
	From       string `type:"existingfile" help:"The program of release 3.0. The run then begins with a rolling upgrade from that."`
	Out        string `type:"path" help:"A folder for the record and the logs. By default it is a new one, which is kept if the run fails."`
	// Bulk reaches the code that only a busy member runs, such as reading on a beat. It is off since it takes six cores at 24,000. Turn it on
	// after a change to links, the log or compaction. See journal/check-of-the-speed-work.md.
	Bulk int `help:"Edits a second in batches, on top of --rate. Each member then has one processor."`
	// Expiry checks D82 and D83. It is off since each survey then waits some seconds for a sweep. Turn it on after a
	// change to package overdue, and before a release. See journal/check-of-release-4.md.
	Expiry bool `help:"Every member also makes and extends documents that an expiry deletes. Not with --from."`
	// Keep leaves the evidence to look at. It is off since that takes disk. Turn it on to study a run that passes. The gain was not measured, and
	// there is no journal entry.
	Keep bool `help:"Keep the record and the members' folders even if the run passes."`
	// Verbose shows the faults as they are made. It is off since they bury the verdict. Turn it on to follow a run. The gain was not measured, and
	// there is no journal entry.
	Verbose bool `short:"v" help:"Print each fault."`
	// Excuse lets new failures stand out from a known one; that gain was not measured. It is off since each is a broken promise. Name only an open
	// bug. See journal/second-check-of-release-1-1.md.
	Excuse []string `placeholder:"W10" help:"Weakenings that are reported, but do not fail the run."`
	Judge  string   `type:"existingfile" placeholder:"RECORD" help:"Only judge a record that was made before."`

	Work string `hidden:"" help:"Make the run in this process, with the disks in this folder."`
}

// errBroken is the error of a run that was made, and judged to have broken a promise.
var errBroken = errors.New("a promise was broken")

func (recordCmd) Help() string { return "Faults:\n\n" + fault.Describe() }

func (c recordCmd) Run(ctx context.Context, out io.Writer) error {
	faults, err := fault.Named(c.Faults)
	switch {
	case err != nil:
		return err
	case c.Judge != "":
		entries, err := record.Load(c.Judge)
		if err != nil {
			return err
		}
		return c.judge(entries, out)
	case c.Members < 3 || c.Rate <= 0 || c.Hands <= 0:
		return errors.New("--members must be at least 3, and --rate and --hands above zero")
	case c.Bulk != 0 && (c.Bulk < 1000 || c.Bulk > 1e6):
		return errors.New("--bulk must be 0, or from 1,000 to 1,000,000")
	case c.Uncallable < 0 || c.Uncallable >= c.Members:
		return errors.New("--uncallable must leave a member that can be called")
	case c.From != "" && (c.Members < fault.UpgradeMembers || c.Edges < fault.UpgradeEdges):
		return fmt.Errorf("--from needs at least %d members and %d edges", fault.UpgradeMembers, fault.UpgradeEdges)
	case c.From != "" && slices.ContainsFunc([]string{"expire", "resync", "join", "remove"}, faults.Has):
		return errors.New("--from follows a script, which has no place for the faults expire, resync, join and remove")
	case c.From != "" && c.Expiry:
		return errors.New("--expiry needs level 4, so it cannot go with --from")
	case c.Work != "":
		return c.record(faults, out)
	default:
		return c.enclose(ctx, faults, out)
	}
}

// enclose runs this program again with --work, and clears up after it.
func (c recordCmd) enclose(ctx context.Context, faults fault.Set, out io.Writer) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "depot-recorder-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if c.Binary == "" {
		if c.Binary, err = cluster.Build(ctx, dir); err != nil {
			return err
		}
	}
	args := append(os.Args[1:], "--binary", c.Binary, "--work", dir+"/work")
	err = recorder.Enclose(ctx, faults, out, self, args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() > 0 {
		return exitStatus(exit.ExitCode())
	}
	return err
}

func (c recordCmd) record(faults fault.Set, out io.Writer) (err error) {
	run := recorder.Options{
		Binary: c.Binary, From: c.From, Work: c.Work, Out: c.Out, Seed: cmp.Or(c.Seed, 1+rand.Uint64N(1e9)), Faults: faults, Keep: c.Keep,
		Duration: c.Duration, Phase: c.Phase, Members: c.Members, Uncallable: c.Uncallable, Edges: c.Edges,
		Archives: c.Archives, Files: c.Files, Expiry: c.Expiry,
		Hands: c.Hands, Rate: c.Rate, Bulk: c.Bulk, Progress: io.Discard,
	}
	if c.Verbose {
		run.Progress = out
	}
	if c.Out == "" {
		run.Out, err = os.MkdirTemp("", "depot-record-")
	}
	if err := errors.Join(err, os.MkdirAll(run.Out, 0o700), os.MkdirAll(run.Work, 0o700)); err != nil {
		return err
	}
	entries, err := recorder.Make(run)
	if err := errors.Join(err, c.judge(entries, out)); err != nil {
		return fmt.Errorf("%w\nthe record and the members' logs are in %s", err, run.Out)
	}
	if c.Keep || c.Out != "" {
		fmt.Fprintln(out, "the record and the members' logs are in", run.Out)
		return nil
	}
	return os.RemoveAll(run.Out)
}

func (c recordCmd) judge(entries []*record.Entry, out io.Writer) error {
	if !judge.Check(entries).Print(out, c.Excuse) {
		return errBroken
	}
	return nil
}
