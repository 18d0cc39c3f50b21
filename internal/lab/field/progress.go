package field

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// progressFile is among a machine's results. It has a line for each milestone: its name, its Unix time and any details.
const progressFile = "progress"

// The milestones of a run. Between ready and auditing come the kinds of its stages.
const (
	filling  = "filling"
	starting = "starting"
	serving  = "serving" // this machine
	ready    = "ready"   // the others too
	auditing = "audit"
	done     = "done"
	failed   = "FAILED" // in place of done
)

// reach notes a milestone, as of now.
func (r *runner) reach(milestone, details string) { r.reachAt(milestone, time.Now(), details) }

func (r *runner) reachAt(milestone string, at time.Time, details string) {
	line := fmt.Sprintln(milestone, at.Unix(), strings.Join(strings.Fields(details), " "))
	fmt.Fprint(r.log, line)
	_, _ = r.progress.WriteString(line) // the run goes on without it
}

// noteStages reaches the milestone of each kind of stage in its time, and then that of the audit.
func (r *runner) noteStages(ctx context.Context) {
	stages := append(r.plan.Stages(), load.Stage{Kind: auditing, From: r.plan.End()})
	for _, stage := range slices.CompactFunc(stages, func(a, b load.Stage) bool { return a.Kind == b.Kind }) {
		if r.until(ctx, stage.From) == nil {
			r.reachAt(string(stage.Kind), r.plan.Start.Add(stage.From), "")
		}
	}
}

type milestone struct {
	name    string
	at      time.Time
	details string
}

func readProgress(out string) (milestones []milestone) {
	text, _ := os.ReadFile(filepath.Join(out, progressFile)) // it is not there at first
	for line := range strings.Lines(string(text)) {
		if parts := strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 3); len(parts) == 3 {
			unix, _ := strconv.ParseInt(parts[1], 10, 64)
			milestones = append(milestones, milestone{parts[0], time.Unix(unix, 0), parts[2]})
		}
	}
	return milestones
}

// Await waits until the run whose results are in out has reached a milestone, or has ended.
func Await(ctx context.Context, out, name string) error {
	for !slices.ContainsFunc(readProgress(out), func(m milestone) bool {
		return m.name == name || m.name == done || m.name == failed
	}) {
		if err := load.Sleep(ctx, lookEvery); err != nil {
			return fmt.Errorf("the run has not reached %s: %w", name, err)
		}
	}
	return nil
}

// Progress says in a line how far the machine's run is, and how its members are. It returns an error if the run has
// failed.
func (m *Machine) Progress(ctx context.Context, out string) (string, error) {
	milestones := readProgress(out)
	if len(milestones) == 0 {
		return "", fmt.Errorf("no run has begun in %s", out)
	}
	last := milestones[len(milestones)-1]
	line := strings.TrimSpace(fmt.Sprintf("%s for %.0f s %s", last.name, time.Since(last.at).Seconds(), last.details))
	if i := slices.IndexFunc(milestones, func(m milestone) bool { return m.name == string(load.MainJob) }); i >= 0 {
		line += fmt.Sprintf("; second %.0f of %.0f", time.Since(milestones[i].at).Seconds(), m.Plan().End().Seconds())
	}
	switch last.name {
	case failed:
		return "", errors.New(line)
	case filling, done:
		return line, nil
	}
	members := make([]string, len(m.sites))
	_ = m.each(func(s *site) error {
		members[s.Index/len(m.Hosts)] = m.pace(ctx, s, last.name == serving)
		return nil
	})
	return line + "; " + strings.Join(members, "; "), nil
}

// pace gives the edits that a member applies in a second, and its own estimate of its lag. Before the start it
// gives the machines that the member knows to serve.
func (m *Machine) pace(ctx context.Context, s *site, waiting bool) string {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	member, err := m.client(s)
	if err != nil {
		return err.Error()
	}
	defer member.Close()
	if waiting {
		n, _ := servingMarks.Count(ctx, member)
		return fmt.Sprintf("sees %d machines", n)
	}
	before, err := member.Status(ctx)
	began := time.Now()
	_ = load.Sleep(ctx, time.Second)
	now, laterErr := member.Status(ctx)
	if err != nil || laterErr != nil {
		return "no answer"
	} else if now.State != "ready" {
		return now.State
	}
	rate := float64(now.EditsTotal-before.EditsTotal) / time.Since(began).Seconds()
	pace := fmt.Sprintf("%.0f/s lag %.1f", rate, now.PropagationLagSeconds)
	if s == m.sites[len(m.sites)-1] {
		pace += fmt.Sprintf("; %d GiB free", now.DiskFreeBytes>>30)
	}
	return pace
}
