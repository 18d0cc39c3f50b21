package recorder

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/fault"
	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

const (
	settleLimit = 60 * time.Second // 600 rounds
	lateAfter   = 20 * rig.Round   // the documented bound
)

// statuses gives those of the members that are staying, and whether all are ready, sound and level.
func (r *run) statuses() (map[*rig.Member]*rig.Status, bool) {
	all, sound := map[*rig.Member]*rig.Status{}, true
	damaged := r.faults.EverDamaged.Load() // otherwise a scrub is the routine one, which begins a minute after a start and may be very slow
	for _, m := range r.c.Staying() {
		s := r.c.Status(m)
		all[m] = s
		sound = sound && s != nil && s.Damage.Ranges == 0 && !(damaged && s.Scrub.Running) && !s.Says("disk_full") && !s.Says("disk_failed")
	}
	return all, sound && areLevel(all)
}

// areLevel reports whether all are ready, with one clock and none expired.
func areLevel(all map[*rig.Member]*rig.Status) bool {
	digests := map[string]bool{}
	for _, s := range all {
		if s == nil || s.State != "ready" || len(s.Expired) > 0 {
			return false
		}
		digests[s.ClockDigest] = true
	}
	return len(digests) == 1
}

func (r *run) describe() string {
	var text strings.Builder
	for _, m := range r.c.Members() {
		if s := r.c.Status(m); s == nil {
			fmt.Fprintf(&text, "\n      %s does not answer", m.Name)
		} else {
			fmt.Fprintf(&text, "\n      %s %s clock=%.6s edits=%d damaged=%d scrubbing=%v unsent_files=%d files_short=%d %v",
				m.Name, s.State, s.ClockDigest, s.Edits, s.Damage.Ranges, s.Scrub.Running, s.UnsentFiles, s.FilesShort, s.Conditions)
		}
	}
	return text.String()
}

// stateOf is how one member lists another.
func (r *run) stateOf(m, at *rig.Member) string {
	var list struct {
		Members []struct{ Name, State string }
	}
	a := r.c.CallWithin(2*time.Second, at.Process.Load(), "GET", "/v1/members", nil, nil)
	if json.Unmarshal(a.Body, &list); a.Status != 200 {
		return "unknown"
	}
	for _, listed := range list.Members {
		if listed.Name == m.Name {
			return listed.State
		}
	}
	return ""
}

// finishMembership repeats joins and removals as the runbook says, and reports whether all are done.
func (r *run) finishMembership(ph *fault.Phase, all map[*rig.Member]*rig.Status) bool {
	ready := slices.DeleteFunc(r.c.Staying(), func(m *rig.Member) bool { return all[m] == nil || all[m].State != "ready" })
	if len(ready) == 0 {
		return false
	}
	done := true
	for _, m := range r.c.Members() {
		if m.Joined && !slices.ContainsFunc(ready, func(at *rig.Member) bool { return r.stateOf(m, at) != "" }) {
			r.c.CLI(ready[0].Process.Load(), "member", "add", m.Name, m.Address())
			done = false
		}
		if !m.Leaving.Load() {
			continue
		}
		own := r.c.Status(m)
		handedOver := own.Says("member_removed") && !strings.Contains(fmt.Sprint(own.Conditions), "may hold")
		known := !slices.ContainsFunc(r.c.Staying(), func(at *rig.Member) bool {
			state := r.stateOf(m, at)
			return state != "removed" && state != "" // one that joined later does not list it at all
		})
		if handedOver && known {
			r.c.Say("%s is removed, and its disk thrown away", m.Name)
			r.c.Kill(m)
			m.Gone.Store(true)
			os.RemoveAll(m.Data())
			r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "removed", Member: m.Name, Life: int(m.Life.Load())})
			continue
		}
		// A finished removal is repeated only if every member asks for that.
		if !known || !slices.ContainsFunc(ready, func(at *rig.Member) bool { return !all[at].Says("removal_incomplete") }) {
			query := ""
			if all[ready[0]].Says("removal_incomplete") {
				query = "?reopen=true"
			}
			r.c.Call(ready[0].Process.Load(), "DELETE", "/v1/members/"+m.Name+query, nil, nil)
		}
		done = false
	}
	if !done {
		ph.Operated.Store(true)
	}
	return done
}

