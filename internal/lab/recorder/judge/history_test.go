package judge

import (
	"maps"

	"depotledger.example/depot/internal/lab/recorder/record"
)

func (s *story) history(since int64, gaps []record.Gap, changes ...record.Change) {
	s.log(&record.Entry{Kind: record.KindHistory, Member: "b", Survey: s.surveys,
		Changes: changes, Gaps: gaps}).Start = since
}

func init() {
	maps.Copy(stories, map[string]func(*story){
		"history-missed": func(s *story) {
			since := s.clock
			first := s.write("a", put("k", "x", nil))
			second := s.write("a", put("k", "y", first))
			s.survey("k=y")
			listed := or(s, []record.Change{change(second), change(first)}, []record.Change{change(second)})
			s.history(since, nil, listed...)
		},
		"history-missed/beside a gap": func(s *story) {
			since := s.clock
			s.write("a", put("k", "7", nil)) // whose dot is dot-7
			s.survey("k=7")
			s.history(since, []record.Gap{{First: "dot-5", Edits: or[uint64](s, 3, 2)}})
		},
		"history-twice": func(s *story) {
			since := s.clock
			c := change(s.write("a", put("k", "x", nil)))
			s.survey("k=x")
			s.history(since, nil, or(s, []record.Change{c}, []record.Change{c, c})...)
		},
		"history-invented": func(s *story) {
			since := s.clock
			c := change(s.write("a", put("k", "x", nil)))
			c.Name = or(s, "x", "y")
			s.survey("k=x")
			s.history(since, nil, c)
		},
	})
}
