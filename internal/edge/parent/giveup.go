package parent

import (
	"encoding/hex"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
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

// emptiedUnder returns a hello's list of what some salvages have given up under some prefixes.
func emptiedUnder(salvages []*roster.Salvage, prefixes []string) [][2]string {
	listed := [][2]string{}
	for _, s := range salvages {
		var ranges store.Ranges
		_ = ranges.UnmarshalText([]byte(s.Emptied)) // as in emptied
		for _, keys := range ranges {
			for _, prefix := range prefixes {
				if r, some := keys.Within(store.Range{From: prefix, To: prefix + "\xff"}); some {
					listed = append(listed, [2]string{hex.EncodeToString([]byte(r.From)), hex.EncodeToString([]byte(r.To))})
				}
			}
		}
	}
	return listed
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

// shownUnmade reports whether a key that was kept proves that an operation in doubt was never made:
// it lacks one of the operation's increments, or still shows something that the operation removes.
func (p *Parent) shownUnmade(op wire.Op, edits []causal.Edit, giveUps []*roster.Salvage) (unmade bool, err error) {
	for i := 0; i < len(op.Writes) && !unmade && err == nil; i++ {
		if w := op.Writes[i]; givenUp(giveUps, w.Key) {
			continue
		} else if unmade = len(edits[i].Carried) > 0; !unmade {
			err = p.withRecord(w.Key, func(record store.Record) (err error) {
				unmade, err = p.removesLivePart(w, record)
				return err
			})
		}
	}
	return unmade, err
}

func (p *Parent) removesLivePart(w wire.Write, record store.Record) (removes bool, _ error) {
	effect, _ := w.Effect() // it has been checked
	versions := record.Cursor()
	for versions.Valid() && !removes {
		v, _ := versions.Take(true)
		var err error
		if v.Value, err = p.decode(v.Value); err == nil {
			removes = hasSurvived(v, versions.Header.Bans, w.Key, effect)
		}
	}
	return removes, versions.Err()
}

// hasSurvived reports whether a decoded version shows something that any making of a write would have taken.
// A remaking or a salvage's copy may have come after the write, and so proves nothing.
func hasSurvived(v causal.Version, bans causal.Bans, key string, write wire.Effect) bool {
	if v.Tombstone || v.Remade() || v.Name() != v.Dot && v.Name().IsCopyLabel() {
		return false
	} else if document.IsKey(key) {
		if cut, _ := new(document.Relayed).Cut(v, bans, false, ""); cut != "" { // it has no live part, so any write drops it
			return false
		}
	}
	cut, _ := write.Cut(v, bans, func() ([]byte, error) { return v.Value, nil })
	return cut != ""
}

// harmless reports whether some edits may be made twice: none leaves a value or counts an increment.
func harmless(edits []causal.Edit) bool {
	return !slices.ContainsFunc(edits, func(e causal.Edit) bool { return !e.Tombstone || len(e.Carried) > 0 })
}
