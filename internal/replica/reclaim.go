package replica

import (
	"errors"
	"time"

	"depotledger.example/depot/internal/storage/disk"
)

// restState is what reclaim remembers from round to round.
type restState struct {
	changes   uint64 // edits and trims, as of the last round
	rounds    int    // for which that has stood still
	compacted uint64 // changes as of the last compaction
}

// reclaim gives back disk space. Under load, flushes and compactions do so as
// they come. At rest none would come, so it asks for those that are worth it.
func (t *trimmer) reclaim(rest *restState) {
	r := t.r
	const roundsToRest, changesMin = 3, 64
	stable := r.Watermark()
	clock := r.Clock()
	changes, allStable := r.origins.Total(clock), stable.CoversAll(clock)
	if changes += t.removed.Load(); changes != rest.changes {
		rest.changes, rest.rounds = changes, 0
	}
	rest.rounds++
	resting := rest.rounds >= roundsToRest && !r.volume.Full()
	if err := r.log.Relieve(); err != nil {
		r.fail(err)
	}
	logBytes := r.log.Size()
	r.log.KeepAfter(r.retainedAfter(r.feed.keepAfter(time.Now(), r.log.Head())))
	sound := len(r.damage.Ranges()) == 0 // or the log may have the only good copy of a write, and a block may yet be read
	if sound {
		// A retiring origin cannot leave the clock while the log has its edits, however few.
		worthFlush := logBytes >= r.store.Size()/256 || len(r.store.Retiring()) > 0
		r.log.Trim(stable, resting && allStable && logBytes > 0 && worthFlush)
	}

	if churn := changes - rest.compacted; resting && allStable && sound && churn >= max(changesMin, r.store.Entries()/4) {
		rest.compacted = changes
		if err := r.store.Compact(r.ctx); err != nil && !errors.Is(err, disk.ErrReadsFail) {
			r.fail(err)
		}
	}
}
