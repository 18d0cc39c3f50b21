package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/wal"
)

// Branches tells whether a peer means the same edits by its dots as this replica does. It
// may not, if a member was resumed from a snapshot of its memory, or has a clone (R15).
type Branches struct {
	r         *Replica
	digests   map[causal.Origin]causal.Digest // at the history's clock; needs the write lock
	forks     causal.Forks                    // as in the store; needs the write lock
	renamed   bool                            // just before it was opened
	local     *Source
	postponed atomic.Pointer[Forked]
}

// Branches returns what the replica knows of which edits its dots stand for.
func (r *Replica) Branches() *Branches { return &r.branches }

// take is for when the store's have changed by more than a batch. It needs the write lock.
func (b *Branches) take(stored causal.Branches) { b.digests, b.forks = stored.Digests, stored.Forks }

// NewSource returns a source of batches, and keeps the clock up to which the two are known to hold the same branches.
// An empty one will do, at the cost of a few reads of the store for each origin.
func (b *Branches) NewSource(common causal.Clock) *Source { return &Source{r: b.r, common: common} }

// fingerprint hashes what an edit leaves in a record, apart from its dot.
func fingerprint(key string, time int64, value []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (xxhash.Sum64String(key)^uint64(time))*odd ^ xxhash.Sum64(value)
}

// lastingPrint is the fingerprint of a version however long it has been stored. A document's value may have been collapsed.
func lastingPrint(key string, time int64, value []byte) uint64 {
	if document.IsKey(key) {
		value = nil
	}
	return fingerprint(key, time, value)
}

// hashOf leaves out what the edits replace, which an edit recovery may change.
func hashOf(b causal.Batch) (hash uint64) {
	for i := range b.Edits {
		hash = hash*31 + fingerprint(b.Edits[i].Key, b.Time, b.Edits[i].Value)
	}
	return hash
}

// prior returns the digest that a Ready batch goes on from. In format 1 that is all that its own can be
// made of, so an origin that goes on though it has been swept takes it from the trails. It needs the write lock.
func (b *Branches) prior(batch causal.Batch) causal.Digest {
	digest, held := b.digests[batch.First.Origin]
	if before := headBefore(batch, 0).Dot; !held && batch.Hash == 0 && before.Counter > 0 {
		if end, _ := b.r.store.Trails.Reaching(before); end.Dot == before {
			return end.Digest
		}
	}
	return digest
}

// extend takes in a batch that is being delivered, and returns its origin's digests before and after,
// the first as the log keeps it. It needs the write lock.
func (b *Branches) extend(batch causal.Batch, hash uint64) (prior, after causal.Digest) {
	prior = b.prior(batch)
	after = prior.Then(batch, hash)
	if b.digests[batch.First.Origin] = after; prior.IsHash() {
		prior = 0
	}
	return prior, after
}

// Heads returns where the replica stands in the origins of a clock.
func (b *Branches) Heads(of causal.Clock) []causal.Head { return b.r.store.Heads(of) }

// Forks returns those that are known to have been mended.
func (b *Branches) Forks() causal.Forks { return b.r.store.Forks() }

// JustRenamed reports whether the replica has been opened after a Rename. If it had some edits under both
// names, it then counts fewer than it has reported, though it has lost none.
func (b *Branches) JustRenamed() bool { return b.renamed }

// Compare sorts a peer's heads into those that this replica has been through, and those that are of another branch.
// It says nothing of one that is ahead, or that no trail has. If it must be quick, it reads no file.
func (b *Branches) Compare(heads []causal.Head, quick bool) (same, other []causal.Head, err error) {
	if err := b.r.enter(); err != nil {
		return nil, nil, err
	}
	defer b.r.leave()
	asked, own := causal.Clock{}, map[causal.Origin]causal.Head{}
	for _, h := range heads {
		asked.Raise(h.Dot)
	}
	for _, h := range b.Heads(asked) {
		own[h.Origin] = h
	}
	var passed []causal.Dot
	for _, h := range heads {
		if end, found := own[h.Origin]; !quick && (end.Counter > h.Counter || !found && b.r.origins.Last(h.Origin) >= h.Counter) {
			passed = append(passed, h.Dot)
		}
	}
	ends, err := b.r.trails.reachingEach(passed)
	if err != nil {
		return nil, nil, err
	}
	for _, h := range heads {
		end, found := own[h.Origin]
		if found && end.Counter < h.Counter {
			continue
		} else if end.Counter != h.Counter && quick {
			end, found = b.r.store.Trails.Recent(h.Origin).Reaching(h.Counter)
		} else if end.Counter != h.Counter {
			end, found = ends[h.Dot]
		}
		if finding := h.Judge(end); found && finding == causal.Common {
			same = append(same, h)
		} else if found && finding == causal.Parted {
			other = append(other, h)
		}
	}
	return same, other, nil
}

