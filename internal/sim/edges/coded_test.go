package edges_test

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/system/dictionary"
)

func worn(n int) string {
	return fmt.Sprintf("the brake block of wagon %d is worn, and must be replaced", n)
}

// learn has the first member encode such values as worn gives with a dictionary.
func (y yard) learn() *envelope.Dictionary {
	var sample [][]byte
	for n := range 500 {
		sample = append(sample, []byte(worn(n)))
	}
	dictionaries := y.a.Node().Replica().Dictionaries()
	trained := envelope.NewCodec(nil).Improve(nil, sample, func() {})
	_, err := dictionaries.Declare(y.T.Context(), trained.Keyed(1, []string{wagon})) // one with no keys is renewed at once
	y.Must(err)
	if y.Rounds(3); dictionaries.InUse() == nil {
		y.T.Fatal("the dictionary is not in use")
	}
	return dictionaries.InUse()
}

// A parent decodes runs of values together, into memory that the next run uses again.
func TestAnEdgeGetsValuesThatAreEncodedWithADictionary(t *testing.T) {
	story(t, func(y yard) {
		y.learn()
		a := y.at(y.a)
		for n := range 600 {
			if a.put(numbered(n), worn(n), ""); n == 300 { // the hub sends these, and the pull reads the others for itself
				y.settle()
				y.quarry.PowerCut(100)
			}
		}
		y.quarry.Start()
		y.settle()
		y.atQuarry().wantSameAs(a, held...)
	})
}

// A give-up has every edge compare, and the values stay in their records until the salvage that follows it.
func TestAnEdgeKeepsTheValuesThatItsParentHasLostTheDictionaryFor(t *testing.T) {
	loneStory(t, func(y yard) {
		lost := y.learn()
		y.at(y.a).put(wagon, worn(7), "")
		y.settle()
		y.quarry.PowerCut(100)
		y.at(y.a).put(wagon, "x", "") // which needs no dictionary, and makes the edge's record differ
		y.at(y.a).put("wagon/8", worn(8), "")
		y.damage(dictionary.Key(lost.ID))
		for _, f := range y.a.Disk.Files(replica.DictionariesDir + "/") {
			y.a.Disk.Flip(f.Path, 0)
		}
		y.a.Start()
		y.a.Node().Scrub()
		y.Rounds(10)
		folder := y.a.GiveUp()
		y.quarry.Start()
		y.Rounds(60)
		q := y.atQuarry()
		q.want(wagon, worn(7), "x")
		if _, err := q.Get(q.ctx, "wagon/8"); err == nil || !strings.Contains(err.Error(), "cannot be decoded") {
			y.T.Fatalf("the value that the edge never had gives %v", err)
		}
		y.at(y.a).put("wagon/9", "y", "")
		y.Rounds(5)
		q.want("wagon/9", "y")

		if !y.a.Salvage(folder).Lists(wagon) {
			y.T.Fatal("the salvage does not list the value as lost")
		}
		y.settle()
		y.atQuarry().want(wagon, "x")
		y.atQuarry().wantSameAs(y.at(y.a), held...)
	})
}
