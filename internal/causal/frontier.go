package causal

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/codec"
)

// A Frontier is how far a replica has come at one moment. It never changes once a context has been made from it,
// since it keeps what it has worked out for that.
type Frontier struct {
	Cover
	Watermark Clock
	// Retirements are all that the clock covers. They are also the Cover's Retired.
	Retirements *Retirements
	Lives       Lives
	// Baseline is the newest stable one, or nil.
	Baseline *Baseline
	// Baselines returns any baseline that the clock covers. It may be nil if there is none.
	Baselines func(BaselineName) (*Baseline, error)
	// Laggards, unless it is nil, is from this frontier or an earlier one.
	Laggards *Laggards

	same     *Frontier // has the same clock, and works out the listables for both
	listOnce sync.Once
	listable []listable
	listing  atomic.Pointer[listing] // the last that was asked for
}

// Under returns f with a later watermark.
func (f *Frontier) Under(watermark Clock) *Frontier {
	return &Frontier{
		Cover: f.Cover, Watermark: watermark, Retirements: f.Retirements, Lives: f.Lives,
		Baseline: f.Baseline, Baselines: f.Baselines, same: cmp.Or(f.same, f),
	}
}

// Naming returns f with a baseline, unless f lacks that, and with the means to find others. It leaves f as it is.
func (f *Frontier) Naming(b *Baseline, find func(BaselineName) (*Baseline, error)) *Frontier {
	if b != nil && !f.Covers(b.Name.Dot) {
		b = nil
	}
	return &Frontier{Cover: f.Cover, Watermark: f.Watermark, Retirements: f.Retirements, Lives: f.Lives, Baseline: b, Baselines: find}
}

// A Life is the stamps of an origin's first batch, and of the last that a replica has. Zero is always safe for either,
// and is what an origin has whose stamps are not known, or may have fallen.
type Life struct{ First, Last int64 }

// Ended is the last stamp of an origin that has promised to make no more edits.
const Ended = 1 << 62

// Life returns the part of its origin's life that b shows. It lacks the beginning, unless b is that.
func (b *Batch) Life() Life {
	life := Life{Last: min(b.Time, Ended-1)}
	if b.First.Counter == 1 {
		life.First = life.Last
	}
	if b.Edits[len(b.Edits)-1].Key == EndKey {
		life.Last = Ended
	}
	return life
}

// Lives has the life of each origin in a clock.
type Lives map[Origin]Life

// Extend adds to what is known of an origin's life.
func (l Lives) Extend(o Origin, more Life) {
	known := l[o]
	l[o] = Life{max(known.First, more.First), max(known.Last, more.Last)}
}

// Append appends the lives of a clock, which the reader must have.
func (l Lives) Append(b []byte, of Clock) []byte {
	first := int64(0)
	for _, o := range of.Origins() {
		life := l[o]
		b, first = codec.AppendInt(codec.AppendInt(b, life.First-first), life.Last-life.First), life.First
	}
	return b
}

// ReadLives reads what Lives.Append wrote.
func ReadLives(r *codec.Reader, of Clock) Lives {
	lives, first := make(Lives, len(of)), int64(0)
	for _, o := range of.Origins() {
		first += r.Int()
		lives[o] = Life{first, first + r.Int()}
	}
	return lives
}

// Stable reports whether every sound member has d. A retired origin has left the watermark, and is stable as far as it was retired.
func (f *Frontier) Stable(d Dot) bool { return d.Counter <= f.stableUpTo(d.Origin) }

func (f *Frontier) stableUpTo(o Origin) uint64 {
	return Cover{Clock: f.Watermark, Retired: f.Retired}.Last(o)
}

// witnessesMax is about 100 bytes of a context. See journal/bugs/bug-known3-trimmed-delete.md.
const witnessesMax = 8

// Witnesses returns the last stable dots of the origins that have written latest. A member that is cut off lacks those first.
func (f *Frontier) Witnesses() []Dot {
	dots := f.Watermark.Dots()
	slices.SortStableFunc(dots, func(a, b Dot) int { // an origin that has ended has no stamp left, and comes last
		return cmp.Compare(f.LastStamp(b.Origin)%Ended, f.LastStamp(a.Origin)%Ended)
	})
	return slices.Clone(dots[:min(len(dots), witnessesMax)])
}

// LastStamp returns that of the last batch which the replica has of an origin, whether or not that has left the clock.
func (f *Frontier) LastStamp(o Origin) int64 {
	if life, inClock := f.Lives[o]; inClock {
		return life.Last
	}
	return f.Retirements.End(o).Stamp
}

// passed reports whether the replica has all of an origin's batches up to a stamp.
// Several batches may share a stamp, so it must have a later one.
func (f *Frontier) passed(o Origin, stamp int64) bool { return f.LastStamp(o) > stamp }

