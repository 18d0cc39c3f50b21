package lsm

import (
	"bytes"
	"encoding/binary"

	"depotledger.example/depot/internal/storage/sstable"
)

// A chain is one key's entries in a memtable, linked from the newest to the oldest.
//
// A reader must not have to visit them all, since one key can fill a memtable. So whenever
// enough short ones have gathered, a summary is added that does what they do. It is
// long, and stays, if that is much. They are kept beneath it for the walks that began earlier.
type chain struct {
	newest place
	loose  uint32 // plain bytes in the short changes that a reader comes to first
}

const chainBytes = placeBytes + 4

// A link is an entry of a chain. In an arena it is its kind, [before], [below], and its value after its length.
type link struct {
	kind   byte
	value  []byte // coded, if its kind says so
	before place
	below  place // in a summary, the link before those that it stands for; in any other, the one before
}

const (
	kindWhole = 1 << iota
	kindLong
	kindSummary
	kindLater // it has one before it
	kindCoded // by the memtable's words
	kindLarge // the arena has only its value's number in memtable.large
)

const (
	// inlineBytesMax bounds the values in an arena, and so what the end of each chunk can waste.
	inlineBytesMax = 4 << 10
	linkBytesMax   = 1 + 2*placeBytes + binary.MaxVarintLen32
	// sliceBytes is what a large value takes beside its bytes.
	sliceBytes = 24
)

func kindOf(whole, long bool) (kind byte) {
	if whole {
		kind |= kindWhole
	}
	if long {
		kind |= kindLong
	}
	return kind
}

// extend adds an entry to its key's chain.
func (m *memtable) extend(c *chain, e *sstable.Entry) {
	if e.Long && c.loose > 0 {
		m.summarize(c, e.Key, true)
	}
	m.link(c, e.Key, link{kind: kindOf(e.Whole, e.Long), value: e.Value})
	if c.loose += uint32(len(e.Value)); e.Whole || e.Long {
		c.loose = 0
	}
	if form := m.opts.Long; form != nil && int(c.loose) > form.ShortBytesMax*3/2 {
		m.summarize(c, e.Key, false)
	}
}

// link makes l the newest of a key's chain. It copies l's value, which is plain.
func (m *memtable) link(c *chain, key []byte, l link) {
	m.plainBytes += int64(linkBytesMax + len(l.value))
	if c.newest != nowhere {
		l.kind |= kindLater
	}
	if len(l.value) > inlineBytesMax || l.kind&kindLong != 0 {
		large := bytes.Clone(l.value)
		m.large, m.bytes = append(m.large, large), m.bytes+int64(sliceBytes+cap(large))
		m.coded = binary.AppendUvarint(m.coded[:0], uint64(len(m.large)-1))
		l.kind, l.value = l.kind|kindLarge, m.coded
	} else if m.words != nil && len(l.value) > 0 && m.opts.Worded.span().holds(key) {
		m.coded = m.words.AppendCoded(m.coded[:0], l.value)
		l.kind, l.value = l.kind|kindCoded, m.coded
	}
	at, b := m.arena.reserve(linkBytesMax + len(l.value))
	if b = append(b, l.kind); l.kind&kindLater != 0 {
		b = binary.LittleEndian.AppendUint32(b, uint32(c.newest))
	}
	if l.kind&kindSummary != 0 {
		b = binary.LittleEndian.AppendUint32(b, uint32(l.below))
	}
	b = append(binary.AppendUvarint(b, uint64(len(l.value))), l.value...)
	m.arena.keep(b)
	c.newest, m.bytes = at, m.bytes+int64(len(b))
}

func (m *memtable) linkAt(at place) link {
	b := m.arena.from(at)
	l, b := link{kind: b[0]}, b[1:]
	if l.kind&kindLater != 0 {
		l.before, b = place(binary.LittleEndian.Uint32(b)), b[placeBytes:]
	}
	if l.below = l.before; l.kind&kindSummary != 0 {
		l.below, b = place(binary.LittleEndian.Uint32(b)), b[placeBytes:]
	}
	if l.value, _ = cutSized(b); l.kind&kindLarge != 0 {
		number, _ := binary.Uvarint(l.value)
		l.value = m.large[number]
	}
	return l
}

// summarize adds a summary of the short entries at the top of a key's chain.
func (m *memtable) summarize(c *chain, key []byte, long bool) {
	var s stack
	below := c.newest
	for below != nowhere && !s.whole {
		l := m.linkAt(below)
		if l.kind&kindLong != 0 {
			break
		}
		m.push(&s, l)
		below = l.below
	}
	value, err := s.fold(m.opts.MergeOperator, false)
	if long = long && len(value) > 0 || len(value) > m.opts.Long.ShortBytesMax; long && err == nil {
		value, err = m.opts.Long.Lengthen(value)
	}
	if c.loose = 0; err != nil {
		return // whoever reads them meets the same error
	}
	if m.link(c, key, link{kind: kindSummary | kindOf(s.whole, long), value: value, below: below}); !long {
		c.loose = uint32(len(value))
	}
}

// push adds a link's entry to s.
func (m *memtable) push(s *stack, l link) {
	if l.kind&kindCoded != 0 {
		from := len(s.copies)
		s.copies = m.words.AppendDecoded(s.copies, l.value)
		l.value = s.copies[from:]
	}
	if whole := l.kind&kindWhole != 0; whole || len(l.value) > 0 {
		if l.kind&kindLong != 0 {
			s.longs = append(s.longs, longEntry{at: len(s.values)})
		}
		s.push(l.value, whole)
	}
	s.summarized = s.summarized || l.kind&kindSummary != 0
}

// gather adds to s those of a key's entries that were added later than after, and no later
// than upTo. If s is then summarized, it may also have some that were not later than after.
func (m *memtable) gather(id, after, upTo place, s *stack) {
	for at := m.arena.chain(id).newest; at > after && !s.whole; {
		l := m.linkAt(at)
		if at <= upTo {
			m.push(s, l)
		} else if l.below < upTo {
			l.below = l.before // some of what it stands for may be wanted
		}
		at = l.below
	}
}
