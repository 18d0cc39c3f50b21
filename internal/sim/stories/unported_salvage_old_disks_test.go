//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// The loss brings back a value whose overwrite only an old disk has. Its unsent write then reaches one member
// by a state delta, from a backup of it, and the other from its log.
func TestMembersAgreeOnAnOldDisksWriteToAValueThatALossBroughtBack(t *testing.T) {
	t.Parallel()
	sendAnOldDisksWriteBothWays(t, false)
}

func TestMembersAgreeOnTheWriteOfAnOldDiskThatHasHeardOfALoss(t *testing.T) {
	t.Parallel()
	sendAnOldDisksWriteBothWays(t, true)
}
