package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// ErrRevoked refuses a context that a data folder which has since been salvaged may have issued.
var ErrRevoked = errors.New("the context is from before a salvage, and may name other writes than it has seen: " +
	"read the key again, and send the context that you get")

// checkRevoked returns ErrRevoked if some op's context is. It needs the write lock.
func checkRevoked(members *roster.Roster, ops []Op) error {
	for _, op := range ops {
		if !op.implied && members.Revokes(op.Context) {
			return fmt.Errorf("%q: %w", strings.TrimPrefix(op.Key, document.Prefix), ErrRevoked)
		}
	}
	return nil
}

// A Salvager is a replica as a salvage.Replica.
type Salvager struct{ r *Replica }

// Salvager returns the replica as a salvage sees it.
func (r *Replica) Salvager() Salvager { return Salvager{r} }

// Cover returns the edits that the replica has.
func (s Salvager) Cover() causal.Cover { return s.r.origins.With(s.r.Clock()) }

// Head returns its last batch of an origin. It may have been retired.
func (s Salvager) Head(origin causal.Origin) causal.Head {
	for _, head := range s.r.heads.Of(causal.Clock{origin: 1}) {
		return head
	}
	head := s.r.heads.Retired(origin)
	head.Origin = origin
	return head
}

// Judge says what it knows of some heads of distinct origins, and reads the whole log if need be.
func (s Salvager) Judge(heads []causal.Head) map[causal.Head]causal.Finding {
	findings := map[causal.Head]causal.Finding{}
	var unknown []causal.Head
	for _, head := range heads {
		if findings[head] = max(s.r.heads.Judge(head), causal.Unknown); findings[head] == causal.Unknown {
			unknown = append(unknown, head)
		}
	}
	for head, finding := range s.r.heads.JudgeByLog(unknown, 0) {
		findings[head] = finding
	}
	return findings
}

// Roster is Membership.CurrentRoster.
func (s Salvager) Roster(ctx context.Context) (*roster.Roster, error) {
	return s.r.membership.CurrentRoster(ctx)
}

// Declare is Membership.Declare.
func (s Salvager) Declare(ctx context.Context, fact roster.Fact) error {
	return s.r.membership.Declare(ctx, fact)
}

// Dictionary returns one that the replica has.
func (s Salvager) Dictionary(id envelope.ID) (*envelope.Dictionary, error) {
	if err := s.r.enter(); err != nil {
		return nil, err
	}
	defer s.r.leave()
	return s.r.dictionaries.find(id)
}

// SupplyDictionary declares one, unless the replica has its record.
func (s Salvager) SupplyDictionary(ctx context.Context, dictionary *envelope.Dictionary) error {
	versions, err := s.r.dictionaries.declared(ctx)
	if _, stored := versions[dictionary.ID]; !stored && err == nil {
		_, err = s.r.dictionaries.declare(ctx, dictionary)
	}
	return err
}

// Records calls use with a walk from a key on, and a frontier that is no later than the walk.
func (s Salvager) Records(from string, use func(*store.Records, *causal.Frontier) error) error {
	if err := s.r.enter(); err != nil {
		return err
	}
	defer s.r.leave()
	records, frontier := s.r.store.RecordsAtFrontier(from)
	err := use(records, s.r.completed(frontier))
	if unread := records.Close(); unread != nil {
		return s.r.explain(unread)
	}
	return err
}

