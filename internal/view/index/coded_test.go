package index_test

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/envelope"
)

// The follower decodes runs of patches together, into memory that the next run uses again.
func TestAnIndexFollowsPatchesThatAreEncodedWithADictionary(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		patch := func(n int) string {
			return fmt.Sprintf(`{"note":"the brake block is worn","n":%d,"digit":"digit %d"}`, n, n%37)
		}
		var sample [][]byte
		for n := range 500 {
			sample = append(sample, []byte(patch(n)))
		}
		_, err := d.Dictionaries().Declare(t.Context(), envelope.NewCodec(nil).Improve(nil, sample, func() {}))
		must(t, err)
		d.declare("by-digit", "/digit")
		for d.Dictionaries().InUse() == nil {
			time.Sleep(time.Second)
		}
		d.indexes.Paused(func() {
			for n := 0; n < 1500; {
				var ops []kv.Op
				for range []int{1, 2, 1, 100}[n/20%4] {
					ops, n = append(ops, d.op(fmt.Sprint(n%601), patch(n))), n+1
				}
				d.MustWrite(ops...)
			}
		})
		batches := d.Batches(1)
		last, err := causal.ParseBatch(batches[len(batches)-1])
		must(t, err)
		if _, coded := envelope.DictionaryOf(last.Edits[0].Value); !coded {
			t.Fatal("the patches do not use the dictionary")
		}
		d.check(byDigit)
	})
}
