package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/report"
)

const (
	bareSyncInterval = 10 * time.Millisecond
	bareSyncBytes    = 300 // about one edit
)

// bareSyncs times appends with fsync on the members' disk, during the timed load.
func (r *rig) bareSyncs(ctx context.Context) (times report.Times, err error) {
	file, err := os.Create(filepath.Join(r.Dir, "bare-sync"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for err = r.until(ctx, r.plan.Warmup); err == nil && r.plan.Now() < r.plan.End(); {
		began := time.Now()
		_, err = file.Write(make([]byte, bareSyncBytes))
		err = errors.Join(err, file.Sync())
		times = append(times, time.Since(began))
		err = errors.Join(err, load.Sleep(ctx, bareSyncInterval))
	}
	slices.Sort(times)
	return times, err
}

// profiled returns the member to profile, or nil.
func (r *rig) profiled() *cluster.Member {
	if r.Profile == "" {
		return nil
	} else if r.subject != nil {
		return r.subject
	}
	n := len(r.members)
	return r.members[(r.ProfileMember%n+n)%n]
}

// profile saves that member's CPU profile of the timed load, or its first minute.
func (r *rig) profile(ctx context.Context) error {
	m := r.profiled()
	if m == nil {
		return nil
	}
	from, to := max(r.plan.Warmup, r.profileIn.From), cmp.Or(r.profileIn.To, r.plan.End())
	if err := r.until(ctx, from); err != nil {
		return err
	}
	for !m.Running() || r.subject != nil && m.WaitReady(ctx) != nil { // it may be on its way back
		if err := load.Sleep(ctx, refillPoll); err != nil {
			return err
		}
	}
	return m.Profile(ctx, min(to-from, time.Minute), r.Profile)
}

// steal takes a part of the last member's core.
func (r *rig) steal(ctx context.Context) error {
	if r.Steal <= 0 {
		return nil
	}
	m, p := cmp.Or(r.subject, r.members[len(r.members)-1]), cmp.Or(r.stolen, report.Period{From: r.plan.Warmup, To: r.plan.End()})
	if len(m.Cores) != 1 || r.Steal >= 1 || r.StealBurst <= 0 {
		return errors.New("--steal needs a share under 1, a burst, and a member with a core of its own")
	} else if err := r.until(ctx, p.From); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, p.To-p.From)
	defer cancel()
	for spell := cmp.Or(r.StealSpell, p.To-p.From); ctx.Err() == nil; _ = load.Sleep(ctx, 2*spell) {
		inSpell, cancel := context.WithTimeout(ctx, spell)
		err := process.Steal(inSpell, m.Cores[0], r.Steal, r.StealBurst)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}
