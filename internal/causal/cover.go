package causal

// A Cover is the edits that a replica has had.
type Cover struct {
	Clock Clock
	// Retired, unless it is nil, has the origins that Clock may leave out.
	Retired Retired
}

// Last returns the counter up to which an origin's edits have been delivered, whether or not it has left the clock.
func (c Cover) Last(o Origin) uint64 {
	if n := c.Clock[o]; n > 0 || c.Retired == nil {
		return n
	}
	return c.Retired.Last(o)
}

// Covers reports whether d has been delivered. Every cover has the zero dot.
func (c Cover) Covers(d Dot) bool { return d.Counter == 0 || d.Counter <= c.Last(d.Origin) }

// Lacking returns the entries of other that have not been delivered.
func (c Cover) Lacking(other Clock) Clock {
	lacking := Clock{}
	for o, n := range other {
		if n > c.Last(o) {
			lacking[o] = n
		}
	}
	return lacking
}

// A Readiness says whether a batch can be delivered now.
type Readiness int

const (
	Ready     Readiness = iota
	Duplicate           // already delivered, so it must be dropped
	Early               // its origin's earlier edits come first
	Dependent           // it waits for another origin's edit
)

// Readiness says whether a replica that has had c can deliver b.
func (c Cover) Readiness(b Batch) Readiness {
	readiness, _ := b.Readiness(c.Last)
	return readiness
}

// Dependency returns a dot that b must wait for, if c lacks any. A batch waits for all that its edits do.
func (c Cover) Dependency(b Batch) (d Dot, lacks bool) { return b.dependency(c.Last) }

// Readiness says whether a replica can deliver b, given its Cover's Last. If b is Dependent, it also returns a dot that b waits for.
func (b *Batch) Readiness(last func(Origin) uint64) (_ Readiness, awaited Dot) {
	switch next := last(b.First.Origin) + 1; {
	case b.First.Counter < next:
		return Duplicate, Dot{}
	case b.First.Counter > next:
		return Early, Dot{}
	}
	if d, lacks := b.dependency(last); lacks {
		return Dependent, d
	}
	return Ready, Dot{}
}

func (b *Batch) dependency(last func(Origin) uint64) (d Dot, lacks bool) {
	if b.Needs.Counter > 0 && b.Needs.Counter > last(b.Needs.Origin) {
		return b.Needs, true
	}
	for i := range b.Edits {
		for _, a := range b.Edits[i].Awaits {
			if a.Dot.Counter > last(a.Dot.Origin) {
				return a.Dot, true
			}
		}
	}
	return Dot{}, false
}
