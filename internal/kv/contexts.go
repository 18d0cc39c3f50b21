package kv

import (
	"cmp"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
)

// ErrRevoked refuses a context that a data folder which has since been salvaged may have issued.
var ErrRevoked = errors.New("the context is from before a salvage, and may name other writes than it has seen: " +
	"read the key again, and send the context that you get")

// checkRevoked returns ErrRevoked if some op's context is. Only under the write lock is a nil final.
func checkRevoked(members *roster.Roster, ops []Op) error {
	for _, op := range ops {
		if !op.implied && members.Revokes(op.Context) {
			return fmt.Errorf("%q: %w", ClientKey(op.Key), ErrRevoked)
		}
	}
	return nil
}

// checkMarks returns engine.ErrOtherLife if some op's context is from one. If a salvage explains that, it returns ErrRevoked.
func (db *DB) checkMarks(ops []Op) error {
	var marks engine.MarkCheck
	for _, op := range ops {
		if err := marks.Check(db.eng, op.Key, op.Context); err != nil {
			return cmp.Or(checkRevoked(db.members.Roster(), ops), fmt.Errorf("%q: %w", ClientKey(op.Key), err))
		}
	}
	return nil
}

// citations returns those that the ops must make, by their indexes.
func (db *DB) citations(ops []Op) (all map[int]causal.Citations) {
	for i := range ops {
		if cited := db.eng.Citations(&ops[i].Context); len(cited) > 0 {
			if all == nil {
				all = map[int]causal.Citations{}
			}
			all[i] = cited
		}
	}
	return all
}
