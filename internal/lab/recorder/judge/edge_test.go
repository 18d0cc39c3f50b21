package judge

import (
	"maps"

	"depotledger.example/depot/internal/lab/recorder/record"
)

func init() { maps.Copy(stories, edgeStories) }

// edge gives the edge e a disk, for the keys that begin with c or k. Its parent is a.
func (s *story) edge(why string, from int) {
	s.disk("e", why, from)
	s.entries[len(s.entries)-1].Prefixes = []string{"c", "k"}
	s.event(record.KindParent, "", "e").Text = "a"
}

// pinned puts a call in the session of the edge's client.
func pinned(e *record.Entry) *record.Entry {
	e.Session, e.SessionLife = 9, e.Life
	return e
}

// surveyWithEdge is a survey at which the edge shows some records too.
func (s *story) surveyWithEdge(atEdge []string, texts ...string) {
	page := s.scan("e", atEdge...)
	survey, _ := s.survey(texts...)
	survey.Start, survey.Lives, page.Survey = page.Start-1, append(survey.Lives, page.Life), survey.Survey
}

// listAside has the edge list one write as set aside.
func (s *story) listAside(write *record.Entry) {
	e := s.event(record.KindFault, record.SetAside, "e")
	e.Life, e.Listed = write.Life, []record.Line{{Item: record.Item{Key: write.Ops[0].Key}, Note: write.Dots[0]}}
}

func (s *story) push(flaw string, status int) *record.Entry {
	e := s.write("a", put("k", "x", nil))
	e.Push, e.Status, e.Code = flaw, status, "pushed"
	return e
}

