package transfer

import (
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// A state delta sends a key if it has a version that the asker lacks. Release 1.x left no tombstone of a version that was
// removed on its arrival, so nothing may be left to send that key, though that version's edit had removed others. The asker
// then has a ban of that version, and names the key itself.
//
// It finds those keys in reserved records, each of which holds only a copy of the ban. Every state delta sends them, and
// they are trimmed as any ban is, once the version has come.
const (
	recheckPrefix = roster.Prefix + "~recheck/"
	// recheckBytesMax bounds the keys that an asker names. Past it, the asker wants every key.
	recheckBytesMax = 1 << 20
)

var recheckKeys = store.Range{From: recheckPrefix, To: recheckPrefix + "\xff"}

// Recheck returns the change which notes that a key had removals which were waiting for some versions.
func Recheck(key string, awaited causal.DotSet) (string, causal.Change) {
	bans := causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Dots: awaited}}}
	return recheckPrefix + key, causal.Change{Header: causal.Header{Bans: bans}}
}

// rechecks returns the reserved keys that await a range of dots which is chosen, in order, and whether none can be missing.
func rechecks(s engine.Store, chosen func(causal.Range) bool) (keys []string, whole bool, _ error) {
	records := s.SoundRecords(recheckPrefix)
	for ; records.Valid() && strings.HasPrefix(records.Key(), recheckPrefix); records.Next() {
		header, _ := records.Peek().Header() // the walk has any error
		if slices.ContainsFunc(header.Bans.At(causal.Everything).Dots, chosen) {
			keys = append(keys, records.Key())
		}
	}
	whole = !records.Holes().Overlap(recheckKeys)
	return keys, whole, records.Close()
}

// Named returns the keys that the sender must send whatever they hold, in order. It reports false if it must send them all.
func (s *IncomingDelta) Named() (keys []string, enough bool, _ error) {
	if err := s.eng.Enter(); err != nil {
		return nil, false, err
	}
	defer s.eng.Leave()
	own, offered := s.eng.Origins().With(s.Ask.Clock), s.offered()
	keys, enough, err := rechecks(s.eng.Store(), func(r causal.Range) bool {
		had := max(r.After, own.Last(r.Origin))
		return had < r.Through && had < offered.Last(r.Origin)
	})
	bytes := 0
	for i, key := range keys {
		keys[i], bytes = strings.TrimPrefix(key, recheckPrefix), bytes+len(key)
	}
	if !enough || bytes > recheckBytesMax {
		return nil, false, err
	}
	return keys, true, err
}

// named returns the keys after one that a pass sends whatever they hold, in order.
func (s *Snapshot) named(ask Ask, after string) ([]string, error) {
	keys, whole, err := rechecks(s.store, func(r causal.Range) bool { return !ask.Clock.Covers(r.Last()) })
	if !whole && !ask.Full {
		err = errors.Join(engine.ErrDamaged, err)
	}
	keys = append(append(keys, ask.Named...), ask.Split.Key) // one that has been sent in part is finished
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return key <= after }), err
}
