//go:build unported

package stories

import (
	"testing"
)

func TestARecoveredIncrementShowsThatAnotherLifeHasGoneOnWithItsSum(t *testing.T) {
	t.Parallel()
	livesScene{common: "i", first: "i", rest: "VVVi", steps: "ab"}.play(t)
}
