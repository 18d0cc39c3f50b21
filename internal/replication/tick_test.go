package replication

import (
	"testing"
	"time"
)

// run takes a quarter round's ticks, all equally late, that many times.
func (t *ticks) run(looks int, late time.Duration) time.Duration {
	for range looks {
		for range 16 {
			t.noteLate(late)
		}
		t.adapt()
	}
	return time.Duration(t.linger.Load())
}

func TestTheLingerStretchesOnlyWhileTheProcessIsStarved(t *testing.T) {
	const usual, prompt, late = 20 * time.Millisecond, time.Millisecond, 20 * time.Millisecond
	var ticks ticks
	ticks.choose(usual, stretchMax)
	ticks.run(100, prompt)
	ticks.noteLate(time.Minute)
	if got := ticks.run(1, prompt); got != usual {
		t.Errorf("one long pause made it %s", got)
	}
	if got := ticks.run(4, late); got != stretchMax || !ticks.starved() {
		t.Errorf("a round of late ticks made it %s", got)
	}
	if got := ticks.run(40, prompt); got <= lingerMax || ticks.starved() {
		t.Errorf("ten prompt rounds made it %s, and starved is %t", got, ticks.starved())
	}
	if got := ticks.run(200, prompt); got != usual {
		t.Errorf("a prompt minute left it at %s", got)
	}
}

// Its frames are full already, so it would gain nothing for the delay.
func TestAMemberAtFullLoadNeverStretches(t *testing.T) {
	const toFill = 18 * time.Millisecond
	var ticks ticks
	ticks.choose(toFill/2, toFill)
	if got := ticks.run(100, time.Second); got != toFill/2 || ticks.starved() {
		t.Errorf("the linger is %s, and starved is %t", got, ticks.starved())
	}
}

func TestAMemberStretchesForSeveralStarvedNeighboursButNotUnderAHeavyLoad(t *testing.T) {
	for _, c := range []struct {
		starved int
		longest time.Duration
		want    bool
	}{{1, stretchMax, false}, {2, stretchMax, true}, {8, 18 * time.Millisecond, false}} {
		var ticks ticks
		ticks.choose(lingerMin, c.longest)
		ticks.share(c.starved)
		if ticks.adapt(); ticks.stretched() != c.want || ticks.starved() {
			t.Errorf("%+v: it lingers %s, and starved is %t", c, time.Duration(ticks.linger.Load()), ticks.starved())
		}
	}
}
