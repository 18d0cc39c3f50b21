package lsm

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/storage/sstable"
)

const (
	// keyBytes is about what a key takes in the hash table and the sorted runs.
	keyBytes = 16
	// warmAhead is about how many cache misses a processor can wait for at once.
	warmAhead = 32
	// A record's length is not known until its start has come, so it is taken to be that of a usual key and entry.
	usualRecordBytes, usualKeyBytes = 112, 40
	slotsMin                        = 64
)

// A memtable holds the entries that have been applied since the last freeze.
//
// Adding an entry only codes it as a table will, copies it, and links it into a hash table. That costs one cache miss,
// and a key's first entry lies right after the key. All else waits for spare time: keys are sorted a run at a time
// (order.go), and a flush copies most entries as they are. See journal/coded-memtable.md.
//
// It holds few pointers, so the collector has little to look at. The tree's mu guards it until it is frozen.
type memtable struct {
	opts  *Options
	seed  maphash.Seed
	slots []uint64 // half of a key's hash, and the place of its record
	arena arena    // has the keys' records, and the links of their chains
	large [][]byte // the values that are too long for the arena
	// words codes the values of the Worded keys. It is nil if the tree has none.
	words *sstable.Vocabulary
	coded []byte // the value in hand
	keys  int
	// bytes is what it takes, and plainBytes what its keys and values would as they were given.
	bytes, plainBytes int64

	sorting sync.Mutex
	orders  []order // of each region; their runs need sorting

	began time.Time

	// These are set when it is frozen.
	frozen   bool
	metadata []byte
	filledIn time.Duration
}

// newMemtable returns one that follows another, which may be nil.
// It makes room for as many keys as that had, since growing would hold up a write.
// One that was flushed early only halves that room.
func newMemtable(opts *Options, last *memtable) *memtable {
	m := &memtable{opts: opts, seed: maphash.MakeSeed(), orders: make([]order, len(opts.regionBounds())+1), began: time.Now()}
	if last == nil {
		last = new(memtable)
	}
	if m.slots = make([]uint64, max(slotsMin, last.keys*3/2, len(last.slots)/2)); opts.Worded.To != nil {
		m.words = last.words.Next()
	}
	return m
}

// size says how full m is. Coding saves memory, but not the time of a start that must apply m's entries again.
func (m *memtable) size() int64 { return max(m.bytes, m.plainBytes) }

// freeze ends m, which may then be read with no lock.
func (m *memtable) freeze(metadata []byte) {
	if m.frozen, m.metadata, m.filledIn = true, metadata, time.Since(m.began); m.words != nil {
		m.words.Seal()
	}
}

func (m *memtable) hash(key []byte) uint64 { return maphash.Bytes(m.seed, key) >> 32 }

// home returns the first slot that a hash may be in.
func (m *memtable) home(hash uint64) int { return int(hash * uint64(len(m.slots)) >> 32) }

// slot returns the slot that holds key, or the empty one that would.
func (m *memtable) slot(key []byte, hash uint64) *uint64 {
	for i := m.home(hash); ; i++ {
		if i == len(m.slots) {
			i = 0
		}
		if slot := &m.slots[i]; *slot == 0 || *slot>>32 == hash && bytes.Equal(m.arena.key(place(*slot)), key) {
			return slot
		}
	}
}

// prefetchRecord fetches the record of the first key with a hash, if there is one.
func (m *memtable) prefetchRecord(hash uint64) {
	for i := m.home(hash); i < len(m.slots) && m.slots[i] != 0; i++ {
		if m.slots[i]>>32 == hash {
			m.arena.prefetch(place(m.slots[i]), usualKeyBytes)
			return
		}
	}
}

// addAll first fetches the slots and the records of several entries, so that their cache misses overlap.
func (m *memtable) addAll(entries []sstable.Entry) {
	var hashes [warmAhead]uint64
	for some := range slices.Chunk(entries, warmAhead) {
		for i := range some {
			hashes[i] = m.hash(some[i].Key)
			prefetch.Of(&m.slots[m.home(hashes[i])])
		}
		m.arena.prefetchRoom(len(some) * usualRecordBytes)
		for _, hash := range hashes[:len(some)] {
			m.prefetchRecord(hash)
		}
		for i := range some {
			m.add(&some[i], hashes[i])
		}
	}
}

func (m *memtable) add(e *sstable.Entry, hash uint64) {
	if m.keys >= len(m.slots)*3/4 {
		m.grow()
	}
	slot := m.slot(e.Key, hash)
	if *slot == 0 {
		id := m.arena.addKey(e.Key)
		o := &m.orders[m.opts.region(e.Key)]
		*slot, o.unsorted, m.keys = hash<<32|uint64(id), append(o.unsorted, id), m.keys+1
		m.bytes, m.plainBytes = m.bytes+int64(keyBytes+chainBytes+1+len(e.Key)), m.plainBytes+int64(len(e.Key))
	}
	c := m.arena.chain(place(*slot))
	m.extend(&c, e)
	m.arena.setChain(place(*slot), c)
}

func (m *memtable) grow() {
	old := m.slots
	m.slots = make([]uint64, 2*len(old))
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		i := m.home(slot >> 32)
		for m.slots[i] != 0 {
			if i++; i == len(m.slots) {
				i = 0
			}
		}
		m.slots[i] = slot
	}
}

// find adds to s those of key's entries that were added later than after, and no later than upTo.
func (m *memtable) find(key []byte, after, upTo place, s *stack) {
	if slot := m.slot(key, m.hash(key)); *slot != 0 {
		m.gather(place(*slot), after, upTo, s)
	}
}
