package replica

import (
	"context"

	"depotledger.example/depot/internal/roster"
)

type rosterAt struct {
	*roster.Roster
	edits uint64
}

// Roster returns the roster as it was last read, without waiting.
func (r *Replica) Roster() *roster.Roster { return r.roster.Load().Roster }

// RosterChanged reports whether Roster may be out of date.
func (r *Replica) RosterChanged() bool { return r.roster.Load().edits != r.rosterEdits.Load() }

// CurrentRoster returns a roster with every change that the clock covered when
// it was called.
func (r *Replica) CurrentRoster(ctx context.Context) (*roster.Roster, error) {
	for {
		known, edits := r.roster.Load(), r.rosterEdits.Load()
		if known != nil && known.edits == edits {
			return known.Roster, nil
		}
		values, err := r.rosterValues(ctx)
		if err != nil {
			return nil, err
		}
		if fresh := (&rosterAt{roster.New(r.opts.Founders, values), edits}); r.roster.CompareAndSwap(known, fresh) {
			return fresh.Roster, nil
		}
	}
}

func (r *Replica) rosterValues(ctx context.Context) (values [][]byte, err error) {
	// Whoever raised rosterEdits has committed by the time the turn is free.
	if err := r.takeTurn(ctx); err != nil {
		return nil, err
	}
	r.endTurn()
	_, err = r.view(ctx, func() (uint64, error) {
		records := r.store.Records(roster.Prefix)
		for values = nil; records.Valid() && roster.Reserved(records.Key()); records.Next() {
			for _, v := range records.Record().Siblings() {
				values = append(values, v.Value)
			}
		}
		return r.log.Head(), records.Close()
	})
	return values, err
}

// Declare writes a fact into the roster.
func (r *Replica) Declare(ctx context.Context, fact roster.Fact) error {
	key, value := fact.Record()
	item, _, err := r.Get(ctx, key)
	if err != nil {
		return err
	}
	if _, _, err := r.Write(ctx, Request{Ops: []Op{{Key: key, Value: value, Context: item.Context}}}); err != nil {
		return err
	}
	_, err = r.CurrentRoster(ctx)
	return err
}

// Retire refuses clients' writes from now on. The clock then covers all that it took.
func (r *Replica) Retire(ctx context.Context) error {
	if err := r.takeTurn(ctx); err != nil {
		return err
	}
	defer r.endTurn()
	r.retired = true
	return nil
}
