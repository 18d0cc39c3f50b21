package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// A Salvage is one pass over the own batches of logs that were set aside. If the machine had been resumed from a snapshot, the
// replica may have their dots from its other life, so it goes by their marks. Such a batch comes back under another name (R15).
type Salvage struct {
	r *Replica
	// batches visits them all again. patient says that there are neighbours to wait for.
	batches func(visit func(causal.Batch) error) error
	patient bool
	// doubts is nil until a batch could not be judged, and those after it have been looked at.
	doubts map[causal.Origin]doubt
	// renamed has, for each origin whose latest batches are of another branch than has its name here, what that branch is called.
	renamed map[causal.Origin]*salvagedBranch
	rumours []rumour
	// clues is nil until a batch has needed them.
	clues map[causal.Origin]clues
	// last is the batch before, and held the last of each origin that the replica has as an original.
	last causal.Marked
	held map[causal.Origin]causal.Marked
	// shared is how far each origin's batches have been here under their own names, and had is what the replica had as the pass began.
	shared, had causal.Clock
}

// A doubt is about an origin's batches after the last that the replica is known to have.
type doubt struct {
	first  uint64 // counter
	parted bool   // a later one is of another branch, which is taken to begin at first, as in a meeting
	placed bool   // an earlier pass put the fork after first, perhaps on the operator's word, so the later ones prove nothing
}

// ErrAwaitsTrails says that a pass must be made again, once the trails are no longer Unsettled.
var ErrAwaitsTrails = errors.New("some recovered edits cannot be told from another life's until the gaps in the trails have been filled")

var errUnsurveyed = errors.New("only the later batches can say which branch this is of")

type salvagedBranch struct {
	fork causal.Fork
	// root is fork, unless the life was resumed from a recovered one. It is then that one's, whose twin has the edits that they share.
	root      causal.Fork
	documents map[string]*salvagedDocument
}

// A salvagedDocument keeps its counters right, as a rename would.
type salvagedDocument struct {
	*document.Branch
	made [][]byte // its corrections so far
}

// NewSalvage begins a pass over some batches. If it is patient, it gives up no batch that the neighbours' trails may yet speak for,
// and puts back none that is known to make a counter wrong.
func (r *Replica) NewSalvage(batches func(visit func(causal.Batch) error) error, patient bool) *Salvage {
	s := &Salvage{r: r, batches: batches, patient: patient, renamed: map[causal.Origin]*salvagedBranch{}, held: map[causal.Origin]causal.Marked{}}
	s.shared, s.had = causal.Clock{}, causal.Clock{}
	cover := r.origins.committed()
	for o, last := range r.quarantined.Own {
		s.shared[o], s.had[o] = last, cover.Last(o)
	}
	return s
}

// Common returns the edits that a whole pass has taken for the cluster's too. The replica must have gone on from them with
// edits that are not the logs', or it may have them only from those. What was spared anyway has not been judged.
func (s *Salvage) Common() causal.Clock {
	common := causal.Clock{}
	for o, n := range s.shared {
		if last := (causal.Dot{Origin: o, Counter: n}); s.had[o] > n && !s.r.doubts.spares(last) {
			common.Raise(last)
		}
	}
	return common
}

// A Salvaged batch is one as it must be put back.
type Salvaged struct {
	causal.Batch
	// Had says that the replica has it already.
	Had bool
	// Nameless says that peers may hold it under another name, so that no copy must be made of it.
	Nameless bool
	// Renamed says that Of has its new name, so that it can be delivered only as a copy, and after Correct.
	Renamed     bool
	corrections []causal.Edit
}

