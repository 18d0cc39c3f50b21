package lsm

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"

	"depotledger.example/depot/internal/prefetch"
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

func (m *merge) newTableSource(table virtualTable, skipAge uint64) *tableSource {
	id := table.file.id
	s := &tableSource{table: table, cut: cutFrom(id, m.cuts), merge: m}
	s.cursor = sstable.Cursor{SkipAge: skipAge, Lost: m.lost[id]}
	s.cursor.Reset(table.file.Table)
	return s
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

// A memView is a memtable as it was at one moment.
type memView struct {
	memtable   *memtable
	mu         *sync.RWMutex // guards memtable
	keys       keyList
	upTo       place
	sortedRuns [][]keyID
}

// view needs mu to be held for writing.
func (m *memtable) view(mu *sync.RWMutex) *memView {
	v := &memView{memtable: m, mu: mu, keys: m.keys, upTo: m.values.last}
	for i := range m.orders {
		o := &m.orders[i]
		if o.sort(&m.keys); len(o.partial) > 0 {
			v.sortedRuns = append(v.sortedRuns, o.partial)
		}
		v.sortedRuns = append(v.sortedRuns, o.full...)
	}
	return v
}

// A memSource reads a memtable. A flush rests often, and then finds a hundred sorted runs gone from the processor's cache.
// So it puts many keys in order at once, and fetches their entries a few at a time, just before they are used.
type memSource struct {
	*memView
	runs  merge   // gives its keys to ready
	ready []keyID // the next keys, from at on
	at    int
}

// newMemSource returns nil if there is no key at or above from.
func newMemSource(v *memView, from []byte) *memSource {
	s := &memSource{memView: v}
	for _, run := range v.sortedRuns {
		if bytes.Compare(v.keys.at(run[len(run)-1]), from) >= 0 {
			s.runs.add(&sortedRunSource{of: s, rest: run}, v.keys.at(run[0]))
		}
	}
	if s.runs.heapify(); len(s.runs.heads) == 0 {
		return nil
	}
	return s
}

// key returns the current key, after making that many ready if none is.
func (s *memSource) key(ahead int) ([]byte, error) {
	if s.at == len(s.ready) {
		s.ready, s.at = s.ready[:0], 0
		for s.runs.place(); len(s.ready) < ahead && len(s.runs.heads) > 0; s.runs.place() {
			s.runs.moved(s.runs.heads[0].source.take(nil))
		}
		if len(s.ready) == 0 {
			return nil, nil
		}
	}
	if s.at%warmAhead == 0 {
		s.mu.RLock()
		s.memtable.prefetch(s.ready[s.at:min(s.at+warmAhead, len(s.ready))])
		s.mu.RUnlock()
	}
	return s.keys.at(s.ready[s.at]), nil
}

func (s *memSource) seek(key []byte) ([]byte, error) {
	s.at += s.keys.below(s.ready[s.at:], key)
	s.runs.seek(key)
	return s.key(1)
}

func (s *memSource) take(into *stack) ([]byte, error) {
	s.mu.RLock()
	s.memtable.gather(s.ready[s.at], nowhere, s.upTo, into)
	s.mu.RUnlock()
	into.seqNum = math.MaxUint64
	s.at++
	return s.key(min(2*len(s.ready), sortedRunKeys))
}

// A sortedRunSource reads the keys of one sorted run, for a memSource.
type sortedRunSource struct {
	of   *memSource
	rest []keyID
}

func (s *sortedRunSource) skip(n int) ([]byte, error) {
	if s.rest = s.rest[n:]; len(s.rest) == 0 {
		return nil, nil
	}
	return s.of.keys.at(s.rest[0]), nil
}

func (s *sortedRunSource) seek(key []byte) ([]byte, error) {
	return s.skip(s.of.keys.below(s.rest, key))
}

func (s *sortedRunSource) take(*stack) ([]byte, error) {
	s.of.ready = append(s.of.ready, s.rest[0])
	if keys := &s.of.keys; len(s.rest) > 3 { // each step of the way to a key is fetched a turn before it is taken
		prefetch.Of(&keys.places[s.rest[3]])
		keys.arena.prefetch(keys.places[s.rest[2]], usualKeyBytes)
	}
	return s.skip(1)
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

	heads []head // a heap: the least key first, and of equal keys the newest
	key   []byte
	stack stack
	taken int // keys so far, counted once for each source
	err   error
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

// A head is a source in a merge's heap. Until it is placed, its key is only a lower bound.
type head struct {
	key    []byte
	age    int32
	placed bool
	source source
}

func (h *head) before(other *head) bool {
	order := bytes.Compare(h.key, other.key)
	return order < 0 || order == 0 && h.age < other.age
}

// start begins at from. Memtables and virtual tables are both oldest first.
func (m *merge) start(from []byte, memtables []*memView, tables []virtualTable) {
	m.heads = m.heads[:0]
	for _, v := range slices.Backward(memtables) {
		if s := newMemSource(v, from); s != nil {
			m.add(s, s.runs.heads[0].key)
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
	m.heapify()
	m.seek(from)
}

func (m *merge) heapify() {
	for i := len(m.heads)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
}

// add needs a key that is no higher than the source's first.
func (m *merge) add(s source, key []byte) {
	m.heads = append(m.heads, head{key: key, age: int32(len(m.heads)), source: s})
}

// place makes sure that the top of the heap stands at its key. A source is not
// read until the merge gets as far as its lower bound.
func (m *merge) place() {
	for len(m.heads) > 0 && !m.heads[0].placed {
		m.moved(m.heads[0].source.seek(m.heads[0].key))
	}
}

// seek skips the keys below key.
func (m *merge) seek(key []byte) {
	for len(m.heads) > 0 && bytes.Compare(m.heads[0].key, key) < 0 {
		m.moved(m.heads[0].source.seek(key))
	}
}

// next gathers the entries of the next key, unless that is at or above to.
func (m *merge) next(to []byte) bool {
	if m.place(); len(m.heads) == 0 || !isBelow(m.heads[0].key, to) {
		return false
	}
	m.key = append(m.key[:0], m.heads[0].key...)
	m.stack.reset()
	for same := true; same; same = len(m.heads) > 0 && bytes.Equal(m.heads[0].key, m.key) {
		m.moved(m.heads[0].source.take(&m.stack))
		m.place()
		m.taken++
	}
	return m.err == nil
}

// moved restores the heap after its top has moved to key. An error empties it.
func (m *merge) moved(key []byte, err error) {
	switch last := len(m.heads) - 1; {
	case err != nil:
		m.heads, m.err = nil, err
	case key == nil:
		m.heads[0], m.heads[last] = m.heads[last], head{}
		m.heads = m.heads[:last]
	default:
		m.heads[0].key, m.heads[0].placed = key, true
	}
	m.sink(0)
}

func (m *merge) sink(i int) {
	for h := m.heads; 2*i+1 < len(h); {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			return
		}
		h[i], h[child], i = h[child], h[i], child
	}
}
