// Package causaltest puts the kernel together in the simplest way, for tests.
package causaltest

import "depotledger.example/depot/internal/causal"

// A Depot is a replica with maps for a disk.
type Depot struct {
	causal.Cover
	Origin    causal.Origin
	Records   map[string]causal.Record
	Watermark causal.Clock
}

// NewDepot returns an empty one.
func NewDepot(member causal.MemberID) *Depot {
	return &Depot{causal.Cover{Clock: causal.Clock{}}, causal.NewOrigin(member, 0), map[string]causal.Record{}, causal.Clock{}}
}

// NextDot returns the dot of the depot's next edit.
func (d *Depot) NextDot() causal.Dot {
	return causal.Dot{Origin: d.Origin, Counter: d.Last(d.Origin) + 1}
}

// Frontier returns how far the depot has come. It lasts until the depot changes.
func (d *Depot) Frontier() *causal.Frontier {
	return &causal.Frontier{Cover: d.Cover, Watermark: d.Watermark}
}

// Change applies c to a record.
func (d *Depot) Change(key string, c causal.Change) {
	d.Records[key] = d.Records[key].Change().Clone().Then(c).Record()
}

// Apply delivers a Ready batch.
func (d *Depot) Apply(b causal.Batch) {
	for i, e := range b.Edits {
		d.Change(e.Key, b.Change(i))
	}
	d.Clock.Raise(b.Last())
}
