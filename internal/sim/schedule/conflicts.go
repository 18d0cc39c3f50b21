package schedule

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// indexRounds is how long the index of conflicts may take to be exact once edits have stopped.
const indexRounds = 5

// checkConflicts holds a quiet member's list of conflicts, and its count, to a scan of all its records (R26).
func (p *play) checkConflicts(m *sim.Member) {
	r := m.Node().Replica()
	p.Await("the index of conflicts to be exact", indexRounds, func() bool { return r.Conflicts().Lag() == 0 })
	scanned, listed := p.conflicts(r, false), p.conflicts(r, true)
	if count := r.Conflicts().Count(); !slices.Equal(scanned, listed) || count != int64(len(scanned)) {
		p.fail("%s counts %d conflicts and lists %q, where a scan finds %q", m, count, listed, scanned)
	}
}

func (p *play) conflicts(r *replica.Replica, listed bool) (keys []string) {
	for _, prefix := range []string{document.Prefix, ""} {
		for q, more := (replica.Query{Prefix: prefix, Limit: 7, ConflictsOnly: listed}), true; more; more = q.After != "" {
			page, _, err := r.Scan(context.Background(), q)
			p.Must(err)
			for _, item := range page.Items {
				if listed || item.Conflicted() {
					keys = append(keys, item.Key)
				}
			}
			page.Close()
			q.After = page.Next
		}
	}
	return keys
}
