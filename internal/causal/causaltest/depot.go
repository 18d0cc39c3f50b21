// Package causaltest is the slow model of records. A [Depot] puts the real kernel and merge operator together
// with no disk. A [History] is the oracle, which forgets nothing. A [World] plays random histories of both.
package causaltest

import (
	"maps"
	"math"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Depot is a replica with maps for a disk. All that it sends or stores goes through the real encodings.
type Depot struct {
	causal.Cover
	Origin    causal.Origin
	Watermark causal.Clock
	// Wall is its wall clock, in milliseconds.
	Wall int64
	// GoneMax is its cap on Gone.
	GoneMax int

	lives       causal.Lives
	baselines   []*causal.Baseline
	retirements *causal.Retirements
	// swept says that retired origins leave its frontier. Clock and Watermark always keep them, for the oracle.
	swept  bool
	stacks map[string][]operand

	incoming *incoming // nil unless a state delta is on its way in
}

// NewDepot returns an empty one, with no cap on Gone.
func NewDepot(member causal.MemberID) *Depot {
	return &Depot{
		Cover: causal.Cover{Clock: causal.Clock{}}, Origin: causal.NewOrigin(member, 0), Watermark: causal.Clock{},
		GoneMax: math.MaxInt, lives: causal.Lives{}, stacks: map[string][]operand{},
	}
}

// Clone returns a backup of d.
func (d *Depot) Clone() *Depot {
	c := *d
	c.Clock, c.Watermark, c.lives = d.Clock.Clone(), d.Watermark.Clone(), maps.Clone(d.lives)
	c.baselines, c.stacks, c.incoming = slices.Clone(d.baselines), map[string][]operand{}, nil
	for key, stack := range d.stacks {
		c.stacks[key] = slices.Clone(stack)
	}
	return &c
}

// NextDot returns the dot of the depot's next edit.
func (d *Depot) NextDot() causal.Dot {
	return causal.Dot{Origin: d.Origin, Counter: d.Last(d.Origin) + 1}
}

// Place returns what the oracle may know of the depot.
func (d *Depot) Place() Place { return Place{Has: d.Covers, Stable: d.Watermark.Covers} }

// Frontier returns how far the depot has come.
func (d *Depot) Frontier() *causal.Frontier {
	f := &causal.Frontier{
		Cover: causal.Cover{Clock: d.Clock.Clone()}, Watermark: d.Watermark.Clone(),
		Lives: maps.Clone(d.lives), Baselines: d.baseline, Retirements: d.retirements,
	}
	f.Retired = d.retirements
	for o, n := range d.Clock {
		if d.swept && d.retirements.Last(o) == n {
			delete(f.Clock, o)
			delete(f.Watermark, o)
			delete(f.Lives, o)
		}
	}
	for _, b := range d.baselines {
		if d.Watermark.Covers(b.Name.Dot) {
			f.Baseline = b
		}
	}
	return f
}

// Make gives some edits the depot's next dots, and applies them.
func (d *Depot) Make(edits ...causal.Edit) causal.Batch {
	b := causal.Batch{First: d.NextDot(), Time: max(d.Wall, d.lives[d.Origin].Last), Edits: edits}
	b = must(causal.ParseBatch(b.Append(nil)))
	d.Apply(b)
	return b
}

// Apply delivers a Ready batch.
func (d *Depot) Apply(b causal.Batch) {
	if readiness := d.Readiness(b); readiness != causal.Ready {
		panic("a batch is applied that is not ready")
	}
	before := d.Frontier()
	for i, e := range b.Edits {
		if r, retires := b.Retirement(i); retires {
			d.retirements = d.retirements.With(r)
		} else if strings.HasPrefix(e.Key, causal.BaselinePrefix) {
			d.baselines = append(d.baselines, must(causal.ParseBaseline(&causal.Version{Dot: b.Dot(i), Value: e.Value})))
		} else if c := b.Change(i); !c.Empty() {
			d.push(e.Key, c, before)
		}
	}
	d.Clock.Raise(b.Last())
	d.lives.Extend(b.First.Origin, b.Life())
}

// ApplyAll is Apply for very many batches, each of one edit of a key.
func (d *Depot) ApplyAll(key string, batches []causal.Batch) {
	var merged func([]causal.Batch) causal.Change
	merged = func(run []causal.Batch) causal.Change {
		if len(run) == 1 {
			return run[0].Change(0)
		}
		return merged(run[:len(run)/2]).Then(merged(run[len(run)/2:]))
	}
	d.push(key, merged(batches), d.Frontier())
	for _, b := range batches {
		d.Clock.Raise(b.Last())
		d.lives.Extend(b.First.Origin, b.Life())
	}
}

// MakeBaseline makes one of the depot's clock, in which the chosen origins are open.
func (d *Depot) MakeBaseline(open func(causal.Origin) bool) causal.Batch {
	b := &causal.Baseline{Name: causal.BaselineName{Dot: d.NextDot(), Number: uint32(len(d.baselines))}, Clock: d.Frontier().Clock}
	b.Open = slices.DeleteFunc(d.Clock.Origins(), func(o causal.Origin) bool { return !open(o) })
	return d.Make(b.Edit())
}

// Retire retires the chosen ones among its member's other origins, if they are stable. One may yet go on, from an old disk.
func (d *Depot) Retire(chosen func(causal.Origin) bool) causal.Batch {
	var ends []causal.Dropped
	for _, last := range d.Clock.OfMember(d.Origin.Member()).Dots() {
		if o := last.Origin; o != d.Origin && d.Watermark.Covers(last) && d.retirements.Last(o) < last.Counter && chosen(o) {
			ends = append(ends, causal.Dropped{Dot: last, Stamp: d.lives[o].Last})
		}
	}
	return d.Make(causal.RetireEdit(ends, nil))
}

func (d *Depot) baseline(name causal.BaselineName) (*causal.Baseline, error) {
	if i := slices.IndexFunc(d.baselines, func(b *causal.Baseline) bool { return b.Name == name }); i >= 0 {
		return d.baselines[i], nil
	}
	return nil, codec.ErrMalformed
}

// Carried returns a context as it comes back from a client.
func Carried(c causal.Context) causal.Context { return must(causal.ParseContext(c.Append(nil))) }

// Answered returns the context that a retry of a write would get.
func Answered(a causal.Answer, request causal.Context) causal.Context {
	r := codec.NewReader(a.Append(nil))
	stored := causal.ReadAnswer(r)
	return Carried(must(stored, r.Done()).To(request))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
