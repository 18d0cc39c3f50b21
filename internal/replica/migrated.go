package replica

import (
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// This file has what a store which was migrated from release 1.x holds, and that no edit makes.

// Migrator is no member. The origins that release 1.x had retired are retired again under one of its origins, which
// depends only on them, and which also makes a baseline of that. So nearly all members make the very same two edits.
const Migrator causal.MemberID = 0

// isMigrators reports whether a baseline or a retirement was made by a migration. Such a one speaks only of stable edits,
// so it is used at once. It could not become stable until the last member had been migrated.
func isMigrators(d causal.Dot) bool { return d.Origin.Member() == Migrator }

// askingClock spells out what a migration has retired, while a sender may not know of that retirement. It needs the write lock.
func (r *Replica) askingClock() causal.Clock {
	clock, stable := r.history.Clock.Clone(), r.Watermark()
	if !stable.CoversAll(clock.OfMember(Migrator)) {
		for _, retirement := range r.store.Retirements().Select(isMigrators) {
			for _, end := range retirement.Ends {
				clock.Raise(end.Dot)
			}
		}
	}
	return clock
}

// An EarlierAnswer is what release 1.x answered to one op of a write.
type EarlierAnswer struct {
	Context  causal.Context
	Siblings int
}

// SaveEarlierAnswers keeps the answers to a write whose last edit is at head, for a retry under the key with that ID.
// The record has no fingerprint, since this release spells a request otherwise, so it answers any request of as many ops.
func SaveEarlierAnswers(b *store.Batch, era uint64, id []byte, head causal.Head, answers []EarlierAnswer) {
	record := idempotencyRecord{id: id, head: head}
	for _, a := range answers {
		record.answers = append(record.answers, answer{causal.Answer{Context: a.Context, Whole: true}, a.Siblings})
	}
	b.SaveIdempotencyRecord(era, id, record.encode())
}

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

// Recheck notes that a key had removals which were waiting for some versions.
func Recheck(b *store.Batch, key string, awaited causal.DotSet) {
	bans := causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Dots: awaited}}}
	b.Change(recheckPrefix+key, causal.Change{Header: causal.Header{Bans: bans}})
}

// rechecks returns the reserved keys that await a range of dots which is chosen, in order, and whether none can be missing.
func rechecks(s *store.Store, chosen func(causal.Range) bool) (keys []string, whole bool, _ error) {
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
	if err := s.r.enter(); err != nil {
		return nil, false, err
	}
	defer s.r.leave()
	own, offered := s.r.origins.With(s.Ask.Clock), s.offered()
	keys, enough, err := rechecks(s.r.store, func(r causal.Range) bool {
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
		err = errors.Join(ErrDamaged, err)
	}
	keys = append(append(keys, ask.Named...), ask.Split.Key) // one that has been sent in part is finished
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return key <= after }), err
}
