package promise

import (
	"iter"

	"depotledger.example/depot/internal/lab/check/history"
)

// checkValues wants every sibling to be, byte for byte, a put of that key that had been sent and not
// refused. It wants a write to have one dot at every replica, and no dot to be given to two requests.
func checkValues(m *model, v *Verdict) {
	for _, l := range m.lots {
		for _, s := range l.sights {
			for _, item := range s.items {
				checkSiblings(m, s, item, v)
			}
		}
	}
	m.eachSecondDot(func(w *version, first, second string) {
		if len(w.request.attempts) <= 1 {
			v.broken("key %q: %v has the dots %s and %s", w.Key, w, first, second)
		}
	})
	owners := map[string]*version{}
	for w, dot := range m.dots() {
		if owner := owners[dot]; owner != nil && owner.request != w.request {
			v.broken("the dot %s names both %v\nand %v", dot, owner, w)
		}
		owners[dot] = w
	}
}

func checkSiblings(m *model, s *sight, item history.Item, v *Verdict) {
	listed := map[history.Sibling]bool{}
	for _, sibling := range item.Siblings {
		var wrong string
		name := history.Sibling{Dot: sibling.Dot}
		if history.IsField(item.Key) {
			name = history.Sibling{Write: sibling.Write} // a field's values have no dots
		}
		switch w := m.versions[sibling.Write]; {
		case w == nil || w.Delete || w.Key != item.Key:
			wrong = "no client put that value there"
		case !w.request.mayPrecede(s.end):
			wrong = "that is " + w.String()
		case sibling.Member != w.request.member && (sibling.Member != "" || !history.IsField(item.Key)):
			wrong = "it was accepted by " + w.request.member
		case listed[name] && !w.Counter:
			wrong = "it is listed twice"
		}
		if wrong != "" {
			v.broken("key %q: %v shows %+v\nbut %s", item.Key, s, sibling, wrong)
		}
		listed[name] = true
	}
}

// dots yields a version and its dot each time that an answer pairs them.
func (m *model) dots() iter.Seq2[*version, string] {
	return func(yield func(*version, string) bool) {
		for _, l := range m.lots {
			for _, s := range l.sights {
				if !m.yieldDots(s, yield) {
					return
				}
			}
		}
	}
}

func (m *model) yieldDots(s *sight, yield func(*version, string) bool) bool {
	if s.acked != nil && len(s.op.Results) == len(s.acked.versions) {
		for i, result := range s.op.Results {
			if !yield(s.acked.versions[i], result.Dot) {
				return false
			}
		}
	}
	for _, item := range s.items {
		for _, sibling := range item.Siblings {
			if w := m.versions[sibling.Write]; w != nil && !history.IsField(item.Key) && !yield(w, sibling.Dot) {
				return false
			}
		}
	}
	return true
}

// eachSecondDot calls found once for each version that has more than one dot without being twinned.
func (m *model) eachSecondDot(found func(w *version, first, second string)) {
	firsts := map[*version]string{}
	reported := map[*version]bool{}
	for w, dot := range m.dots() {
		first, known := firsts[w]
		switch {
		case !known:
			firsts[w] = dot
		case first != dot && !w.request.twinned && !reported[w]:
			reported[w] = true
			found(w, first, dot)
		}
	}
}
