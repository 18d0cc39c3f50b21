package causal

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// RetireKey is the reserved key of the edits that retire origins (R17).
const RetireKey = "\x00~retire"

// Retired gives the last counter of each origin that has been retired, and zero for any other.
// Such an origin may be left out of a clock, so that clocks do not grow with every start.
type Retired interface{ Last(Origin) uint64 }

// Last lets a Clock serve as Retired.
func (c Clock) Last(o Origin) uint64 { return c[o] }

// Retirement returns the edit that retires some stable origins, each at its last dot. It
// waits for those dots: whoever covers it covers them, and need not
// list them. It has an origin of its own, which a later retirement retires in turn.
func Retirement(fresh Origin, time int64, last []Dot) Batch {
	e := Edit{Key: RetireKey, Versionless: true, Awaits: make([]Awaited, len(last))}
	for i, d := range last {
		e.Awaits[i].Dot = d
	}
	return Batch{First: Dot{fresh, 1}, Time: time, Edits: []Edit{e}}
}

// Retires returns the origins in the clock that an edit retires.
func (c Cover) Retires(e *Edit) (last []Dot) {
	if e.Key != RetireKey {
		return nil
	}
	for _, a := range e.Awaits {
		if c.Clock.Covers(a.Dot) {
			last = append(last, a.Dot)
		}
	}
	return last
}

// A Sum stands for a set of clock entries. It is the same in whatever order they
// are added, so entries may move between a clock and a table without changing it.
type Sum struct {
	Edits uint64
	Hash  [2]uint64
}

// Raise replaces an origin's entry, whose counter was from, with d.
func (s *Sum) Raise(d Dot, from uint64) {
	if d.Counter <= from {
		return
	}
	was, is := entryHash(Dot{d.Origin, from}), entryHash(d)
	s.Edits += d.Counter - from
	s.Hash[0] += is[0] - was[0]
	s.Hash[1] += is[1] - was[1]
}

// Remove takes an entry out.
func (s *Sum) Remove(d Dot) {
	was := entryHash(d)
	s.Edits -= d.Counter
	s.Hash[0] -= was[0]
	s.Hash[1] -= was[1]
}

func entryHash(d Dot) [2]uint64 {
	if d.Counter == 0 {
		return [2]uint64{}
	}
	var buf [32]byte
	sum := sha256.Sum256(d.Append(buf[:0]))
	return [2]uint64{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

// Digest is equal for two sums exactly when they are of the same entries.
func (s Sum) Digest() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.Hash[0]), s.Hash[1]))
}

// Retires reports whether b is a Retirement.
func (b Batch) Retires() bool { return b.Edits[0].Key == RetireKey }
