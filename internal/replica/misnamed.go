package replica

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// Edit recovery names a copy's original by what it knows, which may be the origin or its twin, while others know that branch by
// a third name. Hashes show that, and the copies then take the others' name (R15). Names only ever go from twin to origin to new name.

// A Witness is another replica, which may have edits that are copies here under another name. The zero value has none.
type Witness struct {
	// Holds says which originals it has.
	Holds causal.Cover
	Forks causal.Forks
	Judge func([]Step) ([]causal.Finding, error)
}

// Misnamed returns the rename of a stretch of copies whose edits have a later name, here or at a peer. It is zero if there is none.
func (b *Branches) Misnamed(peer Witness) (causal.Fork, error) {
	here := b.witness()
	for _, s := range b.r.store.Copies() {
		if f, err := misnamed(s, b.trailsOf(s), here, peer); f.Carries() || err != nil {
			return f, err
		}
	}
	return causal.Fork{}, nil
}

// trailsOf yields those of a stretch. What cannot be read proves nothing.
func (b *Branches) trailsOf(s causal.Stretch) iter.Seq[causal.Trail] {
	return func(visit func(causal.Trail) bool) {
		_ = b.r.store.Trails.From(causal.Dot{Origin: s.Origin, Counter: 1}, visit)
	}
}

// Implied returns some edits of an origin that have not come as themselves, in order: those that copies here carry, and those that they go on from.
// A holder of other edits under those dots has another life's.
func (b *Branches) Implied(o causal.Origin) (carried, past []causal.Head) {
	had := b.r.origins.committed()
	for _, s := range had.Copies {
		if s.Of.Origin == o {
			p := proofOf(s, 0, b.trailsOf(s))
			carried, past = append(carried, p.ends...), append(past, p.past...)
		}
	}
	tidy := func(heads []causal.Head) []causal.Head {
		for i := range heads {
			heads[i].Origin = o
		}
		heads = slices.DeleteFunc(heads, func(h causal.Head) bool { return had.Delivered(h.Dot) })
		slices.SortFunc(heads, func(a, b causal.Head) int { return cmp.Compare(a.Counter, b.Counter) })
		return heads[:min(len(heads), pastMax)]
	}
	return tidy(carried), tidy(past)
}

func (b *Branches) witness() Witness { return Witness{b.r.origins.committed(), b.Forks(), b.Judge} }

// misnamed is Misnamed for one stretch of a holder's, whose trails are given.
func misnamed(s causal.Stretch, trails iter.Seq[causal.Trail], holder, peer Witness) (causal.Fork, error) {
	forks := holder.Forks.With(peer.Forks...)
	last := causal.Dot{Origin: s.Of.Origin, Counter: s.Of.Counter + holder.Holds.Last(s.Origin) - 1}
	for _, name := range slices.Backward(laterNames(last, forks, holder.Holds, peer.Holds)) {
		p := proofOf(s, name.Common, trails)
		if len(p.ends) == 0 {
			continue
		}
		here, err := p.judge(holder, name, forks)
		if err != nil {
			return causal.Fork{}, err
		} else if here == causal.Parted { // the name is another branch's, until that has been renamed
			continue
		}
		there, err := p.judge(peer, name, forks)
		if err != nil {
			return causal.Fork{}, err
		}
		// The stretches of one log are of one branch, and only the earliest may have spread.
		follows := func(other causal.Fork) bool { return other.Carried == name }
		if here == causal.Common || there == causal.Common || there == causal.Unknown && slices.ContainsFunc(forks, follows) {
			return causal.NewCarriedFork(p.common, p.witness, name), nil
		}
	}
	return causal.Fork{}, nil
}

// A proof is what can show the branch of a stretch, by its originals' counters: its first and last batches, and the edits before it that it names.
type proof struct {
	common, witness causal.Head // the first of those batches ends at witness and follows common, under the stretch's own dots
	ends, past      []causal.Head
}

// pastMax bounds what is asked about a stretch.
const pastMax = 1024

// pastKey takes the place of a key's hash in the note of a copy, for the edits before its stretch that it names.
const pastKey = 0

// appendPast adds those to a trail's note.
func appendPast(note []byte, b causal.Batch) []byte {
	var past []causal.Head
	for _, m := range ownPast(b) {
		if m.Counter+b.First.Counter <= b.Of.Counter && m.Mark.IsHash() {
			past = append(past, causal.Head{Dot: m.Dot, Digest: causal.Digest(m.Mark)})
		}
	}
	if past = lastOf(past); len(past) == 0 {
		return note
	}
	return codec.AppendBytes(codec.AppendFixed(note, pastKey), codec.AppendList(nil, past, causal.Head.Append))
}

// lastOf puts some edits of a stretch's past in order, and keeps the latest of each batch, up to pastMax.
func lastOf(past []causal.Head) []causal.Head {
	slices.SortFunc(past, func(a, b causal.Head) int { return cmp.Compare(b.Counter, a.Counter) })
	past = slices.CompactFunc(past, func(a, b causal.Head) bool { return a.Digest == b.Digest })
	past = past[:min(len(past), pastMax)]
	slices.Reverse(past)
	return past
}