var edgeStories = map[string]func(s *story){
	"lost-acked-at-survey/from-an-edge": func(s *story) { // its home's disk excuses nothing
		s.edge("found", 0)
		s.write("e", put("k", "x", nil))
		s.disk("a", "wipe", 0)
		if !s.bad {
			s.edge("wipe", 0)
		}
		s.surveyWithEdge(nil)
	},
	"lost-acked-at-survey/not-set-aside": func(s *story) {
		s.edge("found", 0)
		x, y := s.write("e", put("k", "x", nil)), s.write("e", put("k2", "y", nil))
		s.listAside(or(s, x, y))
		s.surveyWithEdge([]string{"k2=y"}, "k2=y")
	},
	"lost-shown-in-watch/not-set-aside": func(s *story) {
		s.edge("found", 0)
		x, y := s.write("e", put("k", "x", nil)), s.write("e", put("k2", "y", nil))
		s.get("e", "k=x").Kind = record.KindEvent
		s.listAside(or(s, x, y))
		s.get("e", "k=").Kind = record.KindEvent
	},
	"lost-shown-in-watch/set-aside-and-shown-again": func(s *story) {
		s.edge("found", 0)
		x := s.write("e", put("k", "x", nil))
		s.get("e", "k=x").Kind = record.KindEvent
		s.listAside(x)
		for _, shown := range []string{"k=x", "k=", "k=x", or(s, "k=x", "k=")} { // the first lags
			s.get("e", shown).Kind = record.KindEvent
		}
	},
	"lost-shown-at-survey/set-aside-after-it-was-made": func(s *story) {
		s.edge("found", 0)
		x := s.write("e", put("k", "x", nil))
		s.get("a", or(s, "k=", "k=x"))
		s.listAside(x)
		s.surveyWithEdge(nil)
	},
	"two-dots/made-twice-for-an-edge": func(s *story) {
		s.edge("found", 0)
		s.write("e", put("k", "x", nil)).Dots[0] = "label"
		s.get("a", "k=x")
		s.disk("a", "wipe", 0)
		s.get("b", or(s, "k=x", "k=x,x")).Items[0].Dots[0] = "remade"
	},
	"two-dots/made-again-though-its-home-is-sound": func(s *story) {
		s.edge("found", 0)
		s.write("e", put("k", "x", nil))
		s.get("a", "k=x")
		s.disk(or(s, "a", "c"), "wipe", 0)
		s.get("b", "k=x").Items[0].Dots[0] = "remade"
	},
	"counted-twice/for-an-edge": func(s *story) {
		s.edge("found", 0)
		s.write("e", inc("4"))
		s.disk("a", "wipe", 0)
		s.field("e", "n", or(s, "4", "8"))
	},
	"lost-shown/at-an-edge": func(s *story) { // only a new session may go back
		s.edge("found", 0)
		s.write("a", put("k", "x", nil))
		pinned(s.get("e", "k=x"))
		s.disk("a", "wipe", 0)
		pinned(s.get("e", "k=")).Session = or(s, 10, 9)
	},
	"lost-acked-in-session/at-a-restored-edge": func(s *story) {
		s.edge("found", 0)
		image := s.event(record.KindBackup, "copy", "e")
		pinned(s.write("e", put("k", "x", nil)))
		s.surveyWithEdge([]string{"k=x"}, "k=x")
		s.edge("rollback", image.ID)
		pinned(s.get("e", "k=")).Session = or(s, 10, 9)
	},
	"error-session_lost/at-an-edge": func(s *story) {
		s.edge("found", 0)
		pinned(s.get("e", "k="))
		s.disk(or(s, "a", "b"), "wipe", 0)
		pinned(s.refuse("e", 409, "session_lost"))
	},
	"error-context_required/at-a-restored-edge": func(s *story) {
		s.edge("found", 0)
		kept := s.get("e", "k=")
		image := s.event(record.KindBackup, "copy", "e")
		lost := s.get("e", "k=")
		s.edge("copy", image.ID)
		e := s.write("e", put("k", "x", or(s, lost, kept)))
		e.Status, e.Code = 428, "context_required"
	},
	"loss-not-listed/of-a-write-that-had-outlived-another": func(s *story) {
		s.edge("found", 0)
		s.write("e", put("k", "x", nil))
		s.salvage(s.giveUp("j", "l"))
		s.surveyWithEdge([]string{"k=x"}, "k=x")
		s.salvage(s.giveUp(or(s, "l", "j"), "m"))
	},
	"error-session_lost/at-an-edge-restored-from-before-a-loss": func(s *story) {
		s.edge("found", 0)
		before := s.event(record.KindBackup, "copy", "e")
		s.disk("a", "wipe", 0)
		s.surveyWithEdge(nil)
		s.edge("copy", or(s, before, s.event(record.KindBackup, "copy", "e")).ID)
		pinned(s.get("e", "k="))
		pinned(s.refuse("e", 409, "session_lost"))
	},
	"came-back-at-survey/from-an-outbox-after-a-give-up": func(s *story) { // only a write that is still in the outbox may
		s.edge("found", 0)
		s.write("e", put("k", "x", nil))
		if s.bad {
			s.surveyWithEdge([]string{"k=x"}, "k=x")
		}
		s.get("a", "k=x")
		s.log(&record.Entry{Kind: record.KindGiveUp, Member: "a", Ranges: []record.Range{{From: "j", To: "l"}}})
		s.get("a", "k=")
		s.surveyWithEdge([]string{"k=x"}, "k=x")
	},
	"loss-not-listed/unless-an-edge-has-replaced-it": func(s *story) {
		s.edge("found", 0)
		s.write("e", put("k", "x", nil))
		s.get("b", "k=x")
		s.write("e", put("k", "y", or(s, s.get("e", "k=x"), nil)))
		folders := s.giveUp("j", "l")
		s.get("a", "k=y")
		s.salvage(folders)
	},
	"edge-differs": func(s *story) {
		s.edge("found", 0)
		s.write("a", put("j", "x", nil), put("k", "y", nil)).Code = "no_answer"
		s.surveyWithEdge(or(s, []string{"k=y"}, nil), "j=x", "k=y")
	},
	"shown-outside-prefixes": func(s *story) {
		s.edge("found", 0)
		s.write("a", put("j", "x", nil))
		s.scan("e", or(s, nil, []string{"j=x"})...)
	},
	"error-home_unreachable": func(s *story) {
		s.disk(or(s, "a", "b"), "logloss", 0)
		s.push(record.SoundPush, 503).Code = "home_unreachable"
	},
	"push-misjudged": func(s *story) { s.push("outside-prefix", or(s, 403, 200)) },
	"refused-write-shown/from-a-push": func(s *story) {
		s.push("truncated", 400)
		s.get("a", or(s, "k=", "k=x"))
	},
}
