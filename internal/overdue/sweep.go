package overdue

import (
	"context"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/envelope"
)

const (
	// deletesPerSecond bounds what a backlog costs every other member. See journal/expiry.md.
	deletesPerSecond = 10_000
	// A batch has up to batchDeletes, whose contexts take up to about batchBytes.
	batchDeletes, batchBytes = 250, 4 << 20
)

// A sweep is one pass through the rules that a member sweeps. Any error ends it, and the next begins afresh.
type sweep struct {
	*Service
	of    *rules
	mine  []*rule
	task  budget.Task
	began time.Time
	// walked is the time that it has spent on judging documents.
	walked time.Duration

	touched  *touched
	question question
	roll     roll
}

func (s *sweep) run(ctx context.Context) error {
	walks, err := s.findFirsts(ctx)
	if err != nil || len(walks) == 0 {
		return err
	} else if s.touched, err = followEdits(ctx, s.replica.Engine); err != nil {
		return err
	}
	defer s.touched.close()
	if err := s.writeCutoffs(ctx, walks); err != nil {
		return err
	}
	for _, r := range s.mine {
		for w := walks[r]; w != nil && !w.done(); {
			if err := s.deletePage(ctx, r, w); err != nil {
				return err
			}
		}
	}
	return nil
}

// findFirsts returns a walk from each rule's first overdue document, so that a sweep which finds none calls nobody.
// It goes by the sweeper's own clock, and no cutoff is later than that.
func (s *sweep) findFirsts(ctx context.Context) (map[*rule]*walk, error) {
	walks := map[*rule]*walk{}
	for _, r := range s.mine {
		w, first := newWalk(s.replica.KV(), r.Terms, s.host.Now().Add(-r.grace), func() { s.task.Yield(ctx) }), ""
		for first == "" && !w.done() {
			began := time.Now()
			_, err := w.survey(ctx, func(key string, v verdict) bool {
				if v == overdue {
					first = key
				}
				return first == ""
			})
			if s.walked += time.Since(began); err != nil {
				return nil, err
			} else if err := s.keepTime(ctx); err != nil {
				return nil, err
			}
		}
		if first != "" {
			w.left.From, walks[r] = first, w
		}
	}
	return walks, nil
}

// writeCutoffs gives each walk its cutoff, and makes the question that the members must confirm.
func (s *sweep) writeCutoffs(ctx context.Context, walks map[*rule]*walk) (err error) {
	s.question.Cutoffs = map[string]time.Time{}
	err = s.noteTime(ctx, func(r *rule, p present) (before time.Time) {
		if w := walks[r]; w != nil {
			before = p.cutoff(r)
			w.cutoff, s.question.Cutoffs[r.ID] = before, before
		}
		return before
	})
	if err == nil {
		s.question.Clock, err = s.replica.DurableClock(ctx)
	}
	return err
}

// noteTime asks the time, and writes each rule's record with the cutoff that it is given, which may be zero.
func (s *sweep) noteTime(ctx context.Context, cutoffOf func(*rule, present) time.Time) error {
	s.askedTime = time.Now()
	presents, err := s.askTime(ctx, s.mine)
	if err != nil {
		return err
	}
	return s.act(ctx, func() error {
		for _, r := range s.mine {
			p := presents[r]
			s.progress.change(r, func(of *Progress) { of.Late = p.lateness() })
			if err := s.writeCutoff(ctx, r, p.believed, cutoffOf(r, p)); err != nil {
				return err
			}
		}
		return nil
	})
}

// keepTime writes the present down if that is due. It is called wherever a sweep may spend long.
// A sweeper that is cut off goes on without, since its sweep keeps the confirmations that it has.
func (s *sweep) keepTime(ctx context.Context) error {
	if time.Since(s.askedTime) < noteEvery {
		return nil
	}
	err := s.task.Wait(func() error { return s.noteTime(ctx, func(*rule, present) time.Time { return time.Time{} }) })
	if errors.Is(err, errNoMajority) {
		return nil
	}
	return err
}

// act makes a write of the sweep, unless that is no longer this member's to make.
func (s *sweep) act(ctx context.Context, write func() error) error {
	if err := s.acting.LockContext(ctx); err != nil {
		return err
	}
	defer s.acting.Unlock()
	if err := s.checkRules(ctx); err != nil {
		return err
	}
	return write()
}

func (s *sweep) checkRules(ctx context.Context) error {
	if now, err := s.rules(ctx); err != nil {
		return err
	} else if now != s.of || !slices.Equal(s.sweptHere(now), s.mine) {
		return errChanged
	}
	return nil
}