// proofOf leaves out the copies of edits up to the counter common, which are from before a fork.
func proofOf(s causal.Stretch, common uint64, trails iter.Seq[causal.Trail]) (p proof) {
	p.common.Counter = max(common+1, s.Of.Counter) - s.Of.Counter
	for t := range trails {
		for h, note := range t.Heads() {
			if h.Counter == p.common.Counter {
				p.common = h
			}
			if h.Counter <= p.common.Counter || !h.Digest.IsHash() {
				continue
			}
			if len(p.ends) == 0 { // the other branch may end inside this batch
				p.witness, p.ends = h, []causal.Head{{Dot: causal.Dot{Origin: h.Origin, Counter: s.Of.Counter + max(t.After, p.common.Counter)}, Digest: h.Digest}}
			}
			h.Counter += s.Of.Counter - 1
			p.ends = append(p.ends[:min(len(p.ends), 2)], h)
			for r := codec.NewReader(note); r.More(); {
				if key, noted := r.Fixed(), r.Bytes(); key == pastKey {
					p.past = append(p.past, causal.ReadHeads(codec.NewReader(noted))...)
				}
			}
		}
		p.past = lastOf(p.past)
	}
	return p
}

// judge says whether the stretch is of the branch that a witness has under some name. Only an edit after the fork can show that.
func (p proof) judge(w Witness, name causal.Carried, forks causal.Forks) (causal.Finding, error) {
	var steps []Step
	for _, h := range slices.Concat(p.past, p.ends) {
		if h.Origin = name.To; h.Counter >= p.ends[0].Counter || showsBranch(h.Counter, name, forks) {
			steps = append(steps, Step{Head: h})
		}
	}
	if w.Judge == nil || len(steps) == 0 {
		return causal.Unknown, nil
	}
	findings, err := w.Judge(steps)
	switch {
	case slices.Contains(findings, causal.Parted):
		return causal.Parted, err
	case slices.Contains(findings, causal.Common):
		return causal.Common, err
	}
	return causal.Unknown, err
}

// showsBranch reports whether only one branch has an edit with some counter, so that whatever follows it is of that.
func showsBranch(counter uint64, name causal.Carried, forks causal.Forks) bool {
	return counter > name.Common && forks.Doubles(causal.Dot{Origin: name.Root, Counter: counter})
}

// laterNames returns those that an edit may have elsewhere, if it is a copy's original here, the latest last. They begin with the first twin of its origin that has edits in some cover, or has forked.
func laterNames(d causal.Dot, forks causal.Forks, covers ...causal.Cover) (names []causal.Carried) {
	root := d.Origin
	for _, twin := range root.Twins() {
		held := slices.ContainsFunc(covers, func(c causal.Cover) bool { return c.Last(twin) > 0 })
		if held || slices.ContainsFunc(forks, func(f causal.Fork) bool { return f.Branch().Origin == twin }) {
			root, names = twin, []causal.Carried{{From: d.Origin, To: twin, Root: twin}}
			break
		}
	}
	reached := []causal.Origin{root}
	for i := 0; i < len(reached); i++ {
		for _, f := range forks {
			if f = f.Branch(); f.Doubles(causal.Dot{Origin: reached[i], Counter: d.Counter}) && !slices.Contains(reached, f.As) {
				reached, names = append(reached, f.As), append(names, causal.Carried{From: d.Origin, To: f.As, Root: f.Origin, Common: f.Common})
			}
		}
	}
	return names
}

// witnessOf returns what an offer shows of its sender, which is the trails of its gap.
func witnessOf(offer Offer) Witness {
	judge := func(steps []Step) ([]causal.Finding, error) {
		findings := make([]causal.Finding, len(steps))
		for _, t := range offer.Trails {
			made := offer.Copies.Original(causal.Dot{Origin: t.Origin, Counter: 1})
			for i := 0; i < len(steps) && made.Origin == steps[i].Origin; i++ {
				if end, found := t.Reaching(steps[i].Counter + 1 - made.Counter); found {
					findings[i] = end.Digest.Link().Judge(causal.Mark(steps[i].Digest))
				}
			}
		}
		return findings, nil
	}
	return Witness{offer.cover(), offer.Branches.Forks, judge}
}

// agreeOnCopies returns an error if a state delta and this replica have some edits under different names.
func (b *Branches) agreeOnCopies(offer Offer) error {
	sender, here := witnessOf(offer), b.witness()
	f, err := b.Misnamed(sender)
	for _, s := range offer.Copies {
		trails := func(visit func(causal.Trail) bool) {
			for _, t := range offer.Trails {
				if t.Origin == s.Origin && !visit(t) {
					return
				}
			}
		}
		if !f.Carries() && err == nil {
			f, err = misnamed(s, trails, sender, here)
		}
	}
	if f.Carries() {
		return fmt.Errorf("the copies in %s have yet to be renamed", f.Origin)
	}
	return err
}

