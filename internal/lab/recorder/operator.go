package recorder

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/recorder/fault"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// An operator does what the runbook says of the conditions that do not end by themselves.
type operator struct {
	*run
	ph    *fault.Phase
	since map[string]time.Time // when each condition was first seen
	acts  int
}

// isNeeded reports whether anything waits for a salvage.
func (op *operator) isNeeded(all map[*rig.Member]*rig.Status) bool {
	return op.faults.HasFolders() || slices.ContainsFunc(op.c.Staying(), func(m *rig.Member) bool { return all[m].Says("log_unreadable") })
}

// lasting gives a member that has a condition, if some member has had it for that many rounds.
func (op *operator) lasting(all map[*rig.Member]*rig.Status, code string, rounds time.Duration) *rig.Member {
	members := op.c.Members()
	i := slices.IndexFunc(members, func(m *rig.Member) bool {
		return all[m].Says(code) || m.Leaving.Load() && op.c.Status(m).Says(code)
	})
	if i < 0 {
		delete(op.since, code)
		return nil
	} else if op.since[code].IsZero() {
		op.since[code] = time.Now()
	}
	if time.Since(op.since[code]) < rounds*rig.Round {
		return nil
	}
	delete(op.since, code)
	return members[i]
}

// act takes one step, if any is due, and reports whether it did.
func (op *operator) act(all map[*rig.Member]*rig.Status) bool {
	patience := time.Duration(100)
	if op.ph.MayLose.Load() {
		patience = 20
	}
	staying := op.c.Staying()
	if m := op.lasting(all, "old_generation", 0); m != nil {
		op.faults.Refill(m)
	} else if m := op.lasting(all, "no_good_copy", patience); m != nil {
		if op.acts == 0 {
			op.checkNoGoodCopy(op.ph, m)
		}
		op.faults.SetAside(op.ph)
	} else if !areLevel(all) {
		return false
	} else if m := staying[op.acts%len(staying)]; op.faults.HasFolders() && all[m].Damage.Ranges == 0 {
		op.faults.Salvage(m)
	} else if m := op.lasting(all, "log_unreadable", 20); m != nil {
		op.faults.SalvageLog(m)
	} else {
		return false
	}
	op.ph.Operated.Store(true)
	op.acts++
	return true
}

// checkNoGoodCopy demands a reason for a member to need an operator.
func (r *run) checkNoGoodCopy(ph *fault.Phase, m *rig.Member) {
	if !ph.Flipped.Load() && !ph.MayLose.Load() && !r.opt.Faults.Has("copy") && !r.opt.Faults.Has("rollback") {
		r.c.Problem("D34 D36 B9", "", "no-good-copy-again", m, "no_good_copy for 100 rounds, though nothing has been damaged since the last survey"+r.describe())
	} else if !ph.MayLose.Load() && !ph.Destroyed.Load() && !ph.Filled.Load() {
		r.c.Problem("D35 B9", "", "not-repaired", m, "no_good_copy for 100 rounds, though only a minority of the disks were damaged"+r.describe())
	}
	r.checkReach(m)
}
