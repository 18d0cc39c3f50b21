package replica

import (
	"crypto/rand"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
)

// surround writes on either side of the wagon, so that damage to those writes makes a hole over it.
func (d *depot) surround(value string) {
	d.t.Helper()
	d.put("wagon/6", value, causal.Context{})
	d.put("wagon/8", "beside it", causal.Context{})
}

// overwrite replaces the wagon's value many times.
func (d *depot) overwrite(value string) {
	d.t.Helper()
	for range 130 {
		d.put(wagon, value, d.get(wagon).Context)
	}
}

func (d *depot) compact() {
	d.t.Helper()
	must(d.t, d.store.Compact(d.ctx))
}

// removeAboveDamage spoils the table that has knowing's old value. No clock can vouch for that, so only the table above tells of its removal.
func removeAboveDamage(writer, knowing, stale *depot) {
	writer.overwrite("old")
	writer.surround("spoilt")
	knowing.transfer(writer)
	stale.transfer(writer)
	writer.overwrite("new")
	knowing.transfer(writer)
	knowing.rot("spoilt")
}

// removeUnderDamage gives knowing a removal that stale lacks, and later a table around it that can be spoilt.
func removeUnderDamage(writer, knowing, stale *depot, between func()) {
	writer.overwrite("old")
	knowing.transfer(writer)
	stale.transfer(writer)
	writer.overwrite("new")
	knowing.transfer(writer)
	between()
	writer.surround("spoilt")
	knowing.transfer(writer)
}

// wideValue makes its record wide, however it is compressed.
func wideValue() string {
	value := make([]byte, 80<<10)
	_, _ = rand.Read(value)
	return string(value)
}

// retire has an origin leave a depot's clock.
func (d *depot) retire(o causal.Origin) {
	d.t.Helper()
	d.deliver(causaltest.Retirement(DrawOrigin(98), causal.Dot{Origin: o, Counter: d.Clock()[o]}).Append(nil))
	d.sweepRetiring()
}

func (d *depot) sweepRetiring() {
	d.t.Helper()
	must(d.t, d.lock.Lock(d.ctx))
	defer d.lock.Unlock()
	d.origins.move(d.store.Retiring())
}
