package promise

import "net/http"

// addCopies treats a write that is said to be on every disk as acknowledged by every member.
func (m *model) addCopies(r *request) {
	if r.ack.Copies == len(m.Header.Members) {
		s := &sight{start: r.attempts[0].Start, end: r.ack.End, op: r.ack, members: m.Header.Members, acked: r, vouched: r}
		m.addSight(m.lotOf(r.versions[0].Key), s)
	}
}

// checkCopies wants the status to agree with the count, a write to outlive the loss of fewer disks than were
// counted, and one that was counted everywhere to be read everywhere.
func checkCopies(m *model, v *Verdict) {
	v.blame(m.lapses, func(l lapse) bool {
		r := l.known.sight.acked
		return r != nil && r.ack.Copies > 1 && (l.scope == everywhere || l.known.sight.vouched != nil)
	})
	for _, op := range m.Ops {
		if op.CopiesWanted == 0 || !op.Answered() {
			continue
		}
		if op.Copies < 1 || op.Copies > len(m.Header.Members) || (op.Status == http.StatusOK) != (op.Copies >= op.CopiesWanted) {
			v.broken("%v: it asked for %d copies, and was told of %d", op, op.CopiesWanted, op.Copies)
		}
	}
}
