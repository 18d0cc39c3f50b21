package lsm

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/storage/sstable"
)

const (
	// keyBytes is about what a key takes in a memtable beside its own bytes.
	keyBytes                     = 36
	chunkBytesMin, chunkBytesMax = 4 << 10, 256 << 10
	// warmAhead is about how many cache misses a processor can wait for at once.
	warmAhead = 32
	// A string's length is not known until its start has come, so it is taken to be that of a usual key or entry.
	usualKeyBytes, usualEntryBytes = 44, 128
	slotsMin                       = 64
)

// A memtable holds recent entries. It is a hash table, so adding one costs a
// single cache miss, where a skip list costs twenty. For key order it sorts its
// keys one run at a time, and whoever needs them in order merges the sorted runs.
// It holds few pointers, so the collector has little to look at.
type memtable struct {
	seed   maphash.Seed
	slots  []uint64 // half of a key's hash, and its ID plus one
	keys   keyList
	values arena // holds their entries
	opts   *Options
	orders []order // of the keys between each two fences
	bytes  int64

	began time.Time

	// These are set when it is frozen.
	metadata []byte
	filledIn time.Duration
}

// newMemtable makes room for that many keys, since growing would hold up a write.
func newMemtable(opts *Options, keys int) *memtable {
	slots := slotsMin
	for slots*3/4 < keys {
		slots *= 2
	}
	return &memtable{
		seed: maphash.MakeSeed(), slots: make([]uint64, slots), opts: opts, orders: make([]order, len(opts.Fences)+1), began: time.Now(),
	}
}

// contentBytes is what the keys and entries take, without the hash table.
func (m *memtable) contentBytes() int64 { return m.bytes - keyBytes*int64(m.keys.count) }

func (m *memtable) hash(key []byte) uint64 { return maphash.Bytes(m.seed, key) >> 32 }

// slot returns the slot that holds key, or the empty one that would.
func (m *memtable) slot(key []byte, hash uint64) *uint64 {
	for i := hash; ; i++ {
		slot := &m.slots[i&uint64(len(m.slots)-1)]
		if *slot == 0 || *slot>>32 == hash && bytes.Equal(m.keys.at(keyID(*slot)-1), key) {
			return slot
		}
	}
}

// addAll first fetches the slots of several entries, so that their cache misses overlap.
func (m *memtable) addAll(entries []sstable.Entry) {
	var hashes [warmAhead]uint64
	for some := range slices.Chunk(entries, warmAhead) {
		for i := range some {
			hashes[i] = m.hash(some[i].Key)
			prefetch.Of(&m.slots[hashes[i]&uint64(len(m.slots)-1)])
		}
		for i, e := range some {
			m.add(e, hashes[i])
		}
	}
}

func (m *memtable) add(e sstable.Entry, hash uint64) {
	if m.keys.count >= len(m.slots)*3/4 {
		m.grow()
	}
	slot := m.slot(e.Key, hash)
	if *slot == 0 {
		*slot = hash<<32 | uint64(m.addKey(e.Key)+1)
	}
	id := keyID(*slot) - 1
	c := m.keys.chain(id)
	m.extend(&c, e)
	m.keys.setChain(id, c)
}

func (m *memtable) addKey(key []byte) keyID {
	id := m.keys.add(key)
	m.bytes += int64(keyBytes + len(key))
	region := 0
	for region < len(m.opts.Fences) && bytes.Compare(key, m.opts.Fences[region]) >= 0 {
		region++
	}
	m.orders[region].add(id, &m.keys)
	return id
}

func (m *memtable) grow() {
	old := m.slots
	m.slots = make([]uint64, 2*len(old))
	mask := uint64(len(m.slots) - 1)
	for _, slot := range old {
		if slot != 0 {
			i := slot >> 32
			for m.slots[i&mask] != 0 {
				i++
			}
			m.slots[i&mask] = slot
		}
	}
}

// find adds to s those of key's entries that were added later than after.
func (m *memtable) find(key []byte, after place, s *stack) {
	if slot := m.slot(key, m.hash(key)); *slot != 0 {
		m.gather(keyID(*slot)-1, after, everywhere, s)
	}
}

