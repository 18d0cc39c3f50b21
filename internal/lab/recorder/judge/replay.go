package judge

import (
	"math"
	"slices"
	"sort"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// replay goes through the record in order of time. A call is held to what was known when it began, and adds to that when it ends.
func (j *Judge) replay() {
	type step struct {
		at  int64
		end bool
		e   *record.Entry
	}
	var steps []step
	for _, e := range slices.Concat(j.conditionsMet(), j.entries) {
		if e.Code == "" {
			steps = append(steps, step{e.Start, false, e}, step{e.End, true, e})
		}
	}
	sort.SliceStable(steps, func(a, b int) bool { return steps[a].at < steps[b].at })
	learned := map[*record.Entry]func(){}
	for _, s := range steps {
		switch e := s.e; {
		case e.Kind == record.KindRead && !s.end:
			learned[e] = j.checkRead(e)
		case e.Kind == record.KindRead:
			learned[e]()
			delete(learned, e)
		case e.Kind == record.KindEvent && s.end:
			j.checkEvent(e)
		case e.Kind == record.KindWrite && s.end:
			for _, scope := range j.scopes(e) {
				j.apply(scope, j.writes[e.Write], "acked", e)
			}
			for _, v := range j.writes[e.Write].versions {
				if e.Copies > 1 {
					j.Counts["check counts of copies"]++
					claim := &copiesClaim{v, e, map[int]*record.Entry{}}
					j.claims[v.key] = append(j.claims[v.key], claim)
					j.checkClaim(claim)
				}
			}
		case e.Kind == record.KindBackup && !s.end:
			j.backups[e.ID] = newScope()
			j.backups[e.ID].take(j.lives[e.Life].facts, "backup", nil)
		case e.Kind == record.KindLife && s.end && e.From != 0:
			// What has been given up since is not owed.
			j.lives[e.Life].facts.take(j.backups[e.From], "backup", func(v *version, _ fact) bool { return !j.wasGivenUp(v, e.End) })
		case e.What == record.SetAside && !s.end:
			j.forgetAside(e)
		case e.Kind == record.KindSalvage && s.end:
			j.checkSalvage(e)
		case e.Kind == record.KindSurvey && !s.end:
			j.owe(e)
		case e.Kind == record.KindSurvey:
			j.settle(e)
		}
	}
}

func (j *Judge) scopes(e *record.Entry) []*knowledge {
	if session := j.sessions[e.Session]; session != nil {
		return []*knowledge{j.lives[e.Life].facts, session}
	}
	return []*knowledge{j.lives[e.Life].facts}
}

// apply notes that a disk has a write: all its versions, and all its removals.
func (j *Judge) apply(scope *knowledge, w *write, why string, e *record.Entry) {
	if scope.applied[w] {
		return
	}
	scope.applied[w] = true
	lost := func(key string) bool {
		if why == "acked" { // a retry gets the first answer, even if a loss has taken the write since
			return j.lossBefore(w, key, e.End, e.Start) != nil
		}
		return j.lossOf(w, key, e.End) != nil
	}
	for _, v := range w.versions {
		if !lost(v.key) {
			scope.has(v, fact{why: why, evidence: e})
			if why == "acked" {
				j.hold(v, e)
			}
		}
	}
	for _, s := range w.removes {
		if s.doubtful || lost(s.key) {
			continue
		}
		removed := fact{why: why, evidence: e, cause: w}
		scope.lacks(s.version, removed)
		if j.endsAncestry(w, s.version) {
			continue
		}
		// What that had replaced goes too, though the disk may lack the writes in between. A loss may undo those.
		eachAncestor(s.version, func(old *version) bool {
			if _, dead := scope.look(old.key).dead[old]; dead || j.lossOf(old.write, old.key, math.MaxInt64) != nil {
				return false
			}
			scope.lacks(old, removed)
			return !j.endsAncestry(w, old)
		})
	}
}

func (j *Judge) hold(v *version, e *record.Entry) {
	if v.held == nil {
		v.held = map[int]int64{}
	}
	if _, known := v.held[e.Life]; !known {
		v.held[e.Life] = e.End
	}
}
