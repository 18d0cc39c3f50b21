package replica_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests take too long for go test -short.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m,
		"TestRacingWritesReplaceJustWhatTheirContextsSaw",
		"TestTheListOfConflictsHasOneThatAPartialReadLeavesOut",
		"TestAPartialReadShowsACountersExactTotalOrNone",
		// This one is quick, but demands a rare step that the fewer and shorter cases of -short may not reach.
		"TestRealReplicasThatRetireOriginsShowWhatTheSlowModelDoes",
	)
}
