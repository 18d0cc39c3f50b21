package judge

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// Each story is named after the rule that its doctored telling must break.
var stories = map[string]func(s *story){
	"lost-acked": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.get("b", "k=") // it need not have arrived
		s.get("a", or(s, "k=x", "k="))
	},
	"lost-shown": func(s *story) { // a write removes a sibling that it had not seen
		s.write("b", put("k", "x", nil))
		seen := s.get("a", "k=x")
		s.write("b", put("k", "y", nil))
		s.get("a", "k=x,y")
		s.write("a", put("k", "z", seen))
		s.get("a", or(s, "k=y,z", "k=z"))
	},
	"lost-shown/chain": func(s *story) { // a value goes, and what overwrote it has not come
		s.write("b", put("k", "x", nil))
		y := s.write("b", put("k", "y", s.get("a", "k=x")))
		s.write("b", put("k", "z", y))
		s.get("a", or(s, "k=z", "k="))
	},
	"lost-batch": func(s *story) {
		s.write("a", put("j", "x", nil), put("k", "y", nil))
		s.get("b", "j=x")
		s.get("b", or(s, "k=y", "k="))
	},
	"lost-batch/listed-beside-an-undecodable-value": func(s *story) {
		s.event(record.KindDamage, "dictionary", "")
		s.write("c", put("j", "x", nil), put("k", "y", nil))
		s.salvage([]*record.Entry{s.setAside("c")}, or(s, "k=y", "l="))
		s.entries[len(s.entries)-1].Listed[0].Note = "a value of it cannot be decoded"
		s.scan("b", "j=x")
	},
	"lost-batch/one-page": func(s *story) {
		s.write("a", put("j", "x", nil), put("k", "y", nil))
		s.scan("b", or(s, []string{"j=x", "k=y"}, []string{"j=x"})...)
	},
	"lost-acked-at-survey": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.disk(or(s, "a", "b"), "wipe", 0)
		s.survey()
	},
	"lost-shown-at-survey": func(s *story) { // its own disk is gone, but another had it
		s.write("a", put("k", "x", nil))
		s.get("b", or(s, "k=", "k=x"))
		s.disk("a", "wipe", 0)
		s.survey()
	},
	"lost-acked-at-survey/drained": func(s *story) {
		s.write("c", put("k", "x", nil))
		s.event(record.KindFault, "removed", "c")
		delete(s.lives, "c")
		s.survey(or(s, []string{"k=x"}, nil)...)
	},
	"lost-copies-at-survey": func(s *story) {
		s.write("a", put("k", "x", nil)).Copies = or(s, 1, 2)
		s.disk("a", "wipe", 0)
		s.survey()
	},
	"too-many-copies": func(s *story) {
		s.write("a", put("k", "x", nil)).Copies = or(s, 2, 3)
		s.get("c", "k=")
	},
	"lost-sent-at-survey": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.event(record.KindSent, "", "a")
		s.disk("a", "wipe", 0)
		s.survey(or(s, []string{"k=x"}, nil)...)
	},
	"lost-acked-in-session": func(s *story) {
		s.session = 1
		s.write("a", put("k", "x", nil))
		s.disk("a", "wipe", 0)
		s.session = or(s, 2, 1)
		s.get("a", "k=")
	},
	"lost-acked-at-new-disk": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.survey("k=x")
		s.disk("b", "wipe", 0)
		s.get("b", or(s, "k=x", "k="))
	},
	"lost-acked-from-backup": func(s *story) {
		s.write("a", put("k", "x", nil))
		backup := s.event(record.KindBackup, "restore", "a")
		s.disk("a", "wipe", 0)
		s.survey()
		s.disk("b", "restore", backup.ID)
		s.get("b", or(s, "k=x", "k="))
	},
	"not-caught-up": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.get("b", or(s, "k=", "k=x"))
		s.disk("a", "wipe", 0)
		s.get("a", "k=")
	},
	"overwritten-shown": func(s *story) {
		s.write("a", put("k", "y", s.write("a", put("k", "x", nil))))
		s.get("b", "k=x")
		s.get("b", or(s, "k=y", "k=x,y"))
	},
	"overwritten-shown/ancestor": func(s *story) { // of a value that never came here
		s.write("a", put("k", "z", s.write("a", put("k", "y", s.write("a", put("k", "x", nil))))))
		s.write("b", del("k", s.get("a", "k=z")))
		s.get("b", or(s, "k=", "k=x"))
	},
	"overwritten-shown/field": func(s *story) {
		s.write("a", set("f", "x", nil))
		s.write("b", set("f", "y", s.field("a", "f", "x")))
		s.field("b", "f", or(s, []string{"y"}, []string{"x", "y"})...)
	},
	"overwritten-shown-at-survey": func(s *story) { // a resurrection
		s.write("b", del("k", s.write("a", put("k", "x", nil))))
		s.survey(or(s, nil, []string{"k=x"})...)
	},
	"came-back": func(s *story) {
		s.write("a", del("k", s.write("b", put("k", "x", nil))))
		s.get("b", "k=")
		s.get("b", or(s, "k=", "k=x"))
	},
	"never-written": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.get("b", or(s, "k=x", "k=?x"))
	},
	"refused-write-shown": func(s *story) {
		e := s.write("a", put("k", "x", nil))
		e.Status, e.Code = or(s, 0, 503), or(s, "no_answer", "overloaded")
		s.get("a", "k=x")
	},
	"two-dots": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.get("b", "k=x").Items[0].Dots[0] = or(s, "dot-x", "another")
	},
	"dot-used-twice": func(s *story) {
		s.write("a", put("j", "x", nil))
		s.write("a", put("k", "y", nil)).Dots[0] = or(s, "dot-y", "dot-x")
	},
	"retry-wrote-again": func(s *story) {
		again := *s.write("a", put("k", "x", nil))
		again.Dots = []string{or(s, "dot-x", "another")}
		s.log(&again)
	},
	"page-out-of-order": func(s *story) {
		s.write("a", put("j", "x", nil), put("k", "y", nil))
		s.scan("a", or(s, []string{"j=x", "k=y"}, []string{"k=y", "j=x"})...)
	},
	"counted-twice": func(s *story) {
		s.write("a", inc("1"))
		s.write("b", inc("4"))
		s.field("a", "n", or(s, "5", "9"))
	},
	"lost-acked/increment": func(s *story) { // a set takes an increment that it had not seen
		s.write("b", inc("1"))
		seen := s.field("b", "n", "1")
		s.write("a", inc("4"))
		s.write("b", set("n", "16", seen))
		s.field("a", "n", or(s, "20", "16"))
	},
	"taken-off": func(s *story) {
		s.write("a", inc("1"))
		s.write("b", set("n", "4", s.field("a", "n", "1")))
		s.field("b", "n", or(s, "4", "3"))
	},
	"null": func(s *story) {
		s.write("a", inc("1"))
		s.field("a", "n", or(s, []string{"1"}, []string{"1", "null"})...)
	},
	"null/after-a-set": func(s *story) {
		s.write("a", inc("1"))
		s.write("b", set("n", "4", s.field("a", "n", "1")))
		s.field("b", "n", or(s, []string{"4"}, []string{"4", "null"})...)
	},
	"null/after-an-old-disk": func(s *story) {
		s.write("a", inc("1"))
		s.disk("b", "restore", s.event(record.KindBackup, "restore", "a").ID)
		s.field("a", "n", or(s, []string{"1"}, []string{"1", "null"})...)
	},
	"null/after-a-loss": func(s *story) {
		s.write("a", inc("1"))
		s.salvage(s.giveUp("\x01", "\x02"))
		s.write("a", inc("4"))
		s.field("a", "n", or(s, []string{"4"}, []string{"4", "null"})...)
	},
	"loss-not-listed": func(s *story) {
		s.write("b", put("k", "x", nil))
		s.salvage(s.giveUp("j", "z"), or(s, "k=x", "k="))
		s.survey()
	},
	"feed-invented/a-delete-of-a-key-that-is-not-listed":  unrecordedDelete("b/2=", "a value of it cannot be decoded"),
	"feed-invented/a-delete-of-a-key-that-can-be-decoded": unrecordedDelete("b/1=", "a resumed machine may have written it"),
	"loss-not-listed/surveyed": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.survey("k=x")
		s.salvage(s.giveUp("j", "z"), or(s, "k=x", "k="))
		s.survey()
	},
	"lost-acked-at-survey/outside-the-loss": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.salvage(s.giveUp(or(s, "j", "y"), "z"))
		s.survey()
	},
	"lost-acked-at-survey/after-the-loss": func(s *story) {
		s.salvage(s.giveUp("j", "z"))
		s.write("a", put("k", "x", nil))
		s.survey(or(s, []string{"k=x"}, nil)...)
	},
	"lost-acked-at-survey/at-a-sound-member": func(s *story) {
		s.write(or(s, "c", "b"), put("k", "x", nil))
		s.salvage([]*record.Entry{s.setAside("c", record.Range{From: "j", To: "z"})})
		s.survey()
	},
	"lost-acked-after-salvage": func(s *story) {
		s.write("c", put("k", "x", nil))
		s.salvage([]*record.Entry{s.setAside("c")})
		s.get("a", or(s, "k=x", "k="))
	},
	"lost-acked-after-salvage/another-value-is-listed": func(s *story) {
		s.write("c", put("k", "x", nil))
		s.write("c", put("k", "y", nil))
		s.salvage([]*record.Entry{s.setAside("c")}, or(s, "k=x,y", "k=y"))
		s.get("a", "k=")
	},
	"overwritten-shown-after-salvage": func(s *story) {
		s.write("c", del("k", s.write("b", put("k", "x", nil))))
		s.salvage([]*record.Entry{s.setAside("c")})
		s.get("a", or(s, "k=", "k=x"))
	},
	"two-dots/salvaged": func(s *story) {
		s.write(or(s, "c", "b"), put("k", "x", nil))
		s.salvage([]*record.Entry{s.setAside("c")})
		s.get("a", "k=x").Items[0].Dots[0] = "another"
	},
	"came-back/after-a-loss": func(s *story) { // what a loss took stays gone
		s.write("a", put("k", "x", nil))
		s.survey("k=x")
		s.salvage(s.giveUp("j", "z"), "k=x")
		s.survey()
		s.get("b", or(s, "k=", "k=x"))
	},
	"overwritten-shown-at-new-disk/an-old-backup-after-a-loss": func(s *story) {
		s.write("a", put("k", "x", nil))
		backup := s.event(record.KindBackup, "restore", "a")
		s.write("a", del("k", s.get("a", "k=x")))
		s.get("b", "k=x")
		s.get("b", "k=")
		s.survey()
		s.salvage(s.giveUp("j", "z"))
		s.survey()
		s.disk("b", "restore", backup.ID)
		s.get("b", or(s, "k=", "k=x"))
	},
	"error-context_required/revoked": func(s *story) {
		seen := s.write("b", put("k", "x", nil))
		s.salvage([]*record.Entry{s.setAside("c")})
		e := s.write("a", put("k", "y", or(s, seen, s.get("b", "k=x"))))
		e.Status, e.Code, e.Text = 428, "context_required", "the context is from before a salvage"
	},
	"error-context_required/repeated-by-a-retry": func(s *story) {
		salvage := func() { s.salvage([]*record.Entry{s.setAside("c")}) }
		if s.bad {
			salvage()
		}
		retry := *s.write("b", put("k", "x", nil))
		if !s.bad {
			salvage()
		}
		e := s.write("a", put("k", "y", s.log(&retry)))
		e.Status, e.Code, e.Text = 428, "context_required", "the context is from before a salvage"
	},
	"error-context_required/retry-of-an-attempt-elsewhere": func(s *story) {
		first := s.write("b", put("k", "x", nil))
		retry := *first
		first.Member, first.Life = or(s, "b", "a"), s.lives[or(s, "b", "a")]
		first.Status, first.Code, first.Dots = 0, "no_answer", nil
		s.salvage([]*record.Entry{s.setAside("c")})
		e := s.write("a", put("k", "y", s.log(&retry)))
		e.Status, e.Code, e.Text = 428, "context_required", "the context is from before a salvage"
	},
	"error-context_required/expired": func(s *story) {
		s.event(record.KindFault, record.ListedAsExpired, or(s, "a", "c"))
		e := s.write("a", put("k", "y", s.write("b", put("k", "x", nil))))
		e.Status, e.Code, e.Text = 428, "context_required", "this member has been away"
	},
	"error-outcome_unknown/paused": func(s *story) {
		pause := s.event(record.KindFault, "pause", "a")
		e := s.write("a", put("k", "x", nil))
		pause.End = pause.Start + or(s, gapMin, gapMin/2).Microseconds()
		e.Status, e.Code, e.End = 500, "outcome_unknown", pause.End
	},
	"replicas-differ": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.write("b", put("k", "y", nil))
		_, pages := s.survey("k=x,y")
		pages[2].Items[0] = value(or(s, "k=x,y", "k=y,x"))
	},
	"slow-agreement": func(s *story) {
		survey, _ := s.survey()
		survey.Rounds = or(s, 100, 101)
	},
	"slow-agreement/with bytes owed": func(s *story) {
		survey, _ := s.survey()
		survey.Wait = record.Wait{Rounds: or(s, 220, 221), Bytes: 200 * roundBytes}
	},
	"bound-missed": func(s *story) {
		survey, _ := s.survey()
		survey.Level.Rounds = or(s, 20, 21)
	},
	"bound-missed/with bytes owed": func(s *story) {
		survey, _ := s.survey()
		survey.Level = record.Wait{Rounds: or(s, 220, 221), Bytes: 200 * roundBytes}
		survey.Wait = record.Wait{Rounds: 220, Bytes: 200 * roundBytes}
	},
	"watch-missed": func(s *story) {
		s.write("a", put("k", "y", s.write("a", put("k", "x", nil))))
		s.survey("k=y")
		s.log(&record.Entry{Kind: record.KindMirror, Member: "b", Survey: s.surveys, Items: []record.Item{value(or(s, "k=y", "k=x"))}})
	},
	"feed-missed": func(s *story) {
		since := s.clock
		w := s.write("a", put("l/1", "x", nil))
		s.survey("l/1=x")
		s.log(&record.Entry{Kind: record.KindFeed, Member: "b", Survey: s.surveys, Changes: or(s, []record.Change{change(w)}, nil)}).Start = since
	},
	"feed-without-value": func(s *story) {
		since := s.clock
		c := change(s.write("a", put("l/1", "x", nil)))
		c.Name = or(s, "x", "")
		s.survey("l/1=x")
		s.log(&record.Entry{Kind: record.KindFeed, Member: "b", Survey: s.surveys, Changes: []record.Change{c}}).Start = since
	},
	"feed-missed/an overwritten edit": func(s *story) {
		since := s.clock
		first := s.write("a", put("k", "x", nil))
		second := s.write("a", put("k", "y", first))
		s.survey("k=y")
		e := s.feed(or(s, []record.Change{change(first), change(second)}, []record.Change{change(second)})...)
		e.Survey, e.Start = s.surveys, since
	},
	"feed-invented":        misreported(func(c *record.Change) { c.Op = "delete" }),
	"feed-invented/dot":    misreported(func(c *record.Change) { c.Dot = "another" }),
	"feed-invented/key":    misreported(func(c *record.Change) { c.Key = "another" }),
	"feed-invented/value":  misreported(func(c *record.Change) { c.Name = "another" }),
	"feed-invented/member": misreported(func(c *record.Change) { c.Member = "c" }),
	"feed-invented/author": misreported(func(c *record.Change) { c.Author = "another" }),
	"feed-invented/refused": func(s *story) {
		w := s.write("a", put("k", "x", nil))
		s.feed(change(w))
		w.Status, w.Code, w.Dots = or(s, 0, 503), or(s, "no_answer", "overloaded"), nil
	},
	"feed-twice": func(s *story) {
		x, y := s.write("a", put("k", "x", nil)), s.write("a", put("k", "y", nil))
		s.feed(change(x), change(or(s, y, x)))
	},
	"feed-out-of-order": func(s *story) {
		x := s.write("c", put("k", "x", nil))
		seen := s.get(or(s, "c", "a"), "k=x") // a context from elsewhere may be ahead of its write's member
		s.feed(change(s.write("a", put("k", "y", seen))), change(x))
	},
	"lost-acked-by-condition": func(s *story) {
		s.write("a", put("k", "x", nil))
		seen := s.get("a", "k=x")
		s.write(or(s, "b", "a"), put("k", "y", nil))
		s.write("a", put("k", "z", seen)).Condition = &record.Condition{Read: seen.ID}
	},
	"lost-shown-by-condition": func(s *story) {
		s.write("b", put("k", "x", nil))
		seen := s.get("a", or(s, "k=", "k=x"))
		s.write("a", put("k", "y", nil)).Condition = &record.Condition{Read: seen.ID, Absent: true}
	},
	"overwritten-shown-by-condition": func(s *story) {
		s.write("a", set("f", "x", nil))
		seen := s.field("a", "f", "x")
		s.write(or(s, "b", "a"), record.Op{Docs: true, Key: "c", Remove: []string{"f"}, Context: seen.ID})
		s.write("a", set("g", "y", seen)).Condition = &record.Condition{Read: seen.ID}
	},
	"both-conditions-met": func(s *story) {
		seen := s.get("a", "k=")
		one, other := s.write("a", put("k", "x", nil)), s.write(or(s, "b", "a"), put("k", "y", nil))
		one.Condition = &record.Condition{Read: seen.ID, Absent: true}
		one.End, other.Condition = other.End, one.Condition
	},
	"both-conditions-met/deletes": func(s *story) {
		s.write("a", put("k", "x", nil))
		seen := s.get("a", "k=x")
		one, other := s.write("a", del("k", seen)), s.write("a", del("k", seen))
		one.Condition = &record.Condition{Read: seen.ID}
		one.End, other.Condition = other.End, one.Condition
		other.Status, other.Code = or(s, 412, 200), or(s, "precondition_failed", "")
	},
	"error-precondition_failed": func(s *story) {
		s.write("b", put("k", "x", nil))
		seen := s.get("a", "k=x")
		s.write("b", put(or(s, "k", "another"), "y", nil))
		e := s.write("a", put("k", "z", seen))
		e.Status, e.Code, e.Condition = 412, "precondition_failed", &record.Condition{Read: seen.ID}
	},
	"wrong-writer": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.get("b", "k=x").Items[0].Writers = map[string]record.Writer{"x": {Member: or(s, "a", "b")}}
	},
	"wrong-writer/the author of a retry after the answer": func(s *story) {
		first := s.write("a", put("k", "x", nil))
		retry := *first
		first.Author, s.log(&retry).Author = "fitter", "shunter"
		s.get("b", "k=x").Items[0].Writers = map[string]record.Writer{"x": {Member: "a", Author: or(s, "fitter", "shunter")}}
	},
	"retry-wrote-again/another context": func(s *story) {
		retry := *s.write("a", put("k", "x", nil))
		s.log(&retry).ContextsHash = or[uint32](s, 0, 1)
	},
	"key-reused": func(s *story) {
		first, e := s.write("a", put("k", "x", nil)), s.write("a", put("k", "y", nil))
		e.Reuses, e.Status, e.Code = first.Write, or(s, 422, 200), or(s, "idempotency_mismatch", "")
	},
	"error-idempotency_mismatch": func(s *story) {
		first, e := s.write("a", put("k", "x", nil)), s.write("a", put("k", "y", nil))
		e.Reuses, e.Status, e.Code = or(s, first.Write, 0), 422, "idempotency_mismatch"
	},
	"error-idempotency_mismatch/a sure refusal of a retry": func(s *story) {
		retry := *s.write("a", put("k", "x", nil))
		e := s.log(&retry)
		e.Author, e.Status, e.Code, e.InDoubt = "shunter", 422, "idempotency_mismatch", or(s, true, false)
	},
	"error-idempotency_mismatch/a retry by the same author": func(s *story) {
		retry := *s.write("a", put("k", "x", nil))
		e := s.log(&retry)
		e.Author, e.Status, e.Code, e.InDoubt = or(s, "shunter", e.Author), 422, "idempotency_mismatch", true
	},
	"status-against-copies": func(s *story) {
		e := s.write("a", put("k", "x", nil))
		e.CopiesWanted, e.Copies, e.Status = 2, 1, or(s, 202, 200)
	},
	"page-too-long": func(s *story) {
		s.write("a", put("k", "x", nil), put("l", "y", nil))
		s.scan("a", "k=x", "l=y").Limit = or(s, 2, 1)
	},
	"lost-shown-in-watch": func(s *story) {
		s.write("a", put("k", "x", nil))
		s.write("b", put("k", "y", nil))
		s.watched(1, "k=x,y")
		s.watched(or(s, 2, 1), "k=x")
	},
	"overwritten-shown-in-watch": func(s *story) {
		s.write("a", put("k", "y", s.write("a", put("k", "x", nil))))
		s.watched(1, "k=y")
		s.watched(1, or(s, "k=y", "k=x,y"))
	},
	"came-back-in-watch": func(s *story) {
		s.write("a", del("k", s.write("a", put("k", "x", nil))))
		s.watched(1, "k=x")
		s.watched(1, "k=")
		s.watched(1, or(s, "k=", "k=x"))
	},
	"error-syncing": func(s *story) {
		s.disk(or(s, "a", "b"), "wipe", 0)
		s.refuse("a", 503, "syncing")
	},
	"error-session_lost": func(s *story) {
		old := s.lives["a"]
		s.disk(or(s, "a", "b"), "wipe", 0)
		s.refuse("a", 409, "session_lost").SessionLife = old
	},
	"error-undecodable": func(s *story) {
		s.event(record.KindDamage, "dictionary", "")
		s.refuse("a", 500, "undecodable").Survey = or(s, 0, 2)
	},
	"error-damaged": explained("damaged", record.KindDamage, "flip"),
	"error-damaged/after-read-errors": func(s *story) { // a read error that has passed explains nothing
		fault := s.event(record.KindFault, "readerr", "a")
		fault.End = or(s, s.refuse("a", 503, "damaged").End, fault.End)
	},
	"error-disk_failed/read-only": explained("disk_failed", record.KindFault, "readonly"),
	"error-disk_full":             explained("disk_full", record.KindFault, "full"),
	"error-disk_failed":           explained("disk_failed", record.KindFault, "eio"),
	"error-internal":              explained("internal", record.KindFault, "eio"),
	"error-member_removed":        explained("member_removed", record.KindFault, "remove"),
	"error-timeout":               func(s *story) { s.refuse("a", 0, or(s, "no_answer", "timeout")) },
	"error-bad_context":           func(s *story) { s.refuse("a", 400, or(s, "too_many_siblings", "bad_context")) },
	"error-outcome_unknown": func(s *story) { // only damage at that member explains it
		retry := *s.write("a", put("k", "x", nil))
		s.event(record.KindDamage, "flip", or(s, "a", "b"))
		retry.Status, retry.Code = 500, "outcome_unknown"
		s.log(&retry)
	},
	"error-outcome_unknown/long-after": func(s *story) {
		s.event(record.KindDamage, "flip", "a")
		s.clock += or(s, 0, retryMemory.Microseconds())
		e := s.write("a", put("k", "x", nil))
		e.Status, e.Code = 500, "outcome_unknown"
	},
	"error-outcome_unknown/first-attempt": func(s *story) {
		s.event(record.KindDamage, "flip", "a")
		e := s.write("a", put("k", "x", nil))
		e.Status, e.Code, e.First = 500, "outcome_unknown", s.bad
	},
	"error-outcome_unknown/answered-since": func(s *story) {
		s.event(record.KindDamage, "flip", "a")
		retry := *s.write("a", put("k", "x", nil))
		s.event(record.KindDamage, "flip", or(s, "a", "b"))
		retry.Status, retry.Code = 500, "outcome_unknown"
		s.log(&retry)
	},
	"error-outcome_unknown/replaced-disk": func(s *story) {
		s.disk(or(s, "a", "b"), "wipe", 0)
		e := s.write("a", put("k", "x", nil))
		e.Status, e.Code = 500, "outcome_unknown"
	},
	"error-outcome_unknown/new-member": func(s *story) {
		s.disk("d", "join", 0)
		s.event(record.KindFault, or(s, "kill", "cut"), "d")
		s.get("d", "k=")
		s.event(record.KindFault, "kill", "d") // which excuses nothing, since it has answered
		e := s.write("d", put("k", "x", nil))
		e.Status, e.Code = 500, "outcome_unknown"
	},
	"died": func(s *story) {
		s.log(&record.Entry{Kind: or(s, record.KindFault, record.KindProblem), What: "died", Member: "a", Promise: "B16"})
	},
}

