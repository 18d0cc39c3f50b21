package replica

import (
	"crypto/rand"

	"depotledger.example/depot/internal/causal"
)

// surround writes on either side of the wagon, so that damage to those writes makes a hole over it.
func (d *depot) surround(value string) {
	d.t.Helper()
	d.put("wagon/6", value, causal.Context{})
	d.put("wagon/8", "beside it", causal.Context{})
}

func (d *depot) compact() {
	d.t.Helper()
	must(d.t, d.store.Compact(d.ctx))
}

// wideValue makes its record wide, however it is compressed.
func wideValue() string {
	value := make([]byte, 80<<10)
	_, _ = rand.Read(value)
	return string(value)
}

func (d *depot) sweepRetiring() {
	d.t.Helper()
	must(d.t, d.lock.Lock(d.ctx))
	defer d.lock.Unlock()
	d.origins.move(d.store.Retiring())
}
