package protocol

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/replication/stability"
)

// Each report copies the list of the last one's blocks, and each entry may copy a block.
func TestAShortFrameCannotRepeatALongClockWithoutEnd(t *testing.T) {
	var long []causal.Dot
	for origin := range causal.Origin(reportEntriesMax) {
		long = append(long, causal.Dot{Origin: origin, Counter: 1})
	}
	for story, c := range map[string]struct {
		clock stability.Difference
		most  int
	}{
		"spelt out":        {stability.Difference{Changed: long}, 2},
		"taken away":       {stability.Difference{Gone: long}, 2},
		"changed a little": {stability.Difference{Changed: long[:100]}, reportEntriesMax/100 + 1},
		"left as it was":   {stability.Difference{}, namedMax},
	} {
		for reports, refused := range map[int]bool{c.most: false, c.most + 1: true} {
			m := Message{Reports: slices.Repeat([]stability.Report{{Member: 1, Claims: &stability.Claims{Clock: c.clock}}}, reports)}
			if _, err := ParseMessage(m.Append(nil, new(abridge.Abridger)), new(abridge.Abridger)); (err != nil) != refused {
				t.Errorf("%d reports of a clock %s gave: %v", reports, story, err)
			}
		}
	}
}
