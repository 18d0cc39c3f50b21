//go:build unported

package replica

// Idempotency records share their edits' log entries, and can be larger than the edits.
func TestTheLogLimitCountsIdempotencyRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, smallLog)
		d.Unsent().Sent(causal.Clock{d.Origin(): math.MaxUint64}) // unsent edits may pass the limit
		var peak atomic.Int64
		d.files.Before(func(op errorfs.Op) error {
			if isLogSync(op) {
				peak.Store(max(peak.Load(), d.log.Size()))
			}
			return nil
		})
		ops := make([]Op, 40)
		for i := range ops {
			ops[i] = Op{Key: fmt.Sprint(i), Context: d.put(fmt.Sprint(i), string(noise(200)), causal.Context{})}
			for range causal.AncestorsMax {
				ops[i].Context[0].Ancestors = append(ops[i].Context[0].Ancestors, causal.Ancestor{Marked: causal.Marked{Dot: causal.Dot{Origin: causal.Origin(rand.Uint64()), Counter: 1}}})
			}
		}
		d.write(ops...)
		if synctest.Wait(); peak.Load() > wal.LimitMin {
			t.Errorf("the log reached %d bytes, past its limit of %d", peak.Load(), wal.LimitMin)
		}
	})
}

