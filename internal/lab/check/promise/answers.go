package promise

import (
	"net/http"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/check/history"
)

// excuses are the errors that a well-formed request with a good token and a genuine context may get.
var excuses = map[int][]string{
	http.StatusConflict:            {"too_many_siblings", "session_lost"},
	http.StatusUnprocessableEntity: {"idempotency_mismatch"},
	http.StatusInternalServerError: {"outcome_unknown"},
	http.StatusServiceUnavailable:  {"syncing", "damaged", "overloaded", "disk_full", "disk_failed"},
}

// checkAnswers wants every answer to be one that the API documents for such a request. The clients send only
// genuine contexts, of every age and from every replica, so bad_context is never one.
func checkAnswers(m *model, v *Verdict) {
	senders := map[string]*request{}
	for _, op := range m.Ops {
		if op.IdempotencyKey != "" && senders[op.IdempotencyKey] == nil {
			senders[op.IdempotencyKey] = m.requestOf(op)
		}
		switch {
		case op.Flaw != "":
			v.broken("%v: %s", op, op.Flaw)
		case op.Code == "context_required" && op.Documents && m.forgotAttempt(op):
		case op.Code == "context_required" && m.mayBeAhead(op):
		case op.Code == "precondition_failed" && op.Status == http.StatusPreconditionFailed && op.Condition != nil:
		case op.Code == "position_gone" && op.Status == http.StatusGone && op.Kind == history.Feed:
		case op.Status != 0 && !op.Answered() && !slices.Contains(excuses[op.Status], op.Code):
			v.broken("%v: %s", op, op.Error)
		case op.Code == "idempotency_mismatch" && len(op.Writes) > 0 && senders[op.IdempotencyKey] == m.requestOf(op):
			v.broken("%v\nbut no other request had used the key %q", op, op.IdempotencyKey)
		case op.Page != nil && !wellFormed(op.Page, op.Items):
			v.broken("%v: the page %+v holds %v", op, *op.Page, op.Items)
		}
	}
}

// forgotAttempt reports whether the member may have made a write before, and lost the memory of that with its disk.
// A patch that adds a field may then find the field there, brought back by a peer.
func (m *model) forgotAttempt(op *history.Op) bool {
	if len(op.Writes) == 0 {
		return false
	}
	r := m.requestOf(op)
	return r.mayPrecede(op.Start) && m.swappedBetween(op.Member, r.attempts[0].Start, op.End)
}

// tooFarAhead tells the refusal of R29 from the others that have its code.
const tooFarAhead = "edits that have not reached this member"

// mayBeAhead reports whether a write was refused for a context that may have seen edits which its member lacks (R29).
func (m *model) mayBeAhead(op *history.Op) bool {
	mayLack := func(from history.Source) bool { return from != history.Source{} && !m.hasAllOf(op, from) }
	return strings.Contains(op.Error, tooFarAhead) && slices.ContainsFunc(op.Writes, func(w history.Write) bool {
		return mayLack(w.Source) || slices.ContainsFunc(w.Way, mayLack)
	})
}

// hasAllOf reports whether an op's member must have every edit that an earlier call's had: it is the same, or they have been level since.
func (m *model) hasAllOf(op *history.Op, earlier history.Source) bool {
	kept := func(member string, from, until history.Time) bool { return !m.lostBetween(member, from, until) }
	if earlier.Member == op.Member {
		return kept(op.Member, earlier.Start, op.End)
	}
	return slices.ContainsFunc(m.Surveys, func(s *history.Survey) bool {
		return s.Agreed && len(s.Absent) == 0 && earlier.Start < s.Start && s.End < op.Start &&
			kept(earlier.Member, earlier.Start, s.End) && kept(op.Member, s.Start, op.End)
	})
}

func wellFormed(page *history.Page, items []history.Item) bool {
	siblingsMin := 1
	if page.Conflicts {
		siblingsMin = 2
	}
	records := 0
	for i, item := range items {
		enough := len(item.Siblings) >= siblingsMin || history.IsField(item.Key) // a field may be absent
		if !page.Spans(item.Key) || !enough || i > 0 && items[i-1].Key >= item.Key {
			return false
		}
		if i == 0 || history.RecordOf(items[i-1].Key) != history.RecordOf(item.Key) {
			records++
		}
	}
	return records <= page.Limit
}
