package budget

import (
	"testing"
	"time"
)

func TestPassesOverASmallStoreThatKeepsChangingComeToOneADay(t *testing.T) {
	var s Streak
	var rests []time.Duration
	for range 20 {
		rest := s.Rest(100, 10_000, time.Minute)
		s, rests = s.Next(rest, rest), append(rests, rest)
	}
	if rests[2] != time.Minute || rests[3] != 2*time.Minute || rests[19] != 24*time.Hour {
		t.Errorf("the rests are %v", rests)
	}
	if s = s.Next(72*time.Hour, rests[19]); s.Rest(100, 10_000, time.Minute) != time.Minute {
		t.Error("a quiet spell does not end the streak")
	}
	if rest := s.Rest(10_000, 100<<30, time.Minute); rest < 48*time.Hour {
		t.Errorf("a store of few, large values rests for %v", rest)
	}
}
