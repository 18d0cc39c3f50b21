package replication

import "testing"

func TestAnOldBackupNeverOutranksItsClusterByItsDigest(t *testing.T) {
	const low, high, later = 31<<16 | 1, 31<<16 | 9, 32 << 16
	const caller = waiting
	for name, c := range map[string]struct {
		own, theirs            uint64
		ownCredit, theirCredit credit
		want                   bool
	}{
		"a member is called by a backup":            {low, high, current, caller, false},
		"a backup is refused by a member":           {high, low, waiting, current, true},
		"a backup is called by a member":            {high, low, waiting, caller, true},
		"the lower of two whole disks":              {low, high, current, current, true},
		"the higher of two whole disks":             {high, low, current, current, false},
		"a later generation calls":                  {high, later, current, caller, true},
		"an earlier one refuses an old disk":        {later, high, waiting, current, false},
		"a member is refused by an accepted backup": {low, high, current, unconfirmed, false},
		"an accepted backup is refused by a member": {high, low, unconfirmed, current, true},
		"an accepted backup is called by another":   {low, high, unconfirmed, caller, false},
		"the lower of two accepted backups":         {low, high, unconfirmed, unconfirmed, true},
		"the higher of two accepted backups":        {high, low, unconfirmed, unconfirmed, false},
	} {
		if got := givesWay(c.own, c.theirs, c.ownCredit, c.theirCredit); got != c.want {
			t.Errorf("%s: it gives way: %t", name, got)
		}
	}
}
