package store

import (
	"cmp"
	"context"
	"errors"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/sstable"
)

// This file says how long trails are kept (R15). Every origin's last for trailEras, and an era that is not stable
// outlasts that. As one expires, the trails of a few origins are copied to the long trails, which have eras of their own.

const (
	// heldErasMax bounds the eras that wait for a member which is away. It is a day at full load, in about 20 GB.
	heldErasMax = 128
	// The long trails keep trailEras whole eras of longEraBytes. With 16 neighbours among 600 that is a week at full load.
	longEraBytes = 512 << 20
	// Their eras are numbered from firstLongEra.
	firstLongEra = 1 << 62
	// copyBytesMax is how much goes to them in one batch.
	copyBytesMax = 256 << 10
)

// ages says which eras have expired. It is zero until the owner first takes charge of that, and meanwhile none waits.
type ages struct {
	managed bool
	first   uint64 // the oldest era that has not
	copied  uint64 // bytes that have gone to the long trails
}

func (t *Trails) loadAges() error {
	value, err := t.s.mirrored.get([]byte{tableTrailAges})
	if err == nil {
		r := codec.NewReader(value)
		t.ages.Store(&ages{value != nil, r.Uint(), r.Uint()})
	}
	return err
}

func (t *Trails) saveAges(a ages) {
	b := t.s.NewBatch()
	b.set([]byte{tableTrailAges}, codec.AppendUint(codec.AppendUint(nil, a.first), a.copied))
	b.Commit(0)
	t.ages.Store(&a)
}

func (t *Trails) era() uint64 {
	return t.s.position.Load() / cmp.Or(t.s.opts.TrailEra, trailEraPositions)
}

func erasBefore(era, n uint64) uint64 { return max(era, n) - n }

func (t *Trails) firstEra() uint64 {
	switch a := t.ages.Load(); {
	case a == nil: // a compaction has begun while the store is being opened
		return 0
	case a.managed:
		return max(a.first, erasBefore(t.era(), heldErasMax+trailEras)) // which leaves Age the time to copy them
	}
	return erasBefore(t.era(), trailEras)
}

func (t *Trails) longEraBytes() uint64 { return cmp.Or(t.s.opts.LongTrailEra, longEraBytes) }

// longEras returns the first and the last of the long trails that have not expired. If there are none, the last is below the first.
func (t *Trails) longEras() (first, last uint64) {
	a := t.ages.Load()
	if a == nil || !a.managed {
		return firstLongEra, firstLongEra - 1
	}
	last = a.copied / t.longEraBytes()
	return firstLongEra + erasBefore(last, trailEras), firstLongEra + last
}

func erasFrom(first, last uint64) (eras []uint64) {
	for era := first; era <= last; era++ {
		eras = append(eras, era)
	}
	return eras
}

// shortEras returns those of every origin's trails that have not expired, in order.
func (t *Trails) shortEras() []uint64 { return erasFrom(t.firstEra(), t.era()) }

// eras returns all that have not expired, in the order of their trails.
func (t *Trails) eras() []uint64 {
	short := t.shortEras() // first, since one may be copied and expire meanwhile
	return append(erasFrom(t.longEras()), short...)
}

func (t *Trails) expired(key []byte) bool {
	if len(key) == 0 || key[0] != tableTrails {
		return false
	}
	era := codec.NewReader(key[1:]).Fixed()
	firstLong, _ := t.longEras()
	return era < t.firstEra() || firstLongEra <= era && era < firstLong
}

// An Aging is what the owner knows of the trails that are still wanted.
type Aging struct {
	// Unstable reports whether some member may stand at a dot, or before it, in an origin that has gone on.
	Unstable func(causal.Dot) bool
	// Long reports whether an origin has long trails here.
	Long func(causal.Origin) bool
	// Tight says that the disk has no room for either, so the long trails shrink.
	Tight bool
	// Exclusive runs a commit while nothing is being ingested.
	Exclusive func(commit func()) error
	Task      *budget.Task
}

