package traffic

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

var (
	shelves       = []string{"a", "z"}
	slots         = []string{"0", "1 %2F?#+", "2/ø", "3"} // some need escaping
	documentSlots = []string{"1 %2F?#+ø"}
)

const (
	// lotsPlanned keeps a survey to some 20,000 keys however long the run.
	lotsPlanned = 2500
	// lotWritesMin gives each key of a lot a few writes even in a short run.
	lotWritesMin = 24
	// hotLots take most of the traffic, so that writes race. recentLots are those that a member which is
	// away now probably holds, and so could resurrect.
	hotLots, recentLots = 4, 200
)

// keys moves the traffic on to new lots as it goes. Lots left behind keep their last values and tombstones
// for good, so a write that was lost or resurrected there is not hidden by the next one.
type keys struct {
	run       string
	slots     []string
	lotWrites int64
	writes    atomic.Int64
}

func newKeys(run string, slots []string, rate int, duration time.Duration) *keys {
	writes := float64(rate) * duration.Seconds() / 2
	return &keys{run: run, slots: slots, lotWrites: max(int64(writes/lotsPlanned), lotWritesMin)}
}

func (k *keys) lot(random *rand.Rand) int {
	lots := hotLots + int(k.writes.Load()/k.lotWrites)
	reach := hotLots
	switch random.IntN(10) {
	case 0:
		reach = lots
	case 1, 2:
		reach = min(lots, recentLots)
	}
	return lots - 1 - random.IntN(reach)
}

func (k *keys) prefix(random *rand.Rand) string {
	return history.ShelfPrefix(k.run, pick(random, shelves), k.lot(random))
}

func (k *keys) key(random *rand.Rand) string { return k.prefix(random) + pick(random, k.slots) }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// valueOf returns the bytes of a put: its id, then filler that does not compress, so that a log fills. Some
// values are long, and some are not UTF-8.
func valueOf(id history.WriteID) []byte {
	random := rand.New(rand.NewPCG(uint64(id), 0))
	size, first, span := random.IntN(400), 'a', 26
	if random.IntN(200) == 0 {
		size *= 40
	}
	if random.IntN(8) == 0 {
		first, span = 0, 256
	}
	value := fmt.Appendf(nil, "%d:", id)
	for range size {
		value = append(value, byte(int(first)+random.IntN(span)))
	}
	return value
}

// writerOf returns the put that has this value, or zero.
func writerOf(value []byte) history.WriteID {
	digits, _, _ := bytes.Cut(value, []byte(":"))
	id, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil || !bytes.Equal(value, valueOf(history.WriteID(id))) {
		return 0
	}
	return history.WriteID(id)
}

// basis is what a write is made on: a context, and the writes that came with it. It may have no context.
type basis struct {
	key, context string
	source       history.Source
	saw          []history.WriteID

	// A document's has what was seen of each field, by its path.
	fields      map[string]basis
	way         []history.Source
	elements    []history.WriteID // of a field that is a set
	incremented bool              // by a write since the document was read
}

// from returns b as given by source. A field that a patch left alone keeps the source that it had.
func (b basis) from(source history.Source) basis {
	b.source, b.way, b.fields = source, append(slices.Clip(b.way), source), maps.Clone(b.fields)
	for path, f := range b.fields {
		f.source = cmp.Or(f.source, source)
		b.fields[path] = f
	}
	return b
}

// contextsKept is the size of each sample of old contexts.
const contextsKept = 1024

// contexts keeps two samples of the contexts that any client got: of the last few seconds, and of the whole run.
type contexts struct {
	mu           sync.Mutex
	count        int
	recent, ever []basis
}

func (c *contexts) keep(random *rand.Rand, b basis) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count++; c.count <= contextsKept {
		c.recent, c.ever = append(c.recent, b), append(c.ever, b)
		return
	}
	c.recent[random.IntN(contextsKept)] = b
	if i := random.IntN(c.count); i < contextsKept {
		c.ever[i] = b
	}
}

func (c *contexts) stale(random *rand.Rand) (b basis, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count == 0 {
		return basis{}, false
	}
	return pick(random, pick(random, [][]basis{c.recent, c.ever})), true
}
