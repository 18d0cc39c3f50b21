package judge

import (
	"math"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// checkError demands a fault that explains each error.
func (j *Judge) checkError(e *record.Entry) {
	from, _ := j.phaseOf(e.Start)
	life := j.lives[e.Life]
	// A disk that has failed outright explains more errors than one that only takes no writes, or fails some reads.
	failing := j.happened(e, e.Member, e.Start, "eio")
	stopped := failing || j.happened(e, e.Member, e.Start, "readonly", "readerr")
	promise, excuse, fine := "D20", "", false
	switch e.Code {
	case "no_answer", "overloaded", "too_many_siblings", "not_a_counter":
		fine = true
	case "timeout":
		promise = "B16"
	case "syncing":
		promise = "B13 D31 D32"
		fine = life.born.End > from || from == 0 || life.born.What == "rollback" ||
			life.last != nil && j.happened(e, "", from, "restore", "copy", "rollback") || // a backup has edits that its last disk made
			j.entries[0].What == "short-retention" || e.SessionLife != 0 && e.SessionLife != e.Life || failing
	case "session_lost":
		promise, fine = "B6 D13 D31", e.SessionLife != e.Life || failing
		excuse = excuseIf(j.happened(e, e.Member, 0, record.KindDamage), "W12")
		if life.isEdge() && !fine {
			fine = j.edgeMayHaveGoneBack(e)
		}
	case "index_building", "position_gone":
		promise, fine = "D60", e.Query != nil && j.mayBeBuilding(e)
	case "home_unreachable": // a home may lack its own receipts, or be leaving them to its heir
		promise, fine = "D64", e.Push != "" && (life.born.End > from || j.happened(e, e.Member, 0, "remove"))
	case "no_index":
		promise, fine = "D60", j.gaveUpDeclarations(e.Start, e.End)
	case "invalid":
		promise, fine = "D11 D48", j.mayBeInvalid(e)
	case "not_found":
		fine = e.Kind == record.KindPolicy && j.gaveUpDeclarations(0, e.End)
	case "damaged":
		promise = "B3 D31 D35"
		fine = j.happened(e, "", from, record.KindDamage) || j.happened(e, "", 0, record.KindDamage) && j.happened(e, "", from, record.KindLife) ||
			failing || j.happened(e, e.Member, e.Start, "readerr") || e.Query != nil && j.happened(e, e.Member, 0, "index")
	case "disk_full":
		promise, fine = "B13 D38", j.happened(e, e.Member, from, "full", "shortdisk")
	case "disk_failed":
		promise, fine = "B13 D38", stopped
	case "internal":
		fine = failing || j.happened(e, e.Member, e.Start, "readerr", "restart")
	case "outcome_unknown":
		fine = stopped || j.happened(e, e.Member, e.Start, "restart") || j.metGap(e) || j.happened(e, e.Member, from, "full", "shortdisk") ||
			j.retriesAside(e) || j.mayHaveForgotten(e)
	case "member_removed":
		promise, fine = "B13 D46", j.happened(e, e.Member, 0, "remove")
	case "undecodable":
		// While the damage is being dealt with, an error is not a wrong answer. At a survey it is for good.
		promise, fine = "B3 B19 D36 D39", e.Survey == 0 && j.happened(e, "", from, "dictionary")
	case "context_required":
		promise, fine = "B13 D3 D30", j.isRefusable(e)
		lost := strings.Contains(e.Text, "writes that were lost") && j.isFromLostDisk(e)
		excuse = excuseIf(lost && j.happened(e, e.Member, 0, "rollback"), "W24")
		if life.isEdge() {
			fine, excuse = j.isRefusableAtEdge(e), ""
		}
		if strings.Contains(e.Text, "has been away") && life.born.What == "rollback" && life.born.End > from {
			excuse = "W10"
		}
	case "precondition_failed":
		promise, fine = "D14", e.Condition != nil && j.mayHaveChanged(e)
	case "idempotency_mismatch":
		promise, fine = "D11", !e.InDoubt && e.Reuses != 0 || e.InDoubt && j.mayBeAnothers(e)
	case "bad_context":
		promise = "D3"
	}
	if !fine {
		j.fail(promise, "error-"+e.Code, excuse, e.Member, "nothing that was done to the member allows this answer", e)
	}
}

// mayBeAnothers says whether an earlier attempt at the same write may have made it under another name, and none is known to have under this one.
func (j *Judge) mayBeAnothers(e *record.Entry) bool {
	w := j.writes[e.Write]
	if w.acked != nil && w.acked.End <= e.Start && w.acked.Author == e.Author {
		return false
	}
	return slices.ContainsFunc(w.makers, func(m *record.Entry) bool {
		return m.Member == e.Member && m.Start <= e.Start && m.Author != e.Author
	})
}

// isRefusable says whether a write's contexts may be refused for the reason that its answer gives. Either an operator has
// salvaged since one was issued, or the member has expired, and so is to be refused anyway.
func (j *Judge) isRefusable(e *record.Entry) bool {
	from, until := j.phaseOf(e.Start)
	predates := func(op record.Op) bool {
		return op.Context != 0 && j.happened(e, "", j.firstGiven(j.entry(op.Context)).Start, record.KindGiveUp, record.KindSalvage)
	}
	switch {
	case strings.Contains(e.Text, "before a salvage") && slices.ContainsFunc(e.Ops, predates):
		j.Counts["excused contexts that a salvage has revoked"]++
	case strings.Contains(e.Text, "has been away") && j.happened(&record.Entry{End: until}, e.Member, from, record.ListedAsExpired):
		j.Counts["excused contexts at a member that had expired"]++
	default:
		return false
	}
	return true
}

// firstGiven returns the earliest call that may have made an answer. A retry repeats what its member answered
// to an earlier attempt, contexts and all, whether or not that answer arrived (D11).
func (j *Judge) firstGiven(answer *record.Entry) *record.Entry {
	first := answer
	if w := j.writes[answer.Write]; w != nil {
		for _, attempt := range w.makers {
			repeated := attempt.Code != "" || attempt.ContextsHash == answer.ContextsHash && slices.Equal(attempt.Dots, answer.Dots)
			if repeated && attempt.Member == answer.Member && attempt.Start < first.Start {
				first = attempt
			}
		}
	}
	return first
}

// isFromLostDisk says whether a write has a context that its member gave with an earlier disk.
func (j *Judge) isFromLostDisk(e *record.Entry) bool {
	return slices.ContainsFunc(e.Ops, func(op record.Op) bool {
		return op.Context != 0 && j.entry(op.Context).Member == e.Member && j.entry(op.Context).Life != e.Life
	})
}

// metGap says whether a write was under way while its member was paused for long enough to end its origin.
func (j *Judge) metGap(e *record.Entry) bool {
	return slices.ContainsFunc(j.events, func(f *record.Entry) bool {
		return f.What == "pause" && f.Member == e.Member && f.Start <= e.End && e.Start <= f.End && e.End-f.Start >= gapMin.Microseconds()
	})
}

// gapMin is the documented two seconds, less the time between a member's looks at its clocks.
const gapMin = 1900 * time.Millisecond

// retryMemory is how long a member remembers a write's idempotency key.
const retryMemory = 10 * time.Minute

// mayHaveForgotten says whether a write went to a member whose records of recent writes may have been damaged, or lost with a disk.
// That member cannot tell a first attempt from a retry. Such errors are counted, since they cost availability.
func (j *Judge) mayHaveForgotten(e *record.Entry) bool {
	if e.Kind != record.KindWrite || e.First {
		return false
	}
	var answered int64 // only later damage can take the record of a write that has been answered
	if acked := j.writes[e.Write].acked; acked != nil && acked.End < e.Start {
		answered = acked.Start
	}
	damaged := slices.ContainsFunc(j.events, func(d *record.Entry) bool {
		return d.Kind == record.KindDamage && (d.Member == "" || d.Member == e.Member) &&
			d.End >= answered && d.Start <= e.End && e.Start-d.End < retryMemory.Microseconds()
	})
	if damaged {
		j.Counts["excused unknown outcomes at a member that was damaged"]++
		return true
	}
	life := j.lives[e.Life]
	switch {
	case answered != 0 || e.Start-life.born.End >= 2*retryMemory.Microseconds():
		return false
	case life.last != nil:
		j.Counts["excused unknown outcomes at a member whose disk was replaced"]++
	case j.lostItsDebut(life):
		j.Counts["excused unknown outcomes at a new member that was restarted before it answered"]++
	default:
		return false
	}
	return true
}

// lostItsDebut says whether a member that has joined began again before its first answer. Neither it nor its peers can
// tell that from a disk that has answered, and has been rolled back. See journal/first-start.md.
func (j *Judge) lostItsDebut(life *diskLife) bool {
	if life.born.What != "join" {
		return false
	}
	first := slices.IndexFunc(j.entries, func(e *record.Entry) bool {
		return e.Life == life.born.Life && e.Code == "" && (e.Kind == record.KindRead || e.Kind == record.KindWrite)
	})
	wait := &record.Entry{Member: life.born.Member, Start: life.born.End, End: math.MaxInt64}
	if first >= 0 {
		wait.End = j.entries[first].End
	}
	return j.metGap(wait) ||
		j.happened(wait, wait.Member, wait.Start, "kill", "killall", "restart", "power", "powerall", "eio", "readerr")
}
