package replication

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
)

func TestAnOldBackupNeverOutranksItsClusterByItsDigest(t *testing.T) {
	const low, high, later = 31<<16 | 1, 31<<16 | 9, 32 << 16
	for name, c := range map[string]struct {
		own, theirs          uint64
		whole, refusal, want bool
	}{
		"a member is called by a backup":     {low, high, true, false, false},
		"a backup is refused by a member":    {high, low, false, true, true},
		"a backup is called by a member":     {high, low, false, false, true},
		"the lower of two whole disks":       {low, high, true, true, true},
		"the higher of two whole disks":      {high, low, true, true, false},
		"a later generation calls":           {high, later, true, false, true},
		"an earlier one refuses an old disk": {later, high, false, true, false},
	} {
		if got := givesWay(c.own, c.theirs, c.whole, c.refusal); got != c.want {
			t.Errorf("%s: it gives way: %t", name, got)
		}
	}
}

func TestAClusterDoesNotGiveWayToAnOldDiskThatPassesForCurrent(t *testing.T) {
	const cluster, oldDisk = 31<<16 | 1, 31<<16 | 9
	bugtest.ExpectFailure(t, "Rescue3b", `the cluster gives way`, func(t *testing.T) {
		if givesWay(cluster, oldDisk, true, true) {
			t.Error("the cluster gives way")
		}
	})
}
