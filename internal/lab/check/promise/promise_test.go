package promise

import (
	"maps"
	"slices"
	"testing"

	"depotledger.example/depot/internal/lab/check/history"
)

// Each story is told twice. Told honestly it keeps every promise, mostly by a hair. Doctored in one detail,
// it must break the promise that it is listed under.
var stories = map[string]map[string]func(*story){
	"durability": {
		"an acknowledged write never spreads": func(s *story) {
			s.put("a", 1)
			s.settle(s.shows([]id{1}, nil)...)
		},
		"a crash forgets a write that a peer later returns": func(s *story) {
			s.put("a", 1)
			s.get("a", s.shows([]id{1}, nil)...)
			s.settle(1)
		},
		"only an unknown outcome may vanish": func(s *story) {
			if op := s.put("a", 1); !s.doctored {
				unanswered(op)
			}
			s.settle()
		},
		"a wipe excuses only that member's writes": func(s *story) {
			s.put("a", 1)
			s.lose(either(s, "a", "b"), 0)
			s.settle()
		},
		"a wipe excuses no later write": func(s *story) {
			s.put("a", 1)
			s.lose("a", 0)
			s.put("a", 2)
			s.settle(s.shows([]id{2}, nil)...)
		},
		"a flipped bit excuses no write, even in the log": func(s *story) {
			s.put("a", 1)
			s.flip("a")
			s.lose("a", history.Never)
			s.settle(s.shows([]id{1}, nil)...)
		},
		"a rollback excuses no write in its snapshot": func(s *story) {
			s.put("a", 1)
			kept := s.tick()
			s.put("a", 2)
			s.lose("a", kept)
			s.settle(s.shows([]id{1}, nil)...)
		},
		"a lost overwrite takes the old value with it": func(s *story) {
			s.put("a", 1)
			s.put("b", 2, 1)
			s.lose("b", 0)
			s.settle(s.shows([]id{1}, nil)...)
		},
		"a delete removes a concurrent value": func(s *story) {
			s.put("a", 1)
			s.put("b", 2)
			s.delete("c", 3, 1)
			s.settle(s.shows([]id{2}, nil)...)
		},
		"a refused delete removes a value": func(s *story) {
			s.put("a", 1)
			fail(s.delete("b", 2, 1), either(s, 500, 503), either(s, "outcome_unknown", "overloaded"))
			s.settle()
		},
	},
	"updates": {
		"the last writer wins": func(s *story) {
			s.put("a", 1)
			s.put("b", 2)
			s.get("c", 1)
			s.get("c", s.shows([]id{1, 2}, []id{2})...)
			s.settle(1, 2)
		},
		"a write seen elsewhere dies with its disk": func(s *story) {
			s.put("a", 1)
			s.get(either(s, "a", "b"), 1)
			s.lose("a", 0)
			s.settle()
		},
		"a value is shown beside a distant descendant that came by gossip": func(s *story) {
			s.put("a", 1)
			for put := id(2); put <= 40; put++ {
				s.put(everyone[put%2], put, put-1)
			}
			s.get("c", s.shows([]id{40}, []id{1, 40})...)
			s.settle(40)
		},
		"a context from a third replica forgets a grandparent, and nobody had expired": func(s *story) {
			s.put("a", 1)
			s.put("a", 2, 1)
			s.status("a", 0, either(s, "c", "b"))
			carried(s.put("c", 3, 2), history.Get, "b")
			s.get("c", 1, 3)
			s.settle(3)
		},
		"a context from the accepting replica forgets a great-grandparent": func(s *story) {
			s.put("a", 1)
			s.put("a", 2, 1)
			s.put("a", 3, 2)
			carried(s.put("c", 4, 3), history.Get, either(s, "b", "a"))
			s.get("c", 1, 4)
			s.settle(4)
		},
		"a write overtakes a parent that its own member accepted": func(s *story) {
			s.put("a", 1)
			s.put("a", 2, 1)
			s.put("a", 3, 2)
			carried(s.put(either(s, "c", "a"), 4, 3), history.Get, "b")
			s.get("c", 1, 4)
			s.settle(4)
		},
		"a returned context forgets one of sixteen ancestors": func(s *story) {
			last := either[id](s, 18, 17)
			s.put("a", 1)
			for put := id(2); put <= last; put++ {
				carried(s.put("a", put, put-1), history.Put, "a")
			}
			carried(s.put("c", 99, last), history.Put, "a")
			s.get("c", 1, 99)
			s.settle(99)
		},
		"a carried context misses a value that arrives later": func(s *story) {
			s.put("a", 1)
			s.put("b", 2, 1)
			s.get(either(s, "c", "b"), 1)
			s.settle(2)
		},
		"only overlapping reads may come in either order": func(s *story) {
			s.put("a", 1)
			first := s.get("b", 1)
			if second := s.get("b"); !s.doctored {
				second.Start = first.Start
			}
			s.settle(1)
		},
		"a value goes before its delete is sent": func(s *story) {
			s.put("a", 1)
			s.scan("b", 1)
			s.scan("b", s.shows([]id{1}, nil)...)
			s.delete("a", 2, 1)
			s.settle()
		},
	},
	"sessions": {
		"a session goes backwards over a rollback": func(s *story) {
			s.put("b", 1)
			s.get("a", 1).Session = 1
			s.lose("a", 0)
			s.get("a").Session = either(s, 2, 1)
			s.settle(1)
		},
		"a session outlives the disk that took its write": func(s *story) {
			s.put("a", 1).Session = 1
			s.lose("a", either(s, s.tick(), 0))
			s.get("a", 1).Session = 1
			s.settle(1)
		},
		"a crash loses a session": func(s *story) {
			s.get("a").Session = 1
			s.lose(either(s, "a", "b"), 0)
			fail(s.get("a"), 409, "session_lost").Session = 1
			s.settle()
		},
	},
	"convergence": {
		"siblings come in another order": func(s *story) {
			s.put("a", 1)
			s.put("b", 2)
			if survey := s.settle(1, 2); s.doctored {
				survey.Views[0].Members = everyone[:2]
				survey.Views = append(survey.Views, &history.View{Members: everyone[2:], Items: s.items([]id{2, 1})})
			}
		},
		"one round too many": func(s *story) {
			survey := s.settle()
			survey.Bytes, survey.Rounds = 2*linkBytesPerSecond, either[int64](s, 22, 23)
		},
		"the digests never agree": func(s *story) { s.settle().Agreed = !s.doctored },
		"a member never comes back": func(s *story) {
			s.lose("c", 0).Until = either(s, history.Never, s.now)
			s.settle().Absent = map[string]string{"c": "connection refused"}
		},
	},
	"trimming": {
		"an old disk resurrects a value": func(s *story) {
			s.put("a", 1)
			s.delete("b", 2, 1)
			s.lose(either(s, "b", "c"), 0)
			s.settle(1)
		},
		"a deleted value returns for a while": func(s *story) {
			s.put("a", 1)
			s.delete("b", 2, 1)
			s.get("a")
			s.get(either(s, "c", "a"), 1)
			s.settle()
		},
		"an expired member is let back in": func(s *story) {
			s.status("c", 4)
			s.status("a", 0, "c")
			s.status("b", 0, "c")
			s.status("c", either[int64](s, 5, 4))
			s.settle()
		},
	},
	"batches": {
		"a scan shows half of one": func(s *story) {
			s.write("a", history.Write{ID: 1, Key: key}, history.Write{ID: 2, Key: other})
			s.scan("b", s.shows([]id{1, 2}, []id{2})...)
			s.settle(1, 2)
		},
		"its delete lags behind its put": func(s *story) {
			s.put("a", 1)
			s.write("a", history.Write{ID: 2, Key: key, Delete: true, Saw: []id{1}}, history.Write{ID: 3, Key: other})
			s.get("b", 3)
			s.get(either(s, "c", "b"), 1)
			s.settle(3)
		},
	},
	"retries": {
		"a retry gets another answer": func(s *story) {
			s.put("a", 1).IdempotencyKey = "k"
			retry := s.put("a", 1)
			retry.IdempotencyKey, retry.Results[0].ContextSum = "k", either[uint32](s, 0, 1)
			s.settle(1)
		},
		"a retry makes a second version on the same disk": func(s *story) {
			unanswered(s.put("a", 1)).IdempotencyKey = "k"
			s.get("b", 1).Items[0].Siblings[0].Dot = "first"
			s.lose(either(s, "a", "c"), 0)
			s.put("a", 1).IdempotencyKey = "k"
			s.settle(1)
		},
		"another request is accepted under the same key": func(s *story) {
			s.put("a", 1).IdempotencyKey = "k"
			second := s.put("a", 2)
			if second.IdempotencyKey = "k"; !s.doctored {
				fail(second, 422, "idempotency_mismatch")
			}
			s.settle(s.shows([]id{1}, []id{1, 2})...)
		},
	},
	"values": {
		"a refused write is made": func(s *story) {
			fail(s.put("a", 1), either(s, 0, 503), either(s, "", "overloaded"))
			s.settle(1)
		},
		"a value is damaged": func(s *story) {
			s.put("a", 1)
			s.get("b", 1).Items[0].Siblings[0].Write = either[id](s, 1, 0)
			s.settle(1)
		},
		"one write is listed twice": func(s *story) {
			s.put("a", 1)
			s.get("b", s.shows([]id{1}, []id{1, 1})...)
			s.settle(1)
		},
		"a dot is spelled two ways": func(s *story) {
			s.put("a", 1).Results[0].Dot = either(s, "dot1", "dot9")
			s.settle(1)
		},
		"a dot is used again after a rollback": func(s *story) {
			s.put("a", 1).Results[0].Dot = either(s, "dot1", "dot2")
			s.lose("a", 0)
			s.put("a", 2)
			s.settle(2)
		},
	},
	"watches": {
		"events go backwards": func(s *story) {
			s.put("a", 1)
			s.put("a", 2, 1)
			for _, put := range s.shows([]id{1, 2}, []id{2, 1, 2}) {
				s.change("b", put)
			}
			s.settle(2)
		},
		"the last change is dropped": func(s *story) {
			s.put("a", 1)
			s.change("b", 1)
			s.delete("a", 2, 1)
			s.change("b", s.shows(nil, []id{1})...)
			s.settle().Streams = []history.Stream{{ID: 1, Member: "b", Prefix: shelf}}
		},
		"a watch never comes back": func(s *story) {
			s.settle().Unheard = either(s, nil, map[string]string{"b": "400 Bad Request"})
		},
		"a key is never reported": func(s *story) {
			s.put("a", 1)
			since := either(s, s.now, 0)
			s.settle(1).Streams = []history.Stream{{ID: 1, Member: "b", Prefix: shelf, Since: since}}
		},
	},
	"syncing": {
		"a founder that has held an edit waits as an empty one does": func(s *story) {
			s.put(either(s, "b", "a"), 1)
			fail(s.get("a"), 503, "syncing")
			s.settle(1)
		},
		"a founder with no edits still waits after a survey": func(s *story) {
			if s.doctored {
				s.settle()
			}
			fail(s.get("a"), 503, "syncing")
			s.put("a", 1)
			s.settle(1)
		},
		"an old disk that can know it answers at once": func(s *story) {
			s.put("a", 1)
			s.settle(1)
			s.lose("b", 0).Disguised = !s.doctored
			s.get("b")
			s.settle(1)
		},
		"an empty disk answers at once, and no peer went back past the survey": func(s *story) {
			s.put("a", 1)
			s.settle(1)
			s.lose("c", either(s, 0, s.tick())).Disguised = true
			s.lose("b", 0)
			s.get("b")
			s.settle(1)
		},
		"a member refuses before anyone has given up on it": func(s *story) {
			s.status("a", 0)
			s.status("b", 0, either(s, "a", "c"))
			fail(s.get("a"), 503, "syncing")
			s.status("a", 1)
			s.settle()
		},
		"an expired member refuses, and then does no resync": func(s *story) {
			s.status("a", 0)
			s.status("b", 0, "a")
			fail(s.get("a"), 503, "syncing")
			s.status("a", either[int64](s, 1, 0))
			s.settle()
		},
		"an expired member refuses again after its resync": func(s *story) {
			s.status("a", 0)
			s.status("b", 0, "a")
			s.status("a", 1)
			fail(s.get("a"), 503, "syncing")
			s.status("a", either[int64](s, 2, 1))
			s.settle()
		},
		"a member that kept its disk refuses": func(s *story) {
			s.lose(either(s, "a", "b"), 0)
			fail(s.get("a"), 503, "syncing")
			s.settle()
		},
	},
	"damage": {
		"a sound disk says that it is damaged": func(s *story) {
			if !s.doctored {
				s.flip("a")
			}
			fail(s.get("a"), 503, "damaged")
			s.settle()
		},
		"damage outlasts a survey": func(s *story) {
			s.flip("a")
			if s.doctored {
				s.settle()
			}
			fail(s.get("a"), 503, "damaged")
			s.settle()
		},
	},
	"answers": {
		"an old context is refused": func(s *story) {
			fail(s.put("a", 1), either(s, 409, 400), either(s, "too_many_siblings", "bad_context"))
			s.settle()
		},
		"a context is too far ahead of the member that gave it": func(s *story) {
			carried(aheadOfItsMember(s.put("a", 1)), history.Get, either(s, "b", "a"))
			s.settle()
		},
		"a context is too far ahead of a member that has been level since": func(s *story) {
			read := s.get("b")
			if !s.doctored {
				s.lose("b", 0)
			}
			s.settle()
			aheadOfItsMember(s.put("a", 1)).Writes[0].Source = history.Source{Kind: history.Get, Member: "b", Start: read.Start}
			s.settle()
		},
		"a carried context is refused for another reason": func(s *story) {
			op := aheadOfItsMember(s.put("a", 1))
			carried(op, history.Get, "b")
			op.Error = either(s, op.Error, "read the document again")
			s.settle()
		},
		"a page overruns its limit": func(s *story) {
			s.write("a", history.Write{ID: 1, Key: key}, history.Write{ID: 2, Key: other})
			s.scan("a", 1, 2).Page.Limit = either(s, 2, 1)
			s.settle(1, 2)
		},
	},
}

