package lsm

import (
	"encoding/binary"
	"math"

	"depotledger.example/depot/internal/storage/sstable"
)

// A chain is one key's entries in a memtable. Each is the place of the one before, its kind, and its value.
//
// A reader must not have to visit them all, since one key can fill a memtable. So whenever
// enough short ones have gathered, a summary is added that does what they do. It is
// long, and stays, if that is much. They are kept beneath it for the walks that began earlier.
type chain struct {
	newest place
	loose  uint32 // bytes in the short changes that a reader comes to first
}

const chainBytes = placeBytes + 4

const (
	kindWhole = 1 << iota
	kindLong
	kindSummary // its value begins with the place of the entry before those that it stands for
)

// extend adds an entry to a chain.
func (m *memtable) extend(c *chain, e sstable.Entry) {
	if e.Long && c.loose > 0 {
		m.summarize(c, true)
	}
	copy(m.link(c, kindOf(e.Whole, e.Long), len(e.Value)), e.Value)
	if c.loose += uint32(len(e.Value)); e.Whole || e.Long {
		c.loose = 0
	}
	if form := m.opts.Long; form != nil && int(c.loose) > form.ShortBytesMax*3/2 {
		m.summarize(c, false)
	}
}

func kindOf(whole, long bool) (kind byte) {
	if whole {
		kind |= kindWhole
	}
	if long {
		kind |= kindLong
	}
	return kind
}

// link adds an entry, and returns room for its value.
func (m *memtable) link(c *chain, kind byte, n int) []byte {
	at, b := m.values.reserve(placeBytes + 1 + n)
	binary.LittleEndian.PutUint64(b, uint64(c.newest))
	b[placeBytes], c.newest = kind, at
	m.bytes += int64(lengthBytes + len(b))
	return b[placeBytes+1:]
}

// A link is an entry of a chain.
type link struct {
	kind          byte
	value         []byte
	before, below place // they differ in a summary
}

func (m *memtable) linkAt(at place) link {
	b := m.values.at(at)
	l := link{kind: b[placeBytes], value: b[placeBytes+1:], before: place(binary.LittleEndian.Uint64(b))}
	if l.below = l.before; l.kind&kindSummary != 0 {
		l.below, l.value = place(binary.LittleEndian.Uint64(l.value)), l.value[placeBytes:]
	}
	return l
}

// summarize adds a summary of the short entries at the top of a chain.
func (m *memtable) summarize(c *chain, long bool) {
	var s stack
	below := c.newest
	for below != nowhere && !s.whole {
		l := m.linkAt(below)
		if l.kind&kindLong != 0 {
			break
		}
		s.pushLink(l)
		below = l.below
	}
	value, err := s.fold(m.opts.MergeOperator, false)
	if long = long && len(value) > 0 || len(value) > m.opts.Long.ShortBytesMax; long && err == nil {
		value, err = m.opts.Long.Lengthen(value)
	}
	if c.loose = 0; err != nil {
		return // whoever reads them meets the same error
	}
	room := m.link(c, kindSummary|kindOf(s.whole, long), placeBytes+len(value))
	binary.LittleEndian.PutUint64(room, uint64(below))
	if copy(room[placeBytes:], value); !long {
		c.loose = uint32(len(value))
	}
}

func (s *stack) pushLink(l link) {
	if whole := l.kind&kindWhole != 0; whole || len(l.value) > 0 {
		if l.kind&kindLong != 0 {
			s.longs = append(s.longs, longEntry{at: len(s.values)})
		}
		s.push(l.value, whole)
	}
	s.summarized = s.summarized || l.kind&kindSummary != 0
}

const everywhere place = math.MaxUint64

// gather adds to s those of a key's entries that were added later than after, and no later
// than upTo. If s is then summarized, it may also have some that were not later than after.
func (m *memtable) gather(id keyID, after, upTo place, s *stack) {
	for at := m.keys.chain(id).newest; at > after && !s.whole; {
		l := m.linkAt(at)
		if at <= upTo {
			s.pushLink(l)
		} else if l.below < upTo {
			l.below = l.before // some of what it stands for may be wanted
		}
		at = l.below
	}
}