func TestEachRuleFailsOnADoctoredRecordAndPassesAnHonestOne(t *testing.T) {
	for name, tell := range stories {
		t.Run(name, func(t *testing.T) {
			rule, _, _ := strings.Cut(name, "/")
			honest, doctored := newStory(false), newStory(true)
			tell(honest)
			tell(doctored)
			var out strings.Builder
			if !Check(honest.entries).Print(&out, nil) {
				t.Errorf("the honest record failed:\n%s", &out)
			}
			path := filepath.Join(t.TempDir(), "record")
			if err := record.Save(path, doctored.entries); err != nil {
				t.Fatal(err)
			}
			entries, err := record.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			out.Reset()
			j := Check(entries)
			if j.Print(&out, nil) || !slices.ContainsFunc(j.Failures, func(f Failure) bool { return f.Rule == rule && f.Promise != "" }) {
				t.Errorf("the doctored record did not break %s:\n%s", rule, &out)
			}
		})
	}
}

func TestEveryRuleThatTheJudgeNamesHasAStory(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	var source []byte
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		source = append(source, text...)
	}
	for _, found := range regexp.MustCompile(`j\.fail\("[^"]+", "([a-z-]+)"`).FindAllSubmatch(source, -1) {
		if stories[string(found[1])] == nil {
			t.Errorf("no story breaks %s", found[1])
		}
	}
}

func TestOverlappingCallsOweEachOtherNothing(t *testing.T) {
	s := newStory(false)
	write := s.write("a", put("k", "x", nil))
	write.End = s.get("a", "k=").End + 1
	if j := Check(s.entries); len(j.Failures) > 0 {
		t.Error(j.Failures[0].Text)
	}
}

func TestARefusalOfAContextHasNoExcuse(t *testing.T) {
	for _, c := range []struct {
		from  string
		level bool
	}{{"a", false}, {"b", false}, {"a", true}} {
		s := newStory(false)
		seen := s.write(c.from, put("k", "x", nil))
		if c.level {
			s.survey("k=x")
		}
		e := s.write("b", put("k", "y", seen))
		e.Status, e.Code = 428, "context_required"
		if got := Check(s.entries).Failures; len(got) != 1 || got[0].Excuse != "" {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestAnExcusedWeakeningIsReportedAndDoesNotFail(t *testing.T) {
	s := newStory(true)
	stories["not-caught-up"](s)
	var out strings.Builder
	if !Check(s.entries).Print(&out, []string{"W11"}) || !strings.Contains(out.String(), "excused B17") {
		t.Error(out.String())
	}
}