func TestEachCheckerCatchesDoctoredHistories(t *testing.T) {
	for _, checker := range checkers {
		all := maps.Collect(maps.All(stories[checker.name]))
		maps.Copy(all, documentStories[checker.name])
		maps.Copy(all, optionStories[checker.name])
		if len(all) == 0 {
			t.Errorf("no story breaks %s", checker.name)
		}
		for name, tell := range all {
			t.Run(checker.name+"/"+name, func(t *testing.T) {
				for _, verdict := range brokenBy(tell, false) {
					t.Errorf("the honest history breaks %s: %s", verdict.Name, verdict.Examples[0])
				}
				broken := brokenBy(tell, true)
				if !slices.ContainsFunc(broken, func(v Verdict) bool { return v.Name == checker.name }) {
					t.Errorf("the doctored history breaks only %+v", broken)
				}
			})
		}
	}
}

func brokenBy(tell func(*story), doctored bool) []Verdict {
	s := newStory(doctored)
	tell(s)
	return slices.DeleteFunc(Check(&s.History), func(v Verdict) bool { return v.Violations == 0 })
}

func TestSessionsDateADiskDestroyedFromOutside(t *testing.T) {
	tell := func(s *story) {
		s.put("a", 1).Session = 1
		fail(s.get("a"), 409, "session_lost").Session = 1
		s.put("a", 2).Session = 2
		s.settle(s.shows([]id{2}, nil)...)
		if err := s.MarkDestroyed("a"); err != nil {
			t.Fatal(err)
		}
		if s.MarkDestroyed("b") == nil {
			t.Error("b was taken to be destroyed, though it lost no session and answered at the end")
		}
	}
	if broken := brokenBy(tell, false); len(broken) > 0 {
		t.Errorf("losing the write from before the destruction breaks %+v", broken)
	}
	if broken := brokenBy(tell, true); len(broken) != 1 || broken[0].Name != "durability" {
		t.Errorf("losing the replacement's write breaks %+v, want durability", broken)
	}
}