// Amend calls draft with a key's record, and with the write lock. If that returns a batch, whose values
// are not yet encoded, it becomes this origin's next. No limit on siblings applies, and the log is not synced.
func (s Salvager) Amend(
	ctx context.Context, key string, draft func(store.Record, *causal.Frontier, causal.Origin) (*causal.Batch, error),
) error {
	r, w := s.r, &s.r.writer
	var req Request
	req.Begin(r.opts.Gaps)
	// A write that was drafted under the key's lock must be this origin's next edit
	// of the key, or the context of its answer would cover this one too.
	if err := r.wideKeys.lock(ctx, key); err != nil {
		return err
	}
	defer r.wideKeys.unlock(key)
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	if err := cmp.Or(w.refusal(key), w.checkGaps(req)); err != nil {
		return err
	}
	record, err := r.store.Read(key)
	if err != nil {
		return r.explain(err)
	}
	defer record.Close()
	origin, frontier := r.Origin(), r.lockedFrontier()
	b, err := draft(record, frontier, origin)
	if b == nil || err != nil {
		return err
	}
	encoder := r.values.Encoder()
	for i := range b.Edits {
		if e := &b.Edits[i]; !e.Tombstone || e.Value != nil {
			e.Value = encoder.Append(nil, e.Value)
		}
	}
	b.Needs = encoder.Needs
	if w.stamp(b, frontier); b.First.Origin != origin { // the draft has left out its waits for that origin's own edits
		return fmt.Errorf("%w: %v", ErrOverloaded, ErrTimeGap)
	}
	_, err = w.commitOwn(ctx, *b, &idempotencyRecord{})
	return err
}

// Sync returns once the log is on the disk.
func (s Salvager) Sync(ctx context.Context) error {
	_, err := s.r.DurableClock(ctx)
	return err
}

// Checkpoint makes dir a copy of the store, with its holes and what was set aside for them.
func (s Salvager) Checkpoint(ctx context.Context, dir string) error {
	return s.r.store.Checkpoint(ctx, s.r.opts.FS, dir)
}

// GiveUp empties the damaged ranges, but for the facts of the roster that are still known, and does without any retirements
// that are lost. That begins a generation. The replica must have no peers meanwhile, and is then fit only to be closed.
// After a crash it may have the new generation and still have its damage.
func (s Salvager) GiveUp(ctx context.Context, generation uint64) error {
	r, ranges := s.r, s.r.damage.Ranges()
	members, err := s.Roster(ctx)
	if err != nil {
		return err
	}
	emptied, _ := store.Ranges(ranges).MarshalText() // which never fails
	fact := &roster.Salvage{Emptied: string(emptied), Forgot: r.origins.Lost()}
	fact.Epoch = causal.Epoch{Generation: generation, Salvage: members.Epoch().Salvage + 1}
	key, value := roster.Fact{Salvaged: fact}.Record()
	edits := []causal.Edit{{Key: key, Value: value}}
	damaged := func(key string) bool {
		return slices.ContainsFunc(ranges, func(keys store.Range) bool { return keys.Holds(key) })
	}
	for _, value := range r.membership.roster.Load().values {
		if key, isFact := roster.KeyOf(value); isFact && damaged(key) {
			edits = append(edits, causal.Edit{Key: key, Value: value})
		}
	}
	dot, err := announce(ctx, r, edits...)
	if err == nil {
		err = r.store.Flush(ctx)
	}
	dir := r.path(RepairDir)
	if err = errors.Join(err, disk.RemoveAll(r.volume, dir), disk.MakeDir(r.volume, dir)); err != nil {
		return err
	}
	draft := r.store.NewDraft(dir, ranges)
	defer draft.Close()
	for _, e := range edits {
		if damaged(e.Key) { // the hole has hidden that edit
			version := causal.Version{Dot: dot, Time: r.opts.editTime(), Value: e.Value}
			err = errors.Join(err, draft.Change(e.Key, causal.Change{Adds: []causal.Version{version}}))
		}
		dot.Counter++
	}
	if err != nil {
		return err
	}
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	if err := r.transfers.markHole(ctx); err != nil { // no edit tells a watch or a feed what goes
		return err
	}
	if len(ranges) > 0 {
		// A member that lacks these edits is then refused. The log still has what the ranges have lost, and a replay would bring it.
		err = draft.Replace(ctx, causal.Clock{dot.Origin: dot.Counter - 1})
	}
	if err == nil && fact.Forgot {
		err = r.store.ForgetRetirements(ctx)
	}
	return err
}
