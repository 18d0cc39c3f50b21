package salvage

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// The doubt that holds a key back can end, as when the operator corrects the doubtful key by hand. By then the held key
// may have been imported, and a later run would write it a second time. So the roster remembers what was held back.

// withheldRangesMax keeps that record to some kilobytes.
const withheldRangesMax = 512

// unentered returns the dots of the versions and sums that entering the key would bring.
func (k *record) unentered(mine *held) (dots []causal.Dot) {
	for _, v := range k.lacked(mine) {
		dots = append(dots, v.Dot)
	}
	for _, sum := range k.Sums {
		if !mine.Sums.Covers(sum) {
			dots = append(dots, sum.Dot)
		}
	}
	return dots
}

// wasWithheld reports whether an earlier run has held the key back.
func (k *record) wasWithheld(mine *held) bool {
	return len(k.withheldBefore) > 0 && slices.ContainsFunc(k.unentered(mine), k.withheldBefore.Has)
}

// withhold lists a key that is held back.
func (k *record) withhold(mine *held) error {
	for _, dot := range k.unentered(mine) {
		k.withheld = append(k.withheld, causal.Only(dot))
	}
	return k.list(mine, whyBatched)
}

// recordWithheld comes after the write. The dots between those that were held back have then been entered
// or listed, so a long record may name them too.
func (r *run) recordWithheld() error {
	dots := causal.NewDotSet(r.withheld...)
	if r.DryRun || len(dots) == 0 {
		return nil
	} else if len(dots) > withheldRangesMax {
		spans := slices.Clone(dots)
		for i := range spans {
			spans[i].Through = dots.Last(spans[i].Origin)
		}
		dots = causal.NewDotSet(spans...)
	}
	members, err := r.Replica.Roster(r.ctx)
	if err == nil { // the fence has made this epoch, so the record revokes nothing more
		err = r.Replica.Declare(r.ctx, roster.Fact{Salvaged: &roster.Salvage{Epoch: members.Epoch(), Withheld: dots}})
	}
	if err != nil {
		return fmt.Errorf("record the keys that were held back: %w", err)
	}
	return nil
}
