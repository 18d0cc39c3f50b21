package replica

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sort"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/system/declared"
)

// A Salvager is a replica as a salvage.Replica.
type Salvager struct{ r *Replica }

// Salvager returns the replica as a salvage sees it.
func (r *Replica) Salvager() Salvager { return Salvager{r} }

// Member returns the replica's member.
func (s Salvager) Member() causal.MemberID { return s.r.Options().Member }

// Cover returns the edits that the replica has.
func (s Salvager) Cover() causal.Cover { return s.r.Origins().With(s.r.Clock()) }

// Head returns its last batch of an origin. It may have been retired.
func (s Salvager) Head(origin causal.Origin) causal.Head {
	for _, head := range s.r.Heads().Of(causal.Clock{origin: 1}) {
		return head
	}
	head := s.r.Heads().Retired(origin)
	head.Origin = origin
	return head
}

// Judge says what it knows of some heads of distinct origins, and reads the whole log if need be.
func (s Salvager) Judge(heads []causal.Head) map[causal.Head]causal.Finding {
	findings := map[causal.Head]causal.Finding{}
	var unknown []causal.Head
	for _, head := range heads {
		if findings[head] = max(s.r.Heads().Judge(head), causal.Unknown); findings[head] == causal.Unknown {
			unknown = append(unknown, head)
		}
	}
	for head, finding := range s.r.Heads().JudgeByLog(unknown, 0) {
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
	if err := s.r.Enter(); err != nil {
		return nil, err
	}
	defer s.r.Leave()
	return s.r.dictionaries.Find(id)
}

// SupplyDictionary declares one, unless the replica has its record.
func (s Salvager) SupplyDictionary(ctx context.Context, dictionary *envelope.Dictionary) error {
	return s.r.dictionaries.Supply(ctx, dictionary)
}

// Records calls use with a walk from a key on, and a frontier that is no later than the walk.
func (s Salvager) Records(from string, use func(*store.Records, *causal.Frontier) error) error {
	if err := s.r.Enter(); err != nil {
		return err
	}
	defer s.r.Leave()
	records, frontier := s.r.Store().RecordsAtFrontier(from)
	err := use(records, s.r.Completed(frontier))
	if unread := records.Close(); unread != nil {
		return s.r.Explain(unread)
	}
	return err
}

// Batches yields those in the log that can be read. Some may come twice.
func (s Salvager) Batches() iter.Seq2[*causal.Batch, error] {
	return func(yield func(*causal.Batch, error) bool) {
		if err := s.r.Enter(); err != nil {
			yield(nil, err)
			return
		}
		defer s.r.Leave()
		for entries, err := range s.r.Log().Pass(s.r.Log().Oldest) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, e := range entries {
				if b, err := causal.ParseBatch(e.Batch); !e.Hole() && err == nil && !yield(&b, nil) {
					return
				}
			}
		}
	}
}

// Amend is kv.DB.Amend.
func (s Salvager) Amend(ctx context.Context, edits []causal.Edit, check func() error) error {
	return s.r.db.Amend(ctx, edits, check)
}

// Install is transfer.Transfers.InstallLocal.
func (s Salvager) Install(ctx context.Context, edits iter.Seq2[causal.Edit, error], check func() error) error {
	return s.r.transfers.InstallLocal(ctx, edits, check)
}

// Sync returns once the log is on the disk.
func (s Salvager) Sync(ctx context.Context) error {
	_, err := s.r.DurableClock(ctx)
	return err
}

// Checkpoint makes dir a copy of the store, with its holes and what was set aside for them.
func (s Salvager) Checkpoint(ctx context.Context, dir string) error {
	return s.r.Store().Checkpoint(ctx, s.r.Options().FS, dir)
}

