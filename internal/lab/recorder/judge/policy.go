package judge

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A permission is one thing that one role or schema allows until a change withholds it. Nothing gives it back.
type permission struct{ policy, name string }

func (p permission) String() string { return fmt.Sprintf("%q of %s", p.name, p.policy) }

func wasRefused(e *record.Entry) bool { return e.Status/100 == 4 || e.Status == 503 }

// checkPolicies demands a change behind each denial, and that no site allows what it should know to be withheld.
func (j *Judge) checkPolicies() {
	denials := map[permission][]*record.Entry{}
	for _, change := range j.policies {
		for _, name := range change.Withheld {
			if p := (permission{change.Key, name}); change.Code == "" {
				denials[p] = append(denials[p], change)
			}
		}
	}
	var allowed []*record.Entry
	for _, e := range j.entries {
		switch p := (permission{e.Key, e.Text}); {
		case e.Kind != record.KindProbe || e.Code != "":
		case !e.Denied:
			allowed = append(allowed, e)
		case j.gaveUpDeclarations(0, e.End) && !j.isSchema(e.Key) && (e.Survey == 0 || !j.mayBeWithheld(p, e.End)):
			j.Counts["excused denials by roles that were given up"]++ // such a role denies everything until a change declares it again
		case j.mayBeWithheld(p, e.End):
			j.Counts["check permissions denied"]++
			denials[p] = append(denials[p], e)
		default:
			j.fail("D48", "denied-without-cause", "", e.Member, fmt.Sprintf("%s is denied, and no change withheld it", p), e)
		}
	}
	for _, e := range allowed {
		j.Counts["check permissions allowed"]++
		p := permission{e.Key, e.Text}
		if i := slices.IndexFunc(denials[p], func(denial *record.Entry) bool { return j.binds(denial, e) }); i >= 0 {
			from, _ := j.phaseOf(e.Start)
			denial, born := denials[p][i], j.lives[e.Life].born
			rolledBack := born.What == "rollback" && born.End > from && denial.Life != e.Life && e.Survey == 0
			j.fail("D48", "withheld-but-allowed", excuseIf(rolledBack, "W10"), e.Member+p.policy, fmt.Sprintf("%s is allowed", p), denial, e)
		}
	}
}

func (j *Judge) mayBeWithheld(p permission, by int64) bool {
	return slices.ContainsFunc(j.policies, func(change *record.Entry) bool {
		return change.Key == p.policy && change.Start < by && slices.Contains(change.Withheld, p.name)
	})
}

// binds says whether a probe must be denied, given an acknowledged change or another probe that was.
func (j *Judge) binds(denial, probe *record.Entry) bool {
	switch {
	case probe.Survey != 0 && probe.Survey == denial.Survey:
		return true
	case denial.End > probe.Start, j.isSchema(probe.Key) && j.gaveUpDeclarations(denial.Start, probe.End):
		return false
	case denial.Survey != 0:
		return !j.isOldEdge(probe)
	case j.atEdge(denial):
		return denial.Life == probe.Life && !j.parentMayHaveLost(denial.Member, j.currentAt(denial), probe.End)
	}
	return denial.Life == probe.Life || probe.Survey != 0 && slices.Contains(j.surveys[probe.Survey-1].Lives, denial.Life)
}

func (j *Judge) isSchema(policy string) bool {
	return slices.ContainsFunc(j.policies, func(change *record.Entry) bool { return change.Key == policy && change.Prefixes != nil })
}

// gaveUpDeclarations says whether reserved keys were given up between two times.
func (j *Judge) gaveUpDeclarations(from, until int64) bool {
	return slices.ContainsFunc(j.losses, func(l *loss) bool {
		return l.givenUp && l.at < until && from <= l.until && l.ranges != nil && l.ranges[0].From < record.StoreKey(true, "")
	})
}

// mayBeInvalid says whether a schema explains a write's refusal. None explains that of a retry whose first attempt was answered.
func (j *Judge) mayBeInvalid(e *record.Entry) bool {
	if w := j.writes[e.Write]; w == nil || w.acked != nil && w.acked.End < e.Start {
		return false
	}
	return slices.ContainsFunc(j.policies, func(schema *record.Entry) bool { return schema.Start < e.End && isCovered(e.Ops, schema) })
}

func isCovered(ops []record.Op, schema *record.Entry) bool {
	return schema.Prefixes != nil && slices.ContainsFunc(ops, func(op record.Op) bool {
		return op.Verb() == "patch" && record.Holds(schema.Prefixes, op.Key)
	})
}

// checkEnforced demands that a disk which has acknowledged a schema takes no field that breaks it, until the next survey deletes it.
// It counts the patches that other sites took, which the other rules demand everywhere as they do any write.
func (j *Judge) checkEnforced(schema *record.Entry) {
	_, until := j.phaseOf(schema.End)
	for _, w := range j.writes {
		if w.acked == nil || w.any.Start < schema.End || w.acked.End > until || !isCovered(w.ops, schema) {
			continue
		}
		adding := slices.DeleteFunc(slices.Clone(w.ops), func(op record.Op) bool { return len(op.Set)+len(op.Inc) == 0 })
		if w.acked.Life != schema.Life || w.relayed {
			j.Counts["check patches taken before a schema arrived"]++
		} else if isCovered(adding, schema) && !j.gaveUpDeclarations(schema.Start, w.acked.End) {
			j.fail("D48", "invalid-but-taken", "", schema.Key, "a patch was taken in spite of "+schema.Key, schema, w.acked)
		}
	}
}
