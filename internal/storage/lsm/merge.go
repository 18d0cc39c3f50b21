package lsm

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"depotledger.example/depot/internal/storage/sstable"
)

// A stack is one key's entries, newest first, down to the first that is whole.
type stack struct {
	values         [][]byte
	longs          []longEntry
	whole          bool
	summarized     bool   // it has a summary of many entries
	seqNum         uint64 // in a merge, no less than that of the newest
	copies, folded []byte
}

func (s *stack) reset() {
	clear(s.values) // they would keep a memtable alive
	s.values, s.whole, s.seqNum, s.copies = s.values[:0], false, 0, s.copies[:0]
	s.longs, s.summarized = nil, false
}

func (s *stack) push(value []byte, whole bool) { s.values, s.whole = append(s.values, value), whole }

// fold returns the one value that does what the stack does. It is whole if the
// stack is, or if the caller knows that there is nothing older.
func (s *stack) fold(operator MergeOperator, nothingOlder bool) (value []byte, err error) {
	switch {
	case len(s.values) == 0:
		return nil, nil
	case len(s.values) == 1 && (s.whole || !nothingOlder):
		return s.values[0], nil
	}
	slices.Reverse(s.values)
	changes := s.values
	if len(changes[0]) == 0 {
		changes = changes[1:]
	}
	s.folded, err = operator(s.folded[:0], changes, s.whole || nothingOlder)
	return s.folded, err
}

// A source is entries in key order. Both ways of moving return the key at which
// it then stands, or nil at its end.
type source interface {
	seek(key []byte) ([]byte, error)
	// take adds the current key's entries to s, and moves on.
	take(s *stack) ([]byte, error)
}

// A tableSource reads one virtual table.
type tableSource struct {
	cursor sstable.Cursor
	table  virtualTable
	cut    []span // the keys ahead that are cut from it
	merge  *merge
}

// A short walk reads a block of each of many tables, and would spend more on new buffers than on that.
var tableSources = sync.Pool{New: func() any { return new(tableSource) }}

func (m *merge) newTableSource(table virtualTable, skipAge uint64) *tableSource {
	id, s := table.file.id, tableSources.Get().(*tableSource)
	s.table, s.cut, s.merge = table, cutFrom(id, m.cuts), m
	s.cursor.SkipAge, s.cursor.Lost = skipAge, m.lost[id]
	s.cursor.Reset(table.file.Table)
	return s
}

func (p *tableSource) release() {
	p.cursor.Reset(nil)
	p.table, p.merge = virtualTable{}, nil
	tableSources.Put(p)
}

// key moves on past what is cut or damaged, and returns the key at which p then stands.
func (p *tableSource) key(found bool) ([]byte, error) {
	for {
		key := p.cursor.Entry().Key
		if !found {
			next, err := p.passDamage()
			if next == nil {
				return nil, err
			}
			p.cursor.Reset(p.table.file.Table)
			found = p.cursor.Seek(next)
			continue
		} else if bytes.Compare(key, p.table.to) >= 0 {
			return nil, nil
		}
		for len(p.cut) > 0 && !isBelow(key, p.cut[0].to) {
			p.cut = p.cut[1:]
		}
		if len(p.cut) == 0 || !p.cut[0].holds(key) {
			return key, nil
		}
		found = p.cursor.Seek(p.cut[0].to)
	}
}

// passDamage notes the damaged block at which the cursor has stopped, if it has, and returns the key to go on from.
func (p *tableSource) passDamage() (next []byte, _ error) {
	m, err := p.merge, p.cursor.Err()
	block, isBlock := errors.AsType[*sstable.BlockError](err)
	if !isBlock {
		return nil, err
	}
	noted := m.tree.lose(p.table.file, err)
	m.unread = append(m.unread, unreadBlock{p.table.file.id, block.Offset, string(p.table.to)})
	for _, s := range p.table.live(span{block.From, block.To}, m.cuts) {
		if m.lenient && !noted {
			return nil, errCompactedAway
		}
		m.holes = m.holes.with(Hole{Range: s.exported()})
	}
	if bytes.Compare(block.To, p.table.to) >= 0 {
		return nil, nil
	}
	return block.To, nil
}

func (p *tableSource) seek(key []byte) ([]byte, error) { return p.key(p.cursor.Seek(key)) }

