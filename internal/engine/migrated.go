package engine

import "depotledger.example/depot/internal/causal"

// Migrator is no member. The origins that release 1.x had retired are retired again under one of its origins, which
// depends only on them, and which also makes a baseline of that. So nearly all members make the very same two edits.
const Migrator causal.MemberID = 0

// IsMigrators reports whether a baseline or a retirement was made by a migration. Such a one speaks only of stable edits,
// so it is used at once. It could not become stable until the last member had been migrated.
func IsMigrators(d causal.Dot) bool { return d.Origin.Member() == Migrator }

// askingClock spells out what a migration has retired, while a sender may not know of that retirement. It needs the write lock.
func (eng *Engine) askingClock() causal.Clock {
	clock, stable := eng.history.Clock(), eng.Watermark()
	if !stable.CoversAll(clock.OfMember(Migrator)) {
		for _, retirement := range eng.store.Retirements().Select(IsMigrators) {
			for _, end := range retirement.Ends {
				clock.Raise(end.Dot)
			}
		}
	}
	return clock
}