// prefetch brings the newest entries of some keys into the processor's cache.
func (m *memtable) prefetch(ids []keyID) {
	for _, id := range ids {
		m.keys.prefetch(id)
	}
	for _, id := range ids {
		m.values.prefetch(m.keys.chain(id).newest, usualEntryBytes)
	}
}

// A keyList holds each key after its chain, so that one cache miss finds both.
// The keys in a copy of one can be read while it grows. The chains need the tree's mu.
type keyList struct {
	arena arena
	count int
}

// A keyID is a key's place in its list, in 32 bits.
type keyID = uint32

func placeOf(id keyID) place { return place(id/chunkBytesMax)<<32 | place(id%chunkBytesMax) }

func (k *keyList) add(key []byte) keyID {
	at, b := k.arena.reserve(chainBytes + len(key))
	copy(b[chainBytes:], key)
	id := keyID(at>>32)*chunkBytesMax + keyID(at)
	if k.count++; placeOf(id) != at {
		panic("a memtable has gigabytes of keys, and has not been frozen")
	}
	return id
}

func (k *keyList) at(id keyID) []byte { return k.arena.at(placeOf(id))[chainBytes:] }

func (k *keyList) prefetch(id keyID) { k.arena.prefetch(placeOf(id), usualKeyBytes) }

func (k *keyList) chain(id keyID) chain {
	b := k.arena.at(placeOf(id))
	return chain{place(binary.LittleEndian.Uint64(b)), binary.LittleEndian.Uint32(b[placeBytes:])}
}

func (k *keyList) setChain(id keyID, c chain) {
	b := k.arena.at(placeOf(id))
	binary.LittleEndian.PutUint64(b, uint64(c.newest))
	binary.LittleEndian.PutUint32(b[placeBytes:], c.loose)
}

// below counts the keys of a sorted run that are below key.
func (k *keyList) below(sortedRun []keyID, key []byte) int {
	n, _ := slices.BinarySearchFunc(sortedRun, key, func(id keyID, key []byte) int { return bytes.Compare(k.at(id), key) })
	return n
}

// An arena holds strings of bytes, which never move.
type arena struct {
	chunks [][]byte
	used   int // of the last chunk
	last   place
	spare  []byte // what a large string left unused of an earlier chunk
}

// A place is a chunk's number, from 1, and an offset. Later places are greater.
type place uint64

const (
	nowhere                 place = 0
	placeBytes, lengthBytes       = 8, 4
)

// reserve returns n bytes of zeros for the caller to fill.
func (a *arena) reserve(n int) (place, []byte) {
	if len(a.chunks) == 0 || a.used+lengthBytes+n > len(a.chunks[len(a.chunks)-1]) {
		a.chunks, a.used = append(a.chunks, a.newChunk(lengthBytes+n)), 0
	}
	a.last = place(len(a.chunks))<<32 | place(a.used)
	b := a.chunks[len(a.chunks)-1][a.used:]
	binary.LittleEndian.PutUint32(b, uint32(n))
	a.used += lengthBytes + n
	return a.last, b[lengthBytes:][:n]
}

// newChunk returns at least n bytes. A large string gets a chunk of its own.
func (a *arena) newChunk(n int) (chunk []byte) {
	size := min(chunkBytesMin*(1+len(a.chunks)), chunkBytesMax)
	switch last := len(a.chunks) - 1; {
	case n > size/8:
		if last >= 0 && len(a.chunks[last])-a.used > len(a.spare) {
			a.spare = a.chunks[last][a.used:]
		}
		return make([]byte, n)
	case n <= len(a.spare):
		chunk, a.spare = a.spare, nil
		return chunk
	}
	return make([]byte, size)
}

func (a *arena) at(p place) []byte {
	b := a.chunks[p>>32-1][uint32(p):]
	end := lengthBytes + binary.LittleEndian.Uint32(b)
	return b[lengthBytes:end:end]
}

// prefetch brings the first bytes of a string into the processor's cache.
func (a *arena) prefetch(p place, bytes int) {
	b := a.chunks[p>>32-1][uint32(p):]
	prefetch.All(b[:min(len(b), bytes)])
}
