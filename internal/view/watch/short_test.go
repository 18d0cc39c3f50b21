package watch_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// This test takes too long for go test -short.
func TestMain(m *testing.M) { tiertest.ShortSkips(m, "TestAWatchGetsThroughKeysThatNeverStopChanging") }
