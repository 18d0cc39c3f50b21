package declared

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// A member that takes no edits, or whose neighbours take none, hears the declarations from a neighbour ahead of their records.
// What it has heard is merged with its own records until those have it all. No link waits for the disk.

// keepWait bounds how long what has been heard waits for the disk. It then holds all the same.
const keepWait = time.Second

// Offered covers the versions that this member can tell others of. It is empty while its records cannot be read.
func (s *Store) Offered() causal.Clock {
	if last := s.last.Load(); last.sound() {
		return last.snapshot.Written()
	}
	return nil
}

// Lacking returns the part of a snapshot's Written that Last does not reflect.
func (s *Store) Lacking(written causal.Clock) causal.Clock {
	if last := s.last.Load(); last.sound() {
		return last.merged.cover().Lacking(written).Beyond(last.lost)
	}
	return written
}

// Seen returns what to give a neighbour's NewsFor.
func (s *Store) Seen() causal.Clock {
	if last := s.last.Load(); last.sound() {
		return last.merged.Seen
	}
	return nil
}

// NewsFor returns what a neighbour should Hear.
func (s *Store) NewsFor(seen causal.Clock) []byte {
	var news ledger
	if last := s.last.Load(); last.sound() {
		news = ledger{Versions: last.merged.beyond(causal.Cover{Clock: seen}), Seen: last.merged.Seen.Clone()}
		news.Seen.Join(last.snapshot.Written())
		for origin := range seen { // which may have been retired here
			news.Seen.Raise(causal.Dot{Origin: origin, Counter: last.merged.cover().Last(origin)})
		}
	}
	text, _ := json.Marshal(news) // it has only numbers, names and bytes
	return text
}

// Hear puts a neighbour's news in force.
func (s *Store) Hear(text []byte) error {
	var news ledger
	if err := json.Unmarshal(text, &news); err != nil || s.last.Load() == nil {
		return err
	}
	defer s.toKeep.Send()
	return s.update(func(next *loaded) {
		if next.sound() {
			next.heard = new(next.merged.join(news.without(next.lost)))
			next.hearings, next.heardAt = next.hearings+1, time.Now()
		}
	})
}

// awaitKept comes before a caller goes by what has been heard, or a crash could allow what that has refused.
func (s *Store) awaitKept(ctx context.Context, l *loaded) {
	ctx, cancel := context.WithDeadline(ctx, l.heardAt.Add(keepWait))
	defer cancel()
	_ = s.tried.Until(ctx, func() (bool, error) { return s.kept.Load() >= l.hearings, nil })
}

// Unrecorded returns the edits that are in force here only because they were heard of, or that were until a restart.
func (s *Store) Unrecorded() causal.Clock {
	if last := s.last.Load(); last.sound() {
		return last.unrecorded()
	}
	return nil
}

func (l *loaded) unrecorded() causal.Clock {
	edits := causal.Clock{}
	edits.Join(l.own.cover().Lacking(l.snapshot.Written()))
	edits.Join(l.stillForgotten())
	return edits
}

// Forget ends the force of unrecorded edits that have been lost with their disks. Nothing could replace them.
func (s *Store) Forget(lost causal.Clock) error {
	return s.update(func(next *loaded) {
		next.lost = next.lost.Clone()
		next.lost.Join(next.own.cover().Lacking(lost))
		if next.heard != nil {
			next.heard = new(next.heard.without(next.lost))
		}
	})
}

// without leaves out each name that has a version among some edits.
func (l ledger) without(edits causal.Clock) ledger {
	l.Versions = maps.Clone(l.Versions)
	maps.DeleteFunc(l.Versions, func(_ string, of []version) bool {
		return slices.ContainsFunc(of, func(v version) bool { return edits.Covers(v.dot()) })
	})
	return l
}
