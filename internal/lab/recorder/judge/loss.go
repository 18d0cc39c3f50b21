package judge

import (
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A acceptedLoss is the damage of one phase that an operator accepted.
type acceptedLoss struct {
	from, damaged, until int64
	listed, unlisted     []record.Range
	failed               *record.Entry
	member               string // if only its disk was hurt, so that only its latest writes had no other copy
}

func (j *Judge) indexLosses() {
	byPhase := map[int64]*acceptedLoss{}
	for _, e := range j.entries {
		if e.Kind != record.KindAccept {
			continue
		}
		from, until := j.phaseOf(e.End)
		loss := byPhase[until]
		if !j.happened(e, "", from, record.KindDamage) && !j.happened(e, "", from, "copy", "rollback") {
			continue // nothing new was damaged, so nothing may be lost
		}
		if loss == nil {
			loss = &acceptedLoss{from: from, damaged: from, until: until}
			byPhase[until], j.losses = loss, append(j.losses, loss)
		}
		for _, d := range j.events {
			if d.Kind == record.KindDamage && d.Start < e.End {
				loss.damaged = max(loss.damaged, d.End)
			}
		}
		if loss.member = ""; j.happened(e, "", from, "shortdisk") && !j.happened(e, "", from, "loss", "dictionary", "flip", record.KindLife) {
			for _, d := range j.events {
				if d.Kind == record.KindDamage && d.End > from && d.Start < e.End {
					loss.member = d.Member
				}
			}
		}
		if e.Status == 200 {
			loss.listed = append(loss.listed, e.Ranges...)
		} else {
			loss.unlisted, loss.failed = append(loss.unlisted, e.Ranges...), e
		}
	}
}

func inRanges(ranges []record.Range, key string) bool {
	return slices.ContainsFunc(ranges, func(r record.Range) bool { return r.Has(key) })
}

func (l *acceptedLoss) covers(key string) bool {
	return inRanges(l.listed, key) || inRanges(l.unlisted, key)
}

// lossOf finds the latest accepted loss, begun by a time, that may have taken a write's effect on a key.
func (j *Judge) lossOf(w *write, key string, by int64) *acceptedLoss {
	for _, l := range slices.Backward(j.losses) {
		if l.from <= by && w.any.Start < l.damaged && l.covers(key) && (l.member == "" || l.member == w.any.Member && w.any.Start > l.from) {
			return l
		}
	}
	return nil
}

// duringLoss says whether an accepted loss, which is not yet over, explains a change to a write's effect.
// It reports one whose range the operator was never given.
func (j *Judge) duringLoss(w *write, v *version, f fact, e *record.Entry, what string) bool {
	l := j.lossOf(w, v.key, e.End)
	for _, r := range v.removers { // it may have been overwritten by a write that is lost
		if (l == nil || e.Start > l.until) && f.cause == nil {
			l = j.lossOf(r.write, v.key, e.End)
		}
	}
	if l == nil || e.Start > l.until {
		return false
	}
	if inRanges(l.listed, v.key) {
		j.Counts["excused versions "+what+" in a listed range"]++
	} else {
		j.fail("D36 B19", "loss-not-listed", "W8", v.key, fmt.Sprintf("%s is %s, in a range that no acceptance listed", v, what), f.evidence, l.failed, e)
	}
	return true
}

// acceptLoss lets what a survey shows in the ranges of a loss stand, even if it had been removed.
func (j *Judge) acceptLoss(l *acceptedLoss, survey *record.Entry) {
	for _, e := range j.entries {
		if e.Kind != record.KindRead || e.Survey != survey.Survey {
			continue
		}
		for _, it := range e.Items {
			if key := record.StoreKey(e.Docs, it.Key); l.covers(key) {
				s := j.decode(key, it, nil)
				for v := range s.versions {
					v.revived = v.revived || slices.ContainsFunc(v.removers, func(r remover) bool { return r.write.first.Start < survey.Start })
					j.cluster.forget(v)
					j.cluster.has(v, fact{why: "shown", evidence: e, route: "survey"})
				}
				for _, field := range s.unread {
					for _, v := range j.fields[key+"\x00"+field] {
						j.cluster.forget(v)
					}
				}
			}
		}
	}
	for _, session := range j.sessions {
		maps.DeleteFunc(session.records, func(key string, _ *recordFacts) bool { return l.covers(key) })
	}
}
