package engine

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/wal"
)

// A read waits until the edits that it shows are durable (R5). This file spares it the wait for other edits.

// Narrowed is given a position up to which edits may have changed some keys, which all begin with a prefix.
// While a write waits for room, or a sync hangs, it returns that of the last which has.
func (eng *Engine) Narrowed(position uint64, prefix string, shown func(key string) bool) uint64 {
	if position <= eng.durable() || !eng.volume.Waiting() && !eng.log.Hung() {
		return position
	}
	return eng.lastUnsyncedEdit(position, prefix, shown)
}

// SyncedToShow returns how far the log must be synced to show a key that has just been read, with a context that speaks
// of the edits up to some position, or zero.
//
// EditedAt goes by a hash, and where a sync takes a second, half of all keys share theirs with an edit that awaits it.
func (eng *Engine) SyncedToShow(key string, context uint64) uint64 {
	edited, isKey := eng.EditedAt(key), func(other string) bool { return other == key }
	if durable := eng.durable(); edited > max(context, durable) && eng.log.InMemory(durable+1) {
		return max(eng.lastUnsyncedEdit(edited, key, isKey), eng.Narrowed(context, key, isKey))
	}
	return eng.Narrowed(max(context, edited), key, isKey)
}

// lastUnsyncedEdit returns the last position, up to some bound, that has an edit of some keys and is not durable.
// That is zero if there is none, and the bound if the log cannot tell. It looks at the newest entries first.
func (eng *Engine) lastUnsyncedEdit(upTo uint64, prefix string, shown func(key string) bool) (last uint64) {
	var texts codec.Texts
	start := []byte(prefix)
	edits := func(e *wal.Entry) bool {
		if event := (Event{Batch: e.Batch, keyAt: e.KeyAt}); event.MayEdit(start) {
			for key := range causal.BatchKeys(e.Batch, &texts) {
				if shown(key) {
					return true
				}
			}
		}
		return e.Hole()
	}
	for top, span, durable := upTo, uint64(64), eng.durable(); top > durable && last == 0; top, span = top-span, 4*span {
		span = min(span, top-durable)
		for cursor := eng.log.From(top - span + 1); cursor.Position() <= top; {
			entries, err := cursor.Next()
			if err != nil || len(entries) == 0 {
				return upTo
			}
			for i := 0; i < len(entries) && entries[i].Position <= top; i++ {
				if edits(&entries[i]) {
					last = entries[i].Position
				}
			}
		}
	}
	return last
}
