package parent

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestOnlyAnEdgesOwnSumsCountTowardsItsBound(t *testing.T) {
	label := causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: 1}
	author := string(causal.Byline{Name: "fitter", Edge: "quarry", Label: label}.Encode())
	var full causal.Header
	for i := range tableBytesMax / 1000 {
		full.Sums = append(full.Sums, causal.Count{Path: fmt.Sprintf("/%01000d", i), Dot: label, Author: author})
	}
	more := causal.Edit{Carried: causal.Counts{{Path: "/pads", Dot: label}}}
	if !outgrows(&full, more, "quarry") || outgrows(&full, more, "van") {
		t.Error("the bound is not each edge's own")
	}
	if !outgrows(&causal.Header{Offsets: full.Sums}, more, "van") {
		t.Error("offsets that have no sums are free")
	}
}
