package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// The table of retired origins is cut into pages by the origins' random bits. A page is read when
// it is first needed and then kept, so an idle member holds almost none, and a busy one 16 bytes an origin.
const retiredPages, retiredEntryBytes = 4096, 16

// A page is origins and their last counters, in order.
type page []byte

// lostPage stands in for a page of which both copies are damaged.
var lostPage = page{0}

func pageOf(o causal.Origin) uint64 { return uint64(o) % retiredPages }

func (p page) entry(i int) causal.Dot {
	e := p[i*retiredEntryBytes:]
	return causal.Dot{Origin: causal.Origin(binary.BigEndian.Uint64(e)), Counter: binary.BigEndian.Uint64(e[8:])}
}

func (p page) last(o causal.Origin) uint64 {
	n := len(p) / retiredEntryBytes
	if i := sort.Search(n, func(i int) bool { return p.entry(i).Origin >= o }); i < n && p.entry(i).Origin == o {
		return p.entry(i).Counter
	}
	return 0
}

func (p page) addTo(c causal.Clock) {
	for i := range len(p) / retiredEntryBytes {
		c.Raise(p.entry(i))
	}
}

// with returns a new page that has some more entries.
func (p page) with(entries causal.Clock) (longer page) {
	p.addTo(entries)
	longer = make(page, 0, len(entries)*retiredEntryBytes)
	for _, d := range entries.Dots() {
		longer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(longer, uint64(d.Origin)), d.Counter)
	}
	return longer
}

// Retired is the permanent table of the origins that have left the clock (R17). Its entries only rise, but for a Rebuild.
type Retired struct {
	store *Store
	// mu keeps pages and sum in step. A lookup does without it.
	mu    sync.Mutex
	pages atomic.Pointer[[retiredPages]atomic.Pointer[page]] // nil while the table is empty
	sum   causal.Sum
	filed causal.Sum // of the file, as far as KeepFile knows
	// partial is nil unless the table has been rebuilt.
	partial atomic.Pointer[Partial]
	// Unlike the rest of the store, the table may be asked about while that closes.
	closed  bool
	readers sync.WaitGroup
}

// Retired returns the store's table of retired origins.
func (s *Store) Retired() *Retired { return &s.retired }

// Empty reports whether no origin has left the clock yet.
func (t *Retired) Empty() bool { return t.pages.Load() == nil }

// read calls from, unless the store has been closed.
func (t *Retired) read(from func(*Store) error) error {
	t.mu.Lock()
	if t.closed {
		t.mu.Unlock()
		return fs.ErrClosed
	}
	t.readers.Add(1)
	t.mu.Unlock()
	defer t.readers.Done()
	return from(t.store)
}

func (t *Retired) close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.readers.Wait()
}

func (t *Retired) page(number uint64) (page, error) {
	pages := t.pages.Load()
	if pages == nil {
		return nil, nil
	}
	if pages[number].Load() == nil {
		var read []byte
		err := t.read(func(s *Store) (err error) {
			read, err = s.mirrored.get(numberKey(tableRetired, number))
			return err
		})
		if err != nil {
			return nil, err
		} else if len(read)%retiredEntryBytes != 0 {
			return nil, ErrRetiredLost
		}
		pages[number].CompareAndSwap(nil, (*page)(&read)) // unless a newer one has come meanwhile
	}
	return *pages[number].Load(), nil
}

// salvage sets, by key, some pages of which both copies are damaged. Each is the one in memory, or else what is left
// of it, with what the file has if need be, if the table then has its sum. Otherwise it is lost: an origin that was forgotten would be delivered again.
func (t *Retired) salvage(numbers []uint64, pages map[string][]byte) error {
	if len(numbers) == 0 {
		return nil
	}
	left, whole, err := t.remnants(nil)
	if err == nil && !whole {
		var filed page
		if filed, err = t.readFile(); err == nil {
			left, whole, err = t.remnants(t.swept(filed))
		}
	}
	for _, number := range numbers {
		key := string(numberKey(tableRetired, number))
		if pages[key] = left[number]; !whole && t.pages.Load()[number].Load() == nil {
			pages[key] = lostPage
		}
	}
	return err
}

// swept returns the entries whose origins have left the clock. The file has others too
// if a start has undone a sweep that was not flushed. It needs the store's mu.
func (t *Retired) swept(filed page) page {
	entries := causal.Clock{}
	filed.addTo(entries)
	maps.DeleteFunc(entries, func(o causal.Origin, n uint64) bool { return t.store.progress.Clock[o] == n })
	return page{}.with(entries)
}

// remnants returns all that memory, both sides and some more entries have of each page, and whether that is the whole table.
func (t *Retired) remnants(more page) (left map[uint64]page, whole bool, _ error) {
	left = map[uint64]page{}
	for entry := range slices.Chunk(more, retiredEntryBytes) {
		number := pageOf(entry.entry(0).Origin)
		left[number] = append(left[number], entry...)
	}
	for _, side := range sides {
		stored, _, err := t.store.mirrored.leftOf([]byte{side, tableRetired}, []byte{side, tableRetired + 1})
		if err != nil {
			return nil, false, err
		}
		for key, value := range stored {
			number, entries := codec.NewReader([]byte(key[1:])).Fixed(), causal.Clock{}
			page(value).addTo(entries)
			left[number] = left[number].with(entries)
		}
	}
	var sum causal.Sum
	for number := range uint64(retiredPages) {
		if held := t.pages.Load()[number].Load(); held != nil {
			left[number] = *held
		}
		for i := range len(left[number]) / retiredEntryBytes {
			sum.Raise(left[number].entry(i), 0)
		}
	}
	return left, sum == t.currentSum(), nil
}

