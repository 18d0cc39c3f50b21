package schedule_test

import (
	"flag"
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// go test -short plays the first few seeds of two families.
func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		*schedules = min(*schedules, 8)
	}
	tiertest.ShortRunsOnly(m,
		"TestRandomSchedules",
		"TestSchedulesOfDocuments",
	)
}
