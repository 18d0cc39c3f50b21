package promise

import (
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// checkAuthors wants each value that names its member to name the token that made it too.
func checkAuthors(m *model, v *Verdict) {
	for _, l := range m.lots {
		for _, s := range l.sights {
			for _, item := range s.items {
				for _, sibling := range item.Siblings {
					if w := m.versions[sibling.Write]; w != nil && sibling.Member != "" && !w.request.mayBeBy(sibling.Author) {
						v.broken("key %q: %v says that %q wrote %v", item.Key, s, sibling.Author, w)
					}
				}
			}
		}
	}
}

// mayBeBy reports whether an attempt that may have made the request had that author's token. A retry
// may have another token, but one that follows an answer makes nothing.
func (r *request) mayBeBy(author string) bool {
	return slices.ContainsFunc(r.attempts, func(op *history.Op) bool {
		return (op.Author == "" || op.Author == author) && (r.ack == nil || r.twinned || op.Start <= r.ack.Start)
	})
}
