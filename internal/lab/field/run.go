package field

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
)

const (
	// A tenth of the members are killed, and one in 75 of the others is profiled.
	killedEvery, killedPlace     = 10, 3
	profiledEvery, profiledPlace = 75, 1

	// DoneFile appears among a machine's results once they are all there. It says how the run ended.
	DoneFile = "done"
)

// A Run is one run's settings, which must be the same on every machine. Its fields are flags.
type Run struct {
	Start    int64         `placeholder:"UNIX-SECONDS" help:"When the load starts. Leave a minute for the members to start and find each other. Without it, write the time to OUT/start once every machine has OUT/serving."`
	Rate     float64       `default:"25000" help:"Edits a second, at all members together."`
	Warmup   time.Duration `default:"20s" help:"Load before the timing starts."`
	Duration time.Duration `default:"700s" help:"Timed load."`
	Sample   float64       `default:"30" help:"Follow at most this many edits a second to every replica."`
	KillAt   time.Duration `default:"420s" help:"When to kill a tenth of the members, from the start; 0 kills none."`
	Down     time.Duration `default:"20s" help:"How long they stay dead."`
	LogLimit string        `default:"1GiB" help:"Each member's --log-limit."`
	Serve    []string      `sep:"none" placeholder:"FLAG" help:"One more flag for depot serve, as in --serve=--memory=512MiB."`
	Load     []string      `sep:"none" placeholder:"FLAG" help:"One more flag for depot-lab load, as in --load=--quiet=5s."`
	Linger   time.Duration `default:"15m" help:"How long the members go on serving afterwards, for machines that finish later."`
}

// runner is a Machine during a Run.
type runner struct {
	*Machine
	Run
	out   string
	token string // the admin's
	start time.Time
	clock *clockWatch
}

