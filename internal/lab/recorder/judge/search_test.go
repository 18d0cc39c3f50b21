package judge

import (
	"maps"

	"depotledger.example/depot/internal/lab/recorder/record"
)

func init() { maps.Copy(stories, searchStories) }

// query asks for the values of field f in a range. Document c is in the answer if any values are given.
func (s *story) query(m, from, to string, values ...string) *record.Entry {
	e := s.field(m, "f", values...)
	if e.Key, e.Query = "", (&record.Query{Field: "f", From: from, To: to}); values == nil {
		e.Items = nil
	}
	return e
}

func (s *story) count(m string, groups map[string]int) {
	e := s.query(m, "a", "z")
	e.Query.Group, e.Groups = true, groups
}

func keep(operator, value string) record.Op {
	op := set("f", value, nil)
	op.Keep = operator
	return op
}

var searchStories = map[string]func(s *story){
	"query-missed": func(s *story) {
		s.write("a", set("f", "x", nil))
		s.query("b", "x", "x") // it need not have arrived
		s.query("a", "x", "x", or(s, []string{"x"}, nil)...)
	},
	"query-missed/in-conflict": func(s *story) {
		s.write("a", set("f", "x", nil))
		s.write("b", set("f", "y", nil))
		s.field("c", "f", "x", "y")
		s.query("c", "y", "y", or(s, []string{"x", "y"}, nil)...)
	},
	"query-missed/replaced-by-a-match": func(s *story) {
		s.write("b", set("f", "y", s.write("a", set("f", "x", nil))))
		s.query("a", "x", or(s, "x", "y"))
	},
	"query-missed/in-a-count": func(s *story) {
		s.write("a", set("f", "x", nil))
		s.count("a", or(s, map[string]int{"x": 1}, nil))
	},
	"query-false-match": func(s *story) {
		s.write("a", set("f", "x", nil))
		s.query("a", or(s, "x", "y"), "y", "x")
	},
	"query-twice": func(s *story) {
		s.write("a", set("f", "x", nil))
		e := s.query("a", "x", "x", "x")
		e.Items = or(s, e.Items, append(e.Items, e.Items...))
	},
	"query-counted-removed": func(s *story) {
		s.write("a", set("f", "y", s.write("a", set("f", "x", nil))))
		s.count("a", or(s, map[string]int{"y": 1}, map[string]int{"x": 1, "y": 1}))
	},
	"query-false-count": func(s *story) {
		s.write("a", set("f", "x", nil))
		s.count("a", map[string]int{"x": or(s, 1, 2)})
	},
	"query-differs-from-scan": func(s *story) {
		s.write("a", set("f", "x", nil)).Code = "no_answer"
		s.survey()
		s.query("b", "a", "z", or(s, nil, []string{"x"})...).Survey = s.surveys
	},
	"error-index_building": func(s *story) {
		s.event(record.KindFault, or(s, "index", "(quiet spell with edits)"), "a")
		s.refuse("a", 503, "index_building").Query = new(record.Query)
	},
	"error-no_index": func(s *story) {
		s.giveUp(or(s, "\x00", "j"), "k")
		s.refuse("a", 400, "no_index")
	},
	"lost-batch/in-a-read-of-many": func(s *story) {
		s.write("a", set("f", "x", nil), put("k", "y", nil))
		e := s.get("b", or(s, "k=y", "k="))
		e.Items = append(e.Items, record.Item{Key: "c", Docs: true, Fields: map[string][]string{"f": {"x"}}})
		e.Asked = keysOf(e)
	},
	"other-keys-than-asked": func(s *story) {
		s.get("a", "k=").Asked = or(s, []string{"k"}, []string{"j", "k"})
	},
	"page-out-of-order/backwards": func(s *story) {
		s.write("a", put("j", "x", nil), put("k", "y", nil))
		s.scan("a", or(s, []string{"k=y", "j=x"}, []string{"j=x", "k=y"})...).Reverse = true
	},
	"lost-acked/at-the-bound-of-a-page-backwards": func(s *story) {
		s.write("a", put("i", "w", nil), put("j", "x", nil), put("k", "y", nil))
		e := s.scan("a", or(s, []string{"j=x"}, nil)...)
		e.Reverse, e.After, e.Until = true, "k", "j"
	},
	"lost-acked-by-condition/in-a-batch": func(s *story) {
		read := s.get("a", "k=")
		s.write(or(s, "b", "a"), put("k", "x", nil))
		s.write("a", put("j", "y", nil), put("k", "z", nil)).Condition = &record.Condition{Read: read.ID, Op: 1, Absent: true}
	},
	"lost-acked/to-a-lesser-max": func(s *story) {
		s.write("a", keep("$max", "y"))
		s.write("b", keep("$max", "x"))
		s.field("a", "f", or(s, "y", "x"))
	},
	"came-back/as-a-beaten-min": func(s *story) { // unless what beat it is among the losses
		if !s.bad {
			s.write("a", keep("$min", "x"))
		}
		s.salvage(s.giveUp("\x01", "\x02"))
		if s.write("b", keep("$min", "y")); s.bad {
			s.write("a", keep("$min", "x"))
		}
		s.field("b", "f", "x")
		s.field("b", "f", "y")
	},
	"overwritten-shown/as-a-conflict-of-min": func(s *story) {
		s.write("a", keep("$min", "y"))
		s.write("b", keep("$min", "x"))
		s.field("c", "f", or(s, []string{"x"}, []string{"x", "y"})...)
	},
}
