package store

import (
	"fmt"
	"maps"
	"slices"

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

// A Partial says what is known of a table that may lack some entries, or have them wrong. It is never changed in place.
// It is part of the Progress, since the damage that makes a table partial may take any key beside it too.
type Partial struct {
	Lost  LostPages
	Whole causal.Sum   // of the table as it was
	Floor causal.Clock // what a peer must cover in order to complete it
}

// Append appends p's encoding to b. That of nil is empty, so nothing may follow.
func (p *Partial) Append(b []byte) []byte {
	if p == nil {
		return b
	}
	b = codec.AppendList(b, slices.Sorted(maps.Keys(p.Lost)), func(number uint64, b []byte) []byte { return codec.AppendUint(b, number) })
	return p.Floor.Append(appendSum(b, p.Whole))
}

// ReadPartial reads what Partial.Append wrote.
func ReadPartial(r *codec.Reader) *Partial {
	if !r.More() {
		return nil
	}
	lost := LostPages{}
	for _, number := range codec.ReadList(r, 1, (*codec.Reader).Uint) {
		lost[number] = true
	}
	return &Partial{lost, readSum(r), causal.ReadClock(r)}
}

func appendSum(b []byte, s causal.Sum) []byte {
	return codec.AppendFixed(codec.AppendFixed(codec.AppendUint(b, s.Edits), s.Hash[0]), s.Hash[1])
}

func readSum(r *codec.Reader) causal.Sum {
	return causal.Sum{Edits: r.Uint(), Hash: [2]uint64{r.Fixed(), r.Fixed()}}
}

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
	partial := &Partial{maps.Clone(lost), t.currentSum(), floor.Clone()}
	if earlier := t.Partial(); earlier != nil {
		maps.Copy(partial.Lost, earlier.Lost)
		partial.Whole = earlier.Whole
	}
	b := t.store.NewBatch()
	b.retired = &retiredChange{pages: map[uint64]page{}, partial: partial}
	for number := range lost {
		b.retired.pages[number] = nil
	}
	for o, n := range entries {
		if b.retired.sum.Raise(causal.Dot{Origin: o, Counter: n}, 0); lost.Include(o) {
			b.retired.pages[pageOf(o)] = b.retired.pages[pageOf(o)].with(causal.Clock{o: n})
		}
	}
	b.retired.each(b.set)
	b.Commit(0)
}

// Partial returns nil unless the table has been rebuilt, and is still to be completed.
func (t *Retired) Partial() *Partial { return t.partial.Load() }

// Completed says that the table lacks nothing that any other member has.
func (t *Retired) Completed() {
	b := t.store.NewBatch()
	b.retired = &retiredChange{sum: t.currentSum()}
	b.Commit(0)
}
