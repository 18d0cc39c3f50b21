package promise

import "depotledger.example/depot/internal/lab/check/history"

// checkCounters wants no total to hold a write twice. That it holds each at least once, until
// a write that saw it sets or removes the counter, is demanded as it is of any sibling.
func checkCounters(m *model, v *Verdict) {
	v.blame(m.lapses, func(l lapse) bool { return l.ofReplica() && l.version.Counter })
	for _, l := range m.lots {
		for _, s := range l.sights {
			counted := map[history.WriteID]bool{}
			for _, w := range s.shown {
				if w.Counter && counted[w.ID] && !w.request.twinned {
					v.broken("key %q: %v gave %v\nwhich counts %v more than once", w.Key, s, writesOf(s.items, w.Key), w)
				}
				counted[w.ID] = true
			}
		}
	}
}
