package promise

import (
	"net/http"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

// retryWindow is how long a replica promises to remember an Idempotency-Key.
const retryWindow = 10 * time.Minute

// checkRetries wants a request sent again to get its first answer, and another request under the same key
// to be refused, for as long as the member keeps its disk. If the first answer never came, a second
// version shows as one put under two dots.
func checkRetries(m *model, v *Verdict) {
	firsts := map[string]*history.Op{}
	for _, op := range m.Ops {
		if op.IdempotencyKey == "" {
			continue
		}
		first := firsts[op.IdempotencyKey]
		if first != nil && m.remembers(first, op) && !consistent(first, op) {
			v.broken("Idempotency-Key %s: %v gave %v for %v\nbut %v gave %v for %v",
				op.IdempotencyKey, first, first.Results, first.Writes, op, op.Results, op.Writes)
		}
		if first == nil && op.Answered() {
			firsts[op.IdempotencyKey] = op
		}
	}
	m.eachSecondDot(func(w *version, first, second string) {
		if len(w.request.attempts) > 1 {
			v.broken("key %q: %v was sent %d times, and has the dots %s and %s", w.Key, w, len(w.request.attempts), first, second)
		}
	})
}

func (m *model) remembers(first, retry *history.Op) bool {
	sent := m.requestOf(first).attempts[0].Start
	return retry.End-sent < retryWindow && !m.swappedBetween(first.Member, sent, retry.End)
}

func consistent(first, retry *history.Op) bool {
	switch {
	case retry.Writes[0].ID != first.Writes[0].ID:
		return !retry.Answered()
	case retry.Answered():
		return slices.Equal(retry.Results, first.Results)
	default:
		return retry.Status < http.StatusBadRequest || retry.Status >= http.StatusInternalServerError || retry.SessionLost()
	}
}
