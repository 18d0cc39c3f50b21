package gc

import (
	"errors"

	"depotledger.example/depot/internal/storage/disk"
)

// restState is what Reclaim remembers from round to round.
type restState struct {
	changes   uint64 // edits and trims, as of the last round
	rounds    int    // for which that has stood still
	compacted uint64 // changes as of the last compaction
}

// Reclaim gives back disk space. Under load, flushes and compactions do so as
// they come. At rest none would come, so it asks for those that are worth it.
// It is called each round, with the log position after which even stable edits should be kept.
func (c *Collector) Reclaim(keepAfter uint64) {
	eng, rest := c.eng, &c.rest
	const roundsToRest, changesMin = 3, 64
	stable := eng.Watermark()
	clock := eng.Clock()
	changes, allStable := eng.Origins().Total(clock), stable.CoversAll(clock)
	if changes += c.removed.Load(); changes != rest.changes {
		rest.changes, rest.rounds = changes, 0
	}
	rest.rounds++
	resting := rest.rounds >= roundsToRest && !eng.Volume().Full()
	if err := eng.Log().Relieve(); err != nil {
		eng.Fail(err)
	}
	logBytes := eng.Log().Size()
	// A retiring origin cannot leave the clock while the log has its edits, however few.
	worthFlush := logBytes >= eng.Store().Size()/256 || len(eng.Store().Retiring()) > 0
	eng.TrimLog(keepAfter, resting && allStable && logBytes > 0 && worthFlush)

	sound := !eng.Damage().Any() // or a damaged block may yet be read
	if churn := changes - rest.compacted; resting && allStable && sound && churn >= max(changesMin, eng.Store().Entries()/4) {
		rest.compacted = changes
		if err := eng.Store().Compact(eng.Context()); err != nil && !errors.Is(err, disk.ErrReadsFail) {
			eng.Fail(err)
		}
	}
}
