package fleet

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/replication/protocol"
)

// scaled is a fleet at the full rate, in which one modelled edit stands for 25. Release 3.0 stayed behind for ever in
// runs like these. Among fewer members most would escape. See journal/cursors-and-credit.md.
const scaled = "--members=140 --away=0 --warmup=1s --duration=1s --sample=5 --slowest=1.5 --stolen-skew=4 --scale=25 --edit-bytes=66 " +
	"--edit-cost=8us --compaction-cost=2us --save-cost=80us --frame-cost=200us "

// coarse makes fewer frames, and so a quicker run.
func coarse() protocol.Tuning {
	t := tuning()
	t.FramesMax, t.SteadyBatches, t.LingerMin, t.LingerMax = 150, 1000, 100*time.Millisecond, 100*time.Millisecond
	return t
}

func wantNoThinLine(t *testing.T, r Recovery) {
	t.Helper()
	for i, s := range r.Seconds {
		if s.Thin > 0 {
			t.Fatalf("after %d s, %d members take their lines for thin", i, s.Thin)
		}
	}
}

func TestTheHalvesOfAFleetAreLiveAgainUnderLoadAfterASplitThatOutlastsTheLogs(t *testing.T) {
	t.Parallel()
	r := run(t, scaled+"--split=50s --log-edits=500000 --delta-rate=30000 --load-on=65s", coarse()).Recovery
	if last := r.Seconds[len(r.Seconds)-1]; !r.Live || r.After > time.Minute || last.Deltas < 140/2 {
		t.Errorf("live is %t after %v: %+v", r.Live, r.After, last)
	}
	wantNoThinLine(t, r)
}

func TestAnOverloadedFleetGoesOnTakingAllThatItCanAndIsThenLiveAgain(t *testing.T) {
	t.Parallel()
	const rate = 25_000
	r := run(t, scaled+"--surge=4 --trouble-for=12s --load-on=45s", coarse()).Recovery
	if r.Goodput < 2.5*rate || r.Twice > 0.03 || !r.Live {
		t.Errorf("it took %.0f edits a second, and %.1f%% twice; live is %t after %v", r.Goodput, 100*r.Twice,
			r.Live, r.After)
	}
	wantNoThinLine(t, r)
}
