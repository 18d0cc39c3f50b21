// Package recorder runs real members under load and faults, and records what their clients
// send and get back. It knows only the guides and the public API. See docs/testing.md.
package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/recorder/fault"
	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// Options describe a run.
type Options struct {
	Binary     string // the depot program
	From       string // if set, the program of the release before, from which the run upgrades to Binary
	Work       string // an empty folder for the members' disks
	Out        string // a folder for the record and the members' logs
	Seed       uint64
	Duration   time.Duration // no phase begins after this long
	Phase      time.Duration // the load between two surveys
	Members    int
	Uncallable int // how many of them can only call out
	Edges      int
	Archives   int  // how many of the members keep history
	Rate       int  // pieces of work a second
	Bulk       int  // edits a second on top of those, which are not recorded
	Hands      int  // faults that may be under way at once
	Files      bool // the members also save files
	Expiry     bool // and documents that an expiry deletes
	Faults     fault.Set
	Keep       bool      // the members' folders are copied to Out
	Progress   io.Writer // is told of each fault
}

// expires reports whether the faults need a short retention.
func (o *Options) expires() bool { return o.Faults.Has("expire") || o.Faults.Has("resync") }

// roomyLog is the one limit on the log that a phase does not reach.
const roomyLog = "4MiB"

// RecordName is the record's file in Options.Out.
const RecordName = "record.jsonl.gz"

// A run is one cluster under test.
type run struct {
	opt      *Options
	c        *rig.Cluster
	load     *workload.Load
	faults   *fault.Injector
	clients  map[string]*workload.Client
	pusher   *workload.Pusher
	bulk     *workload.Bulk
	files    *fileLoad
	seals    *sealLoad   // nil in an upgrade, since the release before makes no token that may seal
	undos    *undoLoad   // nil without archives
	permits  *permitLoad // nil without Options.Expiry
	revoked  string      // a token that was revoked before the first survey
	archives archives
	surveys  int
	surveyed int    // how many entries the record had at the last of those
	late     string // the members' statuses, if they have been slow to agree since the last survey

	everDestroyed bool // a member's disk has been replaced
}

// Enclose runs a program that makes a record, so that no mount or member outlives it.
// If the faults mount file systems, it has a mount namespace of its own.
func Enclose(ctx context.Context, faults fault.Set, out io.Writer, program string, args ...string) error {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdout, cmd.Stderr = out, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if faults.Disk() != "dir" {
		if os.Geteuid() != 0 {
			return errors.New("these faults mount file systems, and so need root")
		}
		cmd.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
	}
	return cmd.Run()
}

// Make makes a run and saves its record. It is for a process that Enclose has started,
// since it leaves mounts and goroutines behind, and ends the process if the rig fails.
func Make(opt Options) ([]*record.Entry, error) {
	rng := rand.New(rand.NewPCG(opt.Seed, 0))
	r := begin(&opt, rng)
	ok := r.survey(new(fault.Phase))
	first := 1
	if opt.From != "" && ok {
		first, ok = r.upgrade()
	}
	// A slow survey must not leave a brief run with only its first phase's faults.
	phasesMin := first - 1 + min(2, int(opt.Duration/max(opt.Phase, 1)))
	for began, n := time.Now(), first; ok && (n <= phasesMin || time.Since(began) < opt.Duration); n++ {
		ph := &fault.Phase{Number: n}
		ph.Spare.Store(int64(1 + rng.IntN(len(r.c.Staying())-2)))
		r.phase(func() { r.inflict(ph) })
		r.everDestroyed = r.everDestroyed || ph.Destroyed.Load()
		// A second survey follows a quiet spell, in which the members trim.
		if ok = r.survey(ph); ok && (rng.IntN(3) > 0 || opt.Faults.Has("strand")) {
			r.quiet()
			ok = r.survey(new(fault.Phase))
		}
	}
	ok = ok && r.files.checkRoom() && r.checkTrimming()
	r.end(opt.Keep || !ok)
	entries := r.c.Record.Entries()
	return entries, errors.Join(record.Save(filepath.Join(opt.Out, RecordName), entries), r.faults.CheckSetup())
}

