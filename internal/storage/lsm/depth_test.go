package lsm

import (
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/bugtest"
)

func TestATableThatIsMendedInManyPlacesComesBackForTheRest(t *testing.T) {
	mendInPlaces(t, depthMax)
}

func TestATableThatIsMendedInMorePlacesThanAPartitionHasTablesComesBackForTheRest(t *testing.T) {
	bugtest.ExpectFailure(t, "Holes22", `keys are still refused`, func(t *testing.T) { mendInPlaces(t, sparedDepthMax) })
}

// mendInPlaces has a table that two starts cannot open. The second finds it in one more part than there were mends.
func mendInPlaces(t *testing.T, places int) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarginal(t, 1)
		m.failBlock(m.fill(), -1)
		m.restart()
		for i := range places {
			m.mendAway(4*i+1, 4*i+3)
		}
		m.flush()
		m.restart()
		time.Sleep(time.Minute) // for any compaction
		m.wantAllBack()
	})
}
