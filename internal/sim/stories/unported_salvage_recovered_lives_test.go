//go:build unported

package stories

import (
	"testing"
)

func TestRecoveredLivesThatDoNotOverlapKeepTheirIncrements(t *testing.T) {
	t.Parallel()
	livesThatDoNotOverlap(t, 0, 1, 2, 3)
	livesThatDoNotOverlap(t, 2, 0, 3, 1)
}
