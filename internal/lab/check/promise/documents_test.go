package promise

import (
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

var (
	pads   = history.FieldKey(key, "/pads")
	parts  = history.FieldKey(key, "/parts")
	status = history.FieldKey(key, "/status")
	stock  = history.FieldKey(key, "/stock")
)

// to is a write to a field. With nothing seen it is also an increment, or a new element of a set.
func to(field string, write id, saw ...id) history.Write {
	return history.Write{ID: write, Key: field, Counter: field == stock, Saw: saw}
}

func removal(field string, write id, saw ...id) history.Write {
	w := to(field, write, saw...)
	w.Delete = true
	return w
}

// document gives the writes as a read of their document would: with every field, and no dots.
func (s *story) document(writes []id) []history.Item {
	items := []history.Item{{Key: pads}, {Key: parts}, {Key: status}, {Key: stock}}
	for _, shown := range s.items(writes) {
		item := &items[slices.IndexFunc(items, func(i history.Item) bool { return i.Key == shown.Key })]
		for _, sibling := range shown.Siblings {
			item.Siblings = append(item.Siblings, history.Sibling{Write: sibling.Write})
		}
	}
	return items
}

func (s *story) read(member string, writes ...id) *history.Op {
	return s.add(history.Op{Kind: history.Get, Documents: true, Member: member, Items: s.document(writes)})
}

func (s *story) settleOn(writes ...id) *history.Survey {
	survey := s.settle()
	survey.Views[0].Items = s.document(writes)
	return survey
}

// documentStories are told as stories are.
var documentStories = map[string]map[string]func(*story){
	"durability": {
		"of two crews' fields only one survives": func(s *story) {
			s.write("a", to(pads, 1))
			s.write("b", to(status, 2))
			s.settleOn(s.shows([]id{1, 2}, []id{2})...)
		},
		"a contested field has a winner": func(s *story) {
			s.write("a", to(status, 1))
			s.write("b", to(status, 2))
			s.settleOn(s.shows([]id{1, 2}, []id{2})...)
		},
		"a document's deletion takes a concurrent field": func(s *story) {
			s.write("a", to(pads, 1))
			s.write("b", to(status, 2))
			s.write("a", removal(pads, 3, 1), removal(status, 4))
			s.settleOn(s.shows([]id{2}, nil)...)
		},
	},
	"updates": {
		"a patch takes a field that it did not name": func(s *story) {
			s.write("a", to(pads, 1))
			s.read("b", 1)
			s.write("b", to(status, 2))
			s.read("b", s.shows([]id{1, 2}, []id{2})...)
			s.settleOn(1, 2)
		},
		"a patch's context, carried on, leaves what that patch replaced": func(s *story) {
			s.write("a", to(status, 1))
			s.write("b", to(status, 2, 1))
			carried(s.write("a", to(status, 3, 2)), either(s, history.Get, history.Patch), "b")
			s.read("a", 1, 3)
			s.settleOn(3)
		},
		"a resolved field still shows an old value": func(s *story) {
			s.write("a", to(status, 1))
			s.write("b", to(status, 2))
			s.write("c", to(status, 3, 1, 2))
			s.settleOn(s.shows([]id{3}, []id{2, 3})...)
		},
	},
	"sessions": {
		"a client does not read its own increment": func(s *story) {
			s.write("a", to(stock, 1)).Session = 1
			s.read("a", s.shows([]id{1}, nil)...).Session = 1
			s.settleOn(1)
		},
	},
	"convergence": {
		"members differ only in an empty object": func(s *story) {
			s.write("a", to(pads, 1))
			if survey := s.settleOn(1); s.doctored {
				other := &history.View{Members: everyone[2:], Items: s.document([]id{1})}
				other.Items[0].DocumentSum++
				if !other.Items[0].Equal(survey.Views[0].Items[0]) { // as a survey compares them
					survey.Views = append(survey.Views, other)
				}
			}
		},
	},
	"trimming": {
		"a removed element comes back": func(s *story) {
			s.write("a", to(parts, 1))
			s.write("a", to(parts, 2))
			s.write("b", removal(parts, 3, 1))
			s.settleOn(s.shows([]id{2}, []id{1, 2})...)
		},
	},
	"counters": {
		"a concurrent increment is lost": func(s *story) {
			s.write("a", to(stock, 1))
			s.write("b", to(stock, 2))
			s.settleOn(s.shows([]id{1, 2}, []id{2})...)
		},
		"an increment counts twice": func(s *story) {
			s.write("a", to(stock, 1))
			s.settleOn(s.shows([]id{1}, []id{1, 1})...)
		},
		"a retry counts again though the disk was kept": func(s *story) {
			unanswered(s.write("a", to(stock, 1)))
			s.lose(either(s, "a", "b"), 0)
			s.write("a", to(stock, 1))
			s.settleOn(1, 1)
		},
		"a stocktake takes an increment that it had not seen": func(s *story) {
			s.write("a", to(stock, 1))
			s.write("a", to(stock, 2))
			s.write("b", to(stock, 3, 1))
			s.settleOn(s.shows([]id{2, 3}, []id{3})...)
		},
		"a later increment brings back those that a stocktake replaced": func(s *story) {
			s.write("a", to(stock, 1))
			s.write("b", to(stock, 2, 1))
			s.write("a", to(stock, 3))
			s.settleOn(s.shows([]id{2, 3}, []id{1, 2, 3})...)
		},
	},
	"batches": {
		"half a patch is shown": func(s *story) {
			s.write("a", to(pads, 1), to(status, 2))
			s.read("b", s.shows([]id{1, 2}, []id{1})...)
			s.settleOn(1, 2)
		},
	},
	"values": {
		"a refused increment counts": func(s *story) {
			fail(s.write("a", to(stock, 1)), either(s, 500, 503), either(s, "outcome_unknown", "overloaded"))
			s.settleOn(1)
		},
		"a field is put down to the wrong member": func(s *story) {
			s.write("a", to(pads, 1))
			s.read("b", 1).Items[0].Siblings[0].Member = either(s, "a", "b")
			s.settleOn(1)
		},
	},
	"answers": {
		"a context is too far ahead, though every patch since its read was made here": func(s *story) {
			op := aheadOfItsMember(s.write("a", to(parts, 1)))
			read := op.Writes[0].Source
			op.Documents, op.Writes[0].Way = true, []history.Source{read, {Kind: history.Patch, Member: either(s, "b", "a"), Start: read.Start}}
			s.settleOn()
		},
		"a retry is told that its own field exists, though the disk was kept": func(s *story) {
			unanswered(s.write("a", to(parts, 1)))
			s.lose(either(s, "a", "b"), 0)
			fail(s.write("a", to(parts, 1)), 428, "context_required").Documents = true
			s.settleOn(1)
		},
	},
	"watches": {
		"the last event lacks a field": func(s *story) {
			s.write("b", to(pads, 1))
			s.write("b", to(status, 2))
			event := s.read("a", s.shows([]id{1, 2}, []id{1})...)
			event.Kind, event.Stream, event.Start = history.Change, 1, 0
			s.settleOn(1, 2).Streams = []history.Stream{{ID: 1, Member: "a", Prefix: shelf}}
		},
	},
}
