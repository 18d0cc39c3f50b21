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
	compactedEarly    uint64 // churn, as of the last compaction that did not wait for stability, and so left some
	compactedFull     uint64 // changes, as of the last compaction that a full disk asked for
	installs, entries uint64 // the engine's and the store's counts, as of the last round
}

// count is told of the totals at each round.
//
// A state delta raises the clock by every edit that it stands for, but brings each record once. So it leaves no more
// garbage than the store had entries, and an empty member need not rewrite its copy. See journal/keep-a-fresh-copy.md.
// A record may bring several entries, and each may replace one.
func (r *restState) count(changes, installs, entries uint64) {
	added := changes - r.changes
	if added > 0 {
		r.rounds = 0
	}
	if installs != r.installs {
		grown := entries - min(entries, r.entries)
		added = min(max(added, grown), r.entries)
	}
	r.changes, r.rounds, r.churn, r.installs, r.entries = changes, r.rounds+1, r.churn+added, installs, entries
}

// Reclaim gives back disk space. Under load, flushes and compactions do so as
// they come. At rest none would come, so it asks for those that are worth it. On a full disk, any is.
// It is called each round, with the log position after which even stable edits should be kept.
func (c *Collector) Reclaim(keepAfter uint64) {
	eng, rest := c.eng, &c.rest
	const roundsToRest, roundsToAwaitStable, changesMin = 3, 60, 64
	stable := eng.Watermark()
	clock := eng.Clock()
	allStable := stable.CoversAll(clock)
	rest.count(eng.Origins().Total(clock)+c.removed.Load(), eng.Installs(), eng.Store().Entries())
	resting, full := rest.rounds >= roundsToRest, eng.Volume().Full()
	if err := eng.Log().Relieve(); err != nil {
		eng.Fail(err)
	}
	logBytes := eng.Log().Size()
	// A retiring origin cannot leave the clock while the log has its edits, however few.
	worthFlush := logBytes >= eng.Store().Size()/256 || len(eng.Store().Retiring()) > 0
	eng.TrimLog(keepAfter, logBytes > 0 && (full || resting && allStable && worthFlush))
	if full {
		eng.Store().FreeRoom()
	}

	sound := !eng.Damage().Any() // or a damaged block may yet be read
	worthwhile := max(changesMin, eng.Store().Entries()/4)
	switch {
	case !resting || !sound:
		return
	case allStable && rest.churn >= worthwhile:
		rest.churn, rest.compactedEarly = 0, 0
	case rest.rounds >= roundsToAwaitStable && rest.churn >= rest.compactedEarly+worthwhile: // a member may be away for days
		rest.compactedEarly = rest.churn
	case full && rest.churn > 0 && rest.compactedFull != rest.changes: // a few changes may have left much garbage
		rest.compactedFull = rest.changes
	default:
		return
	}
	// The flush that comes first may have to wait for room, and the next rounds must go on.
	roomy, cancel := eng.Volume().UnlessFull(eng.Context())
	defer cancel()
	if err := eng.Store().Compact(roomy); err != nil && roomy.Err() != nil {
		rest.churn, rest.compactedFull = max(rest.churn, 1), 0
	} else if err != nil && !errors.Is(err, disk.ErrReadsFail) {
		eng.Fail(err)
	}
}
