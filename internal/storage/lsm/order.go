package lsm

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// sortedRunKeys is the most keys that are sorted at once, while they are still in
	// the processor's cache. It takes under a millisecond. A walk must search every sorted run.
	sortedRunKeys = 16384
	// A short sorted run is over runGrowth times as long as the next, so there are few however often walks ask for them.
	runGrowth = 4
	// radixKeysMin is where a radix sort repays its tables.
	radixKeysMin = 128
)

// An order is a memtable's keys, in sorted runs. A run is replaced, and never changed.
type order struct {
	full, short [][]keyID
	unsorted    []keyID
	loose       int // keys in no full run
}

func (o *order) add(id keyID, keys *keyList) {
	if o.unsorted, o.loose = append(o.unsorted, id), o.loose+1; o.loose == sortedRunKeys {
		o.sort(keys)
		o.full, o.short, o.loose = append(o.full, o.short...), nil, 0
	}
}

// sort moves the unsorted keys into a short run. Once there are enough loose keys for a full run, that has them all.
func (o *order) sort(keys *keyList) {
	if len(o.unsorted) == 0 {
		return
	}
	kept, run := len(o.short), slices.Clone(o.unsorted)
	keys.sort(run)
	for ; kept > 0 && (len(o.short[kept-1]) <= runGrowth*len(run) || o.loose == sortedRunKeys); kept-- {
		run = keys.merge(o.short[kept-1], run)
	}
	o.short, o.unsorted = append(o.short[:kept], run), o.unsorted[:0]
}

// merge returns a new sorted run with the keys of two others.
func (k *keyList) merge(a, b []keyID) []keyID {
	const ahead = 8 // keys, which are fetched before they are compared
	merged := make([]keyID, 0, len(a)+len(b))
	for ; len(b) > 0; a, b = b, a {
		for bound := k.at(b[0]); len(a) > 0 && bytes.Compare(k.at(a[0]), bound) <= 0; a = a[1:] {
			if len(a) > ahead {
				k.prefetch(a[ahead])
			}
			merged = append(merged, a[0])
		}
	}
	return append(merged, a...)
}

// A rankedKey has eight bytes of its key as a number.
type rankedKey struct {
	rank uint64
	id   keyID
}

var rankedKeys = sync.Pool{New: func() any { return new([]rankedKey) }}

// sort puts some keys in order.
func (k *keyList) sort(ids []keyID) {
	room := rankedKeys.Get().(*[]rankedKey)
	defer rankedKeys.Put(room)
	*room = slices.Grow((*room)[:0], 2*len(ids))[:2*len(ids)]
	list := (*room)[:len(ids)]
	for i, id := range ids {
		list[i].id = id
	}
	k.sortRanked(list, (*room)[len(ids):])
	for i := range list {
		ids[i] = list[i].id
	}
}

// sortRanked sorts by the eight bytes that follow what all the keys share, and then
// does the same for each group in which those are equal. spare is as long as list.
func (k *keyList) sortRanked(list, spare []rankedKey) {
	shared := k.at(list[0].id)
	for _, r := range list {
		for key := k.at(r.id); !bytes.HasPrefix(key, shared); {
			shared = shared[:len(shared)-1]
		}
	}
	var differ uint64
	for i := range list {
		list[i].rank = rankOf(k.at(list[i].id)[len(shared):])
		differ |= list[i].rank ^ list[0].rank
	}
	if len(list) < radixKeysMin || differ == 0 { // zeros in a key look like a shorter one's padding
		slices.SortFunc(list, func(a, b rankedKey) int {
			if a.rank != b.rank {
				return cmp.Compare(a.rank, b.rank)
			}
			return bytes.Compare(k.at(a.id), k.at(b.id))
		})
		return
	}
	sortByRank(list, spare, differ)
	for first, end := 0, 1; end <= len(list); end++ {
		if end < len(list) && list[end].rank == list[first].rank {
			continue
		} else if end-first > 1 {
			k.sortRanked(list[first:end], spare[first:end])
		}
		first = end
	}
}

func rankOf(b []byte) uint64 {
	var padded [8]byte
	if len(b) < len(padded) {
		b = padded[:copy(padded[:], b)][:len(padded)]
	}
	return binary.BigEndian.Uint64(b)
}

// sortByRank is a radix sort, which passes over the bytes in which no ranks differ.
func sortByRank(list, spare []rankedKey, differ uint64) {
	from, to := list, spare
	for shift := 0; shift < 64; shift += 8 {
		if byte(differ>>shift) == 0 {
			continue
		}
		var next [256]uint32
		for i := range from {
			next[byte(from[i].rank>>shift)]++
		}
		var below uint32
		for digit, n := range next {
			next[digit], below = below, below+n
		}
		for _, r := range from {
			to[next[byte(r.rank>>shift)]] = r
			next[byte(r.rank>>shift)]++
		}
		from, to = to, from
	}
	copy(list, from)
}
