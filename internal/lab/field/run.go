package field

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/probe"
	"depotledger.example/depot/internal/lab/process"
)

// spareProcessors are for the goroutines that may run beside the probes of the cores.
const spareProcessors = 8

// runner is a Machine during a run.
type runner struct {
	*Machine
	out      string
	log      io.Writer
	progress *os.File
	plan     load.Plan // has its Start once that is known
}

// Run is the machine's whole part in a run. It fills the members, unless Fill has just done so, and starts them. Once
// it has been told the start it loads and audits them, and leaves the results in out. They then go on serving for
// linger, since other machines may finish later. If ctx ends sooner, it leaves what it has, with any finished audit.
func (m *Machine) Run(ctx context.Context, out string, linger time.Duration, log io.Writer) error {
	// The port is taken first, so that a second run on this machine fails before it has touched a file of the first.
	echo, err := net.ListenPacket("udp", fmt.Sprint(":", m.echoPort(m.index)))
	if err != nil {
		return fmt.Errorf("%w\ntry: stop this machine's earlier run", err)
	}
	defer echo.Close()
	go probe.Answer(echo)
	r := &runner{Machine: m, out: out, log: log, plan: m.Plan()}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	} else if r.progress, err = os.Create(filepath.Join(out, progressFile)); err != nil {
		return err
	}
	defer r.progress.Close()
	defer m.each(func(s *site) error {
		for _, p := range s.processes() {
			p.Kill()
		}
		return nil
	})
	if err = r.prepare(ctx); err == nil {
		err = r.play(ctx)
	}
	if err = errors.Join(err, r.each(r.keepLog)); err != nil {
		r.reach(failed, err.Error())
	} else {
		r.reach(done, "")
	}
	_ = load.Sleep(ctx, linger) // being stopped now is the usual end
	return err
}

// prepare returns when the members serve, and the load is about to start.
func (r *runner) prepare(ctx context.Context) (err error) {
	if !r.filled() {
		r.reach(filling, "")
		if err := r.Fill(ctx, r.log); err != nil {
			return err
		}
	}
	r.reach(starting, "")
	if err := r.each(func(s *site) error { return r.open(ctx, s) }); err != nil {
		return err
	}
	r.plan.Start, err = r.awaitStart(ctx)
	return err
}

// play loads and audits the members, with the faults, probes and profiles beside that.
func (r *runner) play(ctx context.Context) error {
	// Each probe's thread must find a processor of Go's idle when it wakes, or its wait would count as a pause.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(r.Each + spareProcessors))
	if spare := r.sites[0].loadCores; len(r.cores) > r.Each {
		defer process.PinSelf(r.cores)
		if err := process.PinSelf(spare); err != nil { // so that the probes' own work is not on the members' cores
			return err
		}
	}
	besideCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var beside sync.WaitGroup
	var probes *load.Probes
	var script *load.Script
	beside.Go(func() { r.noteStages(besideCtx) })
	beside.Go(func() {
		probes = r.probe(besideCtx)
		script = load.NewScript(r.plan, r.places()) // during the audit
	})
	for _, s := range r.sites {
		s.placement.Joined = max(0, r.plan.Now())
		beside.Go(func() { r.tend(besideCtx, s) })
		beside.Go(func() { r.profile(besideCtx, s) })
	}
	loadErr := r.each(func(s *site) error { return r.load(ctx, s) })
	cancel()
	beside.Wait()
	results := make([]*load.Result, len(r.sites))
	finishErr := r.each(func(s *site) (err error) {
		results[s.Index/len(r.Hosts)], err = r.finish(ctx, s)
		return err
	})
	return errors.Join(loadErr, finishErr, r.store(results, probes, script))
}

func (r *runner) until(ctx context.Context, t time.Duration) error {
	return load.Sleep(ctx, t-r.plan.Now())
}