func (p *tableSource) take(s *stack) ([]byte, error) {
	if e := p.cursor.Entry(); !s.whole {
		s.pushStored(p.merge.tree, p.table.file, &p.cursor)
		s.seqNum = max(s.seqNum, less(p.table.file.seqNum, e.Age))
	}
	return p.key(p.cursor.Next())
}

// A merge reads several sources as one. It passes over damaged blocks, and
// has listed each one's hole by the time that it gives a key from there.
type merge struct {
	tree  *Tree
	lost  map[uint64][]int64
	holes holeList
	cuts  []cut
	since *uint64 // if not nil, blocks of that sequence number or less are left out
	// lenient says that the caller goes on through holes, and so counts on the tree to have them.
	lenient bool
	unread  []unreadBlock // beside those that were lost

	loserTree // of the sources, newest first
	key       []byte
	stack     stack
	taken     int // keys so far, counted once for each source
	err       error
}

// An unreadBlock is one that a merge has found damaged, in the virtual table that ends at some key.
type unreadBlock struct {
	table  uint64
	offset int64
	to     string
}

// newMerge returns one that knows of the damage and the cuts that there are now. It needs mu.
func (t *Tree) newMerge() merge {
	return merge{tree: t, lost: t.damage.lost, holes: t.damage.holes, cuts: t.current.cuts}
}

// hasLeft reports whether the current key is in a hole that has left the tree.
func (m *merge) hasLeft() bool {
	return len(m.holes) > 0 && m.holes.holding(m.key) != nil && m.tree.opts.replicated(m.key)
}

// start begins at from. Memtables and virtual tables are both oldest first.
func (m *merge) start(from []byte, memtables []*memView, tables []virtualTable) {
	m.close()
	m.heads = slices.Grow(m.heads, len(memtables)+len(tables))
	for _, v := range slices.Backward(memtables) {
		if s := newMemSource(v, from); s != nil {
			m.add(s, s.runs.top().key)
		}
	}
	for _, p := range slices.Backward(tables) {
		switch {
		case bytes.Compare(p.to, from) <= 0:
		case m.since == nil:
			m.add(m.newTableSource(p, 0), p.from)
		case p.file.seqNum > *m.since:
			m.add(m.newTableSource(p, p.file.seqNum-*m.since), p.from)
		}
	}
	m.build()
	var watch coldWatch
	for h := m.top(); h != nil && bytes.Compare(h.key, from) < 0; h = m.top() {
		_, ofTable := h.source.(*tableSource)
		watch.begin()
		if m.moved(h.source.seek(from)); ofTable && watch.firstCold() {
			m.readAheadAt(from)
		}
	}
}

// readAheadAt asks for the block that has a key, in each table that has yet to be moved there.
func (m *merge) readAheadAt(key []byte) {
	for i := range m.heads {
		h := &m.heads[i]
		if s, ofTable := h.source.(*tableSource); ofTable && !h.placed && bytes.Compare(h.key, key) < 0 {
			s.table.file.ReadAheadAt(key)
		}
	}
}

// close ends the merge, and lets others use its buffers.
func (m *merge) close() {
	for i := range m.heads {
		if s, ofTable := m.heads[i].source.(*tableSource); ofTable {
			s.release()
		}
	}
	clear(m.heads)
	m.heads, m.losers = m.heads[:0], m.losers[:0]
}

// placedTop is top, but makes sure that the winner stands at its key. A source is not
// read until the merge gets as far as its lower bound.
func (m *merge) placedTop() *head {
	h := m.top()
	for ; h != nil && !h.placed; h = m.top() {
		m.moved(h.source.seek(h.key))
	}
	return h
}

// seek skips the keys below key.
func (m *merge) seek(key []byte) {
	for h := m.top(); h != nil && bytes.Compare(h.key, key) < 0; h = m.top() {
		m.moved(h.source.seek(key))
	}
}

// next gathers the entries of the next key, unless that is at or above to.
func (m *merge) next(to []byte) bool {
	h := m.placedTop()
	if h == nil || !isBelow(h.key, to) {
		return false
	}
	m.key = append(m.key[:0], h.key...)
	m.stack.reset()
	for same := true; same; same = h != nil && bytes.Equal(h.key, m.key) {
		m.moved(h.source.take(&m.stack))
		h = m.placedTop()
		m.taken++
	}
	return m.err == nil
}

// moved is told where the top's source has moved to. An error ends the merge.
func (m *merge) moved(key []byte, err error) {
	if err != nil {
		m.losers, m.err = nil, err
	} else {
		m.advance(key)
	}
}