// agree returns an error if a state delta is of another branch than this replica holds. Either
// end may have come by its own since they met, and their next meeting will find that. It needs the write lock.
func (b *Branches) agree(offer Offer) error {
	var heads []causal.Head
	for _, d := range offer.Clock.Entries() {
		heads = append(heads, causal.Head{Dot: d, Digest: offer.Branches.Digests[d.Origin]})
	}
	for _, f := range offer.Branches.Forks {
		if held, err := b.HoldsRenamed(f); held || err != nil {
			return errors.Join(fmt.Errorf("this member has yet to rename its branch of %s", f.Origin), err)
		}
	}
	for _, t := range offer.Trails {
		for _, f := range b.forks {
			if end, _ := t.Reaching(f.Witness.Counter); t.Origin == f.Origin && f.Witness.Judge(end) == causal.Common {
				return fmt.Errorf("the sender has yet to rename its branch of %s", f.Origin)
			}
		}
		own := causal.Head{Dot: causal.Dot{Origin: t.Origin, Counter: b.r.history.Clock[t.Origin]}, Digest: b.digests[t.Origin]}
		if end, found := t.Reaching(own.Counter); found && own.Judge(end) == causal.Parted {
			return fmt.Errorf("the sender holds another branch of %s", t.Origin)
		}
	}
	return cmp.Or(b.share(heads), b.agreeOnCopies(offer))
}

// HoldsRenamed reports whether the replica has the branch that a fork renames, under its old name. It must
// never have that and the new name too, or an edit could remove a version under one and leave it under the other.
func (b *Branches) HoldsRenamed(f causal.Fork) (bool, error) {
	same, _, err := b.Compare([]causal.Head{f.Witness}, false)
	return len(same) > 0, err
}

// isOldName reports whether a dot can be here only as it was before a rename. It needs the write lock.
func (b *Branches) isOldName(d causal.Dot) bool {
	return b.forks.Doubles(d) && !b.r.history.Covers(d)
}

// admits reports whether a Ready batch goes on with the branch that is held here, and
// is not of one that is known to have been renamed. It needs the write lock.
func (b *Branches) admits(batch causal.Batch) bool {
	prior := b.prior(batch)
	return prior.Admits(batch) && !slices.ContainsFunc(b.forks, func(f causal.Fork) bool {
		return batch.Last() == f.Witness.Dot && f.Witness.Judge(causal.Head{Dot: batch.Last(), Digest: prior.Then(batch, hashOf(batch))}) == causal.Common
	})
}

// share returns an error if any of a sender's heads is of another branch than this replica holds.
func (b *Branches) share(heads []causal.Head) error {
	_, other, err := b.Compare(heads, false)
	if len(other) > 0 {
		return fmt.Errorf("the sender holds another branch of %s", other[0].Origin)
	}
	return err
}

// Retired returns where the replica stands in an origin that it has retired. The counter is zero for any other.
func (b *Branches) Retired(o causal.Origin) causal.Head {
	if b.r.enter() != nil {
		return causal.Head{}
	}
	defer b.r.leave()
	last := causal.Head{Dot: causal.Dot{Origin: o, Counter: b.r.origins.Last(o)}}
	if last.Counter > 0 {
		end, found := b.r.store.Trails.Reaching(last.Dot)
		if last.Digest = end.Digest; found && end.Dot != last.Dot || b.r.origins.Rebuilt() { // an entry that was rebuilt may lie within a batch, as another branch's does
			return causal.Head{}
		}
	}
	return last
}

// Renew is for any sign that the process was resumed from a snapshot of its memory, and so may have used its next
// dots already (R1). A false alarm costs an entry in the clock.
func (b *Branches) Renew() {
	b.r.doubts.leave(causal.Origin(b.r.origin.Swap(uint64(DrawOrigin(b.r.opts.Member)))))
}

// heed leaves the present origin on proof in a write's contexts: a dot of it that it has yet to make. It
// also leaves one that is known to have forked, whose every later dot would be in doubt. It needs the write lock.
func (b *Branches) heed(ops []Op) {
	if origin := b.r.Origin(); b.Forks().Doubles(causal.Dot{Origin: origin, Counter: b.r.history.Last(origin) + 1}) {
		b.Renew()
	}
	for _, op := range ops {
		for _, s := range op.Context {
			if s.Dot.Origin == b.r.Origin() && !b.r.history.Delivered(s.Dot) {
				b.Renew()
			}
		}
	}
}

