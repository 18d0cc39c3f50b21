package judge

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/lab/recorder/record"
)

func TestASalvageRevokesTheContextsOfAMemberThatHasYetToHearOfIt(t *testing.T) {
	bugtest.ExpectFailure(t, "Tally4", "nothing that was done to the member allows this answer", func(t *testing.T) {
		s := newStory(false)
		s.write("b", put("k", "x", nil))
		cut := s.event(record.KindFault, "cut", "b")
		s.salvage([]*record.Entry{s.setAside("c")})
		seen := s.get("b", "k=x")
		cut.End = seen.End
		e := s.write("a", put("k", "y", seen))
		e.Status, e.Code, e.Text = 428, "context_required", "the context is from before a salvage"
		for _, failure := range Check(s.entries).Failures {
			t.Error(failure.Text)
		}
	})
}
