package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAMemberIsStarvedOnlyWhileItsCoreIsFullAndMostEditsAreLate(t *testing.T) {
	for _, c := range []struct {
		story       string
		idle        float64
		late, ofAll int
		want        bool
	}{
		{"a slow core", 0, 10, 10, true},
		{"another program fills the core", 0, 0, 10, false},
		{"an idle member takes old edits", 0.5, 10, 10, false},
		{"a full member takes a few old edits", 0, 2, 10, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var b Budget
			b.Review(c.idle, time.Second)
			for frame := range 500 {
				made := time.Now()
				if frame%c.ofAll < c.late {
					made = made.Add(-time.Second)
				}
				b.Delivered(20, made)
			}
			if b.Starved() != c.want {
				t.Errorf("%s: starved is %t", c.story, b.Starved())
			}
			if time.Sleep(lateLife); b.Starved() {
				t.Errorf("%s: it is starved with nothing to deliver", c.story)
			}
		})
	}
}

func TestOnlyRepairsAndUrgentWorkGoOnAtAStarvedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Budget
		b.Review(0, time.Second)
		b.Delivered(lateEdits, time.Now().Add(-time.Minute))
		for _, p := range []Priority{Indexing, Compaction, Scrubbing} {
			if rest := b.Charge(p, Slice); rest < starvedRest*9/10 || rest > starvedRest || b.Deference(p) < rest {
				t.Errorf("priority %d rests for %s, or %s", p, rest, b.Deference(p))
			}
		}
		if gap := b.Gather(); gap != starvedGather {
			t.Errorf("syncs come %s apart", gap)
		}
		if rest := b.Charge(Repair, Slice); rest > 5*Slice {
			t.Errorf("a repair rests for %s", rest)
		}
		if rest := b.ChargeUrgent(Compaction, Slice, 0.25); rest != 3*Slice {
			t.Errorf("work that needs a quarter of the core rests for %s", rest)
		}
	})
}
