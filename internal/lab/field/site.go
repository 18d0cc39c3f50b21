package field

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// pidFile is in a member's folder, and tells its load which process to look at.
const pidFile = "pid"

// open starts one member and its edge for the first time, and waits until both serve.
func (r *runner) open(ctx context.Context, s *site) (err error) {
	if err := os.Remove(filepath.Join(s.Dir, freshMark)); err != nil {
		return err
	}
	s.Flags = append([]string{"--log-limit", r.LogLimit, "--pprof", s.Pprof.String()}, r.Serve...)
	// Its folder is a copy, which would wait for two reports from every other: minutes among 600, and for ever if a
	// machine is lost.
	if err := s.launch("--accept-stale-data"); err != nil {
		return err
	} else if err := s.WaitReady(ctx); err != nil {
		return err
	} else if s.client, err = r.client(s); err != nil {
		return err
	} else if err := r.awaitFit(ctx, s); err != nil {
		return err
	}
	return s.startEdge(ctx)
}

// launch starts the member, with any flags that are for this start alone.
func (s *site) launch(flags ...string) error {
	if err := s.Launch(flags...); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.Dir, pidFile), fmt.Append(nil, s.PID()), 0o644)
}

// tend kills and restarts a member as the schedule says, until ctx ends. If the member dies by itself, tend notes that
// and starts it again, so that its writes can still be audited.
func (r *runner) tend(ctx context.Context, s *site) {
	const crashesMax, stopWithin = 5, 20 * time.Second
	launch := func() {
		if err := s.launch(); err != nil {
			fmt.Fprintln(r.log, err)
		}
	}
	keepUntil := func(t time.Duration) bool {
		for r.plan.Now() < t && load.Sleep(ctx, min(time.Second, t-r.plan.Now())) == nil {
			if !s.Running() && len(s.placement.Crashes) < crashesMax {
				fmt.Fprintln(r.log, s.Name, s.Fate(), s.LogTail())
				s.placement.Crashes = append(s.placement.Crashes, r.plan.Now())
				launch()
			}
		}
		return ctx.Err() == nil
	}
	if s.Index%killedEvery == killedPlace && r.plan.Now() < r.KillAt && r.KillAt > 0 && keepUntil(r.KillAt) {
		s.placement.Killed = r.plan.Now()
		s.Kill()
		_ = r.until(ctx, r.KillAt+r.Down)
		s.placement.Restarted = r.plan.Now()
		launch()
	}
	// The first quarter of the pause lets the last edits spread, while the logs are still large.
	if pause, found := r.stage(load.Restart); found && keepUntil(pause.From+r.Restart/4) {
		hung := time.AfterFunc(stopWithin, s.Kill)
		err := s.Stop()
		if hung.Stop(); err != nil {
			fmt.Fprintln(r.log, err)
			s.placement.Crashes = append(s.placement.Crashes, r.plan.Now())
		}
		s.Flags = append(slices.Clip(s.Flags), "--log-limit", r.SplitLogLimit)
		launch()
	}
	keepUntil(1<<63 - 1)
}

// load runs a member's load as a process of its own, which calls Load.
func (r *runner) load(ctx context.Context, s *site) error {
	cmd := exec.CommandContext(ctx, r.path(labProgram), "field", "load", r.path(), "--dir", s.Dir,
		"--member", fmt.Sprint(s.Index), "--core", fmt.Sprint(s.core), "--start", fmt.Sprint(r.plan.Start.Unix()))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it leaves what it has recorded
	return runOn(s.loadCores, cmd, filepath.Join(s.Dir, "load.log"))
}

// Load is the crews, the observer and the auditor of the member whose folder is dir. It leaves its result there.
func (k Kit) Load(ctx context.Context, dir string, place, core int, start time.Time) error {
	token, err := k.token()
	if err != nil {
		return err
	}
	plan := k.Plan()
	plan.Start = start
	site := load.Site{Member: place, URL: fmt.Sprint("http://127.0.0.1:", k.port(place, apiPort)), Token: token,
		Core: &core}
	site.PID = func() int { // it is read each time, since the member is restarted
		text, _ := os.ReadFile(filepath.Join(dir, pidFile))
		pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		return pid
	}
	result, err := load.RunAlone(ctx, plan, site, load.Waits{Quiet: k.Quiet, Patience: k.Patience})
	if result == nil {
		return err
	}
	// Even unaudited, the result says which values this depot replaced.
	return errors.Join(err, result.WriteFile(filepath.Join(dir, load.FileName(place))))
}
