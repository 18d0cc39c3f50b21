package parent

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// When the cluster gives up a damaged range, records go that every clock still covers. Receipts may be among them.

// givenUp reports whether a stream's receipt lies in a range that was ever given up, so that its absence proves nothing.
func givenUp(members *roster.Roster, stream causal.Origin) bool {
	return slices.ContainsFunc(members.Salvages(), func(s *roster.Salvage) bool {
		var emptied store.Ranges
		return s.Emptied != "" && emptied.UnmarshalText([]byte(s.Emptied)) == nil &&
			slices.ContainsFunc(emptied, func(keys store.Range) bool { return keys.Holds(receiptKey(stream)) })
	})
}

// gaveUpSince reports whether the cluster has given up a range since an edge had a clock.
func (p *Parent) gaveUpSince(clock causal.Clock) (bool, error) {
	for _, s := range p.r.Roster().Salvages() {
		if s.Emptied == "" || len(clock) == 0 {
			continue
		}
		key, _ := roster.Fact{Salvaged: s}.Record()
		record, err := p.read(key)
		known := func(v causal.Version) bool { return p.r.Store().Retirements().Implies(clock, v.Dot) }
		if err != nil || !slices.ContainsFunc(record.Versions, known) {
			return true, err
		}
	}
	return false, nil
}
