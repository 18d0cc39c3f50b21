package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/check"
	"depotledger.example/depot/internal/lab/check/traffic"
	"depotledger.example/depot/internal/lab/cluster"
)

type checkCmd struct {
	Seed     uint64        `help:"Decides the faults and the clients' choices. 0 draws a new one."`
	Duration time.Duration `default:"1m" help:"How long the load lasts."`
	Rate     int           `default:"1000" help:"Requests a second, from all clients of values together. Those of documents add two thirds."`
	Settle   time.Duration `default:"2m" help:"How long to wait for the members to agree."`

	Members        int           `group:"On this machine" default:"8" help:"How many members to start."`
	Phase          time.Duration `group:"On this machine" default:"20s" help:"How often to heal all faults and compare the members."`
	GossipInterval time.Duration `group:"On this machine" default:"250ms" help:"Passed to each member."`
	Retention      time.Duration `group:"On this machine" default:"5s" help:"Passed to each member. Outages last up to twice as long."`
	LogLimit       string        `group:"On this machine" default:"16KiB" help:"Passed to each member."`
	// LinkMbit makes transfers last long enough to be interrupted. It is off since runs then take longer. Turn it on after a change to transfers.
	// The gain was not measured, and there is no journal entry.
	LinkMbit uint16 `group:"On this machine" help:"Limits each member's link, so that faults interrupt transfers. 0 is unlimited."`
	// Flips checks repair too: one run of 40 s flipped 17 bits. It is off since the load pauses at each flip. Turn it on after a change to
	// storage. See journal/flipped-bits-from-outside.md.
	Flips bool `group:"On this machine" help:"Also flip bits in the members' files."`
	// Uncallable checks the calls back that NAT needs; that gain was not measured. It is off since most members can be called. Turn it on after a
	// change to links or transfers. See journal/call-back.md.
	Uncallable int    `group:"On this machine" help:"How many members can only call out, as from behind NAT."`
	Binary     string `group:"On this machine" type:"existingfile" help:"The depot program. By default it is built from this module."`
	// Upgrade checks mixed releases too: one run made 12 upgrades and 4 reversals, and both planted faults were caught. It is off since it needs a
	// second program. Turn it on before a release, or after a change of format. See journal/upgrades.md.
	Upgrade bool   `group:"On this machine" help:"Also upgrade members to a newer program and back, and then finalize the upgrade."`
	Newer   string `group:"On this machine" type:"existingfile" help:"That program. By default it is built from this module, with a format that this release cannot read."`
	// Keep leaves the evidence to look at. It is off since that takes disk. Turn it on to study a run that passes. The gain was not measured, and
	// there is no journal entry.
	Keep bool `group:"On this machine" help:"Keep the record and the members' folders even if the run passes."`

	URLs   []string `group:"On real machines" name:"urls" xor:"mode" and:"remote" help:"Check these running members, while faults are made from outside."`
	Record string   `group:"On real machines" and:"remote" type:"path" help:"A new file to record to."`
	Token  string   `group:"On real machines" env:"DEPOT_TOKEN" help:"A token that may read and write."`
	// Authors lets a check of real machines judge authors too. It is off since only their operator can make the tokens. Give them if you can. The
	// gain was not measured, and there is no journal entry.
	Authors   map[string]string `group:"On real machines" name:"author" placeholder:"NAME=TOKEN" help:"Write with these tokens, which must read too, and check that each value names its author."`
	Destroyed []string          `group:"On real machines" placeholder:"NAME" help:"Members whose disks were destroyed during the run."`
	Judge     string            `group:"On real machines" xor:"mode" type:"existingfile" placeholder:"RECORD" help:"Only check a record that was made before."`
}

func (c checkCmd) Run(ctx context.Context, out io.Writer) error {
	if c.Duration <= 0 || c.Phase <= 0 || c.Rate <= 0 || c.Settle <= 0 {
		return errors.New("--duration, --phase, --rate and --settle must be above zero")
	}
	load := check.Load{Seed: cmp.Or(c.Seed, 1+rand.Uint64N(1e9)), Duration: c.Duration, Rate: c.Rate, Settle: c.Settle, Progress: out}
	load.Rerun = fmt.Sprintf("depot-lab check --seed %d --duration %v --rate %d --settle %v", load.Seed, c.Duration, c.Rate, c.Settle)
	switch {
	case c.Judge != "":
		return check.Judge(c.Judge, c.Destroyed, out)
	case len(c.URLs) > 0:
		return c.remote(ctx, load, out)
	case len(c.Destroyed) > 0:
		return errors.New("--destroyed goes with --urls or --judge: a local run knows which disks it destroys")
	case c.Members < 3:
		return errors.New("--members must be at least 3, so that most of them can hold one to be expired")
	case c.Uncallable < 0 || c.Uncallable > c.Members/2:
		return errors.New("--uncallable may be half of the members at most")
	default:
		return c.local(ctx, load, out)
	}
}

func (c checkCmd) remote(ctx context.Context, load check.Load, out io.Writer) error {
	load.Rerun += fmt.Sprintf(" --urls %s --record NEW-FILE", strings.Join(c.URLs, ","))
	for name, token := range c.Authors {
		load.Authors = append(load.Authors, traffic.Author{Name: name, Token: token, ReadingToken: token})
	}
	run := check.Remote{Load: load, URLs: c.URLs, Token: c.Token, Record: c.Record, Destroyed: c.Destroyed}
	if err := run.Run(ctx); err != nil {
		return err
	}
	return check.Judge(c.Record, c.Destroyed, out)
}

func (c checkCmd) local(ctx context.Context, load check.Load, out io.Writer) error {
	dir, err := os.MkdirTemp("", "depot-check-")
	if err != nil {
		return err
	}
	if c.Binary == "" {
		if c.Binary, err = cluster.Build(ctx, dir); err != nil {
			return errors.Join(err, os.RemoveAll(dir))
		}
	}
	if c.Upgrade && c.Newer == "" {
		if c.Newer, err = cluster.BuildNext(ctx, dir); err != nil {
			return errors.Join(err, os.RemoveAll(dir))
		}
	}
	if c.Newer != "" {
		load.Rerun += " --upgrade"
	}
	load.Rerun += fmt.Sprintf(" --members %d --phase %v --gossip-interval %v --retention %v --log-limit %s --link-mbit %d --flips=%v --uncallable %d",
		c.Members, c.Phase, c.GossipInterval, c.Retention, c.LogLimit, c.LinkMbit, c.Flips, c.Uncallable)
	run := check.Local{
		Load: load, Binary: c.Binary, Dir: dir, Members: c.Members,
		Phase: c.Phase, GossipInterval: c.GossipInterval, Retention: c.Retention, LogLimit: c.LogLimit,
		LinkBitsPerSecond: int64(c.LinkMbit) * 1e6, Flips: c.Flips, Uncallable: c.Uncallable, Newer: c.Newer,
	}
	// What was recorded before a member died is worth judging too.
	if err := errors.Join(run.Run(ctx), check.Judge(filepath.Join(dir, check.RecordName), nil, out)); err != nil {
		return fmt.Errorf("%w\nthe record and the members' logs are in %s", err, dir)
	}
	if c.Keep {
		return nil
	}
	return os.RemoveAll(dir)
}