// NameAncestors makes each edit of b whose parent is missing remove its whole line, since that parent may be lost for good (R29).
// The lines are in the note of b's log entry. Format 1 is left as it is.
func (s *Salvage) NameAncestors(b causal.Batch, note []byte) {
	written, err := parseIdempotencyRecord(note)
	if err != nil || len(written.results) != len(b.Edits) || b.Hash == 0 {
		return
	}
	cover := s.r.origins.committed()
	missing := func(p causal.Replaced) bool { return !p.Unseen && !cover.Covers(p.Dot) }
	missingOwn := func(p causal.Replaced) bool { return p.Dot.Origin == b.First.Origin && missing(p) }
	for i := range b.Edits {
		e, answer := &b.Edits[i], written.results[i].Context
		var more []causal.Replaced
		if document.IsKey(e.Key) && slices.ContainsFunc(e.Replaces, missingOwn) {
			more = s.outlived(e, answer, cover)
		} else if !document.IsKey(e.Key) && slices.ContainsFunc(e.Replaces, missing) {
			for _, a := range answer[0].Ancestors {
				more = append(more, causal.Replaced{Dot: a.Dot, Mark: a.Mark, Unseen: true, Inherited: true})
			}
		}
		for _, p := range more {
			if at, named := findReplaced(e.Replaces, p.Dot); !named {
				e.Replaces = slices.Insert(e.Replaces, at, p)
			} else if e.Replaces[at].IsWait() {
				e.Replaces[at].Cut = p.Cut
			}
		}
	}
}

// outlived returns what a document still shows here of the fields that an edit had replaced by way of its origin's
// lost edits. A member that has the original of this one has those too, so the two agree.
func (s *Salvage) outlived(e *causal.Edit, answer causal.Context, cover causal.Cover) (cuts []causal.Replaced) {
	value, err := []byte("null"), error(nil) // as a delete is
	if !e.Tombstone {
		value, err = s.r.values.Decode(e.Value)
	}
	if err != nil {
		return nil
	}
	s.inspect(e.Key, func(doc *document.Document) { cuts = doc.Outlived(value, answer, cover) })
	return cuts
}

// Place is given the batches in order. It may change what they point to.
func (s *Salvage) Place(ctx context.Context, b causal.Batch) (Salvaged, error) {
	for {
		placed, err := s.place(ctx, b)
		if errors.Is(err, errUnsurveyed) {
			err = s.survey(ctx)
		} else if errors.Is(err, errNoClues) {
			err = s.gatherClues(ctx)
		} else {
			if made := b.Original(0); placed.Renamed {
				s.shared[made.Origin] = min(s.shared[made.Origin], made.Counter-1)
			} else if !placed.Had {
				delete(s.shared, made.Origin)
			}
			s.addFloors(placed)
			return placed, err
		}
		if err != nil {
			return Salvaged{}, err
		}
	}
}

// survey finds the doubts. A batch that the replica has speaks for all before it, since its hash takes those in.
func (s *Salvage) survey(ctx context.Context) error {
	r, doubts, seen := s.r, map[causal.Origin]doubt{}, causal.Clock{}
	unsettled := r.trails.Unsettled() // first, since they may be filled meanwhile
	err := s.batches(func(b causal.Batch) error {
		made := b.Original(0)
		if seen.Covers(made) { // more than one file may have it
			return nil
		} else if err := r.lock.Lock(ctx); err != nil {
			return err
		}
		defer r.lock.Unlock()
		seen.Raise(made)
		d, doubted := doubts[made.Origin]
		_, renamed := s.renamedBy(b)
		switch finding := s.finding(b); {
		case finding == causal.Common || renamed:
			delete(doubts, made.Origin)
		case (finding == causal.Parted || s.outlives(b)) && doubted && !d.parted && !d.placed:
			twin, recovered := s.twinFor(b)
			fork := causal.Dot{Origin: made.Origin, Counter: s.firstOfTwin(twin, made) - 1}
			placed := recovered && fork.Counter >= d.first && (s.wentBack(made.Origin) || r.doubts.spares(fork))
			doubts[made.Origin] = doubt{d.first, !placed, placed}
		case finding == causal.Unknown && !doubted && r.history.Covers(made) && !r.opts.Provenance.Resume.Follows(b.Time):
			doubts[made.Origin] = doubt{first: made.Counter}
		}
		return nil
	})
	if s.doubts = doubts; err == nil && len(doubts) > 0 && unsettled && s.patient {
		return ErrAwaitsTrails
	}
	return err
}

