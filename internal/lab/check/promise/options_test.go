package promise

import (
	"fmt"

	"depotledger.example/depot/internal/lab/check/history"
)

// ifHeld makes a write conditional on what a read showed.
func ifHeld(read, write *history.Op) *history.Op {
	write.Condition = &history.Condition{Held: read.Items, ReadAt: read.Start}
	return write
}

func copied(op *history.Op, wanted, copies int) *history.Op {
	op.CopiesWanted, op.Copies = wanted, copies
	return op
}

// page lists the writes in member a's feed. The first page of a story is the answer to `now`.
func (s *story) page(writes ...id) *history.Op {
	op := s.add(history.Op{Kind: history.Feed, Member: "a", Stream: 9})
	for _, write := range writes {
		writer := s.writers[write]
		edit := history.Edit{Key: key, Op: "delete", Sibling: history.Sibling{Dot: fmt.Sprint("dot", write), Member: writer.Member}}
		if history.IsField(writer.Writes[0].Key) {
			edit.Op = "patch"
		} else if !writer.Writes[0].Delete {
			edit.Op, edit.Write = "put", write
		}
		op.Edits = append(op.Edits, edit)
	}
	return op
}

// removeAfterPatch has b add an element, which a client reads at one member. The client adds a second element at
// another, and with the context from that it removes the first at c. The feed lists the removal before the element.
func (s *story) removeAfterPatch(readAt, patchedAt string) {
	s.page()
	s.write("b", to(parts, 1))
	read := s.read(readAt, 1)
	patch := s.write(patchedAt, to(parts, 2))
	patch.Writes[0].Source = history.Source{Kind: history.Get, Member: readAt, Start: read.Start}
	s.write("c", removal(parts, 3, 1)).Writes[0].Source = history.Source{Kind: history.Patch, Member: patchedAt, Start: patch.Start}
	s.page(2, 3, 1)
	s.settleOn(2)
}

// optionStories are told as stories are. They are of what a client gets only if it asks.
var optionStories = map[string]map[string]func(*story){
	"conditions": {
		"a write is made though a sibling has come": func(s *story) {
			s.put("a", 1)
			read := s.get("a", 1)
			s.put(either(s, "b", "a"), 2)
			ifHeld(read, s.put("a", 3, 1))
			s.settle(2, 3)
		},
		"a document is patched though another field has changed": func(s *story) {
			s.write("a", to(pads, 1))
			read := s.read("a", 1)
			s.write(either(s, "b", "a"), to(status, 2))
			ifHeld(read, s.write("a", to(pads, 3, 1)))
			s.settleOn(3, 2)
		},
		"two writers at one member both find the key empty": func(s *story) {
			read := s.get("a")
			first, second := ifHeld(read, s.put("a", 1)), ifHeld(read, s.put(either(s, "b", "a"), 2))
			second.Start = first.Start
			s.settle(1, 2)
		},
		"two writers at one member both replace one value": func(s *story) {
			s.put("a", 1)
			read := s.get("a", 1)
			first, second := ifHeld(read, s.delete("a", 2, 1)), ifHeld(read, s.delete("a", 3, 1))
			if second.Start = first.Start; !s.doctored {
				fail(second, 412, "precondition_failed")
			}
			s.settle()
		},
		"a write is refused though nothing has changed": func(s *story) {
			s.put("a", 1)
			s.put(either(s, "b", "a"), 2, 1)
			s.put("a", 3, 2)
			fail(ifHeld(s.get("a", 3), s.put("a", 4, 3)), 412, "precondition_failed")
			s.settle(3)
		},
	},
	"copies": {
		"a write with two copies dies with one disk": func(s *story) {
			copied(s.put("a", 1), 2, 2)
			s.lose("a", 0)
			s.lose(either(s, "b", "a"), 0)
			s.settle()
		},
		"a write with a copy everywhere is missing somewhere": func(s *story) {
			copied(s.put("a", 1), 2, either(s, 2, 3))
			s.get("c")
			s.settle(1)
		},
		"too few copies are called enough": func(s *story) {
			copied(s.put("a", 1), 2, 1).Status = either(s, 202, 200)
			s.settle(1)
		},
	},
	"feed": {
		"a write that the member showed is left out": func(s *story) {
			s.page()
			s.put("b", 1)
			s.get("a", 1)
			s.page().More = !s.doctored
			s.page(1)
			s.settle(1)
		},
		"another member's delete is left out": func(s *story) {
			s.put("b", 1)
			s.page()
			s.delete("b", 2, 1)
			s.settle()
			s.page(s.shows([]id{2}, nil)...)
		},
		"an edit comes twice with no damage": func(s *story) {
			s.page()
			s.put("a", 1)
			s.page(1)
			s.page(s.shows(nil, []id{1})...)
			s.settle(1)
		},
		"an edit comes before what it replaces": func(s *story) {
			s.page()
			s.put("b", 1)
			s.put("b", 2, 1)
			s.page(s.shows([]id{1, 2}, []id{2, 1})...)
			s.settle(2)
		},
		"a removal comes before an element that its member showed, and then passed on in a patch's context": func(s *story) {
			s.removeAfterPatch(either(s, "b", "c"), "c")
		},
		"a removal comes before an element that its member showed, and another passed on": func(s *story) {
			s.removeAfterPatch(either(s, "b", "c"), "b")
		},
		"a refused delete is listed": func(s *story) {
			s.put("b", 1)
			s.page()
			fail(s.delete("b", 2, 1), either(s, 500, 503), either(s, "outcome_unknown", "overloaded"))
			s.page(2)
			s.settle(s.shows(nil, []id{1})...)
		},
		"the removal of a field is listed as that of its document": func(s *story) {
			s.write("a", to(pads, 1))
			s.page()
			s.write("a", removal(pads, 2, 1)).Kind = history.Patch
			s.page(2).Edits[0].Op = either(s, "patch", "delete_doc")
			s.settleOn()
		},
	},
	"authors": {
		"a retry changes the author": func(s *story) {
			first := s.put("a", 1)
			first.Author = "fitter"
			s.put("a", 1).Author = "shunter"
			s.settle(1).Views[0].Items[0].Siblings[0].Author = either(s, "fitter", "shunter")
		},
	},
}
