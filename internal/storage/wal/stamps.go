package wal

import "time"

// stampsMax is seven hours of a cut-off depot that makes 40 edits a second, in 2 MiB.
const stampsMax = 1 << 20

// A Stamp is a hash of the time at which an entry was appended, or zero if that is not known. A process that is
// resumed from a snapshot of its memory uses positions again, and only their stamps tell its two lives apart.
type Stamp uint16

// Differs reports whether two stamps are known, and cannot be those of one entry.
func (s Stamp) Differs(other Stamp) bool { return s != 0 && other != 0 && s != other }

func stampOf(t time.Time) Stamp { return max(1, Stamp(uint64(t.UnixNano())*0x9e3779b97f4a7c15>>48)) }

// stamps is a ring of the latest entries' stamps, which outlast the entries.
type stamps struct {
	ring  []Stamp
	added uint64
}

func (s *stamps) add(stamp Stamp) {
	if len(s.ring) < stampsMax {
		s.ring = append(s.ring, 0)
	}
	s.ring[s.added%stampsMax] = stamp
	s.added++
}

// Stamp returns that of a position, if it is among the latest that were appended since Open.
func (l *Log) Stamp(position uint64) Stamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.stamps
	if position > l.head || l.head-position >= uint64(len(s.ring)) {
		return 0
	}
	return s.ring[(s.added-1-(l.head-position))%stampsMax]
}