// outlives reports whether b goes on from the end of a retired origin. The disk that retired that had no such batch, so this one has gone back in time.
func (s *Salvage) outlives(b causal.Batch) bool {
	last := s.r.history.Last(b.First.Origin)
	return s.r.history.Clock[b.First.Origin] == 0 && b.First.Counter-1 <= last && last < b.Last().Counter && !b.IsCopy()
}

func (s *Salvage) place(ctx context.Context, b causal.Batch) (Salvaged, error) {
	r := s.r
	if err := r.lock.Lock(ctx); err != nil {
		return Salvaged{}, err
	}
	defer r.lock.Unlock()
	finding, made := s.finding(b), b.Original(0)
	if finding == causal.Unknown && r.history.Covers(made) && s.renamed[made.Origin] == nil {
		if s.doubts == nil {
			return Salvaged{}, errUnsurveyed
		}
		var err error
		if finding, err = s.presume(made); err != nil {
			return Salvaged{}, err
		}
	}
	named := finding == causal.Common || s.followRumours(made)
	if unjudged := finding == causal.Unknown && !r.history.Covers(made) && r.history.Readiness(b) == causal.Early; b.Hash != 0 && s.renamed[made.Origin] == nil && (unjudged || finding == causal.Parted) {
		if s.clues == nil {
			return Salvaged{}, errNoClues
		}
		finding = s.followClues(b, finding)
	}
	placed := Salvaged{Batch: b, Had: s.recognise(b, finding)}
	placed.Nameless = !named && (s.renamed[made.Origin] == nil || s.renamed[made.Origin].fork.As.IsTwin(made.Origin))
	if branch := s.renamed[made.Origin]; branch != nil {
		as := branch.fork.Dot(made)
		if err := s.clues[made.Origin].crowded(as); err != nil && s.patient && !r.history.Covers(as) {
			return placed, err
		} else if !s.rename(&placed, branch) {
			return placed, fmt.Errorf("another life of this machine has used the dot %s, and shares a counter that it sets", made)
		}
		if !placed.Had && r.history.Covers(placed.Of) {
			if placed.Had = true; s.judge(placed.Batch, placed.Of) == causal.Parted {
				return placed, fmt.Errorf("another life of this machine has used the dot %s", made)
			}
		}
	}
	if s.anchor(placed, made); !placed.Had {
		s.loosen(b)
	}
	return placed, nil
}

// loosen keeps b from depending on versions whose dots are the other life's here, or that have been renamed with it though nothing could judge them.
func (s *Salvage) loosen(b causal.Batch) {
	for _, e := range b.Edits {
		for i, p := range e.Replaces {
			branch := s.renamed[p.Dot.Origin]
			renamed := branch != nil && branch.root.Doubles(p.Dot)
			e.Replaces[i].Unseen = p.Unseen || renamed || s.r.history.Covers(p.Dot) && s.r.marks.foreign(causal.Marked{Dot: p.Dot, Mark: p.Mark}, 0)
		}
	}
}

// finding says whether b is of the branch that has its name here.
func (s *Salvage) finding(b causal.Batch) causal.Finding {
	r, made, finding := s.r, b.Original(0), causal.Unknown
	if r.history.Covers(made) {
		finding = s.judge(b, made)
	} else if r.history.Readiness(b) != causal.Early && !r.branches.admits(b) {
		return causal.Parted
	}
	// What showed the fork to an earlier pass may have been retired, or replaced by what that put back.
	if finding == causal.Unknown {
		if _, has := s.twinFor(b); has {
			return causal.Parted
		}
	}
	return finding
}

