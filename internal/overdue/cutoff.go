package overdue

import (
	"context"
	"encoding/json"
	"time"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
)

// cutoffPrefix and an expiry's name are the key of its cutoff. That is no declaration, or each sweep would send all
// the declarations to every edge again.
const cutoffPrefix = roster.Prefix + "~cutoff/"

// A cutoff is the record that a sweeper writes for one rule.
type cutoff struct {
	// ID is the declaration's. A record with any other counts for nothing.
	ID string `json:"id"`
	// Before is the time before which a document is overdue. It is zero until one has been, and never falls.
	Before time.Time `json:"before,omitzero"`
	// Written is the present as the sweeper then believed it to be.
	Written time.Time `json:"written"`
}

// cutoffIn joins the values that concurrent sweepers have given a record.
func cutoffIn(item kv.Item, r *rule) cutoff {
	joined := cutoff{ID: r.ID}
	for _, v := range item.Siblings {
		var c cutoff
		if json.Unmarshal(v.Value, &c) == nil && c.ID == r.ID {
			joined.Before, joined.Written = later(joined.Before, c.Before), later(joined.Written, c.Written)
		}
	}
	return joined
}

func later(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// A standing is a rule's cutoff as a member has it.
type standing struct {
	cutoff
	// seenAt is when the member first saw that Written, or the declaration if there is no record. It is monotonic.
	seenAt time.Time
	// guard refuses a patch to a document that is overdue by the cutoff. It is nil while there is none.
	guard kv.Guard
}

// standings are those of some rules, by ID. They never change.
type standings struct {
	of    *rules
	edits uint64 // of reserved keys, before they were read
	byID  map[string]standing
}

// rules returns the rules in force. With an error it returns those that were last read.
func (s *Service) rules(ctx context.Context) (*rules, error) {
	now, err := s.replica.Declarations().Current(ctx)
	return s.view.Of(now), err
}

// standings returns the cutoffs that the replica has applied. With an error it returns those that were last read.
func (s *Service) standings(ctx context.Context, rs *rules) (*standings, error) {
	edits := s.replica.ReservedEdits()
	if last := s.last.Load(); last.of == rs && last.edits == edits {
		return last, nil
	} else if err := s.reading.LockContext(ctx); err != nil {
		return last, err
	}
	defer s.reading.Unlock()
	last := s.last.Load()
	if last.of == rs && last.edits >= edits {
		return last, nil
	} else if err := s.replica.Barrier(ctx); err != nil { // the count rises before the store changes
		return last, err
	}
	next := &standings{of: rs, edits: edits, byID: map[string]standing{}}
	for _, r := range rs.all {
		item, _, err := s.replica.Get(ctx, cutoffPrefix+r.name)
		if item.Close(); err != nil {
			return last, err
		}
		c := cutoffIn(item, r)
		now := standing{cutoff: c, seenAt: time.Now(), guard: guardOf(r, c.Before)}
		if before, known := last.byID[r.ID]; known && before.Written.Equal(c.Written) {
			now.seenAt = before.seenAt
		}
		next.byID[r.ID] = now
	}
	s.last.Store(next)
	return next, nil
}

// writeCutoff notes the present for a rule, and raises its cutoff to before if that is later.
func (s *Service) writeCutoff(ctx context.Context, r *rule, present, before time.Time) error {
	item, _, err := s.replica.Get(ctx, cutoffPrefix+r.name)
	if item.Close(); err != nil {
		return err
	}
	value, err := json.Marshal(cutoff{ID: r.ID, Before: later(cutoffIn(item, r).Before, before).UTC(), Written: present.UTC()})
	if err != nil {
		return err
	}
	return s.host.Write(ctx, kv.Request{Ops: []kv.Op{{Key: item.Key, Value: value, Context: item.Context}}, Author: AuthorPrefix + r.name})
}
