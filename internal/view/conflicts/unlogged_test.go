package conflicts_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// Three depots write one field of each document at once, and one of the writes is later taken back, which may end a
// conflict or uncover one. The replica learns of that in each way, and its sweep finds no tombstone left to point at it.
func TestTheListAgreesWithReadsHoweverARemovalArrives(t *testing.T) {
	patches := []string{`{"km":3}`, `{"km":4}`, `{"km":{"$max":9}}`, `{"km":{"$min":1}}`, `{"km":{"$inc":1}}`, `{"km":"new"}`}
	for name, learn := range map[string]func(d, from *Depot){
		"state delta": (*Depot).Transfer,
		"replay":      func(d, from *Depot) { d.Replay(from) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, writers := NewDepot(t, 1), []*Depot{NewDepot(t, 2), NewDepot(t, 3), NewDepot(t, 4)}
				random, york := rand.New(rand.NewPCG(1, 0)), writers[0]
				var removals []kv.Op
				for n := range 200 {
					key := fmt.Sprintf("%s%03d", document.Prefix, n)
					var made causal.Context
					for _, w := range writers {
						made = w.MustWrite(kv.Op{Key: key, Value: []byte(patches[random.IntN(len(patches))])})[0].Context
					}
					removals = append(removals, kv.Op{Key: key, Delete: true, Context: made})
				}
				york.Replay(writers[1])
				york.Replay(writers[2])
				d.Replay(york)
				justChecked(d)

				york.MustWrite(removals...)
				learn(d, york)
				d.Stabilise()
				d.Compact()
				rounds(d, 5, 0)
				var conflicted []string
				for _, op := range removals {
					if d.MustGet(op.Key).Conflicted() {
						conflicted = append(conflicted, op.Key)
					}
				}
				wantExact(d, true)
				wantConflicts(d, document.Prefix, len(conflicted), conflicted...)
			})
		})
	}
}

func TestTheLagAfterARestartCoversTheEditsThatWereReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		justChecked(d)
		Must(t, d.Store().Flush(d.Context()))
		d.Put(Wagon, "one", causal.Context{})
		d.Put(Wagon, "two", causal.Context{})
		made := time.Now()
		rounds(d, 3, 0)
		d.Opts.ReadOnly = true // so that nothing checks the replayed keys before the test looks
		d = d.Crash()
		if count, lag := d.Conflicts().Count(), d.Conflicts().Lag(); count != 0 || lag < time.Since(made) {
			t.Errorf("it counts %d with a lag of %v, and the conflict is %v old", count, lag, time.Since(made))
		}
	})
}

func TestATableWhoseCheckpointHasAnotherLayoutHasNeverBeenExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		d.Put(Wagon, "one", causal.Context{})
		rounds(d, 3, 0)
		Must(t, d.UpdateTables(d.Context(), func(b engine.Tables) { b.SetConflictCheckpoint([]byte{0}) }))
		Must(t, d.Store().Flush(d.Context()))
		d.Opts.ReadOnly = true // so that nothing sweeps before the test looks
		if lag := d.Crash().Conflicts().Lag(); lag < 3*d.Opts.Round {
			t.Errorf("its lag is %v, which is less than the age of its record", lag)
		}
	})
}
