package progress

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
)

const rate, records, recordBytes = 1 << 20, 1_000_000, 100

// play runs a transfer at the bytes a second that speed gives for the records done so
// far, and returns the second in which its sender was left, or zero. Every probe comes in time.
func play(s *Senders, sender causal.MemberID, done uint64, speed func(done uint64) uint64, others ...causal.MemberID) int {
	w, now := s.Watch(sender, Sample{Done: done}), Sample{Done: done, Total: records}
	for second := 1; now.Done < records && second < 100_000; second++ {
		bytes := speed(now.Done)
		now.Waited, now.Bytes, now.Done = now.Waited+time.Second, now.Bytes+bytes, now.Done+bytes/recordBytes
		if leave, probe := w.Judge(now, others); leave {
			return second
		} else if probe != nil {
			w.Outdone()
			return second
		}
	}
	return 0
}

func steady(bytes uint64) func(uint64) uint64 { return func(uint64) uint64 { return bytes } }

func TestWhenASenderIsLeft(t *testing.T) {
	const pings, slow = 30, rate / 100
	slowFrom := func(at uint64) func(uint64) uint64 {
		return func(done uint64) uint64 {
			if done < at {
				return rate
			}
			return slow
		}
	}
	for name, c := range map[string]struct {
		done   uint64
		speed  func(uint64) uint64
		others []causal.MemberID
		want   int
	}{
		"a good one":                 {0, steady(rate / 10), []causal.MemberID{2}, 0},
		"a hung one":                 {0, steady(pings), []causal.MemberID{2}, 30},
		"a hung one, near the end":   {records - 1, steady(pings), []causal.MemberID{2}, 30},
		"a hung one, with no other":  {0, steady(pings), nil, 0},
		"a slow one":                 {0, steady(slow), []causal.MemberID{2}, 10},
		"a slow one, half way":       {records / 2, steady(slow), []causal.MemberID{2}, 0},
		"one that slows half way":    {0, slowFrom(records / 2), []causal.MemberID{2}, 60},
		"one that slows at the last": {0, slowFrom(records * 98 / 100), []causal.MemberID{2}, 0},
	} {
		if got := play(NewSenders(time.Second, rate), 1, c.done, c.speed, c.others...); got != c.want {
			t.Errorf("%s was left after %d s, want %d", name, got, c.want)
		}
	}
}

func TestAnAskerGoesBackOnlyToASenderThatWasMuchFaster(t *testing.T) {
	s, slow := NewSenders(time.Second, rate), steady(rate/100)
	if play(s, 1, 0, slow, 2, 3) == 0 || play(s, 2, 0, slow, 1, 3) == 0 || play(s, 3, 0, slow, 1, 2) != 0 {
		t.Errorf("it has left %v", s.left)
	}
	if play(s, 3, 0, steady(rate/1000), 1, 2) == 0 {
		t.Error("it did not go back to a peer that was ten times as fast")
	}
}

func TestASenderThatOnlyPausesIsNotLeftForEver(t *testing.T) {
	bursts := func(seconds, bytes uint64) func(uint64) uint64 {
		second := uint64(0)
		return func(uint64) uint64 {
			if second++; second%seconds == 1 {
				return bytes
			}
			return 0
		}
	}
	s := NewSenders(time.Second, rate)
	if left := play(NewSenders(time.Second, 4<<10), 1, 0, bursts(64, 128<<10), 2); left != 0 {
		t.Errorf("one that keeps to half of a low repair rate was left after %d s", left)
	}
	for try := 0; play(s, causal.MemberID(1+try%2), 0, bursts(100, rate), causal.MemberID(2-try%2)) != 0; try++ {
		if try == 5 {
			t.Fatal("two with a far lower rate are left in turn")
		}
	}
}