// checkReach demands that a sound write at a damaged member spreads with no help from an operator.
func (r *run) checkReach(m *rig.Member) {
	cl := r.load.NewClient("probe", r.opt.Seed, nil)
	w := cl.NewRequest()
	key := fmt.Sprintf("z/probe/%d", w.Number)
	w.Put(key)
	e, _ := cl.Write(m, w)
	if e == nil || e.Code != "" {
		return
	}
	for _, at := range r.c.Staying() {
		var last workload.Context
		if !rig.Within(100*rig.Round, func() bool { last = cl.Get(at, false, key); return last.Entry == 0 || len(last.Item.Fields) > 0 }) {
			r.c.Problem("B2 B9", "", "held-back", m, fmt.Sprintf("a write outside the damaged keys had not reached %s after 100 rounds with every link up", at.Name)+r.describe(), e.ID, last.Entry)
			return
		}
	}
}

// settle waits until the members agree, doing what the runbook asks of an operator. It returns a survey's entry, with what that took.
func (r *run) settle(ph *fault.Phase) (took record.Entry, ok bool) {
	var first map[*rig.Member]*rig.Status
	var wereLevel bool
	var late lateWrites
	op := operator{run: r, ph: ph, since: map[string]time.Time{}}
	scrubbed := map[*rig.Process]bool{}
	began, deadline := time.Now(), time.Now().Add(settleLimit)
	for ; time.Now().Before(deadline); time.Sleep(rig.Round / 2) {
		for _, m := range r.c.Members() {
			r.c.Start(m) // if it died
			if p := m.Process.Load(); r.faults.EverDamaged.Load() && !scrubbed[p] {
				scrubbed[p] = r.c.Call(p, "POST", "/v1/scrub", nil, nil).Status == 202
			}
		}
		all, level := r.statuses()
		if first == nil {
			first = all
		}
		if !wereLevel {
			took.Level, wereLevel = waitBetween(first, all, slices.Max), areLevel(all)
			took.Level.Rounds = max(0, took.Level.Rounds-late.look(all, took.Level.Rounds))
		}
		if r.finishMembership(ph, all) && level && !op.isNeeded(all) && (!r.faults.EverDamaged.Load() || !slices.ContainsFunc(r.c.Staying(), func(m *rig.Member) bool { return !scrubbed[m.Process.Load()] })) {
			took.Wait = waitBetween(first, all, slices.Min)
			return took, true
		}
		if time.Since(began) > lateAfter && r.late == "" {
			r.late = r.describe()
		}
		if op.act(all) && op.acts < 4 {
			deadline = time.Now().Add(settleLimit)
		}
	}
	return took, false
}

// waitBetween compares two sets of statuses, and chooses among the members' counts of rounds. One that gave no status at first was still starting.
func waitBetween(first, all map[*rig.Member]*rig.Status, choose func([]int) int) (w record.Wait) {
	var rounds []int
	for m, s := range all {
		switch was := first[m]; {
		case s == nil:
		case was == nil || s.Rounds < was.Rounds:
			w.Bytes = max(w.Bytes, s.Received)
		default:
			w.Bytes, rounds = max(w.Bytes, s.Received-was.Received), append(rounds, s.Rounds-was.Rounds)
		}
	}
	if rounds != nil {
		w.Rounds = choose(rounds)
	}
	return w
}

// lateWrites counts the rounds of a wait in which members made new edits. The fourth promise holds once writes have
// stopped, and an edge goes on handing over its outbox after its clients have. Clocks then differ at almost any instant.
type lateWrites struct {
	before         map[*rig.Member]*rig.Status // at the last look
	waited, rounds int
}

// look is given the members' statuses and the rounds waited so far. It returns how many of those had new edits.
func (w *lateWrites) look(all map[*rig.Member]*rig.Status, waited int) int {
	for m, s := range all {
		if was := w.before[m]; s != nil && was != nil && s.Written > was.Written && waited > w.waited {
			w.rounds++ // only one, however late this look is
			break
		}
	}
	if waited > w.waited || w.before == nil {
		w.before, w.waited = all, waited
	}
	return w.rounds
}
