package migrate_test

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
)

func TestASalvageOfFormat1ListsNoReplacedValue(t *testing.T) {
	bugtest.ExpectFailure(t, "Ops2c", `it only lists map\["wagon/4":`, func(t *testing.T) {
		_, members := unpack(t, "1.0-killed")
		york := members[0]
		members[1].start()
		members[2].start()
		york.refill()
		converge(t, members...)
		if listed := york.salvageOwn(); len(listed) > 0 {
			t.Fatalf("it only lists %q", listed)
		}
		converge(t, members...)
		york.showsBut(nil)
	})
}
