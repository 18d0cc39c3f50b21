package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/check/history"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

const (
	// patience is how long a member may take to start or to stop before it is taken to have hung.
	patience = time.Minute
	// freezeTime lets a paused member's threads finish their system calls, so that a copy is of one moment.
	freezeTime = 100 * time.Millisecond
)

// Injector inflicts plans on a cluster whose members are all running.
type Injector struct {
	network *shaper.Network
	record  *history.Recorder
	victims []*victim
	guard   Guard
	upgrade *Upgrade // or nil

	mu       sync.Mutex
	breaches []*breach
}

type victim struct {
	*cluster.Member
	down         bool // on purpose
	paused       bool
	finalized    bool         // it has been told to
	kept         history.Time // when its snapshot was taken, or zero
	rot, keptRot rot          // on its disk, and in its snapshot
}

// NewInjector returns an injector for a cluster that has a Network.
func NewInjector(c *cluster.Cluster, record *history.Recorder, guard Guard) *Injector {
	in := &Injector{network: c.Network, record: record, guard: guard}
	for _, member := range c.Members() {
		in.victims = append(in.victims, &victim{Member: member})
	}
	return in
}

// Inflict carries out a plan. Once heal is closed it hurries through the steps that are left, and returns
// with every member running and every link open. A member that dies by itself or fails to start is an error.
func (in *Injector) Inflict(ctx context.Context, plan Plan, heal <-chan struct{}) error {
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	follow := func(steps []step, do func(step) error) error {
		for _, s := range steps {
			select {
			case <-time.After(s.at - time.Since(began)):
			case <-heal:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err := do(s); err != nil {
				return err
			}
		}
		return nil
	}
	group.Go(func() error { return follow(plan.network, in.rewire) })
	for i, v := range in.victims {
		group.Go(func() error {
			err := follow(plan.members[i], func(s step) error {
				if s.action.flips() {
					return in.flip(ctx, v, s, plan.spared)
				}
				return in.do(ctx, v, s)
			})
			if err != nil {
				return err
			}
			select {
			case <-heal:
				return in.expose(ctx, v)
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return in.Casualties()
}

// Casualties returns an error, with its last words, for each member that has died by itself.
// It must not be called during Inflict.
func (in *Injector) Casualties() error {
	var errs []error
	for _, v := range in.victims {
		errs = append(errs, v.died())
	}
	return errors.Join(errs...)
}

func (v *victim) died() error {
	if v.down || v.Running() {
		return nil
	}
	return fmt.Errorf("%s died by itself; its log ends:\n%s", v.Name, v.LogTail())
}

func (in *Injector) do(ctx context.Context, v *victim, s step) error {
	if err := v.died(); err != nil {
		return err
	}
	if s.breach != nil {
		return in.rewire(s)
	} else if s.action.upgrades() {
		return in.upgrade.do(ctx, in, v, s)
	}
	if (s.action == restore || s.action == rollBack) && v.kept == 0 {
		if err := in.do(ctx, v, step{action: snapshot}); err != nil {
			return err
		}
	}
	in.note(string(s.action), v.Index)
	switch s.action {
	case kill:
		v.down = true
		v.Kill()
	case stop:
		v.down = true
		defer time.AfterFunc(patience, v.Kill).Stop()
		return v.Stop()
	case start:
		v.down = false
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := v.Start(ctx); err == nil || in.upgrade == nil || !in.upgrade.refused(v) {
			return err
		}
		in.note("refused to go back", v.Index)
		v.Install(in.upgrade.newer)
		return v.Start(ctx)
	case pause:
		v.paused = true
		v.Pause()
	case resume:
		v.paused = false
		v.Resume()
	case snapshot:
		return in.snapshot(v)
	default:
		return in.loseDisk(v, s.action)
	}
	return nil
}

func (v *victim) snapshotDir() string { return v.DataDir() + ".snapshot" }

// snapshot copies the disk of a live process, which then goes on, as a volume snapshot does.
func (in *Injector) snapshot(v *victim) error {
	v.Pause()
	defer v.Resume()
	time.Sleep(freezeTime)
	if err := errors.Join(os.RemoveAll(v.snapshotDir()), v.CopyData(v.snapshotDir())); err != nil {
		return fmt.Errorf("take a snapshot of %s: %w", v.Name, err)
	}
	v.kept, v.keptRot = in.record.Now(), v.rot
	return nil
}

func (in *Injector) loseDisk(v *victim, how action) (err error) {
	v.down = true
	v.Kill()
	loss := history.Loss{Member: v.Name, Kept: v.kept, From: in.record.Now(), Disguised: how == rollBack}
	switch how {
	case wipe:
		loss.Kept, err = 0, v.Wipe()
	case restore:
		err = v.ReplaceData(v.snapshotDir())
	default:
		err = v.RollBack(v.snapshotDir())
	}
	if how != wipe {
		in.restoreRot(v)
	}
	loss.Until = in.record.Now()
	in.record.Add(history.Entry{Loss: &loss})
	return err
}

// rewire makes or mends a breach. A path opens only when no breach is left that covers it.
func (in *Injector) rewire(s step) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	b := s.breach
	if s.action == cut {
		in.breaches = append(in.breaches, b)
	} else {
		in.breaches = slices.DeleteFunc(in.breaches, func(other *breach) bool { return other == b })
	}
	kind, smaller := string(s.action), b.from
	if len(b.to) < len(b.from) {
		smaller = b.to
	}
	if b.oneWay {
		kind += " one way"
	}
	in.note(kind, smaller...)
	for _, x := range b.from {
		for _, y := range b.to {
			in.network.Cut(in.pathState(x, y), []int{x}, []int{y})
			in.network.Cut(in.pathState(y, x), []int{y}, []int{x})
		}
	}
	return nil
}

func (in *Injector) pathState(from, to int) shaper.State {
	for _, b := range in.breaches {
		forward := slices.Contains(b.from, from) && slices.Contains(b.to, to)
		if forward || !b.oneWay && slices.Contains(b.to, from) && slices.Contains(b.from, to) {
			return b.state
		}
	}
	return shaper.Open
}

func (in *Injector) note(kind string, members ...int) {
	fault := history.Fault{At: in.record.Now(), Kind: kind}
	for _, i := range members {
		fault.Members = append(fault.Members, in.victims[i].Name)
	}
	in.record.Add(history.Entry{Fault: &fault})
}