// A Step is one batch of an origin, with what a peer could recognise it by, if its trails no longer have it.
type Step struct {
	causal.Head
	Key         string // of its last edit; empty if only the head is known
	Fingerprint uint64
	Replaced    causal.Dot // a version that that edit removed, if there was one
	Time        int64      // known if Key is, and not sent
}

// Append appends s's encoding to b.
func (s Step) Append(b []byte) []byte {
	return s.Replaced.AppendOptional(codec.AppendFixed(codec.AppendBytes(s.Head.Append(b), s.Key), s.Fingerprint))
}

// ReadStep reads what Step.Append wrote.
func ReadStep(r *codec.Reader) Step {
	return Step{Head: causal.ReadHead(r), Key: string(r.Bytes()), Fingerprint: r.Fixed(), Replaced: causal.ReadOptionalDot(r)}
}

// Steps visits an origin's history in order, as far as the trails and the log have it, up to a head.
// One that the log lacks has a key only if it is among known.
func (b *Branches) Steps(upTo causal.Head, known map[uint64]Step, visit func(Step) error) error {
	if err := b.r.enter(); err != nil {
		return err
	}
	defer b.r.leave()
	var last uint64
	head := func(h causal.Head) error {
		s := known[h.Counter]
		s.Head = h
		return visit(s)
	}
	step := func(s Step) (err error) {
		if s.Counter <= last || s.Counter > upTo.Counter {
			return nil
		}
		if s.Key == "" { // the log may lack those before it
			if err := b.eachHead(causal.Dot{Origin: s.Origin, Counter: last + 1}, s.Counter-1, head); err != nil {
				return err
			}
		}
		if last = s.Counter; s.Key == "" {
			return head(s.Head)
		}
		return visit(s)
	}
	err := b.eachBatch(upTo.Origin, func(e *wal.Entry) error {
		batch, err := causal.ParseBatch(e.Batch)
		if err != nil {
			return err
		}
		edit := batch.Edits[len(batch.Edits)-1]
		s := Step{causal.Head{Dot: e.Last(), Digest: e.Prior.Then(batch, hashOf(batch))}, edit.Key, lastingPrint(edit.Key, batch.Time, edit.Value), surelyRemoved(edit), batch.Time}
		return errors.Join(step(Step{Head: headBefore(batch, e.Prior)}), step(s))
	})
	if err != nil {
		return err
	}
	return step(Step{Head: upTo})
}

// survivorsMax bounds the keys that Survivors keeps in memory.
const survivorsMax = 1 << 14

// Survivors returns, by their counters, what a peer could know an origin's versions by, from one counter to another. It is a pass over the records.
// If there are too many it thins them out evenly.
func (b *Branches) Survivors(after causal.Dot, last uint64) (map[uint64]Step, error) {
	if err := b.r.enter(); err != nil {
		return nil, err
	}
	defer b.r.leave()
	found, every := map[uint64]Step{}, uint64(1)
	task := budget.Task{Budget: b.r.opts.Budget, Priority: budget.Repair}
	records := b.r.store.Remnants("")
	for ; records.Valid() && b.r.ctx.Err() == nil; records.Next() {
		c := records.Peek().Cursor()
		for c.SkipThrough(after); c.Valid() && c.Head().Dot.Origin == after.Origin && c.Head().Dot.Counter <= last; {
			if v, ok := c.Take(true); ok && (last-v.Dot.Counter)%every == 0 {
				found[v.Dot.Counter] = Step{Key: records.Key(), Fingerprint: lastingPrint(records.Key(), v.Time, v.Value), Time: v.Time}
			}
			if len(found) > survivorsMax {
				every *= 2
				maps.DeleteFunc(found, func(n uint64, _ Step) bool { return (last-n)%every != 0 })
			}
		}
		task.Yield(b.r.ctx)
	}
	return found, errors.Join(records.Close(), b.r.ctx.Err())
}

// surelyRemoved returns a version that is gone wherever an edit has been delivered, or zero.
func surelyRemoved(e causal.Edit) causal.Dot {
	if i := slices.IndexFunc(e.Replaces, func(p causal.Replaced) bool { return p.Cut == "" && !p.Unseen }); i >= 0 {
		return e.Replaces[i].Dot
	}
	return causal.Dot{}
}

// eachHead visits the trails' heads from a dot up to a counter.
func (b *Branches) eachHead(from causal.Dot, last uint64, visit func(causal.Head) error) (err error) {
	unread := b.r.store.Trails.From(from, func(t causal.Trail) bool {
		for h := range t.Heads() {
			if err == nil && h.Counter >= from.Counter && h.Counter <= last {
				from.Counter, err = h.Counter+1, visit(h)
			}
		}
		return err == nil && t.Last < last
	})
	return errors.Join(err, unread)
}

