package stability

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
)

// reportOf has member 2 end a round with all of member 1's edits, and member 1 hear its report.
func reportOf(round Round) (author *Tracker, own causal.Clock) {
	c := newCluster(2)
	author, holder := c.depots[0].Tracker, c.depots[1].Tracker
	own = causal.Clock{causal.NewOrigin(1, 1): 3}
	author.Step(Round{Now: c.now, Wall: c.now, Clock: own, Claim: own, Watermark: causal.Clock{}})
	round.Now, round.Wall, round.Clock, round.Watermark = c.now, c.now, own, causal.Clock{}
	holder.Hurry()
	holder.Step(round)
	report, _ := holder.Report(2, Stamp{}, new(Series))
	author.Hear(ReadReport(codec.NewReader(report.Append(nil, new(abridge.Abridger))), new(abridge.Abridger)), new(Series), c.now)
	return author, own
}

func TestWithheldEditsAreHeldUnlessTheyAreUnproven(t *testing.T) {
	for unproven, want := range map[bool]uint64{false: 0, true: 3} {
		author, own := reportOf(Round{Unproven: unproven})
		if got := author.Unsent(own, time.Time{}).Edits; got != want {
			t.Errorf("with unproven %v, %d edits are unsent, want %d", unproven, got, want)
		}
	}
}

func TestAMemberThatIsBackInReachMustReportBeforeItIsBelieved(t *testing.T) {
	author, own := reportOf(Round{})
	inReach := func(causal.MemberID) bool { return true }
	before := author.Copies().Unshared(own, 3, inReach)
	author.Copies().NoteReach(func(causal.MemberID) bool { return false })
	if after := author.Copies().Unshared(own, 3, inReach); before != 0 || after != 3 {
		t.Errorf("%d edits are unshared before its absence and %d after, want 0 and 3", before, after)
	}
}

func TestAReportThatCameJustBeforeAStopStillCountsAfterIt(t *testing.T) {
	author, own := reportOf(Round{})
	author.RememberReports()
	restarted := newCluster(2).tracker(1, author.Memory())
	if got := restarted.Unsent(own, time.Time{}).Edits; got != 0 {
		t.Errorf("%d edits are unsent, want 0", got)
	}
}