// GiveUp empties the damaged ranges, but for the facts of the roster that are still known, and does without any retirements
// that are lost. That begins a generation. The replica must have no peers meanwhile, and is then fit only to be closed.
// After a crash it may have the new generation and still have its damage.
func (s Salvager) GiveUp(ctx context.Context, generation uint64) error {
	r, ranges := s.r, s.r.Damage().Ranges()
	members, err := s.Roster(ctx)
	if err != nil {
		return err
	}
	emptied, _ := store.Ranges(ranges).MarshalText() // which never fails
	fact := &roster.Salvage{Emptied: string(emptied), Forgot: r.Origins().Lost()}
	fact.Epoch = causal.Epoch{Generation: generation, Salvage: members.Epoch().Salvage + 1}
	key, value := roster.Fact{Salvaged: fact}.Record()
	edits := []causal.Edit{{Key: key, Value: value}}
	damaged := func(key string) bool {
		return slices.ContainsFunc(ranges, func(keys store.Range) bool { return keys.Holds(key) })
	}
	facts, err := r.membership.Facts(ctx)
	if err != nil {
		return err
	}
	for _, value := range facts {
		if key, isFact := roster.KeyOf(value); isFact && damaged(key) {
			edits = append(edits, causal.Edit{Key: key, Value: value})
		}
	}
	suspensions, err := s.suspendIssuers()
	if err != nil {
		return err
	}
	edits = append(suspensions, edits...) // first, so that no crash can keep the generation without them
	dot, err := r.Announce(ctx, edits...)
	if err == nil {
		err = r.Store().Flush(ctx)
	}
	dir := r.Path(repair.Dir)
	if err = errors.Join(err, disk.RemoveAll(r.Volume(), dir), disk.MakeDir(r.Volume(), dir)); err != nil {
		return err
	}
	draft := r.Damage().NewDraft(dir, ranges)
	defer draft.Close()
	for _, e := range edits {
		if damaged(e.Key) { // the hole has hidden that edit
			version := causal.Version{Dot: dot, Time: r.Options().EditTime(), Value: e.Value}
			err = errors.Join(err, draft.Change(e.Key, causal.Change{Adds: []causal.Version{version}}))
		}
		dot.Counter++
	}
	logged := s.loggedReceipts(damaged)
	for key, version := range logged {
		err = errors.Join(err, draft.Change(key, causal.Change{Adds: []causal.Version{version}}))
	}
	if err = errors.Join(err, s.liftFirsts(ctx, ranges, logged)); err != nil {
		return err
	}
	return r.Damage().GiveUp(ctx, draft, causal.Dot{Origin: dot.Origin, Counter: dot.Counter - 1}, fact.Forgot)
}

// liftFirsts drops the bans of the first makings whose receipts are about to be lost. Those writes may then be remade, and a
// ban would take the remaking only at the members that had yet to trim it. Every other member is refilled from this one.
func (s Salvager) liftFirsts(ctx context.Context, lost []store.Range, logged map[string]causal.Version) error {
	receipts := store.Range{From: remaking.ReceiptPrefix, To: remaking.ReceiptPrefix + "\xff"}
	if !slices.ContainsFunc(lost, func(keys store.Range) bool { return keys.Holds(receipts.From) || receipts.Holds(keys.From) }) {
		return nil
	}
	return s.r.Damage().LiftFirsts(ctx, s.r.Path(repair.Dir, "lifted"+disk.TableSuffix), func(first causal.First) bool {
		key := remaking.ReceiptKey(first.Label.Origin)
		_, kept := logged[key]
		return !kept && slices.ContainsFunc(lost, func(keys store.Range) bool { return keys.Holds(key) })
	})
}

// BlocksDamaged reports whether a give-up could forget that a person has been shut out.
func (s Salvager) BlocksDamaged() bool {
	blocks := declared.Blocks.Keys()
	return slices.ContainsFunc(s.r.Damage().Ranges(), func(keys store.Range) bool { return keys.Holds(blocks.From) || blocks.Holds(keys.From) })
}

// suspendIssuers returns a delete for each issuer that would outlast some block. The delete is concurrent with
// the issuer's versions, so those can still be read, and accept no token until the issuer is declared again.
func (s Salvager) suspendIssuers() (edits []causal.Edit, _ error) {
	if !s.BlocksDamaged() {
		return nil, nil
	}
	issuers := declared.Issuers.Keys()
	records := s.r.Store().SoundRecords(issuers.From)
	for ; records.Valid() && issuers.Holds(records.Key()); records.Next() {
		edits = append(edits, causal.Edit{Key: strings.Clone(records.Key()), Value: []byte(declared.Deletion)})
	}
	return edits, records.Close()
}

// loggedReceipts returns the last version that the log has of each chosen record about edges. Those are the receipts
// that edges may not have seen yet, and without which they would have their writes made again.
func (s Salvager) loggedReceipts(chosen func(key string) bool) map[string]causal.Version {
	log, last := s.r.Log(), map[string]causal.Version{}
	first := sort.Search(int(log.Head()), func(i int) bool {
		_, err := log.From(uint64(i + 1)).Next()
		return !errors.Is(err, wal.ErrDropped)
	})
	for cursor := log.From(uint64(first + 1)); cursor.Position() <= log.Head(); {
		entries, err := cursor.Next()
		if err != nil || len(entries) == 0 {
			return nil // an older receipt would be taken for the last
		}
		for _, entry := range entries {
			if entry.Hole() {
				clear(last) // likewise
			}
			b, _ := causal.ParseBatch(entry.Batch) // it was parsed on its way in
			for i, e := range b.Edits {
				if e.Tombstone {
					delete(last, e.Key)
				} else if strings.HasPrefix(e.Key, roster.EdgePrefix) && chosen(e.Key) {
					last[e.Key] = causal.Version{Dot: b.Dot(i), Time: b.Time, Author: bytes.Clone(b.Author), Value: bytes.Clone(e.Value)}
				}
			}
		}
	}
	return last
}
