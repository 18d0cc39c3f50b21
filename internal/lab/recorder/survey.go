package recorder

import (
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/recorder/fault"
	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// scanAll reads every record of one member.
func (r *run) scanAll(cl *workload.Client, m *rig.Member) (pages []*record.Entry, whole bool) {
	p := m.Process.Load()
	if p == nil {
		return nil, false
	}
	for _, docs := range []bool{false, true} {
		for after, more := workload.AboveBulk, true; more; {
			e := cl.Page(p, docs, "", after, 2000)
			pages = append(pages, e)
			if e.Code != "" && e.Code != "undecodable" {
				return pages, false
			}
			after, more = e.Until, e.Until != ""
		}
	}
	return pages, true
}

// survey settles the cluster and reads all of it, while no clock moves.
func (r *run) survey(ph *fault.Phase) bool {
	cl := r.load.NewClient("surveyor", r.opt.Seed, nil)
	var first record.Entry
	for try := range 40 {
		took, ok := r.settle(ph)
		if !ok {
			r.c.Problem("B8 B9", "", "no-agreement", nil, fmt.Sprintf("the members did not agree within %v of the healing", settleLimit)+r.describe())
			return false
		}
		if try == 0 {
			first = took
		}
		if ph.Operated.Load() { // a range that was given up may have held the declarations
			r.load.DeclareIndexes(r.c.Staying()[0])
		}
		if !r.drainEdges(ph) {
			return false
		}
		before, level := r.statuses()
		s := &record.Entry{Kind: record.KindSurvey, Start: r.c.Record.Now(), Level: first.Level, Wait: first.Wait, Survey: r.surveys + 1}
		members := r.c.Staying()
		pages, whole := make([][]*record.Entry, len(members)), make([]bool, len(members))
		rig.Each(len(members), func(i int) { pages[i], whole[i] = r.scanAll(cl, members[i]) })
		for _, e := range r.c.Edges {
			if level && whole[0] {
				members, pages = append(members, e), append(pages, r.scanEdge(cl, e, pages[0]))
			}
		}
		after, still := r.statuses()
		if !level || !still || slices.Contains(whole, false) || before[members[0]].ClockDigest != after[members[0]].ClockDigest {
			for _, e := range slices.Concat(pages...) {
				if e.Docs || e.Code != "" && e.Code != "undecodable" { // the many plain values are read again anyway
					r.c.Record.Add(e)
				}
			}
			time.Sleep(2 * rig.Round)
			continue
		}
		r.conclude(ph, s, members, pages)
		return true
	}
	r.c.Problem("B8 B9", "", "never-still", nil, "40 surveys were spoilt by errors or by moving clocks"+r.describe())
	return false
}

// conclude records a survey, and makes the checks that need a settled cluster.
func (r *run) conclude(ph *fault.Phase, s *record.Entry, members []*rig.Member, pages [][]*record.Entry) {
	for i, m := range members {
		s.Lives = append(s.Lives, int(m.Life.Load()))
		for _, e := range pages[i] {
			e.Survey = s.Survey
			r.c.Record.Add(e)
		}
	}
	if ph.Operated.Load() {
		s.What = "operated"
	}
	s.Text, r.late = r.late, ""
	r.c.Record.Add(s)
	r.surveys++
	r.c.Say("survey %d: %d members were level after %d rounds and %d bytes, and sound after %d %s", s.Survey, len(members), s.Level.Rounds, s.Level.Bytes, s.Rounds, s.What)
	var bulkConflicts []string
	if r.bulk != nil {
		bulkConflicts = r.checkBulk()
	}
	rig.Each(len(members), func(i int) {
		r.load.Follow(members[i]).Report(s.Survey, pages[i])
		r.checkConflicts(members[i], pages[i], bulkConflicts)
		if members[i].IsEdge() {
			return
		}
		r.queryAll(members[i], s.Survey)
		if a := r.c.Call(members[i].Process.Load(), "GET", "/v1/kv/x", nil, map[string]string{"Authorization": "Bearer " + r.revoked}); a.Status != 401 && a.Status != 0 {
			r.c.Problem("D49", "", "revoked-token-works", members[i], fmt.Sprintf("a token that was revoked before the first survey got %d", a.Status))
		}
	})
	r.load.Policies.Survey(s.Survey, members)
	archived := r.opt.Archives > 0 && r.surveyHistory(s.Survey, pages[0])
	for _, check := range ph.Checks {
		check()
	}
	ph.Checks = nil
	entries := r.c.Record.Entries()
	lost := r.lossesIn(entries[r.surveyed:], ph.MayLose.Load() || ph.Operated.Load() && r.faults.EverDamaged.Load())
	r.surveyed = len(entries)
	if r.seals != nil {
		r.seals.check(lost)
	}
	if r.undos != nil {
		r.undos.check(lost, archived)
	}
	if r.permits != nil {
		r.permits.check(lost)
	}
	r.files.check(lost)
}

// queryAll asks each of a member's indexes for all that it has, as documents and as counts. It gives a build 300 rounds.
func (r *run) queryAll(m *rig.Member, survey int) {
	cl, p := r.load.NewClient("surveyor", r.opt.Seed, nil), m.Process.Load()
	for _, index := range workload.Indexes {
		for _, group := range []bool{false, true} {
			var e *record.Entry
			if p != nil && !rig.Within(300*rig.Round, func() bool {
				e = cl.Query(p, index.Prefix, index.Everything(group), 500)
				e.Survey = survey
				r.c.Record.Add(e)
				return e.Code == ""
			}) {
				r.c.Problem("D60", "", "index-not-built", m, "index "+index.Name+" did not answer within 300 quiet rounds", e.ID)
				return
			}
		}
	}
}

// checkConflicts compares a member's lists of conflicts with its scan, if it says that they are exact.
func (r *run) checkConflicts(m *rig.Member, pages []*record.Entry, bulkConflicts []string) {
	if s := r.c.Status(m); s == nil || s.ConflictsLag != 0 || r.faults.EverDamaged.Load() {
		return
	}
	for _, docs := range []bool{false, true} {
		var want, got []string
		if !docs && !m.IsEdge() {
			want = slices.Clone(bulkConflicts)
		}
		for _, e := range pages {
			for _, it := range e.Items {
				for _, values := range it.Fields {
					if e.Docs == docs && len(values) > 1 && !slices.Contains(want, it.Key) {
						want = append(want, it.Key)
					}
				}
			}
		}
		var page struct {
			Items []workload.Listed
			Next  string
		}
		a := r.c.Call(m.Process.Load(), "GET", workload.PathOf(docs)+"?conflicts=true&limit=10000", nil, nil)
		if a.Status != 200 || workload.Decode(a.Body, &page) != nil || page.Next != "" {
			continue
		}
		for _, w := range page.Items {
			if !workload.JudgesItself(w.Key) {
				got = append(got, w.Key)
			}
		}
		r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "(conflict list compared)"})
		if !slices.Equal(want, got) {
			only := func(a, b []string) []string {
				return slices.DeleteFunc(slices.Clone(a), func(k string) bool { return slices.Contains(b, k) })
			}
			r.c.Problem("D10", "", "conflict-list", m, fmt.Sprintf("with conflicts_lag_seconds 0 the list lacks %q, and wrongly has %q", only(want, got), only(got, want)))
		}
	}
}

func (r *run) checkTrimming() bool {
	var left []string
	if !rig.Within(300*rig.Round, func() bool {
		left = nil
		for _, m := range r.c.Staying() {
			if s := r.c.Status(m); s != nil && s.Tombstones > 0 {
				left = append(left, fmt.Sprintf("%s has %d and waits for %v", m.Name, s.Tombstones, s.WaitingFor))
			}
		}
		return left == nil
	}) {
		r.c.Problem("B15", "W16", "tombstones-stay", nil, fmt.Sprintf("tombstones after 300 quiet rounds with every member up: %q", left)+r.describe())
	}
	return left == nil
}
