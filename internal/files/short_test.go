package files_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests take too long for go test -short, which is also what the race detector runs.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m,
		"TestAPowerCutAtAnyStepOfASaveLeavesTheWholeFileOrNoRecord",
		"TestAPowerCutAtAnyStepOfATransferLosesNothing",
		"TestFilesFillALineAndAddLittleToAnEditsTime",
	)
}
