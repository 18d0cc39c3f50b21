package progress

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
)

const rate, records, recordBytes = 1 << 20, 1_000_000, 100

// play runs a transfer at the bytes a second that speed gives for the records done so
// far, and returns the second in which its sender was left, or zero.
func play(s *Senders, sender causal.MemberID, done uint64, speed func(done uint64) uint64, others ...causal.MemberID) int {
	w, now := s.Watch(sender, done), Sample{Done: done, Total: records}
	for second := 1; now.Done < records && second < 100_000; second++ {
		bytes := speed(now.Done)
		now.Waited, now.Bytes, now.Done = now.Waited+time.Second, now.Bytes+bytes, now.Done+bytes/recordBytes
		if w.Leave(now, others) {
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

func TestAnAskerWhoseOwnLinkIsSlowTriesEachPeerOnce(t *testing.T) {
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

func TestAnAskerWhoseOwnLinkIsSlowSpendsLittleOnTrials(t *testing.T) {
	for _, left := range []uint64{records / 200, records / 20} {
		s, lost, seconds := NewSenders(time.Second, rate), 0, int(left*recordBytes/(rate/100))
		for sender := causal.MemberID(1); sender <= 16; sender++ {
			w, now := s.Watch(sender, 0), Sample{Total: left}
			for now.Done < left && !w.Leave(now, []causal.MemberID{sender + 1}) {
				now.Waited, now.Bytes = now.Waited+time.Second, now.Bytes+rate/100
				now.Done = now.Bytes / recordBytes
			}
			if now.Done >= left {
				break
			}
			lost += int(now.Waited.Seconds())
		}
		if lost > windowRounds+seconds/trialShare {
			t.Errorf("it threw away %d s of a transfer that takes %d", lost, seconds)
		}
	}
}
