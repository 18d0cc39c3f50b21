package transfer

import (
	"errors"
	"io/fs"
	"slices"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
)

// Recover finds the state delta that an earlier incarnation was staging. It comes between the engine's Recover and Begin.
func (t *Transfers) Recover() error {
	eng := t.eng
	if eng.Options().ReadOnly { // it could never be installed
		return nil
	} else if err := t.recoverSpares(); err != nil {
		return err
	}
	if finished, err := t.recoverLocal(); finished || err != nil {
		return err
	}
	s := &IncomingDelta{eng: eng, transfers: t}
	path := eng.Path(IncomingDir, termsFile)
	if !disk.Exists(eng.Volume(), path) {
		return disk.RemoveAll(eng.Volume(), eng.Path(IncomingDir))
	}
	if err := disk.Load(eng.Volume(), path, &s.IncomingTerms); err != nil && !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	// Without its progress, an incoming delta starts again from the first key.
	err := disk.Load(eng.Volume(), eng.Path(IncomingDir, progressFile), &s.IncomingProgress)
	if err != nil && !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	eng.ResumeStaging(s.offered())
	t.incoming.Store(s)
	return t.discardInstalled(s)
}

// discardInstalled finishes an install that a crash or an error cut short. It also
// drops an incoming delta that can no longer be installed; one whose terms are damaged has an empty clock.
func (t *Transfers) discardInstalled(s *IncomingDelta) error {
	eng := t.eng
	if s.Abandoned || len(eng.Origins().With(eng.Clock()).Lacking(s.Offer.Clock)) == 0 {
		durable, err := eng.FinishInstall(func() { _ = t.dropStaged() }) // which stops the engine if it fails
		if !durable {
			t.endIncoming()
			return err
		}
		return s.Discard()
	}
	for _, table := range slices.Concat(s.tables(), s.conflictTables()) {
		if !disk.Exists(eng.Volume(), table) {
			return s.Discard()
		}
	}
	return nil
}

// DiscardForeign drops an incoming delta that was not staged against this store as it now is (R9). A restore, or
// folders that are moved by hand, can put another store beside it, or an earlier or later state of the same.
// It comes after the engine's Begin: only then does the store know where the last incarnation ended.
func (t *Transfers) DiscardForeign() error {
	eng := t.eng
	s := t.incoming.Load()
	if s == nil {
		return nil
	}
	holds := func(at engine.Session) bool {
		held, _ := eng.Holds(at) // if damage hides the answer, beginning again costs only time
		return held
	}
	ours := holds(s.AcceptedAt) && (s.Chunks == 0 || holds(s.StagedAt))
	asked, offered := eng.Origins().With(s.Ask.Clock), s.offered()
	for origin, counter := range eng.Clock() {
		ours = ours && (origin.Member() == eng.Options().Member || min(counter, offered[origin]) <= asked.Last(origin)) // R8
	}
	if ours {
		return nil
	}
	return s.Discard()
}
