package parent

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// When the cluster gives up a damaged range, records go that every clock still covers. Receipts may be among them.

// emptied reports whether a key lies in a range that a salvage has given up.
func emptied(s *roster.Salvage, key string) bool {
	var ranges store.Ranges
	return s.Emptied != "" && ranges.UnmarshalText([]byte(s.Emptied)) == nil &&
		slices.ContainsFunc(ranges, func(keys store.Range) bool { return keys.Holds(key) })
}

// givenUp reports whether any of some salvages has emptied a key, so that what it lacks proves nothing.
func givenUp(salvages []*roster.Salvage, key string) bool {
	return slices.ContainsFunc(salvages, func(s *roster.Salvage) bool { return emptied(s, key) })
}

// giveUpsSince returns the salvages by which the cluster has given up ranges since an edge had a clock.
func (p *Parent) giveUpsSince(clock causal.Clock) (since []*roster.Salvage, _ error) {
	for _, s := range p.r.Roster().Salvages() {
		if s.Emptied == "" {
			continue
		}
		key, _ := roster.Fact{Salvaged: s}.Record()
		record, err := p.read(key)
		known := func(v causal.Version) bool { return p.r.Store().Retirements().Implies(clock, v.Dot) }
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(record.Versions, known) {
			since = append(since, s)
		}
	}
	return since, nil
}

// An operation is in doubt if its stream's receipt has been given up since it was written. It may have been made, and
// replaced since, or its edge may have the only copy. So its home looks for signs in the records, and otherwise has it wait.

// shownMade returns the last number of a push's stream of which its records have a version or a sum. All up to that were made.
func (p *Parent) shownMade(push wire.Push) (last uint64, _ error) {
	for _, op := range push.Ops {
		held, err := p.namesIn(op)
		if err != nil {
			return 0, err
		}
		last = max(last, held[push.Stream])
	}
	return last, nil
}

// weighDoubt judges the edits of an operation in doubt, which its records do not show. It was surely unmade if one would count an
// increment or remove a part, of a key that was kept. It is harmless if none leaves a value or counts an increment.
func weighDoubt(edits []causal.Edit, giveUps []*roster.Salvage) (unmade, harmless bool) {
	removes := func(a causal.Awaited) bool { return a.Effect == causal.Cuts || a.Effect == causal.Drops }
	harmless = true
	for _, e := range edits {
		if !givenUp(giveUps, e.Key) {
			unmade = unmade || len(e.Carried) > 0 || slices.ContainsFunc(e.Awaits, removes)
		}
		harmless = harmless && e.Tombstone && len(e.Carried) == 0
	}
	return unmade, harmless
}