// Laggards are the only open origins of a baseline that may have yet to pass a stamp. They spare most writes a look at all the others.
type Laggards struct {
	baseline *Baseline
	stamp    int64
	origins  []Origin
}

// FindLaggards returns those of f's baseline, or nil if it has none. An origin that has ended is among them, since its stamp falls when it is retired.
func (f *Frontier) FindLaggards(stamp int64) *Laggards {
	if f.Baseline == nil {
		return nil
	}
	lags := func(o Origin) bool { return !f.passed(o, stamp) || f.LastStamp(o) == Ended }
	return &Laggards{f.Baseline, stamp, filter(f.Baseline.Open, lags)}
}

// mayLag returns some of a baseline's open origins, among which are all that have yet to pass a stamp.
func (f *Frontier) mayLag(b *Baseline, stamp int64) []Origin {
	if l := f.Laggards; l != nil && l.baseline.Name == b.Name && stamp <= l.stamp {
		return l.origins
	}
	return b.Open
}

// A Horizon makes a context cover all that its replica had up to a record's floor, in a few bytes. It covers a baseline's clock,
// and each open origin's versions up to the floor. The context lists any other origin that may have a version so old.
type Horizon struct {
	Baseline BaselineName // zero if the replica had none
	Floor    int64        // zero if there is no horizon
	// Exceptions are the open origins that are not covered by stamp, in order. The context has their exact counters.
	Exceptions []Origin
}

// A listable origin must be listed by the contexts whose floors are at least from.
type listable struct {
	last Dot
	from int64
	open bool
}

// lastOpen returns the last dot that the replica is known to have of one of its baseline's open origins.
// It has the baseline's, even if damage has taken the retirement that says how far the origin came.
func (f *Frontier) lastOpen(o Origin) Dot { return Dot{o, max(f.Last(o), f.Baseline.Clock[o])} }

// listables is worked out once for all the records that share a frontier.
func (f *Frontier) listables() []listable {
	if f.same != nil {
		return f.same.listables()
	}
	f.listOnce.Do(func() {
		base := cmp.Or(f.Baseline, &Baseline{})
		f.listable = make([]listable, 0, len(base.Open))
		for _, o := range base.Open { // its stamps stand for its counters only below the last that has come
			f.listable = append(f.listable, listable{f.lastOpen(o), f.LastStamp(o), true})
		}
		for o, n := range f.Clock {
			if last := (Dot{o, n}); !base.Clock.Covers(last) && !base.IsOpen(o) && !f.Retirements.Implies(base.Clock, last) {
				f.listable = append(f.listable, listable{last, f.Lives[o].First, false})
			}
		}
		for _, end := range base.retiredOutside(f.Retirements) {
			if o := end.Dot.Origin; f.Clock[o] == 0 && !base.IsOpen(o) {
				f.listable = append(f.listable, listable{last: end.Dot})
			}
		}
	})
	return f.listable
}

// A listing is the listables of every floor from least to most. It never changes, and contexts share its memory.
type listing struct {
	least, most int64
	dots        DotSet
	exceptions  []Origin
}

// listingFor seldom has to go through the listables: most floors lie above the members that are away, and below all the others.
func (f *Frontier) listingFor(floor int64) *listing {
	last := &cmp.Or(f.same, f).listing
	if known := last.Load(); known != nil && known.least <= floor && floor <= known.most {
		return known
	}
	found := &listing{least: math.MinInt64, most: math.MaxInt64}
	for _, l := range f.listables() {
		if l.from > floor {
			found.most = min(found.most, l.from-1)
			continue
		}
		if found.least, found.dots = max(found.least, l.from), append(found.dots, UpTo(l.last)); l.open {
			found.exceptions = append(found.exceptions, l.last.Origin)
		}
	}
	slices.Sort(found.exceptions)
	found.dots, found.exceptions = NewDotSet(found.dots...), slices.Clip(found.exceptions)
	last.Store(found)
	return found
}

// horizon names all that f has up to a floor, apart from some versions. It returns the ranges that the context must list.
func (f *Frontier) horizon(floor int64, except DotSet) (h Horizon, listed []Range) {
	shared := f.listingFor(floor) // whose lists have no room, so appending to one copies it
	h.Floor, h.Exceptions, listed = floor, shared.exceptions, shared.dots
	if f.Baseline == nil {
		return h, listed
	}
	h.Baseline = f.Baseline.Name
	for _, r := range except { // a ban by stamp could not spare them
		if f.Baseline.IsOpen(r.Origin) {
			listed, h.Exceptions = append(listed, UpTo(f.lastOpen(r.Origin))), append(h.Exceptions, r.Origin)
		}
	}
	if len(h.Exceptions) > len(shared.exceptions) {
		slices.Sort(h.Exceptions)
		h.Exceptions = slices.Compact(h.Exceptions)
	}
	return h, listed
}
