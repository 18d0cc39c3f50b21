package lsm

import (
	"maps"
	"time"
)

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
