package edges_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/storage/envelope"
)

// A parent decodes runs of values together, into memory that the next run uses again.
func TestAnEdgeGetsValuesThatAreEncodedWithADictionary(t *testing.T) {
	story(t, func(y yard) {
		value := func(n int) string { return fmt.Sprintf("the brake block of wagon %d is worn, and must be replaced", n) }
		var sample [][]byte
		for n := range 500 {
			sample = append(sample, []byte(value(n)))
		}
		dictionaries := y.a.Node().Replica().Dictionaries()
		_, err := dictionaries.Declare(y.T.Context(), envelope.NewCodec(nil).Improve(nil, sample, func() {}))
		y.Must(err)
		if y.Rounds(3); dictionaries.InUse() == nil {
			y.T.Fatal("the dictionary is not in use")
		}
		a := y.at(y.a)
		for n := range 600 {
			if a.put(numbered(n), value(n), ""); n == 300 { // the hub sends these, and the pull reads the others for itself
				y.settle()
				y.quarry.PowerCut(100)
			}
		}
		y.quarry.Start()
		y.settle()
		y.atQuarry().wantSameAs(a, held...)
	})
}
