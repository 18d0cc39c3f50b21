package judge

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// atEdge says whether a call went to an edge.
func (j *Judge) atEdge(e *record.Entry) bool { return j.edges[e.Member] }

// parentMayHaveLost says whether a member that an edge used between two times had its disk replaced or damaged then.
// The edge has seen only what its parents had, and only they are the homes of its writes, so no other loss concerns it.
func (j *Judge) parentMayHaveLost(edge string, from, until int64) bool {
	var parents []string
	for _, p := range j.parents {
		if p.Member == edge && p.End < from {
			parents = append(parents[:0], p.Text)
		} else if p.Member == edge && p.End < until {
			parents = append(parents, p.Text)
		}
	}
	return slices.ContainsFunc(j.events, func(f *record.Entry) bool {
		harms := f.Kind == record.KindDamage || f.Kind == record.KindLife && f.What != "found"
		return harms && f.End >= from && f.Start <= until && (f.Member == "" || slices.Contains(parents, f.Member))
	})
}

// mayBeRemade says whether a write came from an edge, and its home may have lost it and made it under another dot.
// Outboxes are empty at each survey, so only the write's own phase counts.
func (j *Judge) mayBeRemade(w *write) bool {
	from, until := j.phaseOf(w.any.Start)
	return j.atEdge(w.any) && j.parentMayHaveLost(w.any.Member, from, until)
}

// mayBeInOutbox says whether an edge may still hold a write during a read, and so make it again if the members lose it.
func (j *Judge) mayBeInOutbox(w *write, e *record.Entry) bool {
	from, _ := j.phaseOf(e.Start)
	return j.atEdge(w.any) && w.any.Start > from && e.Survey == 0
}

// endsAncestry says whether a write that replaces a version may leave what that version had replaced.
// An edge's write names only what it saw, so it may if the version has been lost with a disk.
func (j *Judge) endsAncestry(w *write, v *version) bool {
	_, until := j.phaseOf(v.write.any.Start)
	return w.relayed && j.lives[v.write.any.Life].died < until
}

// edgeMayHaveGoneBack says whether an edge's parents may have lost edits since the phase of a session's last answer.
func (j *Judge) edgeMayHaveGoneBack(e *record.Entry) bool {
	for id := e.ID - 1; id > 0; id-- {
		if last := j.entry(id); last.Session == e.Session && last.Code == "" {
			return j.parentMayHaveLost(e.Member, j.currentAt(last), e.End) || j.wasSettingAside(e.Member, last.Start, e.End)
		}
	}
	return false
}

// currentAt gives the end of the last survey that an edge's disk had been through by a call or a copy. A restore takes that back.
func (j *Judge) currentAt(e *record.Entry) int64 {
	if j.isOldEdge(e) {
		return j.currentAt(j.entry(j.lives[e.Life].born.From))
	}
	from, _ := j.phaseOf(e.Start)
	return from
}

// isRefusableAtEdge says whether a write has a context that its edge gave at a moment which a fault has since taken from the disk.
func (j *Judge) isRefusableAtEdge(e *record.Entry) bool {
	refusable := slices.ContainsFunc(e.Ops, func(op record.Op) bool { return op.Context != 0 && !j.hasPassed(e, j.entry(op.Context)) })
	if refusable {
		j.Counts["excused contexts from a lost part of an edge's disk"]++
	}
	return refusable
}

// hasPassed says whether the disk of a call, or of a copy, gave an earlier answer itself or descends from a copy that was made after it.
func (j *Judge) hasPassed(disk, answer *record.Entry) bool {
	if disk.Life == answer.Life {
		return answer.End <= disk.Start
	}
	from := j.lives[disk.Life].born.From
	return from != 0 && j.hasPassed(j.entry(from), answer)
}

// isOldEdge says whether a read went to an edge whose disk has been restored since the last survey.
// Unless that is a copied folder, it may answer from it, and so owes only what the disk and the session had.
func (j *Judge) isOldEdge(e *record.Entry) bool {
	born := j.lives[e.Life].born
	from, _ := j.phaseOf(e.Start)
	return j.atEdge(e) && born.From != 0 && born.End > from && e.Survey == 0
}

// compareEdge demands that an edge has, at a survey, exactly a member's records under its prefixes.
func (j *Judge) compareEdge(survey, edge *record.Entry, own, members []*record.Entry) {
	j.Counts["check edges compared with a member"]++
	if d := record.Differ(record.SpellHeld(own, nil), record.SpellHeld(members, edge.Prefixes)); d != "" {
		j.fail("D67", "edge-differs", "", edge.Member, fmt.Sprintf("at %s, %s at the members", edge.Member, d), survey)
	}
}

// pushStatuses are the answers that internal/edge/wire/README.md gives to each kind of push.
var pushStatuses = map[string]int{
	record.SoundPush: 200, "truncated": 400, "bad-key": 400, "outside-prefix": 403, "foreign-stream": 403, "large-value": 413, "many-writes": 413,
}

// checkPush demands the documented answer to a push. That a refused one changes nothing is judged as for any write.
func (j *Judge) checkPush(e *record.Entry) {
	switch want := pushStatuses[e.Push]; {
	case e.Status == want && e.Code != "member_removed":
		j.Counts["check pushes "+map[bool]string{true: "taken", false: "refused"}[want == 200]]++
	case e.Status == 0 || e.Status >= 500 || e.Code == "member_removed":
		j.checkError(e)
	default:
		j.fail("D68", "push-misjudged", "", e.Push, fmt.Sprintf("a push that is %s got %d, and not %d", e.Push, e.Status, want), e)
	}
}
