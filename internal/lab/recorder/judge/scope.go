package judge

import "depotledger.example/depot/internal/lab/recorder/record"

// A fact says why a version must be there, or must not.
type fact struct {
	why      string
	evidence *record.Entry
	cause    *write // the write that removed it, if that is known
	excuse   string
	route    string // "survey" or "backup", if it came from another disk that way
}

// recordFacts are about one record.
type recordFacts struct{ present, dead map[*version]fact }

// A knowledge is all that is known of a disk, of a session or of the cluster.
type knowledge struct {
	records map[string]*recordFacts
	applied map[*write]bool
}

func newScope() *knowledge { return &knowledge{map[string]*recordFacts{}, map[*write]bool{}} }

var noFacts = new(recordFacts)

func (s *knowledge) look(key string) *recordFacts {
	if s == nil || s.records[key] == nil {
		return noFacts
	}
	return s.records[key]
}

func (s *knowledge) of(key string) *recordFacts {
	if s.records[key] == nil {
		s.records[key] = &recordFacts{map[*version]fact{}, map[*version]fact{}}
	}
	return s.records[key]
}

func (s *knowledge) has(v *version, f fact) {
	facts := s.of(v.key)
	_, dead := facts.dead[v]
	if old, known := facts.present[v]; !dead && (!known || old.why == "batch") {
		facts.present[v] = f
	}
}

func (s *knowledge) lacks(v *version, f fact) {
	facts := s.of(v.key)
	delete(facts.present, v)
	if old, known := facts.dead[v]; !known || old.excuse != "" && f.excuse == "" {
		facts.dead[v] = f
	}
}

// take adds another scope's facts, or those that pass a test.
func (s *knowledge) take(from *knowledge, route string, wanted func(*version, fact) bool) {
	for _, facts := range from.records {
		for v, f := range facts.present {
			if wanted == nil || wanted(v, f) {
				f.route = route
				s.has(v, f)
			}
		}
		for v, f := range facts.dead {
			if wanted == nil || wanted(v, f) {
				f.route = route
				s.lacks(v, f)
			}
		}
	}
}

// A diskLife is one disk of one member.
type diskLife struct {
	born  *record.Entry
	died  int64
	facts *knowledge
	last  *diskLife // the same member's disk before this
}

func (l *diskLife) isEdge() bool { return l.born.Prefixes != nil }
