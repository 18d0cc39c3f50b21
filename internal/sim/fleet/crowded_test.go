package fleet

import "testing"

// crowded has hosts that take up to four fifths of a core in spells, and frames that cost each member as much as among
// 600. See journal/short-of-a-core.md.
const crowded = "--members=60 --away=0 --skew=1 --scale=10 --beats --edit-bytes=55 --edit-cost=3us --save-cost=60us " +
	"--frame-cost=150us --wake-cost=185us --stolen=0.043 --stolen-skew=12 --stolen-spell=3s --slowest=1 " +
	"--warmup=3s --duration=8s --drain=5s --sample=50 "

func TestMembersThatLoseTheirCoresInSpellsKeepUpByAskingForFewerFrames(t *testing.T) {
	t.Parallel()
	late := tuning()
	late.Occupied = 255 // so that only a saturated member asks
	with, without := run(t, crowded, tuning()), run(t, crowded, late)
	if with.Everywhere.P99 > without.Everywhere.P99/2 || with.Twice > 0.01 {
		t.Errorf("%+v with %.1f%% twice, and %+v if they ask late", with.Everywhere, 100*with.Twice, without.Everywhere)
	}
}
