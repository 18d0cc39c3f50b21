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
