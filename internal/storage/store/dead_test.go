package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/storage/sstable"
)

// Reports come late and out of order, as those of concurrent listings do.
func TestNoProvenRangeHoldsALiveKey(t *testing.T) {
	const keys = 600
	name := func(i int) string { return fmt.Sprintf("%04d", i) }
	type report struct {
		dead Range
		then uint64
	}
	var names [keys]string
	for i := range names {
		names[i] = name(i)
	}
	most := 0
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var d deadRanges
		var live [keys]bool
		var pending []report
		for step := range 1500 {
			switch i := dice.IntN(keys); dice.IntN(3) {
			case 0:
				live[i] = dice.IntN(4) == 0
				d.cut([]sstable.Entry{{Key: appendRecordKey(nil, name(i)), Value: []byte("an edit")}})
			case 1:
				end, limit := i, min(keys, i+1+dice.IntN(1+4*int(seed)))
				for end < limit && !live[end] {
					end++
				}
				if end > i {
					pending = append(pending, report{Range{name(i), name(end-1) + "\x00"}, d.reports})
				}
			case 2:
				if len(pending) > 0 {
					i %= len(pending)
					d.add(pending[i].dead, pending[i].then)
					pending[i], pending = pending[len(pending)-1], pending[:len(pending)-1]
				}
			}
			most = max(most, len(d.all))
			for i, r := range d.all {
				if r.empty() || i > 0 && d.all[i-1].To > r.From {
					t.Fatalf("seed %d, step %d: the ranges are out of order: %v", seed, step, d.all)
				}
			}
			for i := range keys {
				for j := 0; live[i] && j < len(d.all); j++ {
					if d.all[j].proven && d.all[j].Holds(names[i]) {
						t.Fatalf("seed %d, step %d: %v holds the live key %d", seed, step, d.all[j], i)
					}
				}
			}
		}
	}
	if most != deadRangesMax {
		t.Errorf("there were up to %d ranges, and the bound is %d", most, deadRangesMax)
	}
}
