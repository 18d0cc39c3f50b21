package lsm

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"depotledger.example/depot/internal/budget"
)

const (
	// sortedRunKeys is the most keys that are sorted at once. They fit in
	// the processor's cache, and take under a millisecond. A walk must search every sorted run.
	sortedRunKeys = 16384
	// A short sorted run is over runGrowth times as long as the next, so there are few however often walks ask for them.
	runGrowth = 4
	// radixKeysMin is where a radix sort repays its tables.
	radixKeysMin = 128
)

// An order is a memtable's keys of one region, in sorted runs. A run is replaced, and never changed.
// Each order is sorted by itself, so a walk of a small table never pays for sorting a large one.
type order struct {
	unsorted    []place // the keys that are in no run yet; it needs the tree's mu, frozen or not
	full, short [][]place
	loose       int // keys in the short runs
}

// regionBounds returns the keys that part the regions.
func (o *Options) regionBounds() [][]byte {
	if o.Regions != nil {
		return o.Regions
	}
	return o.Fences
}

// region returns the number of the one that has a key.
func (o *Options) region(key []byte) (region int) {
	for bounds := o.regionBounds(); region < len(bounds) && bytes.Compare(key, bounds[region]) >= 0; {
		region++
	}
	return region
}

// regions are those from the first to the last, inclusive.
type regions struct{ first, last int }

// regionsOf returns those that can have a key of a span.
func (o *Options) regionsOf(keys span) regions {
	first := o.region(keys.from)
	last := first
	for bounds := o.regionBounds(); last < len(bounds) && isBelow(bounds[last], keys.to); {
		last++
	}
	return regions{first, last}
}

// add makes a run of some keys. Once the short runs have enough keys for a full one, that has them all.
func (o *order) add(run []place, keys *arena) {
	keys.sort(run)
	kept, fills := len(o.short), o.loose+len(run) >= sortedRunKeys*3/4
	o.loose += len(run)
	for ; kept > 0 && (len(o.short[kept-1]) <= runGrowth*len(run) || fills); kept-- {
		run = keys.merge(o.short[kept-1], run)
	}
	if o.short = append(o.short[:kept], run); fills {
		o.full, o.short, o.loose = append(o.full, run), nil, 0
	}
}

// sortIn adds some keys to the runs. It needs the memtable's sorting.
func (o *order) sortIn(unsorted []place, keys *arena) {
	for some := range slices.Chunk(unsorted, sortedRunKeys) {
		o.add(slices.Clone(some), keys) // with no spare room, since the run is kept
	}
}

// sortable returns an order that has a run's worth of unsorted keys, or nil. It needs the tree's mu.
func (m *memtable) sortable() *order {
	for i := range m.orders {
		if len(m.orders[i].unsorted) >= sortedRunKeys {
			return &m.orders[i]
		}
	}
	return nil
}

// sortRun sorts a run's worth of keys, and reports whether there were so many. mu is as for view.
func (m *memtable) sortRun(mu *sync.RWMutex) bool {
	m.sorting.Lock()
	defer m.sorting.Unlock()
	mu.Lock()
	o, keys := m.sortable(), m.arena
	if o == nil {
		mu.Unlock()
		return false
	}
	run := o.unsorted[:sortedRunKeys]
	o.unsorted = o.unsorted[sortedRunKeys:]
	mu.Unlock()
	o.sortIn(run, &keys)
	return true
}

// sortInSpareTime sorts the active memtable's keys while they are still in the processor's cache, if there is time.
// What it has not come to, a walk or the flush sorts.
func (t *Tree) sortInSpareTime() {
	task := budget.Task{Budget: t.opts.Budget, Priority: budget.Compaction}
	for t.ctx.Err() == nil {
		t.mu.RLock()
		active := t.active
		t.mu.RUnlock()
		if t.opts.Budget.Starved() || active.sortRun(&t.mu) { // a run takes several slices, so a starved member sorts none
			task.Rest(t.ctx, t.opts.Budget.Deference(budget.Compaction))
			continue
		}
		select {
		case <-t.toSort:
		case <-t.ctx.Done():
		}
	}
}

// merge returns a new sorted run with the keys of two others.
func (k *arena) merge(a, b []place) []place {
	const ahead, keyBytes = 8, 40 // keys, which are fetched before they are compared
	merged := make([]place, 0, len(a)+len(b))
	for ; len(b) > 0; a, b = b, a {
		for bound := k.key(b[0]); len(a) > 0 && bytes.Compare(k.key(a[0]), bound) <= 0; a = a[1:] {
			if len(a) > ahead {
				k.prefetch(a[ahead], keyBytes)
			}
			merged = append(merged, a[0])
		}
	}
	return append(merged, a...)
}

// A rankedKey has eight bytes of its key as a number.
type rankedKey struct {
	rank uint64
	id   place
}

var rankedKeys = sync.Pool{New: func() any { return new([]rankedKey) }}

// sort puts some keys in order.
func (k *arena) sort(ids []place) {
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
func (k *arena) sortRanked(list, spare []rankedKey) {
	shared := k.key(list[0].id)
	for _, r := range list {
		for key := k.key(r.id); !bytes.HasPrefix(key, shared); {
			shared = shared[:len(shared)-1]
		}
	}
	var differ uint64
	for i := range list {
		list[i].rank = rankOf(k.key(list[i].id)[len(shared):])
		differ |= list[i].rank ^ list[0].rank
	}
	if len(list) < radixKeysMin || differ == 0 { // zeros in a key look like a shorter one's padding
		slices.SortFunc(list, func(a, b rankedKey) int {
			if a.rank != b.rank {
				return cmp.Compare(a.rank, b.rank)
			}
			return bytes.Compare(k.key(a.id), k.key(b.id))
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