// doubled reports whether a batch has come already under another name, one of the two as a copy,
// or is a copy that goes on from a branch with a later name. The repair of its gap has the copies renamed.
func (m *marks) doubled(b causal.Batch) bool {
	if b.Hash == 0 || !b.IsCopy() && len(m.r.history.Copies) == 0 {
		return false
	}
	made, forks := b.Original(0), m.r.branches.forks
	came := func(as causal.Origin, e causal.Marked) bool {
		return m.found(causal.Dot{Origin: as, Counter: e.Counter}, e.Mark) == causal.Common
	}
	self := causal.Marked{Dot: made, Mark: b.Mark()}
	if !b.IsCopy() {
		return m.underATwin(self)
	}
	for _, former := range forks.Former(made) {
		if came(former.Origin, self) || !former.Origin.IsTwin(made.Origin) && m.underATwin(causal.Marked{Dot: former, Mark: self.Mark}) {
			return true
		}
	}
	for _, name := range laterNames(made, forks, m.r.history.Cover) {
		shows := func(e causal.Marked) bool { return showsBranch(e.Counter, name, forks) && came(name.To, e) }
		if m.found(causal.Dot{Origin: name.To, Counter: made.Counter}, b.Mark()) != causal.Parted && slices.ContainsFunc(ownPast(b), shows) {
			return true
		}
	}
	return false
}

// underATwin reports whether an edit has come under a twin of its origin.
func (m *marks) underATwin(e causal.Marked) bool {
	twins := e.Origin.Twins()
	return slices.ContainsFunc(twins[:], func(twin causal.Origin) bool {
		return m.found(causal.Dot{Origin: twin, Counter: e.Counter}, e.Mark) == causal.Common
	})
}

// movedCopies is the part of a rename that is only for a stretch.
type movedCopies struct {
	r             *Replica
	fork          causal.Fork
	moved, others causal.Cover // the stretch's edits, and those that have come by any other carrier
}

func newMovedCopies(r *Replica, f causal.Fork) *movedCopies {
	had := r.origins.committed()
	m := &movedCopies{r: r, fork: f, moved: causal.Cover{Clock: causal.Clock{f.Origin: had.Last(f.Origin)}}, others: had}
	m.others.Copies = nil
	for _, s := range had.Copies {
		if s.Origin == f.Origin {
			m.moved.Copies = m.moved.Copies.With(s)
		} else {
			m.others.Copies = m.others.Copies.With(s)
		}
	}
	return m
}

// carrier returns the dot that will have brought a renamed version. m may be nil.
func (m *movedCopies) carrier(renamed causal.Dot) causal.Dot {
	if m == nil {
		return renamed
	}
	carrier, _ := m.moved.Carrier(causal.Dot{Origin: m.fork.Carried.From, Counter: renamed.Counter})
	return m.fork.Dot(carrier)
}

// leaves reports whether only the stretch has brought an edit, so that its old name goes.
func (m *movedCopies) leaves(d causal.Dot) bool {
	return m.fork.Made().Doubles(d) && m.moved.Covers(d) && !m.others.Covers(d)
}

// renamesOffset is document.Branch.Renames. The stretch's own patches may replace sums of its branch that are lost.
func (m *movedCopies) renamesOffset(last, in causal.Dot) bool {
	if in.Origin == m.fork.Carried.To && m.moved.Covers(causal.Dot{Origin: m.fork.Carried.From, Counter: in.Counter}) {
		return m.fork.Made().Doubles(last) || m.fork.Branch().Doubles(last)
	}
	return m.leaves(last)
}

// change returns what the rename does to a record. An edit that has another carrier too is held under both names, until that follows.
func (m *movedCopies) change(record store.Record, branch *document.Branch) (change causal.Change, _ error) {
	renamePatch := func(v *causal.Version) bool { return branch != nil && m.r.values.renamePatch(branch, v) }
	c := record.Cursor()
	for c.Valid() {
		carrier, moves := m.moved.Carrier(c.Head().Dot)
		if moves = moves && m.fork.Doubles(carrier) && m.r.marks.judge(carrier, c.Head().Mark()) != causal.Parted; !moves && branch == nil {
			c.Next()
			continue
		}
		v, ok := c.Take(true)
		if !ok {
			break
		}
		if renamed := v; moves && !m.others.Covers(m.fork.Made().Dot(v.Dot)) {
			renamed.Dot = m.fork.Made().Dot(v.Dot)
			renamePatch(&renamed)
			change.Adds = append(change.Adds, renamed)
		}
		if moves && m.leaves(v.Dot) {
			change.Removes = append(change.Removes, v.Dot)
		} else if renamePatch(&v) {
			change.Removes, change.Adds = append(change.Removes, v.Dot), append(change.Adds, v)
		}
	}
	slices.SortFunc(change.Adds, func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	return change, c.Err()
}
