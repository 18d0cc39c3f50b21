// Package causal is the kernel: dots, clocks, edits, records and contexts. It does no I/O and reads no time.
//
// It is a dotted version vector whose vector is factored out of each record and into the replica's one clock.
// Everything here serves one invariant:
//
//	A replica shows exactly the parts that its clock covers and that no covered edit replaced.
//
// So equal clocks mean equal data. A read gives a [Context] (context.go), a write turns that into an [Edit] (draft.go),
// each replica turns the edit into a [Change] without reading anything (edit.go), and a [Record] is the merge
// of its key's changes (record.go). docs/protocol.md has the rules.
package causal

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/codec"
)

// A MemberID names a member for good: it is never given to another.
type MemberID uint32

// MaxMemberID is the highest MemberID. The lowest is 1.
const MaxMemberID MemberID = 1<<(64-incarnationBits) - 1

// Phase spreads members evenly from 0 to 1, for background tasks that they should not
// all do at the same moment.
func (m MemberID) Phase() float64 { return math.Mod(float64(m)*math.Phi, 1) }

// An Origin is one incarnation of one member: the member's ID, and random bits drawn
// when it started (R1).
type Origin uint64

const incarnationBits = 40

// NewOrigin returns the origin of member m for the given random draw.
func NewOrigin(m MemberID, random uint64) Origin {
	return Origin(uint64(m)<<incarnationBits | random&(1<<incarnationBits-1))
}

// Member returns the member whose incarnation this is.
func (o Origin) Member() MemberID { return MemberID(o >> incarnationBits) }

func (o Origin) String() string { return strconv.FormatUint(uint64(o), 16) }

// A Dot names one edit: the Counter-th that its origin made, from 1.
type Dot struct {
	Origin  Origin
	Counter uint64
}

// dotBytes is the least that an encoded dot takes.
const dotBytes = 9

// counterMax leaves room to add a batch's length to any decoded counter.
const counterMax = 1 << 62

func (d Dot) String() string { return string(d.AppendString(nil)) }

// ParseDot reads what Dot.String wrote.
func ParseDot(text string) (Dot, error) {
	origin, counter, _ := strings.Cut(text, "-")
	o, originErr := strconv.ParseUint(origin, 16, 64)
	n, counterErr := strconv.ParseUint(counter, 10, 64)
	if d := (Dot{Origin(o), n}); originErr == nil && counterErr == nil && d.Valid() {
		return d, nil
	}
	return Dot{}, fmt.Errorf("%q is not a dot, such as 1a2b3c4d5e6-42", text)
}

// AppendString appends what String returns.
func (d Dot) AppendString(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, uint64(d.Origin), 16), '-'), d.Counter, 10)
}

// Compare orders dots the same way at every replica. The order says nothing
// about causality.
func (d Dot) Compare(e Dot) int {
	if d.Origin != e.Origin {
		return cmp.Compare(d.Origin, e.Origin)
	}
	return cmp.Compare(d.Counter, e.Counter)
}

func byOrigin(a, b Dot) int { return cmp.Compare(a.Origin, b.Origin) }

func (d Dot) before(e Dot) bool {
	return d.Origin < e.Origin || d.Origin == e.Origin && d.Counter < e.Counter
}

// Append appends d's encoding to b.
func (d Dot) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendFixed(b, uint64(d.Origin)), d.Counter)
}

// ReadDot reads what Dot.Append wrote.
func ReadDot(r *codec.Reader) Dot {
	d := Dot{Origin(r.Fixed()), r.Uint()}
	if !d.Valid() {
		r.Fail()
	}
	return d
}

// AppendOptional is Append for a dot that may be zero.
func (d Dot) AppendOptional(b []byte) []byte {
	if d.Counter == 0 {
		return codec.AppendBool(b, false)
	}
	return d.Append(codec.AppendBool(b, true))
}

// ReadOptionalDot reads what Dot.AppendOptional wrote.
func ReadOptionalDot(r *codec.Reader) Dot {
	if !r.Bool() {
		return Dot{}
	}
	return ReadDot(r)
}

// Valid reports whether an edit could have d's counter.
func (d Dot) Valid() bool { return d.Counter > 0 && d.Counter <= counterMax }

// appendDots is codec.AppendList without its indirect calls, which would move b to the heap.
func appendDots(b []byte, dots []Dot) []byte {
	b = codec.AppendUint(b, len(dots))
	for _, d := range dots {
		b = d.Append(b)
	}
	return b
}

// ReadMember reads a MemberID that codec.AppendUint wrote.
func ReadMember(r *codec.Reader) MemberID {
	m := r.Uint()
	if m == 0 || m > uint64(MaxMemberID) {
		r.Fail()
	}
	return MemberID(m)
}
