package transfer_test

import (
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/store"
)

// A repair goes by the same ages as a state delta does.
func TestNoEditOfAHolesKeyIsSaidToBeElsewhere(t *testing.T) {
	const histories = 40
	keys, useful := []string{shelfKey(100), shelfKey(3000), shelfKey(5000), "z/past the others"}, 0
	for seed := range uint64(histories) {
		random, d := rand.New(rand.NewPCG(seed, 13)), stockedDepot(t)
		written, copies := map[causal.Dot]string{}, []causal.Clock{d.Clock()}
		for range random.IntN(30) {
			switch key, step := keys[random.IntN(len(keys))], random.IntN(10); step {
			case 0, 1:
				Must(t, d.Store().Flush(d.Context()))
			case 2:
				Must(t, d.Store().Compact(d.Context()))
			case 3:
				d = d.Crash()
			case 4: // only this origin's, so that earlier clocks stay in the store's past
				Must(t, d.RaiseWatermark(d.Context(), causal.Clock{d.Origin(): d.Clock()[d.Origin()]}))
			default:
				if item := d.MustGet(key); step > 6 && len(item.Siblings) > 0 {
					d.Delete(key)
				} else {
					d.Put(key, "over", item.Context)
				}
				written[causal.Dot{Origin: d.Origin(), Counter: d.Clock()[d.Origin()]}] = key
				copies = append(copies, d.Clock())
			}
		}
		Must(t, d.Store().Flush(d.Context()))
		d.Stop()
		s, err := store.Open(store.Options{FS: d.Opts.FS, Dir: "/data/store", Memory: 2 << 20, MustExist: true})
		Must(t, err)
		for _, key := range keys {
			hole := []store.Range{{From: key, To: key + "\x00"}}
			s.Outdate(hole)
			spared := 0
			for _, copied := range copies {
				elsewhere := s.Elsewhere(hole, copied)
				for dot, of := range written {
					if !elsewhere.Has(dot) || copied.Covers(dot) {
						continue
					} else if spared++; of == key {
						t.Errorf("history %d: %s wrote %q, and a copy at %v is said not to need it", seed, dot, key, copied)
					}
				}
			}
			useful += min(spared, 1)
		}
		Must(t, s.Close())
	}
	if useful < histories {
		t.Errorf("only %d holes are known to lack nothing of some edit", useful)
	}
}
