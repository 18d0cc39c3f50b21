package fault

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
)

// These are passed over if the member is down or paused at the time.
const (
	upgrade  action = "upgrade"
	goBack   action = "go back"
	finalize action = "finalize"
)

const (
	// refusal is how a release says that a folder is pinned to a later one.
	refusal = "this release cannot read it"
	// finalizeEvery is how often an operator tries to finish, at each member.
	finalizeEvery = 2 * time.Second
)

// An Upgrade moves a cluster between two programs, on top of its other faults. At first members are upgraded and
// go back at random. Then they are upgraded and told to finalize, while some still try to go back.
type Upgrade struct {
	cluster      *cluster.Cluster
	older, newer string
	random       *rand.Rand
	finalizing   atomic.Bool
}

// Upgrade makes the injector carry out the steps of an upgrade from the program that the members run.
func (in *Injector) Upgrade(c *cluster.Cluster, newer string, seed uint64) *Upgrade {
	in.upgrade = &Upgrade{cluster: c, older: in.victims[0].Program(), newer: newer, random: rand.New(rand.NewPCG(seed, 0))}
	return in.upgrade
}

// AddTo adds the upgrade's steps to a phase, and leaves the others as they are.
func (u *Upgrade) AddTo(plan Plan, length time.Duration, finalizing bool) {
	u.finalizing.Store(finalizing)
	within := func(d time.Duration) time.Duration { return time.Duration(u.random.Int64N(int64(d))) }
	for i, steps := range plan.members {
		if finalizing {
			steps = append(steps, step{at: within(length), action: goBack, dice: u.random.Uint64()})
			for at := within(finalizeEvery); at < length; at += finalizeEvery {
				steps = append(steps, step{at: at, action: upgrade, dice: u.random.Uint64()}, step{at: at, action: finalize})
			}
		} else {
			for _, a := range []action{upgrade, upgrade, goBack} {
				steps = append(steps, step{at: within(length), action: a, dice: u.random.Uint64()})
			}
		}
		slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
		if finalizing { // so that the phase ends with no member that the new format cuts off
			steps = append(steps, step{at: length, action: upgrade})
		}
		plan.members[i] = steps
	}
}

func (a action) upgrades() bool { return a == upgrade || a == goBack || a == finalize }

func (u *Upgrade) do(ctx context.Context, in *Injector, v *victim, s step) error {
	program := u.newer
	if s.action == goBack {
		program = u.older
	}
	switch {
	case v.down || v.paused:
		return nil
	case s.action == finalize:
		if v.Program() == u.newer && !v.finalized {
			_, err := u.cluster.Depot(ctx, "cluster", "finalize", "--url", v.URL, "--retry-for", "0")
			if v.finalized = err == nil; v.finalized { // it is refused until this member has heard from all
				in.note(string(finalize), v.Index)
			}
		}
		return nil
	case v.Program() == program:
		return nil
	}
	if err := in.do(ctx, v, step{action: []action{kill, stop}[s.dice%2]}); err != nil {
		return err
	}
	v.Install(program)
	err := in.do(ctx, v, step{action: start})
	if v.Program() == program {
		in.note(string(s.action), v.Index)
	}
	return err
}

// refused reports whether a start has failed since the folder is pinned, which it may be only once members are told to finalize.
func (u *Upgrade) refused(v *victim) bool {
	lines := strings.Split(strings.TrimSpace(v.LogTail()), "\n")
	return u.finalizing.Load() && v.Program() == u.older && strings.Contains(lines[len(lines)-1], refusal)
}

// Verify checks, between phases, that every member uses the older program's format until they are
// told to finalize, and at the end of the run the newer one's.
func (u *Upgrade) Verify(ctx context.Context, ended bool) error {
	if u.finalizing.Load() && !ended {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, m := range u.cluster.Members() {
		for {
			var status struct {
				Format struct {
					InUse         int `json:"in_use"`
					Pinned, Reads int
				}
			}
			out, err := u.cluster.Depot(ctx, "status", "--json", "--url", m.URL)
			if err == nil {
				err = json.Unmarshal(out, &status)
			}
			f := status.Format
			if err != nil {
				return fmt.Errorf("wait for the format of %s: %w", m.Name, err)
			} else if !ended && m.Program() == u.newer && f.Pinned == f.Reads {
				return fmt.Errorf("%s is pinned to format %d, though nobody has finalized", m.Name, f.Pinned)
			} else if !ended || f.InUse == f.Reads {
				break
			}
			_, _ = u.cluster.Depot(ctx, "cluster", "finalize", "--url", m.URL) // the faults may have kept every earlier try from succeeding
			time.Sleep(freezeTime)
		}
	}
	return nil
}
