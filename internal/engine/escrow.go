package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// escrowPrefix begins the name of each escrow's folder, inside the replica's own.
	escrowPrefix = "escrow-"
	// escrowTermsFile is written last and removed first, so a folder without it is no escrow.
	escrowTermsFile = "escrow.json"
)

// An Escrow is a checkpoint of the store, taken before removals whose dots may stand for other edits here than they
// did at the remover (R32). The removals go ahead, and a salvage can list what they should not have taken.
// It lasts while it has a gap, a doubt, a suspect or a crossed write.
type Escrow struct {
	Name string `json:"-"` // of its folder
	// Clock is covered by the checkpoint.
	Clock causal.Clock `json:"clock"`
	// Gaps wait for the word of a keeper of hashes.
	Gaps []HeadGap `json:"gaps,omitempty"`
	// Doubts wait for a salvage, unless their heads turn up here.
	Doubts []Doubt `json:"doubts,omitempty"`
	// Suspect are the dots of the gaps that have proved to be forks, and of the writes that an edit was about to drop
	// in place of others. They wait for a salvage.
	Suspect causal.DotSet `json:"suspect,omitempty"`
	// Crossed were dropped in place of others before the checkpoint was taken. They wait for a salvage.
	Crossed []CrossedWrite `json:"crossed,omitempty"`
}

// A Doubt is some writes, and a head of their origin that the replica does not have, which a remover has cited.
type Doubt struct {
	Cited causal.Head
	Dots  causal.DotSet
}

// ToSalvage returns the dots whose versions a salvage must compare with the cluster's.
func (e Escrow) ToSalvage() causal.DotSet {
	dots := slices.Clone(e.Suspect)
	for _, d := range e.Doubts {
		dots = append(dots, d.Dots...)
	}
	for _, w := range e.Crossed {
		dots = append(dots, causal.Only(w.Dot))
	}
	return causal.NewDotSet(dots...)
}

// needs returns the edits that a checkpoint must cover, so as to have every version that e concerns.
func (e Escrow) needs() causal.Clock {
	needs := causal.Clock{}
	for _, gap := range e.Gaps {
		needs.Raise(gap.Earlier.Dot)
	}
	for _, dots := range e.ToSalvage() {
		needs.Raise(dots.Last())
	}
	return needs
}

// A HeadGap is this member's head of an origin and a peer's, when neither has the hashes between the two.
type HeadGap struct {
	Earlier causal.Head
	// Later is zero if its holder has retired the origin, and then stands for the origin's last head.
	Later causal.Head
	// Common is a counter below Earlier's that every member had reported before the two met, or zero.
	Common uint64
	// Behind says that Earlier is this member's.
	Behind bool
}

// hasGap reports whether e has a gap from the same head. A returning member has one with each neighbour.
func (e Escrow) hasGap(gap HeadGap) bool {
	return slices.ContainsFunc(e.Gaps, func(held HeadGap) bool { return held.Earlier == gap.Earlier })
}

func (e Escrow) hasDoubt(d Doubt) bool {
	return slices.ContainsFunc(e.Doubts, func(held Doubt) bool { return held.Cited == d.Cited && slices.Equal(held.Dots, d.Dots) })
}

func (e Escrow) hasCrossed(w CrossedWrite) bool {
	return slices.ContainsFunc(e.Crossed, func(held CrossedWrite) bool { return held.Dropped == w.Dropped })
}

// KeepInEscrow durably adds some terms to an escrow that covers them, which it takes if there is none.
// It does not wait for room on the disk.
func (eng *Engine) KeepInEscrow(ctx context.Context, terms Escrow) error {
	return eng.withEscrows(ctx, func(escrows []Escrow) error {
		needs := terms.needs()
		if i := slices.IndexFunc(escrows, func(e Escrow) bool { return e.Clock.CoversAll(needs) }); i >= 0 {
			e := escrows[i]
			gaps, doubts := slices.DeleteFunc(terms.Gaps, e.hasGap), slices.DeleteFunc(terms.Doubts, e.hasDoubt)
			crossed := slices.DeleteFunc(terms.Crossed, e.hasCrossed)
			if len(gaps)+len(doubts)+len(crossed)+len(terms.Suspect.Without(e.Suspect)) == 0 {
				return nil
			}
			e.Gaps, e.Doubts = slices.Concat(e.Gaps, gaps), slices.Concat(e.Doubts, doubts)
			e.Suspect, e.Crossed = e.Suspect.Union(terms.Suspect), slices.Concat(e.Crossed, crossed)
			return eng.saveEscrow(e)
		}
		terms.Name, terms.Clock = escrowPrefix+DrawOrigin(0).String(), needs // some of whose origins may have been retired
		terms.Clock.Join(eng.store.Progress().Clock)
		if eng.volume.Full() {
			return ErrDiskFull
		}
		roomy, cancel := eng.volume.UnlessFull(ctx)
		defer cancel()
		if err := eng.store.Checkpoint(roomy, disk.Impatient(eng.volume), eng.Path(terms.Name)); err != nil {
			eng.escrows.Store(nil) // so that the next listing removes its folder
			return fmt.Errorf("keep the store in escrow: %w", err)
		}
		return eng.saveEscrow(terms)
	})
}