// headBefore returns where a batch's origin stood before it, given its entry's Prior.
func headBefore(b causal.Batch, prior causal.Digest) causal.Head {
	if b.Hash != 0 && b.First.Counter > 1 {
		prior = causal.Digest(b.Follows)
	}
	return causal.Head{Dot: causal.Dot{Origin: b.First.Origin, Counter: b.First.Counter - 1}, Digest: prior}
}

// eachBatch visits the log's entries of an origin, some perhaps twice.
func (b *Branches) eachBatch(origin causal.Origin, visit func(*wal.Entry) error) error {
	for entries, err := range b.r.log.Pass(func() *wal.Cursor { return b.r.log.Of(origin) }) {
		if err != nil {
			return err
		}
		for i := range entries {
			if e := &entries[i]; !e.Hole() && e.First.Origin == origin {
				if err := visit(e); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Judge says what it can of some steps of one origin, in order: by the trails, and else by the records.
func (b *Branches) Judge(steps []Step) ([]causal.Finding, error) {
	if err := b.r.enter(); err != nil {
		return nil, err
	}
	defer b.r.leave()
	findings := make([]causal.Finding, len(steps))
	origin, had := steps[0].Origin, b.r.origins.committed()
	err := b.judgeByTrails(steps, causal.Stretch{Origin: origin, Of: causal.Dot{Origin: origin, Counter: 1}}, findings)
	for _, copies := range had.Copies {
		if copies.Of.Origin == origin && steps[len(steps)-1].Digest.IsHash() { // or a copy's digests are not its original's
			err = errors.Join(err, b.judgeByTrails(steps, copies, findings))
		}
	}
	if err != nil {
		return nil, err
	}
	own := b.Heads(causal.Clock{origin: 1})
	for i, s := range steps {
		if len(own) > 0 && own[0].Counter == s.Counter {
			findings[i] = s.Judge(own[0])
		}
		if findings[i] == causal.Unknown && s.Key != "" && had.Delivered(s.Dot) {
			findings[i] = b.judgeByRecord(s)
		}
	}
	return findings, nil
}

// judgeByTrails fills in the findings of the steps that the trails of their carrier have. One that ends inside a batch here is of another branch.
func (b *Branches) judgeByTrails(steps []Step, carrier causal.Stretch, findings []causal.Finding) error {
	i, ahead := 0, carrier.Of.Counter-1
	from := causal.Dot{Origin: carrier.Origin, Counter: max(steps[0].Counter, ahead+1) - ahead}
	judge := func(t causal.Trail) bool {
		for h := range t.Heads() {
			for h.Counter += ahead; i < len(steps) && steps[i].Counter <= h.Counter; i++ {
				if steps[i].Counter > t.After+ahead && steps[i].Digest != 0 && findings[i] == causal.Unknown {
					findings[i] = steps[i].Judge(h)
				}
			}
		}
		return i < len(steps)
	}
	if err := b.r.store.Trails.From(from, judge); err != nil || !slices.Contains(findings, causal.Unknown) {
		return err
	}
	i = 0
	return b.r.trails.readLog(func(o causal.Origin) bool { return o == carrier.Origin }, judge)
}

// Copied returns the last dot that a copy carries of each origin, where the originals have not come so far.
func (b *Branches) Copied() causal.Clock {
	had, copied := b.r.origins.committed(), causal.Clock{}
	for _, s := range had.Copies {
		if last := had.Copies.Original(causal.Dot{Origin: s.Origin, Counter: had.Last(s.Origin)}); !had.Delivered(last) {
			copied.Raise(last)
		}
	}
	return copied
}

// judgeByRecord looks for the step's edit, or for what it would have removed. This replica must cover its dot.
func (b *Branches) judgeByRecord(s Step) causal.Finding {
	record, err := b.r.store.Read(s.Key)
	if err != nil {
		return causal.Unknown
	}
	defer record.Close()
	undone := b.r.store.Losses().Hold(s.Key) // an accepted loss may have brought back what the edit removed
	for c := record.Cursor(); c.Valid(); c.Next() {
		if c.Head().Dot == s.Replaced && !undone {
			return causal.Parted
		} else if c.Head().Dot != s.Dot {
			continue
		}
		if v, ok := c.Take(true); !ok {
			break
		} else if lastingPrint(s.Key, v.Time, v.Value) == s.Fingerprint {
			return causal.Common
		}
		return causal.Parted
	}
	return causal.Unknown
}
