package causal

import (
	"fmt"
	"reflect"
	"testing"
)

func TestThePiecesOfAHeaderAreSmallAndMergeToTheWhole(t *testing.T) {
	var whole, merged Header
	for i := range 100 {
		count := Count{Path: fmt.Sprintf("/%03d%0100d", i, 0), Dot: Dot{NewOrigin(1, 1), 1}}
		whole.Sums, whole.Offsets = append(whole.Sums, count), append(whole.Offsets, count)
		whole.Bans = append(whole.Bans, Ban{Scope{Path: count.Path}, Selection{Dots: DotSet{UpTo(count.Dot)}}})
	}
	for rest := whole; !rest.Empty(); {
		var piece Header
		if piece, rest = rest.SplitLists(1000); len(piece.append(nil, 0)) > 1200 {
			t.Fatalf("a piece has %d bytes", len(piece.append(nil, 0)))
		}
		merged.merge(&piece)
	}
	if !reflect.DeepEqual(merged, whole) {
		t.Error("the pieces make another header")
	}
}
