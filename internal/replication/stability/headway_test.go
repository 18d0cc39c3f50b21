package stability

import "testing"

func TestOnlyATransferThatComesFurtherEarnsBackTime(t *testing.T) {
	var h headway
	last := h.count(5, 0)
	for _, step := range []struct {
		what                 string
		foreign, transferred uint64
		rises                bool
	}{
		{"a transfer", 5, 100, true},
		{"its failure", 5, 0, false},
		{"a second that comes as far", 5, 100, false},
		{"its going on", 5, 900, true},
		{"its install", 6, 900, true},
		{"a smaller one after that", 6, 10, true},
	} {
		count := h.count(step.foreign, step.transferred)
		if count > last != step.rises || count < last {
			t.Errorf("%s takes the count from %d to %d", step.what, last, count)
		}
		last = count
	}
}
