package causaltest

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Depot is the kernel put together in the simplest way, with maps for a disk.
type Depot struct {
	causal.History
	Origin    causal.Origin
	Records   map[string]causal.Record
	Watermark causal.Clock
	// Table has the retired origins, which may have left Clock and Watermark (R17).
	Table causal.Clock
	// Pending has the removals that wait for each dot (R4).
	Pending map[causal.Dot][]causal.Pending
}

// NewDepot returns an empty one.
func NewDepot(member causal.MemberID) *Depot {
	d := &Depot{causal.NewHistory(), causal.NewOrigin(member, 0), map[string]causal.Record{}, causal.Clock{}, causal.Clock{}, map[causal.Dot][]causal.Pending{}}
	d.Retired = d.Table
	return d
}

// Whole returns the clock, with the origins that have left it.
func (d *Depot) Whole() causal.Clock {
	whole := d.Clock.Clone()
	whole.Join(d.Table)
	return whole
}

// NextDot returns the dot of the depot's next edit.
func (d *Depot) NextDot() causal.Dot {
	return causal.Dot{Origin: d.Origin, Counter: d.Last(d.Origin) + 1}
}

// Change applies c to a record.
func (d *Depot) Change(key string, c causal.Change) {
	c.Inherit(d.Records[key].Versions)
	d.Records[key] = causal.Record{Versions: causal.Change{Adds: slices.Clone(d.Records[key].Versions)}.Then(c).Adds}
}

// Deliver is History.Deliver, with the pending removals kept and carried out.
func (d *Depot) Deliver(b causal.Batch, i int) causal.Effect {
	effect := d.History.Deliver(b, i)
	for _, p := range effect.Pends {
		d.pend(p)
	}
	if len(effect.Change.Adds) > 0 {
		for _, p := range d.Pending[b.Original(i)] {
			effect.Change = effect.Change.Then(p.Change())
		}
		delete(d.Pending, b.Original(i))
	}
	return effect
}

func (d *Depot) pend(p causal.Pending) {
	if !slices.Contains(d.Pending[p.Dot], p) {
		d.Pending[p.Dot] = append(d.Pending[p.Dot], p)
	}
}

// Apply delivers a Ready batch.
func (d *Depot) Apply(b causal.Batch) {
	for i, e := range b.Edits {
		effect := d.Deliver(b, i)
		d.Change(e.Key, effect.Change)
		for _, last := range effect.Retires {
			d.Table.Raise(last)
		}
	}
}

// Join takes a state delta of some keys from sender (R6, R7, R9, R11).
func (d *Depot) Join(sender *Depot, keys []string) {
	asked := d.Whole()
	full := !asked.CoversAll(sender.Watermark) || !asked.CoversAll(sender.Table)
	listed := map[string]bool{}
	for dot, waiting := range d.Pending {
		listed[waiting[0].Key] = listed[waiting[0].Key] || sender.Covers(dot)
	}
	for _, key := range keys {
		delta := causal.NewDelta(key, sender.Records[key], causal.Cover{Clock: asked, Copies: sender.Copies})
		if !full && len(delta.Lacked) == 0 && !listed[key] {
			continue
		}
		delta = sent(delta, sender.Clock.Origins())
		d.Change(key, delta.Join(d.Records[key], d.Cover, sender.Cover))
	}
	for _, waiting := range sender.Pending {
		for _, p := range waiting {
			d.pend(p)
		}
	}
	d.Clock.Join(d.Lacking(sender.Clock))
	for _, last := range sender.Table.Entries() {
		if d.Table.Raise(last); d.Clock[last.Origin] > 0 {
			d.Clock.Raise(last)
		}
	}
	d.Copies = d.Copies.With(sender.Copies...)
	d.Watermark.Join(sender.Watermark)
	for dot, waiting := range d.Pending {
		if d.Covers(dot) {
			for _, p := range waiting {
				d.Change(p.Key, p.Change())
			}
			delete(d.Pending, dot)
		}
	}
}

// sent returns a delta as it arrives.
func sent(d causal.Delta, origins []causal.Origin) (arrived causal.Delta) {
	w := causal.ColumnWriter{Origins: origins}
	w.Add(d)
	if err := w.Each(origins, func(d causal.Delta) error { arrived = d; return nil }); err != nil {
		panic(err)
	}
	return arrived
}

// Trim waits for only one other depot, as if the rest had expired (R10).
func (d *Depot) Trim(other *Depot) {
	stable := d.Clock.Clone()
	stable.Meet(other.Clock)
	d.Watermark.Join(stable)
	for key, r := range d.Records {
		d.Records[key] = r.Trim(d.Watermark)
		for _, v := range d.Records[key].Versions {
			if v.Tombstone && (causal.Cover{Clock: d.Watermark, Copies: d.Copies, Retired: d.Table}).Covers(v.Dot) {
				d.Change(key, causal.Change{Removes: []causal.Dot{v.Dot}})
			}
		}
	}
}