// Age lets the eras expire that are no longer wanted. Only one call may run at a time.
func (t *Trails) Age(ctx context.Context, rule Aging) error {
	if o := t.s.opts; o.TrailEra != 0 && o.LongTrailEra == 0 {
		return nil
	}
	for t.firstEra() < erasBefore(t.era(), trailEras) || !t.ages.Load().managed && t.era() >= trailEras/2 {
		a := *t.ages.Load()
		if a.first = t.firstEra(); a.managed {
			if expires, err := t.outlive(ctx, &a, rule); !expires || err != nil {
				return err
			}
			a.first++
		} else { // damage may have taken an earlier count, whose eras must stay expired
			a.managed, a.copied = true, t.era()*t.longEraBytes()
		}
		if err := rule.Exclusive(func() { t.saveAges(a) }); err != nil {
			return err
		}
	}
	return nil
}

// outlive reports whether the first era may expire, once it has durably copied what is to outlive that.
func (t *Trails) outlive(ctx context.Context, a *ages, rule Aging) (expires bool, _ error) {
	if rule.Tight {
		if a.first+trailEras+1 == t.era() { // so those that were held go first
			a.copied += t.longEraBytes()
		}
		return true, nil
	}
	if a.first+heldErasMax > t.era() {
		if held, err := t.held(ctx, a.first, rule); held || err != nil {
			return false, err
		}
	}
	bytes, err := t.copyToLong(ctx, a.first, rule)
	if a.copied += bytes; err == nil && bytes > 0 {
		err = t.s.Flush(ctx)
	}
	return true, err
}

// held reports whether an era has a trail that is not stable. It remembers that, since the answer may stay the same for hours.
func (t *Trails) held(ctx context.Context, era uint64, rule Aging) (bool, error) {
	if t.heldEra == era && rule.Unstable(t.heldBy) {
		return true, nil
	}
	held := false
	err := t.eachOf(ctx, era, era, rule.Task, func(_ uint64, trail causal.Trail) bool {
		t.heldEra, t.heldBy = era, causal.Dot{Origin: trail.Origin, Counter: trail.Last}
		held = rule.Unstable(t.heldBy)
		return !held
	})
	return held, err
}

var errTrailsDamaged = errors.New("the trails have a hole, which may have uncovered some under their old names")

// copyToLong returns how many bytes of an era it has copied. Readers pass over a trail that they find twice.
func (t *Trails) copyToLong(ctx context.Context, era uint64, rule Aging) (bytes uint64, err error) {
	if t.s.Holes().InTrails() {
		return 0, errTrailsDamaged
	}
	var entries []sstable.Entry
	committed := uint64(0)
	commit := func() {
		b := t.s.NewBatch()
		b.entries, entries, committed = append(b.entries, entries...), nil, bytes
		b.Commit(0)
	}
	_, long := t.longEras()
	unread := t.eachOf(ctx, era, era, rule.Task, func(_ uint64, trail causal.Trail) bool {
		if trail = t.believed(trail); trail.Origin != ownLog && trail.Last > trail.After && rule.Long(trail.Origin) {
			e := trailEntry(long, trail)
			entries, bytes = append(entries, e), bytes+uint64(len(e.Key)+len(e.Value))
		}
		if bytes-committed >= copyBytesMax {
			err = rule.Exclusive(commit)
		}
		return err == nil
	})
	if err = errors.Join(err, unread); err == nil && len(entries) > 0 {
		err = rule.Exclusive(commit)
	}
	return bytes, err
}

// eachOf visits every trail of some eras, until visit returns false.
func (t *Trails) eachOf(ctx context.Context, first, last uint64, task *budget.Task, visit func(era uint64, _ causal.Trail) bool) error {
	w := lenientWalk(t.s.tree)
	for w.Seek(numberKey(tableTrails, first), numberKey(tableTrails, last+1)); w.Valid() && ctx.Err() == nil; w.Next() {
		if trail, ok := parseTrail(w.Value()); ok && !visit(codec.NewReader(w.Key()[1:]).Fixed(), trail) {
			break
		}
		task.Yield(ctx)
	}
	return errors.Join(w.Close(), ctx.Err())
}

// Size returns about the disk that the trails take, once they are large. A state delta does not send them.
func (t *Trails) Size() int64 { return t.s.tree.SizeFrom([]byte{tableTrails}) }