// Run starts the machine's members and their loads, and leaves the results in out.
func (m *Machine) Run(ctx context.Context, run Run, out string, log io.Writer) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer m.each(func(s *site) error {
		for _, p := range s.processes() {
			p.Kill()
		}
		return nil
	})

	r := &runner{Machine: m, Run: run, out: out, clock: &clockWatch{}}
	if run.KillAt > 0 && run.KillAt+run.Down >= run.Warmup+run.Duration {
		return errors.New("the killed members must be back before the load ends\ntry: an earlier --kill-at, or 0")
	}
	for _, stale := range []string{ServingFile, StartFile, DoneFile} {
		if err := os.RemoveAll(filepath.Join(out, stale)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	token, err := os.ReadFile(r.path(clusterFolder, "admin", "token"))
	r.token = strings.TrimSpace(string(token))
	if err = errors.Join(err, r.keepTime(ctx, &background)); err == nil {
		err = r.playAll(ctx)
	}
	outcome := "every result is here\n"
	if err != nil {
		outcome = "FAILED: " + err.Error() + "\n"
	}
	fmt.Fprint(log, outcome)
	err = errors.Join(err, os.WriteFile(filepath.Join(out, DoneFile), []byte(outcome), 0o644))
	_ = load.Sleep(ctx, run.Linger) // being stopped now is the usual end
	return err
}

// playAll starts every member, and then loads them.
func (r *runner) playAll(ctx context.Context) error {
	if err := r.each(func(s *site) error { return r.prepare(ctx, s) }); err != nil {
		return err
	} else if err := r.awaitStart(ctx); err != nil {
		return err
	}
	return r.each(func(s *site) error { return r.play(ctx, s) })
}

// prepare starts one member and its edge.
func (r *runner) prepare(ctx context.Context, s *site) error {
	if err := os.Remove(filepath.Join(s.Dir, freshMark)); err != nil {
		return fmt.Errorf("a run needs a replica that has just been filled: %w", err)
	}
	out := filepath.Join(r.out, s.Name)
	if err := errors.Join(os.RemoveAll(out), os.Mkdir(out, 0o755)); err != nil {
		return err
	}
	s.Flags = append([]string{"--log-limit", r.LogLimit, "--pprof", s.Pprof.String()}, r.Serve...)
	// Its folder is a copy, which would wait for two reports from every other: minutes among 600, and for ever if a machine is lost.
	if err := s.serve(ctx, "--accept-stale-data"); err != nil {
		return err
	}
	member, err := client.New(s.URL, client.Options{Token: r.token})
	if err != nil {
		return err
	}
	defer member.Close()
	if s.Index == 0 {
		err = r.Declare(ctx, member)
	}
	return errors.Join(err, s.startEdge(ctx))
}

// play is one member's part in the load.
func (r *runner) play(ctx context.Context, s *site) error {
	member, err := client.New(s.URL, client.Options{Token: r.token})
	if err != nil {
		return err
	}
	defer member.Close()
	out := filepath.Join(r.out, s.Name)
	placement := load.Placement{Machine: r.index, HasEdge: s.edge != nil, HasIndex: r.Extras.Index}
	var beside sync.WaitGroup
	var besideErr error
	besideCtx, cancel := context.WithCancel(ctx)
	beside.Go(func() {
		switch {
		case s.Index%killedEvery == killedPlace && r.KillAt > 0:
			besideErr = r.kill(besideCtx, s, &placement)
		case s.Index%profiledEvery == profiledPlace:
			besideErr = r.profile(besideCtx, s, out)
		}
	})
	err = r.load(ctx, s, out)
	cancel()
	beside.Wait()
	return errors.Join(err, besideErr, r.finish(ctx, s, member, placement, out), os.WriteFile(filepath.Join(out, "serve.log"), []byte(s.LogTail()), 0o644))
}

// serve starts the member, with any flags that are for this start alone, and tells its load which process to look at.
func (s *site) serve(ctx context.Context, flags ...string) error {
	if err := s.Launch(flags...); err != nil {
		return err
	}
	if err := os.WriteFile(s.pidFile(), fmt.Append(nil, s.PID()), 0o644); err != nil {
		return err
	}
	return s.WaitReady(ctx)
}

func (s *site) pidFile() string { return filepath.Join(s.Dir, "pid") }

func (r *runner) load(ctx context.Context, s *site, out string) error {
	args := []string{"load"}
	for flag, value := range map[string]any{
		"start": r.Start, "member": s.Index, "members": r.Members(), "api": s.api, "core": s.core, "pid-file": s.pidFile(), "out": s.Dir,
		"records": r.Catalog.Records, "seed": r.Catalog.Seed, "values": r.Catalog.Values,
		"rate": r.Rate, "warmup": r.Warmup, "duration": r.Duration, "sample": r.Sample,
	} {
		args = append(args, fmt.Sprintf("--%s=%v", flag, value))
	}
	cmd := exec.CommandContext(ctx, r.path(labProgram), append(args, r.Load...)...)
	cmd.Env = append(os.Environ(), "DEPOT_TOKEN="+r.token)
	return runOn(s.loadCores, cmd, filepath.Join(out, "load.log"))
}

func (r *runner) until(ctx context.Context, t time.Duration) error {
	return load.Sleep(ctx, time.Until(r.start.Add(t)))
}

func (r *runner) kill(ctx context.Context, s *site, p *load.Placement) error {
	if err := r.until(ctx, r.KillAt); err != nil {
		return err
	}
	p.Killed = time.Since(r.start)
	s.Kill()
	if err := r.until(ctx, r.KillAt+r.Down); err != nil {
		return err
	}
	p.Restarted = time.Since(r.start)
	return s.serve(ctx)
}

// profile takes one CPU profile early in the load and one late, when there is compaction.
func (r *runner) profile(ctx context.Context, s *site, out string) error {
	length := min(30*time.Second, r.Duration/4)
	for _, at := range []time.Duration{r.Warmup + r.Duration/8, r.Warmup + r.Duration - 2*length} {
		if err := r.until(ctx, at); err != nil {
			return err
		}
		if err := s.Profile(ctx, length, filepath.Join(out, fmt.Sprintf("cpu-%.0fs.prof", at.Seconds()))); err != nil {
			return err
		}
	}
	return nil
}

// finish adds to the load's result what only the machine knows, and puts it among the results.
func (r *runner) finish(ctx context.Context, s *site, member *client.Client, p load.Placement, out string) error {
	result, err := load.ReadFile(filepath.Join(s.Dir, load.FileName(s.Index)))
	if err != nil {
		return err
	}
	if err := r.Verify(ctx, member, s.edge, result.Plan); err != nil {
		result.Wrong = append(result.Wrong, err.Error())
	}
	offsets := r.clock.offsets()
	if len(offsets) == 0 {
		return errors.New("the first machine never told the time, so no delay can be measured")
	}
	p.DataBytes, p.ClockOffset, p.ClockDrift = s.DataBytes(), offsets.largest(), offsets.drift()
	result.Placement = &p
	result.Retime(func(t time.Duration) time.Duration { return t + offsets.at(r.start.Add(t)) })
	return result.WriteFile(filepath.Join(out, load.FileName(s.Index)))
}
