package nodestate

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

func poll(covered, pending, waiting, expired int) stability.Poll {
	return stability.Poll{Others: covered + pending + waiting + expired, Covered: covered, Waiting: waiting, Pending: make([]causal.MemberID, pending), Unheard: make([]causal.MemberID, pending)}
}

func TestWhatEndsAWait(t *testing.T) {
	stale, floor := State{Stale: Restored}, State{Floor: causal.Clock{1: 7}}
	for name, c := range map[string]struct {
		State
		Evidence
		whole bool
	}{
		"alone, by its own roster":             {stale, Evidence{}, false},
		"a cluster of one, with no records":    {State{Stale: Empty, Refill: true}, Evidence{}, false},
		"the other of two":                     {stale, Evidence{Poll: poll(1, 0, 0, 0)}, true},
		"one of two others":                    {stale, Evidence{Poll: poll(1, 1, 0, 0)}, false},
		"half of the others":                   {stale, Evidence{Poll: poll(299, 299, 1, 0)}, false},
		"most of the others":                   {stale, Evidence{Poll: poll(300, 299, 0, 0)}, false},
		"all but one of the others":            {stale, Evidence{Poll: poll(598, 1, 0, 0)}, false},
		"all of the others":                    {stale, Evidence{Poll: poll(599, 0, 0, 0)}, true},
		"all but one that waits, and has more": {stale, Evidence{Poll: stability.Poll{Others: 2, Covered: 1, Waiting: 1, Ahead: []causal.MemberID{3}}}, false},
		"the only one that is not waiting":     {stale, Evidence{Poll: poll(1, 0, 598, 0)}, true},
		"the only one that has not expired":    {stale, Evidence{Poll: poll(1, 0, 0, 1)}, true},
		"only stale disks":                     {stale, Evidence{Poll: poll(0, 0, 2, 0)}, false},
		"only expired members":                 {stale, Evidence{Poll: poll(0, 0, 0, 2)}, false},
		"everyone, but own edits are to come":  {stale, Evidence{Poll: poll(2, 0, 0, 0), LacksOwn: true}, false},
		"everyone, but no resync":              {State{Refused: true}, Evidence{Poll: poll(2, 0, 0, 0)}, false},
		"a floor that is reached":              {floor, Evidence{Cover: causal.Cover{Clock: causal.Clock{1: 7}}, Poll: poll(0, 2, 0, 0)}, true},
		"a floor that is not":                  {floor, Evidence{Cover: causal.Cover{Clock: causal.Clock{1: 6}}, Poll: poll(1, 1, 0, 0)}, false},
		"a floor that most others lack":        {floor, Evidence{Poll: poll(2, 1, 0, 0)}, true},
		"a floor, and only stale disks":        {floor, Evidence{Poll: poll(0, 0, 2, 0)}, true},
		"a floor that one expired may hold":    {floor, Evidence{Poll: poll(0, 0, 1, 1)}, false},
	} {
		if c.Review(c.Evidence); c.Whole() != c.whole {
			t.Errorf("%s: whole is %t", name, c.Whole())
		}
	}
}

func TestAResyncFromAStalePeerEndsOnlyTheRefusal(t *testing.T) {
	var s State
	s.Refuse(causal.Clock{1: 7})
	s.Refuse(causal.Clock{2: 3})
	s.Resynced()
	if s.Review(Evidence{Cover: causal.Cover{Clock: causal.Clock{2: 3}}, Poll: poll(0, 3, 1, 0)}); s.NeedsResync() || s.Whole() {
		t.Errorf("%+v", s)
	}
	if s.Accept(time.Hour); !s.Whole() {
		t.Errorf("after the override: %+v", s)
	}
}

func TestRunsAreOrderedAcrossALostDiskWhateverTheWallClockSays(t *testing.T) {
	var lost State
	lost.Begin(time.Unix(2e9, 0))
	s := State{Stale: Empty}
	s.Begin(time.Unix(0, 0))
	if s.Review(Evidence{Poll: poll(1, 0, 0, 0)}); !s.Whole() || s.Forgiven(lost.Began) || s.Forgiven(s.Began) {
		t.Errorf("too much is forgiven: %+v", s)
	}
	s.Forgive(lost.Began)
	if s.Begin(time.Unix(0, 0)); !s.Forgiven(lost.Began) || s.Forgiven(s.Began) {
		t.Errorf("the lost run does not come before the next: %+v", s)
	}
}

func TestADamagedLogExplainsNoEditThatThisDiskMayHaveMade(t *testing.T) {
	stored, logged, explained, unknown := causal.NewOrigin(1, 1), causal.NewOrigin(1, 2), causal.NewOrigin(1, 3), causal.NewOrigin(1, 4)
	has := causal.Cover{Clock: causal.Clock{stored: 5, explained: 5}}
	for origin, want := range map[causal.Origin]bool{stored: false, logged: false, explained: true, unknown: true} {
		s := State{Stale: DamagedLog, LogHeld: causal.Clock{logged: 5}, Explained: []causal.Origin{explained}}
		lacked := causal.Clock{unknown: 9, origin: 9}
		if got := s.OnlyLogWasLost(lacked, has); got != want {
			t.Errorf("a peer holds %v, and only the log was lost: %t", lacked, got)
		}
		if s.Stale = ""; s.OnlyLogWasLost(lacked, has) {
			t.Errorf("a peer holds %v, and a sound log explains that", lacked)
		}
	}
}

func TestASecondPeersSignOfAResumeIsHeededAfterADamagedLog(t *testing.T) {
	written, earlier := causal.NewOrigin(1, 1), causal.NewOrigin(1, 2)
	s := State{Stale: DamagedLog, LogHeld: causal.Clock{written: 5}}
	has := causal.Cover{Clock: s.LogHeld}
	if !s.OnlyLogWasLost(causal.Clock{earlier: 1}, has) {
		t.Fatal("an earlier disk's edit is taken for a resume")
	}
	if s.MarkStale(DamagedLog); s.IsNews(DamagedLog) || len(s.Unexplained(causal.Clock{written: 5})) > 0 {
		t.Errorf("what it knows already is news to %+v", s)
	}
	if s.Review(Evidence{Cover: has, Poll: stability.Poll{Others: 2, Covered: 1, Unheard: []causal.MemberID{3}}}); s.Whole() {
		t.Error("it has not waited for every member")
	}
	if s.OnlyLogWasLost(causal.Clock{written: 6}, has) || !s.IsNews(PeerAhead) {
		t.Errorf("%+v ignores the sign", s)
	}
	if s.MarkStale(PeerAhead); s.Replaced() {
		t.Error("the log still explains what it lacks")
	}
}
