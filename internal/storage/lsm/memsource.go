package lsm

import (
	"bytes"
	"math"
	"sync"
)

// A memView is a memtable as it was at one moment.
type memView struct {
	memtable   *memtable
	mu         *sync.RWMutex // guards memtable, or is nil if that is frozen
	keys       arena
	upTo       place
	sortedRuns [][]place
}

// view returns one that has the keys of a span, and perhaps others. It sorts those that are still unsorted.
// mu is the tree's, which it takes only for a moment.
func (m *memtable) view(mu *sync.RWMutex, keys span) *memView {
	of := m.opts.regionsOf(keys)
	orders, unsorted := m.orders[of.first:of.last+1], make([][]place, 0, 4)
	m.sorting.Lock()
	defer m.sorting.Unlock()
	mu.Lock()
	v := &memView{memtable: m, mu: mu, keys: m.arena, upTo: m.arena.last}
	for i := range orders {
		o := &orders[i]
		unsorted, o.unsorted = append(unsorted, o.unsorted), o.unsorted[len(o.unsorted):]
	}
	if m.frozen {
		v.mu = nil
	}
	mu.Unlock()
	for i := range orders {
		orders[i].sortIn(unsorted[i], &v.keys)
		v.sortedRuns = append(append(v.sortedRuns, orders[i].short...), orders[i].full...)
	}
	return v
}

// gather adds a key's entries to s.
func (v *memView) gather(id place, s *stack) {
	if v.mu != nil {
		v.mu.RLock()
		defer v.mu.RUnlock()
	}
	v.memtable.gather(id, nowhere, v.upTo, s)
}

// A memSource reads a memtable. A flush rests often, and then finds a hundred sorted runs gone from the processor's
// cache. So it puts many keys in order at once, and fetches their records a few at a time, just before they are used.
type memSource struct {
	*memView
	runs  loserTree // of rests
	rests [][]place // what each run has left, by its head's number
	ready []place   // the next keys, from at on
	at    int
}

// readyKeysMax takes a quarter of a millisecond to put in order.
const readyKeysMax = 4096

// newMemSource returns one that stands nowhere until seek, or nil if there is no key at or above from.
func newMemSource(v *memView, from []byte) *memSource {
	s := &memSource{memView: v, rests: make([][]place, 0, len(v.sortedRuns))}
	s.runs.heads = make([]head, 0, len(v.sortedRuns))
	for _, run := range v.sortedRuns {
		if bytes.Compare(v.keys.key(run[len(run)-1]), from) >= 0 {
			s.rests = append(s.rests, run)
			s.runs.add(nil, v.keys.key(run[0]))
		}
	}
	if s.runs.build(); len(s.rests) == 0 {
		return nil
	}
	return s
}

// skip moves the winning run on by so many keys.
func (s *memSource) skip(n int) {
	const ahead, keyBytes = 2, 40 // a key is fetched two turns before it is compared
	rest := &s.rests[s.runs.winner()]
	if *rest = (*rest)[n:]; len(*rest) == 0 {
		s.runs.advance(nil)
		return
	} else if len(*rest) > ahead && n == 1 {
		s.keys.prefetch((*rest)[ahead], keyBytes)
	}
	s.runs.advance(s.keys.key((*rest)[0]))
}

// key returns the current key, after making that many ready if none is.
func (s *memSource) key(ahead int) []byte {
	if s.at == len(s.ready) {
		for s.ready, s.at = s.ready[:0], 0; len(s.ready) < ahead && s.runs.top() != nil; s.skip(1) {
			s.ready = append(s.ready, s.rests[s.runs.winner()][0])
		}
		if len(s.ready) == 0 {
			return nil
		}
	}
	if s.at%warmAhead == 0 {
		for _, id := range s.ready[s.at:min(s.at+warmAhead, len(s.ready))] {
			s.keys.prefetch(id, usualRecordBytes)
		}
	}
	return s.keys.key(s.ready[s.at])
}

func (s *memSource) seek(key []byte) ([]byte, error) {
	s.at += s.keys.below(s.ready[s.at:], key)
	for h := s.runs.top(); h != nil && bytes.Compare(h.key, key) < 0; h = s.runs.top() {
		s.skip(s.keys.below(s.rests[s.runs.winner()], key))
	}
	return s.key(1), nil
}

// next moves on, and returns the key at which s then stands.
func (s *memSource) next() []byte {
	s.at++
	return s.key(min(2*len(s.ready), readyKeysMax))
}

func (s *memSource) take(into *stack) ([]byte, error) {
	s.gather(s.ready[s.at], into)
	into.seqNum = math.MaxUint64
	return s.next(), nil
}

// newest returns the current key's newest link. The memtable must be frozen.
func (s *memSource) newest() link { return s.memtable.linkAt(s.keys.chain(s.ready[s.at]).newest) }