// KeepFile brings the file up to the table, without waiting for room. The file may lag, so only the table's sum can vouch
// for it. But a lost page costs a full resync, and two bad blocks should not. One goroutine may call it.
func (t *Retired) KeepFile() error {
	sum, opts := t.currentSum(), &t.store.opts
	if sum == t.filed || t.partial.Load() != nil { // which it must not pass for whole
		return nil
	}
	all, err := t.All()
	if err != nil {
		return err
	}
	entries := page{}.with(all)
	filed, err := t.readFile()
	if err == nil && !bytes.Equal(filed, entries) {
		err = disk.Save(disk.Impatient(opts.FS), opts.RetiredFile, entries)
	}
	if err == nil {
		t.filed = sum
	}
	return err
}

// readFile returns all the file's entries as one page, or nil if it is lost.
func (t *Retired) readFile() (entries page, err error) {
	if t.store.opts.RetiredFile != "" {
		err = disk.Load(t.store.opts.FS, t.store.opts.RetiredFile, &entries)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) || len(entries)%retiredEntryBytes != 0 {
		return nil, nil
	}
	return entries, err
}

// Last returns the counter at which an origin was retired, or zero.
func (t *Retired) Last(o causal.Origin) (uint64, error) {
	p, err := t.page(pageOf(o))
	return p.last(o), err
}

// All returns the whole table. It keeps none of the pages that it reads.
func (t *Retired) All() (causal.Clock, error) {
	all, lost, err := t.Left()
	if err == nil && len(lost) > 0 {
		err = ErrRetiredLost
	}
	return all, err
}

// SumWith returns the sum of the table and a clock together. Unless hashed, only its Edits are right.
func (t *Retired) SumWith(clock causal.Clock, hashed bool) (causal.Sum, error) {
	for {
		before := t.currentSum()
		sum := before
		for o, n := range clock {
			last, err := t.Last(o)
			if err != nil {
				return sum, err
			} else if hashed {
				sum.Raise(causal.Dot{Origin: o, Counter: n}, last)
			} else {
				sum.Edits += n - min(n, last)
			}
		}
		if t.currentSum() == before { // or the table has changed meanwhile
			return sum, nil
		}
	}
}

func (t *Retired) currentSum() causal.Sum {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sum
}

// A retiredChange is some new pages, and what the table is once it has them.
type retiredChange struct {
	pages   map[uint64]page
	sum     causal.Sum
	partial *Partial
}

// change works out what some entries do to the table. One change at a time may be under way.
func (t *Retired) change(entries causal.Clock) (*retiredChange, error) {
	c, added := &retiredChange{pages: map[uint64]page{}, sum: t.sum, partial: t.Partial()}, map[uint64]causal.Clock{}
	for o, n := range entries {
		last, err := t.Last(o)
		if err != nil {
			return nil, err
		}
		if number := pageOf(o); n > last {
			if added[number] == nil {
				added[number] = causal.Clock{}
			}
			added[number][o] = n
			c.sum.Raise(causal.Dot{Origin: o, Counter: n}, last)
		}
	}
	for number, entries := range added {
		p, _ := t.page(number) // it has just been read
		c.pages[number] = p.with(entries)
	}
	return c, nil
}

func (c *retiredChange) entries() (entries []sstable.Entry) {
	c.each(func(key, value []byte) { entries = append(entries, sstable.Entry{Key: key, Value: value}) })
	return entries
}

func (c *retiredChange) each(visit func(key, value []byte)) {
	for _, number := range slices.Sorted(maps.Keys(c.pages)) {
		visit(numberKey(tableRetired, number), c.pages[number])
	}
}

// take brings what is in memory up to a change that the tree has.
func (t *Retired) take(c *retiredChange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.partial.Store(c.partial)
	if t.sum = c.sum; t.sum.Edits > 0 && t.Empty() {
		t.pages.Store(new([retiredPages]atomic.Pointer[page]))
	}
	for number, p := range c.pages {
		t.pages.Load()[number].Store(&p)
	}
}

// Retiring notes origins that an edit has retired. They are stable, and stay in the clock until Sweep.
func (b *Batch) Retiring(last []causal.Dot) {
	b.retiring, b.watermark = append(b.retiring, last...), append(b.watermark, last...)
}

// Sweep moves retiring entries to the table. Each origin leaves the clock, unless it has made more edits since.
func (b *Batch) Sweep(entries causal.Clock) (err error) {
	if b.retired, err = b.store.retired.change(entries); err == nil {
		b.swept = entries
		b.retired.each(b.set)
	}
	return err
}

// sweep is the progress's part of Batch.Sweep.
func (p *Progress) sweep(entries causal.Clock, c *retiredChange) {
	for o, n := range entries {
		if p.Retiring[o] <= n {
			delete(p.Retiring, o)
		}
		if p.Clock[o] == n {
			p.swept += n
			delete(p.Clock, o)
			delete(p.Watermark, o)
			delete(p.Hashes, o)
		}
	}
	p.retired, p.Partial = c.sum, c.partial
}
