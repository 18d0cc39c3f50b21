package replica

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

var worldKeys = []string{"axle", "brake"}

const worldDocument = document.Prefix + "wagon"

func (d *depot) covers(dot causal.Dot) bool {
	must(d.t, d.lock.Lock(d.ctx))
	defer d.lock.Unlock()
	return d.history.Covers(dot)
}
