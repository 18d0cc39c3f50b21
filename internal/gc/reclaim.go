package gc

import (
	"errors"

	"depotledger.example/depot/internal/storage/disk"
)

// restState is what Reclaim remembers from round to round.
type restState struct {
	changes           uint64 // edits and trims, as of the last round
	rounds            int    // for which that has stood still
	churn             uint64 // the changes since the last compaction that may have left garbage
	installs, entries uint64 // the engine's and the store's counts, as of the last round
}

// count is told of the totals at each round.
//
// A state delta raises the clock by every edit that it stands for, but brings each record once. So it leaves no more
// garbage than the store had entries, and an empty member need not rewrite its copy. See journal/keep-a-fresh-copy.md.
func (r *restState) count(changes, installs, entries uint64) {
	added := changes - r.changes
	if added > 0 {
		r.rounds = 0
	}
	if installs != r.installs {
		added = min(added, r.entries)
	}
	*r = restState{changes: changes, rounds: r.rounds + 1, churn: r.churn + added, installs: installs, entries: entries}
}

// Reclaim gives back disk space. Under load, flushes and compactions do so as
// they come. At rest none would come, so it asks for those that are worth it.
// It is called each round, with the log position after which even stable edits should be kept.
func (c *Collector) Reclaim(keepAfter uint64) {
	eng, rest := c.eng, &c.rest
	const roundsToRest, changesMin = 3, 64
	stable := eng.Watermark()
	clock := eng.Clock()
	allStable := stable.CoversAll(clock)
	rest.count(eng.Origins().Total(clock)+c.removed.Load(), eng.Installs(), eng.Store().Entries())
	resting := rest.rounds >= roundsToRest && !eng.Volume().Full()
	if err := eng.Log().Relieve(); err != nil {
		eng.Fail(err)
	}
	logBytes := eng.Log().Size()
	// A retiring origin cannot leave the clock while the log has its edits, however few.
	worthFlush := logBytes >= eng.Store().Size()/256 || len(eng.Store().Retiring()) > 0
	eng.TrimLog(keepAfter, resting && allStable && logBytes > 0 && worthFlush)

	sound := !eng.Damage().Any() // or a damaged block may yet be read
	if resting && allStable && sound && rest.churn >= max(changesMin, eng.Store().Entries()/4) {
		rest.churn = 0
		if err := eng.Store().Compact(eng.Context()); err != nil && !errors.Is(err, disk.ErrReadsFail) {
			eng.Fail(err)
		}
	}
}
