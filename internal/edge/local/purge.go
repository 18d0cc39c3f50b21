package local

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/storage/lsm"
)

const (
	// purgeRestMin is also how long the log goes on serving watches that have yet to read what a pass has purged.
	purgeRestMin = time.Minute
	// purgeEvery bounds how long the files keep what has been deleted, whether or not a document has lost a field.
	purgeEvery = 30 * 24 * time.Hour
)

// A Purger takes removed fields and deleted records out of an edge's files, as package purge does at a member.
// Its times are how long the process has run. It keeps nothing on the disk, so each start owes a pass.
type Purger struct {
	store    *Store
	cut      bool   // the view may have a dead field that no pass has seen
	installs uint64 // the state's count, plus one, as of the last round
	ended    time.Duration
	streak   budget.Streak
	next     []byte // the key from which the pass in progress goes on, or nil
	logged   uint64 // the last position before that pass, until the log has been told to drop it
}

// NewPurger returns a store's.
func NewPurger(s *Store) *Purger { return &Purger{store: s} }

// Tend does a round's work, which is at most one partition. It must not run beside the DB's Reclaim, Scrub or Purge.
func (p *Purger) Tend(ctx context.Context, ran time.Duration) (err error) {
	s, d := p.store, p.store.DB
	if installs := uint64(s.State().Installs) + 1; installs != p.installs {
		p.installs, p.cut = installs, p.cut || p.hasDocuments()
	}
	p.cut = s.Cut.Swap(false) || p.cut
	if d.Volume.Full() || len(d.Tree.Holes()) > 0 || s.State().Unready() != nil { // what is old may be all that is left
		return nil
	}
	since, rest := ran-p.ended, p.streak.Rest(d.Tree.Entries(), d.Tree.Size(), purgeRestMin)
	switch {
	case p.next != nil:
		if p.next, err = d.Tree.Rewrite(ctx, p.next, purging); err != nil {
			p.cut = true
		}
		p.ended = ran
	case p.logged > 0 && since >= purgeRestMin:
		d.DropWindow(p.logged)
		p.logged = 0
	case p.cut && since >= rest || since >= purgeEvery:
		p.streak, p.ended = p.streak.Next(since, rest), ran
		if p.logged, err = d.Checkpoint(ctx, s.Write); err == nil {
			p.next, p.cut = []byte{}, false
		}
	}
	if errors.Is(err, db.ErrFull) || errors.Is(err, lsm.ErrNotRewritten) { // and the next pass tries again
		return nil
	}
	return err
}

func (p *Purger) hasDocuments() bool {
	walk := p.store.DB.Tree.Walk()
	defer walk.Close()
	return walk.Seek(ViewTable.Key(document.Prefix), ViewTable.Key(string(document.Prefix[0]+1))) || walk.Err() != nil
}

// purging is an lsm.Rewriter.
func purging([]byte) func(key []byte) (lsm.MergeOperator, lsm.LongOperator) {
	return func(key []byte) (lsm.MergeOperator, lsm.LongOperator) {
		if Table(key[0]) != ViewTable {
			return lastChange, nil
		} else if !document.IsKey(string(key[1:])) {
			return FoldChanges, nil
		}
		return foldAndCollapse, nil
	}
}

// lastChange is the merge operator of the keys that are only ever set whole.
func lastChange(b []byte, changes [][]byte, _ bool) ([]byte, error) {
	return append(b, changes[len(changes)-1]...), nil
}

func foldAndCollapse(b []byte, changes [][]byte, whole bool) ([]byte, error) {
	folded, err := FoldChanges(nil, changes, whole)
	record, malformed := overlay.ParseRecord(folded)
	if err != nil || malformed != nil {
		return append(b, folded...), err
	}
	return append(b, overlay.EncodeRecord(overlay.Collapse(record))...), nil
}