// twinFor returns the twin that has b, or else the first that is not known to be another life's. Two lives must not share one even if their
// dots differ, since their running sums would be one series. If all are taken it returns the first with room for b, or one that will refuse it.
func (s *Salvage) twinFor(b causal.Batch) (twin causal.Origin, has bool) {
	made := b.Original(0)
	twins := made.Origin.Twins()
	twin, free := twins[0], causal.Origin(0)
	for _, o := range slices.Backward(twins[:]) {
		finding := causal.Unknown
		if d := (causal.Dot{Origin: o, Counter: made.Counter}); s.r.history.Covers(d) {
			finding = s.judge(b, d)
		}
		if finding == causal.Common {
			return o, true
		} else if finding == causal.Unknown {
			if twin = o; b.Hash == 0 || !s.r.history.Copies.Carry(o) || s.clues[made.Origin].twins[o] {
				free = o
			}
		}
	}
	return cmp.Or(free, twin), false
}

// presume stands in for the finding of a batch that only the survey speaks for.
func (s *Salvage) presume(made causal.Dot) (causal.Finding, error) {
	d, doubted := s.doubts[made.Origin]
	if !doubted || made.Counter < d.first {
		return causal.Unknown, nil
	} else if d.parted {
		return causal.Parted, nil
	}
	wentBack := s.wentBack(made.Origin) && !s.r.doubts.spares(made)
	resume := s.r.opts.Provenance.Resume
	if wentBack && !resume.Told() {
		return causal.Unknown, ErrInDoubt
	}
	keep := wentBack && !resume.Never
	if s.r.doubts.Note(Doubt{causal.Dot{Origin: made.Origin, Counter: d.first - 1}, keep}); keep {
		return causal.Parted, nil
	}
	return causal.Unknown, nil
}

// wentBack reports whether the cluster has more of an origin than these logs ever held, which it can only if the disk has gone back in time.
func (s *Salvage) wentBack(o causal.Origin) bool { return s.r.history.Last(o) > s.r.quarantined.Own[o] }

// recognise reports whether the replica has b under its own name, or by a rename. It notes which branch the log is on.
func (s *Salvage) recognise(b causal.Batch, finding causal.Finding) bool {
	made := b.Original(0)
	if finding == causal.Common {
		delete(s.renamed, made.Origin)
	}
	if f, renamed := s.renamedBy(b); renamed {
		s.follow(f)
		return true
	}
	if finding == causal.Parted && s.renamed[made.Origin] == nil {
		twin, _ := s.twinFor(b)
		s.follow(causal.Fork{Origin: made.Origin, Common: s.firstOfTwin(twin, made) - 1, As: twin})
	} else if branch := s.renamed[made.Origin]; branch != nil && branch.fork.As.IsTwin(made.Origin) && b.Hash != 0 && len(s.rumours) == 0 {
		s.partAgain(b, branch)
	}
	return s.r.history.Covers(made) && s.renamed[made.Origin] == nil
}

// partAgain goes on under another twin from where b's life parts from the recovered one that it was resumed from.
func (s *Salvage) partAgain(b causal.Batch, from *salvagedBranch) {
	made := b.Original(0)
	if twin, has := s.twinFor(b); has || s.r.marks.found(from.fork.Dot(made), b.Mark()) == causal.Parted {
		s.follow(causal.Fork{Origin: made.Origin, Common: made.Counter - 1, As: twin})
		s.renamed[made.Origin].root = from.root
	}
}

// renamedBy returns the fork under whose new name the replica has b, or a copy of it, if there is one.
func (s *Salvage) renamedBy(b causal.Batch) (causal.Fork, bool) {
	made := b.Original(0)
	common := made.Counter
	for _, f := range s.r.branches.forks {
		if f = f.Branch(); f.Doubles(made) {
			common = min(common, f.Common)
		} else if b.Hash != 0 && f.Origin != made.Origin { // it may be a second rename of the branch, which the hash would prove
			f = causal.Fork{Origin: made.Origin, Common: min(common, f.Common), As: f.As}
		}
		if f.Origin != f.As && f.Doubles(made) && s.r.history.Covers(f.Dot(made)) && s.judge(b, f.Dot(made)) == causal.Common {
			return f, true
		}
	}
	return causal.Fork{}, false
}

