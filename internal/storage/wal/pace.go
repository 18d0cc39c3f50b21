package wal

import "time"

const (
	// A sync costs as much CPU as a hundred of other members' edits, and as many bytes as fifty. So while there are saveEntries
	// of those for each save, saves may have one sync in saveGap, and saveBurst more. See journal/work-in-beats.md.
	saveEntries, saveGap, saveBurst = 32, 9 * time.Millisecond, 16
	// Beyond that, the first save for each sync waits saveWait for others to share it. See journal/prompt-saves.md.
	saveWait = 4 * time.Millisecond
	// owedMax bounds how long that goes on once saves are fewer.
	owedMax = 4 * saveGap
	// overlapLife is how long saves are taken to come from several clients, after two have waited together.
	overlapLife = 250 * time.Millisecond
)

// A savePace spaces out the syncs that only saves wait for. A lone client has nobody to share with, and is never held up. It needs the log's mu.
type savePace struct {
	last         uint64 // the position of the latest save
	surplus      int    // of entries over saveEntries for each caller; it is carried, and so is a shortfall, since entries come in bursts
	overlappedAt time.Time
	paidAt       time.Time // when the syncs so far will have had a saveGap each; in the past, it is credit
	heldUntil    time.Time // when the next sync may begin; zero until a save waits for it
}

// note is told of a save that waits, and how far the last sync to end and the last to begin go.
func (p *savePace) note(now time.Time, position, synced, syncing uint64) {
	if p.last > synced {
		p.overlappedAt = now
	}
	if p.last = max(p.last, position); position > syncing && p.heldUntil.IsZero() {
		if p.heldUntil = now; p.paidAt.After(now) {
			p.heldUntil = now.Add(saveWait)
		}
	}
}

// count is told of a sync that begins.
func (p *savePace) count(now time.Time, entries, callers int) {
	const carriedMax = saveEntries * saveBurst
	p.heldUntil = time.Time{}
	p.surplus = min(max(p.surplus+entries-saveEntries*callers, -carriedMax), carriedMax)
	owed := max(p.paidAt.Sub(now), -saveBurst*saveGap)
	if p.surplus > 0 && now.Sub(p.overlappedAt) <= overlapLife {
		p.paidAt = now.Add(min(owed+saveGap, owedMax))
	} else {
		p.paidAt = now.Add(min(owed, 0))
	}
}
