package replica

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// A Salvage is one pass over the own batches of logs that were set aside. If the machine had been resumed from a snapshot, the
// replica may have their dots from its other life, so it goes by their marks. Such a batch comes back under another name (R15).
type Salvage struct {
	r *Replica
	// renamed has, for each origin whose latest batches are of another branch than has its name here, what that branch is called.
	renamed map[causal.Origin]*salvagedBranch
}

type salvagedBranch struct {
	fork      causal.Fork
	documents map[string]*salvagedDocument
}

// A salvagedDocument keeps its counters right, as a rename would.
type salvagedDocument struct {
	*document.Branch
	made [][]byte // its corrections so far
}

// NewSalvage begins a pass.
func (r *Replica) NewSalvage() *Salvage { return &Salvage{r, map[causal.Origin]*salvagedBranch{}} }

// A Salvaged batch is one as it must be put back.
type Salvaged struct {
	causal.Batch
	// Had says that the replica has it already.
	Had bool
	// Renamed says that Of has its new name, so that it can be delivered only as a copy, and after Correct.
	Renamed     bool
	corrections []causal.Edit
}

// Place is given the batches in order. It may change what they point to.
func (s *Salvage) Place(ctx context.Context, b causal.Batch) (Salvaged, error) {
	r := s.r
	if err := r.lock.Lock(ctx); err != nil {
		return Salvaged{}, err
	}
	defer r.lock.Unlock()
	placed := Salvaged{Batch: b, Had: s.recognise(b)}
	if branch := s.renamed[b.Original(0).Origin]; branch != nil {
		s.rename(&placed, branch)
		if !placed.Had && r.history.Covers(placed.Of) {
			if placed.Had = true; s.judge(placed.Batch, placed.Of) == causal.Parted {
				return placed, fmt.Errorf("a third life of this machine has used the dot %s", b.Original(0))
			}
		}
	}
	if !placed.Had {
		s.loosen(b)
	}
	return placed, nil
}

// loosen keeps b from depending on versions whose dots are the other life's here.
func (s *Salvage) loosen(b causal.Batch) {
	for _, e := range b.Edits {
		for i, p := range e.Replaces {
			e.Replaces[i].Unseen = p.Unseen || s.r.history.Covers(p.Dot) && s.r.marks.foreign(causal.Marked{Dot: p.Dot, Mark: p.Mark}, 0)
		}
	}
}

// recognise reports whether the replica has b under its own name, or by a rename. It notes which branch the log is on.
func (s *Salvage) recognise(b causal.Batch) bool {
	r, made := s.r, b.Original(0)
	parted := r.history.Readiness(b) != causal.Early && !r.history.Covers(made) && !r.branches.admits(b)
	if r.history.Covers(made) {
		finding := s.judge(b, made)
		if parted = finding == causal.Parted; finding == causal.Common {
			delete(s.renamed, made.Origin)
		} else if finding == causal.Unknown && s.renamed[made.Origin] == nil {
			r.branches.Doubt(causal.Dot{Origin: made.Origin, Counter: made.Counter - 1})
		}
	}
	for _, f := range r.branches.forks {
		if f.Doubles(made) && r.history.Delivered(f.Dot(made)) && s.judge(b, f.Dot(made)) == causal.Common {
			s.follow(f)
			return true
		}
	}
	if parted && s.renamed[made.Origin] == nil {
		s.follow(causal.Fork{Origin: made.Origin, Common: s.firstOfTwin(made) - 1, As: made.Origin.Twin()})
	}
	return r.history.Covers(made) && s.renamed[made.Origin] == nil
}

func (s *Salvage) follow(f causal.Fork) {
	if known := s.renamed[f.Origin]; known == nil || known.fork.As != f.As {
		s.renamed[f.Origin] = &salvagedBranch{f, map[string]*salvagedDocument{}}
	}
}

// firstOfTwin returns where a branch that has d begins, if an earlier pass has brought back some of it.
func (s *Salvage) firstOfTwin(d causal.Dot) uint64 {
	for _, stretch := range s.r.history.Copies {
		if stretch.Of.Origin == d.Origin.Twin() {
			d.Counter = min(d.Counter, stretch.Of.Counter)
		}
	}
	return d.Counter
}

// judge says whether b is what has come under a dot, by the trails or else by its first key's record.
func (s *Salvage) judge(b causal.Batch, d causal.Dot) causal.Finding {
	if finding := s.r.marks.judge(d, b.Mark()); finding != causal.Unknown {
		return finding
	}
	switch s.r.marks.held(b.Edits[0].Key, d) {
	case 0:
		return s.r.branches.judgeByRecord(Step{Key: b.Edits[0].Key, Replaced: surelyRemoved(b.Edits[0])})
	case b.Mark():
		return causal.Common
	}
	return causal.Parted
}

// rename gives b its branch's name, and so too the offsets in its patches.
func (s *Salvage) rename(b *Salvaged, branch *salvagedBranch) {
	for i := range b.Edits {
		e := &b.Edits[i]
		if !document.IsKey(e.Key) {
			continue
		} else if branch.documents[e.Key] == nil {
			branch.documents[e.Key] = &salvagedDocument{Branch: document.NewBranch(branch.fork)}
		}
		doc, v := branch.documents[e.Key], causal.Version{Dot: b.Original(i), Tombstone: e.Tombstone, Value: e.Value}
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
}

// Correct makes the edits that keep what two branches share of a running sum from counting twice. Making them again changes nothing.
func (s *Salvage) Correct(ctx context.Context, b Salvaged) error {
	if len(b.corrections) == 0 {
		return nil
	}
	_, err := announce(ctx, s.r, b.corrections...)
	return err
}