// SettleEscrow takes from an escrow the gaps and doubts that closed has, and adds its suspects. It removes one that is left with none.
func (eng *Engine) SettleEscrow(ctx context.Context, name string, closed Escrow) error {
	return eng.withEscrows(ctx, func(escrows []Escrow) error {
		i := slices.IndexFunc(escrows, func(e Escrow) bool { return e.Name == name })
		if i < 0 {
			return nil
		}
		e := escrows[i]
		e.Gaps = slices.DeleteFunc(slices.Clone(e.Gaps), closed.hasGap)
		e.Doubts = slices.DeleteFunc(slices.Clone(e.Doubts), closed.hasDoubt)
		if e.Suspect = e.Suspect.Union(closed.Suspect); len(e.Gaps)+len(e.ToSalvage()) > 0 {
			return eng.saveEscrow(e)
		}
		eng.escrows.Store(nil)
		if err := disk.RemoveAll(eng.volume, eng.Path(name, escrowTermsFile)); err != nil {
			return err
		}
		return disk.RemoveGently(ctx, eng.volume, eng.Path(name))
	})
}

func (eng *Engine) saveEscrow(e Escrow) error {
	eng.escrows.Store(nil)
	return disk.Save(disk.Impatient(eng.volume), eng.Path(e.Name, escrowTermsFile), e)
}

// Escrows returns the replica's, which must not be changed.
func (eng *Engine) Escrows(ctx context.Context) (escrows []Escrow, err error) {
	err = eng.withEscrows(ctx, func(listed []Escrow) error {
		escrows = listed
		return nil
	})
	return escrows, err
}

// withEscrows calls use with the escrows, and keeps others from changing them meanwhile.
// It notices one that the operator has deleted, and removes what a crash has left of any.
func (eng *Engine) withEscrows(ctx context.Context, use func([]Escrow) error) error {
	if err := eng.Enter(); err != nil {
		return err
	}
	defer eng.Leave()
	if err := eng.escrowing.LockContext(ctx); err != nil {
		return err
	}
	defer eng.escrowing.Unlock()
	deleted := func(e Escrow) bool { return !disk.Exists(eng.volume, eng.Path(e.Name, escrowTermsFile)) }
	if known := eng.escrows.Load(); known != nil && !slices.ContainsFunc(*known, deleted) {
		return use(*known)
	}
	escrows, unfinished, err := ReadEscrows(eng.volume, eng.opts.Dir)
	if err != nil {
		return err
	}
	for _, name := range unfinished {
		_ = disk.RemoveAll(eng.volume, eng.Path(name)) // the next start tries again
	}
	eng.escrows.Store(&escrows)
	return use(escrows)
}

// ReadEscrows returns the escrows in a replica's folder, and the names of those that were never finished.
// An escrow whose terms cannot be read has none, so only the operator removes it.
func ReadEscrows(files vfs.FS, dir string) (escrows []Escrow, unfinished []string, _ error) {
	names, err := files.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, escrowPrefix) {
			continue
		}
		e := Escrow{Name: name}
		switch err := disk.Load(files, files.PathJoin(dir, name, escrowTermsFile), &e); {
		case errors.Is(err, fs.ErrNotExist):
			unfinished = append(unfinished, name)
		case err != nil:
			escrows = append(escrows, Escrow{Name: name})
		default:
			escrows = append(escrows, e)
		}
	}
	return escrows, unfinished, err
}