func (s *Salvage) follow(f causal.Fork) {
	if known := s.renamed[f.Origin]; known == nil || known.fork.As != f.As {
		s.renamed[f.Origin] = &salvagedBranch{f, f, map[string]*salvagedDocument{}}
	}
}

// firstOfTwin returns where a branch that has d begins, if an earlier pass has brought back some of it.
func (s *Salvage) firstOfTwin(twin causal.Origin, d causal.Dot) uint64 {
	for _, stretch := range s.r.history.Copies {
		if stretch.Of.Origin == twin {
			d.Counter = min(d.Counter, stretch.Of.Counter)
		}
	}
	return d.Counter
}

// judge says whether b is what has come under a dot, by the trails, or else by its origin's head or its keys' records.
func (s *Salvage) judge(b causal.Batch, d causal.Dot) causal.Finding {
	finding := s.r.marks.judge(d, b.Mark())
	if finding == causal.Unknown && s.r.history.Clock[d.Origin]-d.Counter < uint64(len(b.Edits)) {
		finding = s.r.branches.digests[d.Origin].Link().Judge(b.Mark())
	}
	for i := 0; i < len(b.Edits) && finding == causal.Unknown; i++ {
		finding = s.judgeByRecord(b, i, causal.Dot{Origin: d.Origin, Counter: d.Counter + uint64(i)})
	}
	return finding
}

func (s *Salvage) judgeByRecord(b causal.Batch, edit int, d causal.Dot) causal.Finding {
	switch e := b.Edits[edit]; s.r.marks.held(e.Key, d) {
	case 0:
		return s.r.branches.judgeByRecord(Step{Key: e.Key, Replaced: surelyRemoved(e)})
	case b.Mark():
		return causal.Common
	}
	return causal.Parted
}

// rename gives b its branch's name, and so too the offsets in its patches. It cannot if one may span the sums of two twins.
func (s *Salvage) rename(b *Salvaged, branch *salvagedBranch) (ok bool) {
	ok = true
	shared := func(d causal.Dot) bool { return branch.root.Doubles(d) && !branch.fork.Doubles(d) }
	for i := range b.Edits {
		e := &b.Edits[i]
		if !document.IsKey(e.Key) {
			continue
		} else if branch.documents[e.Key] == nil {
			branch.documents[e.Key] = &salvagedDocument{Branch: document.NewBranch(branch.fork)}
		}
		doc, v := branch.documents[e.Key], causal.Version{Dot: b.Original(i), Tombstone: e.Tombstone, Value: e.Value}
		if b.Hash != 0 { // only a twin's fork is a guess
			doc.Lost = func(from causal.Dot) bool {
				return branch.fork.As.IsTwin(from.Origin) && (shared(from) || s.lost(b.Batch, from))
			}
		}
		doc.Renames = func(last, _ causal.Dot) bool {
			ok = ok && (branch.root == branch.fork || !branch.root.Doubles(last))
			return branch.fork.Doubles(last)
		}
		doc.Learn(e.Sums)
		s.r.values.renamePatch(doc.Branch, &v)
		e.Value = v.Value
		for _, value := range doc.Corrections() {
			if !slices.ContainsFunc(doc.made, func(made []byte) bool { return bytes.Equal(made, value) }) {
				doc.made = append(doc.made, value)
				b.corrections = append(b.corrections, causal.Edit{Key: e.Key, Value: s.r.values.codec.Append(nil, value, nil)})
			}
		}
	}
	b.Of, b.Renamed = branch.fork.Dot(b.Original(0)), true
	b.Seal()
	return ok
}

// Correct makes the edits that keep what two branches share of a running sum from counting twice. Making them again changes nothing.
func (s *Salvage) Correct(ctx context.Context, b Salvaged) error {
	if len(b.corrections) == 0 {
		return nil
	}
	_, err := announce(ctx, s.r, b.corrections...)
	return err
}
