package lifecycle

import "testing"

func TestWhatANodeDoesNextAndWhetherItAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		Observed
		next   Action
		serves bool
	}{
		"all is well":                         {Observed{CaughtUp: true}, Serve, true},
		"the disk is old":                     {Observed{}, CatchUp, false},
		"a log was set aside":                 {Observed{CaughtUp: true, Recovering: true}, Serve, false},
		"damage is found":                     {Observed{Failure: Damaged, CaughtUp: true}, Quarantine, false},
		"it is set aside, and nothing opens":  {Observed{Failure: Damaged, CaughtUp: true, Closed: true}, Reopen, false},
		"reads fail":                          {Observed{Failure: ReadsFail, CaughtUp: true}, Reopen, false},
		"time jumps over an unwritten edit":   {Observed{Failure: TimeGap, CaughtUp: true}, Reopen, false},
		"a write fails":                       {Observed{Failure: NoWrites, CaughtUp: true}, SendOnly, true},
		"a write fails on an old disk":        {Observed{Failure: NoWrites}, SendOnly, false},
		"it starts on a read-only disk":       {Observed{Failure: NoWrites, CaughtUp: true, ReadOnly: true}, SendOnly, false},
		"a read-only disk has room":           {Observed{Failure: NoWrites, ReadOnly: true, HasRoom: true}, SendOnly, false},
		"it has no room to set its log aside": {Observed{Failure: NoRoom, ReadOnly: true}, SendOnly, false},
		"there is room again":                 {Observed{Failure: NoRoom, ReadOnly: true, HasRoom: true}, Reopen, false},
	} {
		if next, serves := Next(c.Observed), CanServe(c.Observed); next != c.next || serves != c.serves {
			t.Errorf("%s: it does %d and answers: %t; want %d and %t", name, next, serves, c.next, c.serves)
		}
	}
}