func TestASecondSenderWithAGoodLineIsKeptForLongButNotForEver(t *testing.T) {
	const slow = rate / 100
	s := NewSenders(time.Second, rate)
	first := time.Duration(play(s, 1, 0, steady(slow), 2, 3)) * time.Second
	w, now, controls := s.Watch(2, Sample{}), Sample{Total: records}, 0
	for now.Done < records {
		now.Waited, now.Bytes, now.Done = now.Waited+time.Second, now.Bytes+slow, now.Done+slow/recordBytes
		if _, probe := w.Judge(now, []causal.MemberID{1, 3}); probe != nil && probe.Control == 0 {
			break
		} else if probe != nil {
			controls++
			w.Matched()
		}
	}
	if controls != 1 || now.Waited != waryFactor*first {
		t.Errorf("it could be left after %v and %d controls, and the first after %v", now.Waited, controls, first)
	}
}

func TestASenderThatWasLongOverItsSnapshotIsLeftOnlyForItsLine(t *testing.T) {
	for offeredAt, wantControl := range map[time.Duration]bool{time.Second: false, 9 * time.Second: true} {
		w, now := NewSenders(time.Second, rate).Watch(1, Sample{}), Sample{}
		var probe *Probe
		for range windowRounds {
			if now.Waited += time.Second; now.Waited >= offeredAt {
				now.Total, now.Bytes = records, now.Bytes+rate/100
			}
			_, probe = w.Judge(now, []causal.MemberID{2})
		}
		if probe == nil || probe.Control > 0 != wantControl {
			t.Errorf("with an offer after %v, the probe is %+v", offeredAt, probe)
		}
	}
}

// The transfer has a tenth of the line, and a probe might win all of that. No sender may be left.
func TestAnAskerWhoseOwnLinkIsSlowSpendsLittleOnTrials(t *testing.T) {
	const speed, line = rate / 100, rate / 10
	others := []causal.MemberID{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
	for _, total := range []uint64{records / 200, records / 20} {
		w, now := NewSenders(time.Second, rate).Watch(1, Sample{}), Sample{Total: total}
		var probing time.Duration
		for now.Done < total {
			now.Waited, now.Bytes, now.Line = now.Waited+time.Second, now.Bytes+speed, now.Line+line
			now.Done = now.Bytes / recordBytes
			leave, probe := w.Judge(now, others)
			if leave || probe != nil && float64(probe.Bytes) <= line*probe.Within.Seconds() {
				t.Fatalf("it leaves its sender after %v, or would for %+v", now.Waited, probe)
			} else if probe != nil {
				probing += probe.Within
			}
		}
		if probing > probeRounds*time.Second+now.Waited/probeShare {
			t.Errorf("it probed for %v of a transfer that takes %v", probing, now.Waited)
		}
	}
}

func TestEachHungSenderCostsTheSameWhileAnotherIsUntried(t *testing.T) {
	s := NewSenders(time.Second, rate)
	for sender := causal.MemberID(1); sender < 6; sender++ {
		if left := play(s, sender, 0, steady(0), sender+1); left != hungRounds {
			t.Errorf("sender %d was left after %d s", sender, left)
		}
	}
}

func TestASenderThatHangsAfterItsOfferIsLeftWithinTheBound(t *testing.T) {
	bugtest.ExpectFailure(t, "Stall2b", `it was left after 30 s`, func(t *testing.T) {
		if left := play(NewSenders(time.Second, rate), 1, 0, steady(0), 2); left > 20 {
			t.Errorf("it was left after %d s", left)
		}
	})
}

func TestOnlyTheFirstSenderIsLeftEarlyForMakingNoOffer(t *testing.T) {
	s := NewSenders(time.Second, rate)
	for i, want := range []time.Duration{windowRounds * time.Second, hungRounds * time.Second} {
		w, now := s.Watch(causal.MemberID(i+1), Sample{}), Sample{}
		for left := false; !left && now.Waited < time.Hour; {
			now.Waited += time.Second
			left, _ = w.Judge(now, []causal.MemberID{9})
		}
		if now.Waited != want {
			t.Errorf("sender %d was left after %v, want %v", i+1, now.Waited, want)
		}
	}
}
