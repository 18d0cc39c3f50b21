package lsm

import (
	"maps"
	"time"

	"depotledger.example/depot/internal/storage/disk"
)

const (
	// On a small disk, a partition is cut to 1/diskShares of it, so that its compaction fits in the reserve.
	diskShares = 32
	// diskShareMin keeps a table's index and footer a small part of it.
	diskShareMin = 64 << 10
)

func (o *Options) diskShare() int64 { return max(disk.Size(o.FS)/diskShares, diskShareMin) }

// RoomNeeded returns what the disk must keep free for the tree to flush, and then to compact any partition that has changed.
// It leaves out a compaction that already needs more than room: refusing writes would not make that one fit.
func (t *Tree) RoomNeeded(room int64) int64 {
	var largest int64
	t.mu.RLock()
	for i := range t.current.partitions {
		if p := &t.current.partitions[i]; p.l0Bytes > 0 && p.fileBytes <= room {
			largest = max(largest, p.fileBytes)
		}
	}
	t.mu.RUnlock()
	return largest + t.Unflushed()
}

// FreeRoom has the tree compact, in the background, every partition that has changed since it was last compacted.
// The owner calls it while the disk is full. That drops garbage, and lowers RoomNeeded.
func (t *Tree) FreeRoom() {
	t.compactor.pressed.Store(true)
	t.toCompact.Send()
}

// forRoom returns the next job that FreeRoom asks for, if there is one.
func (c *compactor) forRoom(v *version, room int64) job {
	if !c.pressed.Swap(false) {
		return job{}
	}
	for i := range v.partitions {
		p := &v.partitions[i]
		if j := (job{partition: p}); (p.l0Bytes > 0 && p.bytes() <= room || p.worthPacing()) && !c.misfits.has(j, room) {
			c.pressed.Store(true)
			return j
		}
	}
	return job{}
}

// misfitRetry is how long a compaction that ran out of room is left alone, if nothing shows that it would now fit.
const misfitRetry = time.Minute

// A misfit is a compaction that ran out of room. Only an attempt tells, since nothing knows how much of a partition is garbage.
type misfit struct {
	bytes int64 // of the partition
	room  int64 // once the attempt had given its tables back
	at    time.Time
}

type misfitKey struct {
	from  string // of the partition
	first int    // of the virtual tables that were merged
}

// misfits keeps such compactions from filling the disk again and again, and from starving those that would fit.
type misfits map[misfitKey]misfit

func (m misfits) note(j job, room int64) {
	maps.DeleteFunc(m, func(_ misfitKey, old misfit) bool { return time.Since(old.at) >= misfitRetry })
	m[misfitKey{string(j.from), j.first}] = misfit{j.bytes(), room, time.Now()}
}

// has reports whether j ran out of room lately, and neither its partition nor the room has changed much since.
func (m misfits) has(j job, room int64) bool {
	old, found := m[misfitKey{string(j.from), j.first}]
	roomier := room > old.room+old.bytes/8 || old.room < old.bytes && room >= old.bytes
	return found && old.bytes == j.bytes() && !roomier && time.Since(old.at) < misfitRetry
}

// insteadOfMisfit returns any other compaction that may give back room or end a write stall.
func (c *compactor) insteadOfMisfit(v *version, room int64) job {
	for i := range v.partitions {
		p := &v.partitions[i]
		if whole := (job{partition: p}); p.worthPacing() && !c.misfits.has(whole, room) {
			return whole
		}
		tables, _ := p.newestTier(depthMax / 4)
		if tier := (job{partition: p, first: len(p.tables) - tables}); len(p.tables) > depthMax && !c.misfits.has(tier, room) {
			return tier
		}
	}
	return job{}
}
