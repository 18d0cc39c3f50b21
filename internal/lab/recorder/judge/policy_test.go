package judge

import (
	"maps"

	"depotledger.example/depot/internal/lab/recorder/record"
)

func init() { maps.Copy(stories, policyStories) }

func (s *story) narrow(m string, withheld ...string) *record.Entry {
	return s.log(&record.Entry{Kind: record.KindPolicy, Member: m, Key: "policy", Withheld: withheld, Status: 200})
}

func (s *story) probe(m, name string, denied bool) *record.Entry {
	return s.log(&record.Entry{Kind: record.KindProbe, Member: m, Key: "policy", Text: name, Denied: denied})
}

// refuseAsInvalid turns an accepted write into one that a schema refused.
func refuseAsInvalid(e *record.Entry) { e.Status, e.Code, e.Dots = 422, "invalid", nil }

var policyStories = map[string]func(s *story){
	"denied-without-cause": func(s *story) {
		s.narrow("a", "left")
		s.probe("b", or(s, "left", "kept"), true)
	},
	"withheld-but-allowed": func(s *story) {
		s.narrow("a", "left")
		s.probe("b", "left", false) // it need not have arrived
		s.probe("a", "left", !s.bad)
	},
	"withheld-but-allowed/again": func(s *story) {
		s.narrow("a", "left")
		s.probe("b", "left", true)
		s.probe("b", "left", !s.bad)
	},
	"withheld-but-allowed/concurrent": func(s *story) {
		s.narrow("a", "left")
		s.narrow("b", "right")
		s.survey()
		s.probe("c", "left", !s.bad).Survey = s.surveys
	},
	"withheld-but-allowed/restored": func(s *story) {
		s.narrow("a", "left")
		s.survey()
		s.probe("a", "left", true).Survey = s.surveys
		s.disk("b", "wipe", 0)
		s.probe("b", "left", !s.bad)
	},
	"invalid-but-taken": func(s *story) {
		s.narrow("a").Prefixes = []string{"c"}
		s.write(or(s, "b", "a"), set("f", "x", nil))
	},
	"error-invalid": func(s *story) {
		s.narrow("a").Prefixes = []string{or(s, "c", "d")}
		refuseAsInvalid(s.write("b", set("f", "x", nil)))
	},
	"error-invalid/retry": func(s *story) {
		first := s.write("a", set("f", "x", nil))
		s.narrow("a").Prefixes = []string{"c"}
		second := s.write("a", set("f", "y", nil))
		second.Write = or(s, second.Write, first.Write)
		refuseAsInvalid(second)
	},
}
