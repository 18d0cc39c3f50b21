package causal

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"depotledger.example/depot/internal/codec"
)

// These reserved keys are of the edits that a member makes about origins, unasked. Only a baseline leaves a record.
const (
	// RetireKey is that of a RetireEdit.
	RetireKey = OriginPrefix + "retire"
	// TickKey is that of an empty edit, which only shows that its origin has come to a later stamp.
	TickKey = OriginPrefix + "tick"
	// EndKey is that of an origin's last edit, which shows that it has passed every stamp.
	EndKey = OriginPrefix + "end"
	// BaselinePrefix begins the keys of baselines, which are in order from the newest to the oldest.
	BaselinePrefix = OriginPrefix + "baseline/"
	// OriginPrefix begins them all.
	OriginPrefix = "\x00~origins/"
)

// LeavesNoRecord reports whether e is a retirement, a tick or an origin's end.
func (e *Edit) LeavesNoRecord() bool {
	return e.Key == TickKey || e.Key == EndKey || e.Key == RetireKey
}

// A BaselineName is how a context names one. Two that were made at once share a number, and are siblings in one record.
type BaselineName struct {
	Dot
	Number uint32 // one more than that of the newest which its author had
}

// Key returns that of the baseline's record.
func (n BaselineName) Key() string {
	return fmt.Sprintf("%s%08x", BaselinePrefix, math.MaxUint32-n.Number)
}

func (n BaselineName) append(b []byte) []byte {
	if b = n.AppendOptional(b); n.Counter > 0 {
		b = codec.AppendUint(b, uint64(n.Number))
	}
	return b
}

func readBaselineName(r *codec.Reader) (n BaselineName) {
	if n.Dot = ReadOptionalDot(r); n.Counter > 0 {
		number := r.Uint()
		if n.Number = uint32(number); number > math.MaxUint32 {
			r.Fail()
		}
	}
	return n
}

// A Baseline is a permanent edit that holds its author's clock, and waits for that. It lets a context name a whole
// clock by one dot: all that the baseline's clock implies, and its open origins up to a stamp.
// Any author, any moment and any choice of open origins is exact. Good ones only make contexts shorter.
type Baseline struct {
	Name  BaselineName
	Clock Clock
	Open  []Origin // in order, and all in Clock

	outside outside
}

// NewBaseline returns that of a replica which has come to f, with only the origin of its name. It
// opens the origins that seem to be in use:
// its author's, and those of members that are staying, unless they have ended, or had stopped when another of their member's began.
// An origin with no stamps is never open, since its versions' times may be in any order.
func NewBaseline(f *Frontier, author Origin, staying func(MemberID) bool) *Baseline {
	began := map[MemberID]int64{}
	for o, life := range f.Lives {
		if life.First < life.Last { // or it may be one edit, made beside the origin in use
			began[o.Member()] = max(began[o.Member()], life.First)
		}
	}
	b := &Baseline{Name: BaselineName{Dot: Dot{Origin: author}}, Clock: f.Clock.Clone()}
	for _, o := range f.Clock.Origins() {
		last := f.Lives[o].Last
		inUse := o == author || last >= began[o.Member()] && staying(o.Member()) && f.Retirements.Last(o) < f.Clock[o]
		if inUse && last > 0 && last != Ended {
			b.Open = append(b.Open, o)
		}
	}
	return b
}

// IsOpen reports whether contexts that name b may cover an origin by stamp. A nil baseline has no open origin.
func (b *Baseline) IsOpen(o Origin) bool {
	if b == nil {
		return false
	}
	_, open := slices.BinarySearch(b.Open, o)
	return open
}

// Gain estimates how many entries contexts would save at f if they named b, and not an earlier baseline, which may be nil.
// It leaves out the author, whom each baseline takes past the one before.
func (b *Baseline) Gain(earlier *Baseline, f *Frontier) (entries int) {
	then := Frontier{Cover: f.Cover, Retirements: f.Retirements, Lives: f.Lives, Baseline: earlier}
	for _, l := range then.listables() {
		if o := l.last.Origin; o != b.Name.Origin && (!l.open || l.from != Ended && !b.IsOpen(o)) {
			entries++
		}
	}
	return entries
}

// plainTag begins the value of a baseline or a retirement, so that it is text to whatever looks for an envelope.
const plainTag = 'b'

// Edit returns the edit that declares b, which must be made as the dot in its name.
func (b *Baseline) Edit() Edit {
	e := Edit{Key: b.Name.Key(), Value: codec.AppendUint(codec.AppendUint([]byte{plainTag}, uint64(b.Name.Number)), len(b.Clock))}
	for _, d := range b.Clock.Dots() {
		e.Value = codec.AppendBool(d.Append(e.Value), b.IsOpen(d.Origin))
		e.Awaits = append(e.Awaits, Awaited{Dot: d})
	}
	return e
}

// ParseBaseline reads the version that a baseline's edit has left.
func ParseBaseline(v *Version) (*Baseline, error) {
	r := codec.NewReader(v.Value)
	tag := r.Narrow(1)
	b := &Baseline{Name: BaselineName{v.Dot, uint32(r.Uint())}, Clock: Clock{}}
	for range r.Count(dotBytes + 1) {
		d := ReadDot(r)
		if b.Clock.Raise(d); r.Bool() {
			b.Open = append(b.Open, d.Origin)
		}
	}
	if tag != plainTag || !slices.IsSorted(b.Open) {
		r.Fail()
	}
	return b, r.Done()
}

// outside has the ends of the retired origins that a baseline does not cover, or has as open. They are few, and finding
// them takes a pass over all the retirements, so a baseline keeps them until there are more.
type outside struct {
	sync.Mutex
	of   *Retirements
	ends []Dropped
}

func (b *Baseline) retiredOutside(t *Retirements) []Dropped {
	known := &b.outside
	known.Lock()
	defer known.Unlock()
	if known.of == t {
		return known.ends
	}
	var ends []Dropped
	whole := t.Expand(b.Clock)
	for r := range t.all() {
		if !whole.Covers(r.Dot) || b.IsOpen(r.Dot.Origin) {
			ends = append(ends, t.End(r.Dot.Origin))
		}
	}
	known.of, known.ends = t, slices.Compact(ends)
	return known.ends
}
