package causal_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests demand rare steps, which the fewer and shorter cases that rapid draws under -short may not reach.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m,
		"TestRepairedRecordsAreWhatTheSlowModelShows",
	)
}
