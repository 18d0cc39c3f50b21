package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/load"
)

type loadCmd struct {
	Size   bench.Size `kong:"embed,set='members=600',set='records=40000000',set='rate=25000',set='warmup=30s',set='duration=4m',set='sample=30'"`
	Seed   uint64     `required:"" help:"The seed that the replicas were filled from."`
	Start  int64      `required:"" placeholder:"UNIX-SECONDS" help:"When the load starts, at every machine."`
	Member int        `required:"" help:"This machine's place among the members, from 0."`

	API     netip.AddrPort `name:"api" default:"127.0.0.1:7400" help:"This machine's member, on loopback."`
	Token   string         `required:"" env:"DEPOT_TOKEN" help:"A token that may read and write."`
	PIDFile string         `name:"pid-file" type:"path" help:"A file with the member's process id, for its CPU, memory and disk figures."`
	Core    *int           `help:"The core that the member runs on, to see what else takes its time."`
	Out     string         `default:"." type:"existingdir" help:"Where to write the result."`

	Quiet    time.Duration `default:"70s" help:"How long the replica must hear nothing new before it is audited. A baseline may follow the load by 60 rounds."`
	Patience time.Duration `default:"15m" help:"How long after the load to give up on the audit."`
	Slice    int           `default:"0" enum:"0,1,2" help:"Shorten the audit: each member digests a quarter of the keys with 1, or a sixteenth with 2."`
}

func (c loadCmd) Run(ctx context.Context) error {
	plan := c.Size.Plan(c.Seed)
	plan.Start = time.Unix(c.Start, 0)
	if err := errors.Join(plan.Check(), c.check(plan)); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, plan.Start.Add(plan.End()+c.Patience))
	defer cancel()
	site := load.Site{Member: c.Member, URL: "http://" + c.API.String(), Token: c.Token, PID: c.pid, Core: c.Core, SliceDigits: c.Slice}
	result, err := load.RunAlone(ctx, plan, site, c.Quiet)
	if result == nil {
		return err
	}
	// Even unaudited, the result says which values this depot replaced.
	return errors.Join(err, result.WriteFile(filepath.Join(c.Out, load.FileName(c.Member))))
}

func (c loadCmd) check(plan load.Plan) error {
	switch {
	case c.Slice > 0 && plan.Members < 2<<(2*c.Slice):
		return errors.New("each slice needs two members to compare\ntry: a smaller --slice")
	case !c.API.Addr().IsLoopback():
		return fmt.Errorf("%s is not on loopback: run one of these beside each member", c.API)
	case c.Member < 0 || c.Member >= plan.Members:
		return fmt.Errorf("--member must be from 0 to %d", plan.Members-1)
	case plan.Now() > plan.Warmup:
		return fmt.Errorf("the warm-up ended %s ago\ntry: a later --start", (plan.Now() - plan.Warmup).Round(time.Second))
	}
	return nil
}

// pid reads the file each time, since the member may have been restarted.
func (c loadCmd) pid() int {
	text, _ := os.ReadFile(c.PIDFile) // with no file there is no process: 0
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}
