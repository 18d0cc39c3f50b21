package judge

import "testing"

func TestARetryOwesItsWriteUnlessAGiveUpCameBeforeIt(t *testing.T) {
	for _, giveUp := range []struct{ before, after bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		s := newStory(false)
		retry := *s.write("a", put("k", "x", nil))
		if giveUp.before {
			s.salvage(s.giveUp("j", "z"))
			s.survey()
		}
		retry.Life = 0
		s.log(&retry)
		s.get("a", "k=")
		if giveUp.after {
			s.salvage(s.giveUp("j", "z"))
		}
		s.survey()
		if failures := Check(s.entries).Failures; (len(failures) == 0) != giveUp.before {
			t.Errorf("with the give-ups %+v, the failures are %v", giveUp, failures)
		}
	}
}

// The first attempt was refused, so the retry makes the write, after the give-up. W3 does not cover it.
func TestAWriteFirstMadeAfterAGiveUpIsOwed(t *testing.T) {
	for _, later := range []bool{false, true} {
		s := newStory(false)
		s.disk("a", "refill", 0)
		first := s.write("a", put("k", "x", nil))
		retry := *first
		first.Status, first.Code, first.Dots = 503, "syncing", nil
		s.salvage(s.giveUp("j", "z"))
		s.survey()
		retry.Life = 0
		s.log(&retry)
		s.get("a", "k=")
		if later {
			s.salvage(s.giveUp("j", "z"))
			s.survey()
		} else {
			s.survey("k=x")
		}
		failures := Check(s.entries).Failures
		if len(failures) == 0 {
			t.Errorf("later give-up %v: a lost write is excused", later)
		}
	}
}
