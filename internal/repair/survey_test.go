package repair_test

import (
	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// surround writes on either side of the wagon, so that damage to those writes makes a hole over it.
func surround(d *Depot, value string) {
	d.T.Helper()
	d.Put("wagon/6", value, causal.Context{})
	d.Put("wagon/8", "beside it", causal.Context{})
}