// awaitMembers returns once every member has confirmed, and this one has all that they had.
func (s *sweep) awaitMembers(ctx context.Context) error {
	for {
		has := s.delivered()
		if err := s.replica.Barrier(ctx); err != nil {
			return err
		} else if _, err := s.replica.Membership().CurrentRoster(ctx); err != nil { // with whomever those edits have admitted
			return err
		}
		pending := s.roll.review(s.host.Awaited(), has)
		if s.progress.await(s.mine, s.names(pending)); len(pending) == 0 {
			return nil
		}
		if asked := s.roll.toAsk(time.Now()); len(asked) > 0 {
			s.roll.hear(s.askAll(ctx, asked, s.question), time.Now(), s.round)
		} else if !signal.Sleep(ctx, s.round) {
			return ctx.Err()
		}
		if err := errors.Join(s.checkRules(ctx), s.followEdits(ctx), s.keepTime(ctx)); err != nil {
			return err
		}
	}
}

func (s *sweep) followEdits(ctx context.Context) error {
	s.task.Rest(ctx, 0) // which begins a slice
	return s.touched.catchUp(ctx, func() { s.task.Yield(ctx) })
}

func (s *sweep) names(members []causal.MemberID) (names []string) {
	for _, member := range members {
		names = append(names, s.replica.Roster().Name(member))
	}
	return names
}

// deletePage deletes the overdue documents of a walk's next page.
func (s *sweep) deletePage(ctx context.Context, r *rule, w *walk) error {
	if err := errors.Join(s.awaitMembers(ctx), s.keepTime(ctx)); err != nil { // one may have come back or joined
		return err
	}
	began := time.Now()
	ops, err := s.draftDeletes(ctx, w)
	if err != nil {
		return err
	}
	err = s.act(ctx, func() error {
		if err := errors.Join(s.checkCutoffs(ctx, s.question.Cutoffs), s.followEdits(ctx)); err != nil {
			return err
		}
		ops = slices.DeleteFunc(ops, func(op kv.Op) bool { return s.touched.has(op.Key) })
		return s.delete(ctx, r, ops)
	})
	s.task.Rest(ctx, time.Duration(len(ops))*time.Second/deletesPerSecond-time.Since(began))
	return err
}

// draftDeletes returns those of a walk's next page, each with a context of the moment at which it was judged.
func (s *sweep) draftDeletes(ctx context.Context, w *walk) (ops []kv.Op, _ error) {
	m, err := w.db.Moment(ctx, true)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	var items []kv.Item
	began := time.Now()
	_, err = w.page(ctx, m, func(key string, v verdict) bool {
		if v == overdue {
			items = append(items, kv.Item{Key: key})
		}
		return len(items) < batchDeletes
	})
	if s.walked += time.Since(began); err != nil || len(items) == 0 {
		return nil, err
	}
	for i, bytes := 0, 0; i < len(items); i++ {
		item := &items[i]
		if bytes >= batchBytes {
			w.left.From, items = item.Key, items[:i]
		} else if err := m.Document(ctx, item.Key, func(doc *document.Document) { item.Context = m.Item(item.Key, doc).Context }); err != nil {
			return nil, err
		}
		bytes += item.Context.Memory()
		w.yield()
	}
	if _, err := m.Sync(ctx, m.Position, items); err != nil {
		return nil, err
	}
	for _, item := range items {
		ops = append(ops, kv.Op{Key: item.Key, Delete: true, Context: item.Context})
	}
	return ops, nil
}

// ofOneDocument are the refusals that say nothing of the other deletes in a batch.
var ofOneDocument = []error{document.ErrSealed, document.ErrTooLarge, document.ErrReadAgain, envelope.ErrUndecodable}

// delete halves a batch that one of its documents has refused, so that this holds up no other.
func (s *sweep) delete(ctx context.Context, r *rule, ops []kv.Op) error {
	if len(ops) == 0 {
		return nil
	}
	switch err := s.host.Write(ctx, kv.Request{Ops: ops, Author: AuthorPrefix + r.name}); {
	case err == nil:
		s.deleted.Add(uint64(len(ops)))
		s.progress.change(r, func(p *Progress) { p.Deleted += uint64(len(ops)) })
	case !slices.ContainsFunc(ofOneDocument, func(refusal error) bool { return errors.Is(err, refusal) }):
		return err
	case len(ops) == 1:
		s.log.Warn("an overdue document cannot be deleted", "expiry", r.name, "error", err)
	default:
		return errors.Join(s.delete(ctx, r, ops[:len(ops)/2]), s.delete(ctx, r, ops[len(ops)/2:]))
	}
	return nil
}
