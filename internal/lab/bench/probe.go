package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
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
	from := max(r.plan.Warmup, r.profileFrom)
	if err := r.until(ctx, from); err != nil {
		return err
	}
	return m.Profile(ctx, min(r.plan.End()-from, time.Minute), r.Profile)
}
