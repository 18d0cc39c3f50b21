package kv

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// Inventories may take one part in inventoryMemoryShare of the member's memory, and always have room for the largest.
	inventoryMemoryShare, inventoryBytesMin = 64, 2 << 20
	// tapBytes is the most that an inventory's tap holds.
	tapBytes = 48 << 10
)

// inventories keeps those of the large or crowded documents that have lately been added to here.
// Only the holder of a key's lock may take its inventory, or keep one.
type inventories struct {
	bytesMax int

	mu    sync.Mutex
	kept  *simplelru.LRU[string, tappedInventory]
	bytes int
}

// A tappedInventory has the changes to its record that it has yet to follow.
type tappedInventory struct {
	*document.Inventory
	tap *store.Tap
}

func (inv tappedInventory) bytes() int { return inv.Memory() + tapBytes }

func newInventories(memory int64) *inventories {
	kept, _ := simplelru.NewLRU[string, tappedInventory](math.MaxInt, nil) // it fails only for a count below one
	return &inventories{bytesMax: int(max(memory/inventoryMemoryShare, inventoryBytesMin)), kept: kept}
}

func (all *inventories) has(key string) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.kept.Contains(key)
}

// take gives up a key's inventory. The caller must keep it again, or close its tap.
func (all *inventories) take(key string) (inv tappedInventory, found bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if inv, found = all.kept.Peek(key); found {
		all.kept.Remove(key)
		all.bytes -= inv.bytes()
	}
	return inv, found
}

func (all *inventories) keep(key string, inv tappedInventory) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.kept.Add(key, inv)
	for all.bytes += inv.bytes(); all.bytes > all.bytesMax; {
		_, oldest, _ := all.kept.RemoveOldest()
		all.bytes -= oldest.bytes()
		oldest.tap.Close()
	}
}

// mayAdd reports whether an op could be an addition, as in a [document.Inventory].
func mayAdd(op *Op) bool {
	return op.Blind && !op.Delete && op.Schemas == nil && op.Guard == nil && document.IsKey(op.Key)
}

// prepareAddition drafts an op from its document's inventory. If it cannot, it drops any inventory, and returns nil.
// It needs the key's lock, under which every own edit of the key has been applied.
func (d documents) prepareAddition(op Op) *prepared {
	inv, found := d.inventories.take(op.Key)
	if !found {
		return nil
	}
	changes, current := inv.tap.Take()
	for _, c := range changes {
		current = current && inv.Follow(c, func(v causal.Version) ([]byte, error) { return d.db.values.Of(op.Key, v) })
	}
	if current && mayAdd(&op) {
		frontier, origin := d.db.eng.Frontier(), d.db.eng.Origin()
		if doc := inv.DocumentFor(d.writeOf(op, frontier, origin)); doc != nil {
			defer d.inventories.keep(op.Key, inv)
			return d.prepare(op, doc, frontier, origin)
		}
	}
	inv.tap.Close()
	return nil
}

// prepareLarge drafts an op from the whole of its document. If that may be the first of many additions, it keeps an inventory.
// It needs the key's lock.
func (d documents) prepareLarge(ctx context.Context, op Op) (p *prepared, _ error) {
	var inv tappedInventory
	if mayAdd(&op) {
		inv.tap = d.db.eng.Store().Tap(op.Key) // before the read, so that no change falls between the two
		defer func() {
			if inv.Inventory == nil {
				inv.tap.Close()
			} else {
				d.inventories.keep(op.Key, inv)
			}
		}()
	}
	record, frontier, origin, err := d.db.eng.ReadToWrite(ctx, op.Key)
	if err != nil {
		return nil, err
	}
	defer record.Close()
	err = d.merge(ctx, op, record, func(doc *document.Document) {
		if inv.tap != nil {
			if inv.Inventory = doc.Inventory(); inv.Inventory != nil && inv.DocumentFor(d.writeOf(op, frontier, origin)) == nil {
				inv.Inventory = nil
			}
		}
		p = d.prepare(op, doc, frontier, origin)
	})
	if err != nil {
		inv.Inventory = nil
	}
	return p, err
}
