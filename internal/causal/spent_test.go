package causal

import "testing"

var endedOrigin = NewOrigin(1, 1)

func sumAt(counter uint64, amount int64) Counts {
	return Counts{{Path: "/hours", Dot: Dot{endedOrigin, counter}, Amount: Amount{Low: amount}}}
}

// The sender had only the first increment when it learnt, by a state delta, that the whole sum was spent and dropped.
func TestASumThatWasDroppedElsewhereStaysSpentThroughTwoStateDeltas(t *testing.T) {
	end := Cover{Clock: Clock{endedOrigin: 3}}
	ended := func(Origin) bool { return true }
	sender := Header{Sums: sumAt(1, 2)}
	sender.merge(new(Header{}.Reconciled(sender.Sums, Cover{Clock: Clock{endedOrigin: 1}}, end, ended)))

	held := sumAt(2, 5)
	if got := sender.Reconciled(held, Cover{Clock: Clock{endedOrigin: 2}}, end, ended); !got.Offsets.Covers(held[0]) {
		t.Errorf("the asker's sum %v gets the offsets %v, and counts again", held, got.Offsets)
	}
}

// The origin's end and an offset may be delivered, and the sum dropped, between the staging of a key and the install.
func TestASumThatIsDroppedDuringAStateDeltaDoesNotComeBack(t *testing.T) {
	both, sums := Cover{Clock: Clock{endedOrigin: 1}}, sumAt(1, 2)
	staged := Header{Sums: sums}.Reconciled(sums, both, both, func(Origin) bool { return false })
	if len(staged.Sums) > 0 {
		t.Errorf("%v is staged, though the asker holds it", staged.Sums)
	}
}