// begin draws the settings, and founds and fills a cluster.
func begin(opt *Options, rng *rand.Rand) *run {
	config := rig.Config{
		Binary: cmp.Or(opt.From, opt.Binary), Work: opt.Work, Out: opt.Out,
		Founders: opt.Members, Uncallable: opt.Uncallable, Disk: opt.Faults.Disk(), Progress: opt.Progress, OneCore: opt.Bulk > 0,
	}
	config.Delay = []time.Duration{0, 2 * time.Millisecond, 15 * time.Millisecond}[rng.IntN(3)]
	logLimit, memory := []string{"16KiB", "128KiB", roomyLog}[rng.IntN(3)], []string{"16MiB", "128MiB"}[rng.IntN(2)]
	if opt.Faults.Has("shortdisk") || opt.Faults.Has("dictionary") { // or the log would make good the damage
		logLimit = "16KiB"
	}
	if opt.From != "" {
		logLimit = fault.UpgradeLogLimit
	}
	config.Flags = []string{"--gossip-interval", rig.Round.String(), "--memory", memory}
	if opt.Edges > 0 && rng.IntN(2) == 0 { // so that edges resume, as well as compare
		config.Flags = append(config.Flags, "--keep-changes", "5s")
	}
	if opt.From == "" { // or every read would leave another copy of a file
		config.Flags = append(config.Flags, "--file-cache", "0")
	}
	header := &record.Entry{Kind: record.KindHeader}
	if opt.expires() {
		config.Flags, header.What = append(config.Flags, "--retention", "3s"), "short-retention"
	}
	header.Text = fmt.Sprintf("seed %d, faults %s, %d members (%d uncallable) and %d edges on %s, links of %v, %s --log-limit %s",
		opt.Seed, opt.Faults, opt.Members, opt.Uncallable, opt.Edges, config.Disk, config.Delay, strings.Join(config.Flags, " "), logLimit)
	c := rig.Found(config, header)
	for i, members := 0, c.Members(); i < opt.Edges; i++ {
		c.AddEdge(workload.EdgePrefixes, []*rig.Member{members[i%len(members)], members[(i+1)%len(members)]})
	}
	r := &run{opt: opt, c: c, load: workload.NewLoad(c), clients: map[string]*workload.Client{}}
	r.faults, r.files = fault.NewInjector(c, r.load, opt.Faults), &fileLoad{run: r}
	if opt.From == "" {
		r.seals = newSealLoad(r)
	}
	if opt.Expiry {
		r.permits = &permitLoad{run: r}
	}
	if opt.Archives > 0 {
		r.undos = newUndoLoad(r)
	}
	if opt.Edges > 0 {
		r.pusher = r.load.NewPusher(opt.Seed)
	}
	if opt.Bulk > 0 {
		r.bulk = r.load.NewBulk(opt.Seed)
	}
	r.prepare(logLimit)
	return r
}

// prepare gives a new cluster a revoked token, a dictionary and some records.
func (r *run) prepare(logLimit string) {
	level := func() bool { _, level := r.statuses(); return level }
	if !rig.Within(30*time.Second, level) {
		rig.Must(fmt.Errorf("the cluster did not start%s", r.describe()))
	}
	r.revoke()
	r.load.DeclareIndexes(r.c.Members()[0])
	if r.opt.Faults.Has("role") {
		r.load.Policies.DeclareRoles(r.c.Members()[0])
	}
	megabytes := 0
	if r.opt.Faults.Has("shortdisk") { // a disk is short before it is full only if the store is large
		megabytes = 48
	}
	r.load.NewClient("loader", r.opt.Seed, nil).Preload(megabytes)

	// A member with a tiny log trains no dictionary, so the limit comes only now.
	rig.Within(30*time.Second, level)
	r.c.Flags = append(r.c.Flags, "--log-limit", logLimit)
	for _, m := range r.c.Members() {
		r.c.Stop(m)
		r.c.Start(m)
	}
}

// end kills the members, and may keep their folders as evidence.
func (r *run) end(keep bool) {
	folders := []string{filepath.Join(r.c.Admin(), "admin")}
	for _, m := range slices.Concat(r.c.Members(), r.c.Edges) {
		r.c.Kill(m)
		folders = append(folders, m.Dir())
	}
	if keep {
		rig.Command("cp", slices.Concat([]string{"-a"}, folders, []string{r.opt.Out})...)
	}
}

func (r *run) revoke() {
	token, id := r.c.NewToken("stolen", "read")
	_, err := r.c.CLI(r.c.Members()[0].Process.Load(), "token", "revoke", id)
	rig.Must(err)
	r.revoked = token
}
