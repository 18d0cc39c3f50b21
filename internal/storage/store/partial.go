package store

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
)

// A table of retired origins that has lost some pages is rebuilt with the least that those can have held. It is then partial, until a peer has supplied the rest.

// ErrRetiredLost says that every copy of some page of the table is damaged.
var ErrRetiredLost = fmt.Errorf("retired origins: %w", disk.ErrDamaged)

// LostPages are the numbers of the pages of which every copy is damaged.
type LostPages map[uint64]bool

// Include reports whether one of them is an origin's.
func (l LostPages) Include(o causal.Origin) bool { return l[pageOf(o)] }

// Left returns the entries of the sound pages, and which are lost. It keeps none of the pages that it reads.
func (t *Retired) Left() (entries causal.Clock, lost LostPages, err error) {
	entries, lost = causal.Clock{}, LostPages{}
	return entries, lost, t.read(func(s *Store) error {
		return s.mirrored.between(s.tree.Walk, []byte{tableRetired}, []byte{tableRetired + 1}, func(key, value []byte) bool {
			if len(value)%retiredEntryBytes != 0 {
				lost[codec.NewReader(key[1:]).Fixed()] = true
			}
			page(value).addTo(entries)
			return true
		})
	})
}

// Rebuild makes some entries the whole table, which is then partial. They must be what Left gave, and more
// in the lost pages. A peer must cover floor in order to complete it.
func (t *Retired) Rebuild(entries causal.Clock, lost LostPages, floor causal.Clock) {
	b := t.store.NewBatch()
	b.retired = &retiredChange{pages: map[uint64]page{}}
	for number := range lost {
		b.retired.pages[number] = nil
	}
	for o, n := range entries {
		if b.retired.sum.Raise(causal.Dot{Origin: o, Counter: n}, 0); lost.Include(o) {
			b.retired.pages[pageOf(o)] = b.retired.pages[pageOf(o)].with(causal.Clock{o: n})
		}
	}
	b.retired.each(b.set)
	b.set([]byte{tablePartial}, floor.Append(nil))
	b.Commit(0)
	t.partial.Store(&floor)
}

// Partial reports whether the table may lack some entries, or have them too low, and returns the floor that Rebuild was given.
func (t *Retired) Partial() (floor causal.Clock, partial bool) {
	if floor := t.partial.Load(); floor != nil {
		return *floor, true
	}
	return nil, false
}

// Completed says that the table lacks nothing that any other member has.
func (t *Retired) Completed() {
	if t.partial.Swap(nil) != nil {
		b := t.store.NewBatch()
		b.set([]byte{tablePartial}, nil)
		b.Commit(0)
	}
}

func (t *Retired) loadPartial() error {
	value, err := t.store.mirrored.get([]byte{tablePartial})
	if len(value) > 0 {
		t.partial.Store(new(causal.ReadClock(codec.NewReader(value))))
	}
	return err
}
