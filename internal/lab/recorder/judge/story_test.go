package judge

import (
	"strconv"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A story is a record of three members, in which each call ends before the next begins.
type story struct {
	entries []*record.Entry
	clock   int64
	lives   map[string]int
	writes  int
	surveys int
	session int
	bad     bool
}

func newStory(bad bool) *story {
	s := &story{lives: map[string]int{}, bad: bad}
	s.log(&record.Entry{Kind: record.KindHeader})
	for _, m := range []string{"a", "b", "c"} {
		s.disk(m, "found", 0)
	}
	s.survey()
	return s
}

// or gives what an honest store would, or what the doctored record has.
func or[T any](s *story, honest, doctored T) T {
	if s.bad {
		return doctored
	}
	return honest
}

func (s *story) log(e *record.Entry) *record.Entry {
	s.clock += 10
	e.Start, e.End = s.clock, s.clock+5
	if e.Life == 0 {
		e.Life = s.lives[e.Member]
	}
	s.entries = append(s.entries, e)
	e.ID = len(s.entries)
	return e
}

func (s *story) disk(m, why string, from int) {
	s.lives[m] = len(s.entries) + 1
	s.log(&record.Entry{Kind: record.KindLife, Member: m, What: why, From: from})
}

func (s *story) write(m string, ops ...record.Op) *record.Entry {
	s.writes++
	e := &record.Entry{Kind: record.KindWrite, Member: m, Write: s.writes, Ops: ops, Status: 200, Session: s.session}
	for _, op := range ops {
		e.Dots = append(e.Dots, "dot-"+op.Set[""]+or(&story{bad: op.Set[""] == ""}, "", strconv.Itoa(s.writes)))
	}
	return s.log(e)
}

func put(key, name string, context *record.Entry) record.Op {
	return record.Op{Key: key, Set: map[string]string{"": name}, Context: idOf(context)}
}

func del(key string, context *record.Entry) record.Op {
	return record.Op{Key: key, Remove: []string{""}, Context: context.ID}
}

func inc(amount string) record.Op {
	return record.Op{Docs: true, Key: "c", Inc: map[string]string{"n": amount}}
}

func set(field, name string, context *record.Entry) record.Op {
	return record.Op{Docs: true, Key: "c", Set: map[string]string{field: name}, Context: idOf(context)}
}

func idOf(e *record.Entry) int {
	if e == nil {
		return 0
	}
	return e.ID
}

// value makes an item from "key=name,name".
func value(text string) record.Item {
	key, list, _ := strings.Cut(text, "=")
	it := record.Item{Key: key, Fields: map[string][]string{}}
	for _, name := range strings.FieldsFunc(list, func(r rune) bool { return r == ',' }) {
		it.Fields[""], it.Dots = append(it.Fields[""], name), append(it.Dots, "dot-"+name)
	}
	return it
}

func (s *story) get(m, text string) *record.Entry {
	it := value(text)
	return s.log(&record.Entry{Kind: record.KindRead, Member: m, Key: it.Key, Items: []record.Item{it}, Status: 200, Session: s.session})
}

func (s *story) field(m, field string, values ...string) *record.Entry {
	return s.log(&record.Entry{Kind: record.KindRead, Member: m, Docs: true, Key: "c", Items: []record.Item{{Key: "c", Fields: map[string][]string{field: values}}}, Status: 200})
}

func (s *story) scan(m string, texts ...string) *record.Entry {
	e := &record.Entry{Kind: record.KindRead, Member: m, Scan: true, Status: 200}
	for _, text := range texts {
		e.Items = append(e.Items, value(text))
	}
	return s.log(e)
}

func (s *story) survey(texts ...string) (survey *record.Entry, pages []*record.Entry) {
	s.surveys++
	start := s.clock + 7
	survey = &record.Entry{Kind: record.KindSurvey, Survey: s.surveys}
	for _, m := range []string{"a", "b", "c"} {
		if s.lives[m] != 0 {
			page := s.scan(m, texts...)
			page.Survey = s.surveys
			survey.Lives, pages = append(survey.Lives, s.lives[m]), append(pages, page)
		}
	}
	s.log(survey).Start = start
	return survey, pages
}

func (s *story) event(kind, what, m string) *record.Entry {
	return s.log(&record.Entry{Kind: kind, What: what, Member: m})
}

// setAside gives a member an empty disk, and returns its old folder, which has damage in some ranges.
func (s *story) setAside(m string, damaged ...record.Range) *record.Entry {
	folder := s.log(&record.Entry{Kind: record.KindBackup, What: "aside", Member: m, Ranges: damaged})
	s.disk(m, "refill", 0)
	return folder
}

// giveUp has a give up some keys, and sets every folder aside. Only a's has damage there.
func (s *story) giveUp(from, to string) []*record.Entry {
	ranges := []record.Range{{From: from, To: to}}
	s.event(record.KindDamage, "loss", "")
	s.log(&record.Entry{Kind: record.KindGiveUp, Member: "a", Ranges: ranges})
	return []*record.Entry{s.setAside("a", ranges...), s.setAside("b"), s.setAside("c")}
}

// salvage is one at a, which lists some values.
func (s *story) salvage(folders []*record.Entry, listed ...string) {
	e := s.log(&record.Entry{Kind: record.KindSalvage, Member: "a"})
	for _, folder := range folders {
		e.Calls = append(e.Calls, folder.ID)
	}
	for _, text := range listed {
		e.Listed = append(e.Listed, record.Line{Item: value(text)})
	}
}

func (s *story) refuse(m string, status int, code string) *record.Entry {
	return s.log(&record.Entry{Kind: record.KindRead, Member: m, Key: "k", Status: status, Code: code})
}

// explained tells of an error, with the fault that explains it or without.
func explained(code string, kind, what string) func(*story) {
	return func(s *story) {
		var fault *record.Entry
		if !s.bad {
			fault = s.event(kind, what, "a")
		}
		e := s.refuse("a", 503, code)
		if fault != nil {
			fault.End = e.End
		}
	}
}

// watched is an event of a watch at c.
func (s *story) watched(stream int, text string) {
	e := s.get("c", text)
	e.Kind, e.Stream = record.KindEvent, stream
}

// feed is what b's feed listed.
func (s *story) feed(changes ...record.Change) *record.Entry {
	return s.log(&record.Entry{Kind: record.KindFeed, Member: "b", Changes: changes})
}

// change is a write of one op, as an honest feed lists it.
func change(w *record.Entry) record.Change {
	op := w.Ops[0]
	return record.Change{Key: op.Key, Dot: w.Dots[0], Op: op.Verb(), Name: op.Set[""], Writer: record.Writer{Member: w.Member}}
}

// misreported tells of a feed that lists a put, rightly or with one detail changed.
func misreported(doctor func(*record.Change)) func(*story) {
	return func(s *story) {
		c := change(s.write("a", put("k", "x", nil)))
		if s.bad {
			doctor(&c)
		}
		s.feed(c)
	}
}

// unrecordedDelete tells of a salvage that deletes a key which trained a lost dictionary. It rightly lists that key as undecodable, or wrongly lists this.
func unrecordedDelete(line, note string) func(*story) {
	return func(s *story) {
		s.event(record.KindDamage, "dictionary", "")
		s.salvage([]*record.Entry{s.setAside("c")}, or(s, "b/1=", line))
		s.entries[len(s.entries)-1].Listed[0].Note = or(s, "a value of it cannot be decoded", note)
		s.feed(record.Change{Key: "b/1", Dot: "salvaged", Op: "delete", Writer: record.Writer{Member: "a"}})
	}
}
