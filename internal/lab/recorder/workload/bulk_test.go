package workload

import (
	"fmt"
	"testing"
)

func TestABulkAllowsOnlyWholeBatchesThatNothingHasReplaced(t *testing.T) {
	b := new(Bulk)
	b.groups[7] = group{acked: 20, doubtful: []int{15, 25}}
	for _, c := range []struct {
		story   string
		batches []int
		lastKey []string // if it differs from the others
		want    string
	}{
		{"the answered batch", []int{20}, nil, ""},
		{"an earlier one in doubt stays beside it", []int{20, 15}, nil, ""},
		{"a later one in doubt has replaced it", []int{25}, nil, ""},
		{"it is lost", nil, nil, "B1 B2 B19"},
		{"only an earlier one is left", []int{15}, nil, "B1 B2 B19"},
		{"a replaced or refused one shows", []int{10, 20}, nil, "B5 D2"},
		{"it shows twice", []int{20, 20}, nil, "B14"},
		{"a batch is torn", []int{25}, []string{"w20.24"}, "D8"},
		{"a value is another key's", []int{20}, []string{"w20.3"}, "D1"},
		{"a value is garbled", []int{20}, []string{nameOf("junk")}, "D1"},
	} {
		shown := map[string][]string{}
		for i := range groupKeys {
			for _, n := range c.batches {
				shown[bulkKey(7, i)] = append(shown[bulkKey(7, i)], fmt.Sprintf("w%d.%d", n, i))
			}
		}
		if c.lastKey != nil {
			shown[bulkKey(7, groupKeys-1)] = c.lastKey
		}
		if got, how := b.Judge(shown); got != c.want {
			t.Errorf("%s: got %q (%s), want %q", c.story, got, how, c.want)
		}
	}
}
