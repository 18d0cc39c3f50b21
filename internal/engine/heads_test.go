package engine_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// chain returns batches of so many edits each, which follow a batch or else begin an origin.
func chain(origin causal.Origin, after *causal.Batch, value string, sizes ...int) (batches []causal.Batch) {
	b := causal.Batch{First: causal.Dot{Origin: origin, Counter: 1}, Follows: causal.FirstLink(origin)}
	for _, size := range sizes {
		if after != nil {
			b = causal.Batch{First: after.Dot(len(after.Edits)), Follows: after.Hash}
		}
		for i := range size {
			b.Edits = append(b.Edits, causal.Edit{Key: fmt.Sprint("key/", i), Value: []byte(value)})
		}
		b.Seal()
		batches = append(batches, b)
		after = &batches[len(batches)-1]
	}
	return batches
}

func headOf(b causal.Batch) causal.Head { return causal.Head{Dot: b.Last(), Digest: b.Hash} }

func deliverAll(d *Depot, batches []causal.Batch) {
	d.T.Helper()
	for _, b := range batches {
		d.MustDeliver(b.Append(nil))
	}
}

func TestAReplicaTakesNoBatchOfAnotherBranch(t *testing.T) {
	origin := causal.NewOrigin(7, 1)
	common := chain(origin, nil, "common", 1)
	for name, sizes := range map[string][]int{"it follows another batch": {2, 1}, "it ends at the head": {2}, "it spans the head": {3}} {
		d := NewDepot(t, 1)
		held, other := chain(origin, &common[0], "held", 2, 1), chain(origin, &common[0], "other", sizes...)
		deliverAll(d, slices.Concat(common, held[:1]))
		_, err := d.Deliver(d.Context(), [][]byte{other[len(other)-1].Append(nil)})
		if _, forked := errors.AsType[engine.ForkError](err); !forked || d.Clock()[origin] != 3 {
			t.Errorf("%s: it gave %v, and has come to %d", name, err, d.Clock()[origin])
		}
		deliverAll(d, slices.Concat(common, held)) // duplicates prove nothing
	}
}

// The batches cross pages of the table of hashes, and some are longer than a page.
func TestEveryHeadOfAKeptMemberIsJudgedAndOfAnotherOnlyThoseInTheLog(t *testing.T) {
	kept, other := causal.NewOrigin(2, 1), causal.NewOrigin(3, 1)
	sizes := []int{1, 1, 253, 1, 1, 600, 3, 1}
	d := NewDepot(t, 1)
	d.Heads().KeepHistoryOf([]causal.MemberID{2})
	deliverAll(d, slices.Concat(chain(kept, nil, "x", sizes...), chain(other, nil, "x", sizes...)))
	Must(t, d.Store().Flush(d.Context()))
	for range 2 {
		for _, origin := range []causal.Origin{kept, other} {
			held := chain(origin, nil, "x", sizes...)
			for i, b := range held[:len(held)-1] {
				changed, inside := headOf(b), headOf(held[i+1])
				changed.Digest++
				inside.Counter = b.Last().Counter + 1
				wants := map[causal.Head]causal.Finding{headOf(b): causal.Same, changed: causal.Forked}
				if len(held[i+1].Edits) > 1 {
					wants[inside] = causal.Forked
				}
				for head, want := range wants {
					if got := d.Heads().JudgeByLog([]causal.Head{head}, 0)[head]; got != want {
						t.Errorf("the log finds %v of %v, want %v", got, head, want)
					}
					if origin == other {
						want = causal.Unknown
					}
					if got := d.Heads().Judge(head); got != want {
						t.Errorf("it finds %v of %v, want %v", got, head, want)
					}
				}
			}
			last := held[len(held)-1]
			if d.Heads().Judge(headOf(last)) != causal.Same || d.Heads().Judge(headOf(chain(origin, &last, "x", 1)[0])) != causal.Lacked {
				t.Error("it misjudges its own head, or the next")
			}
		}
		d = d.Crash()
	}
}

func TestHeadsThatAStateDeltaBroughtAreUnknownAndNeverForked(t *testing.T) {
	batches := chain(causal.NewOrigin(3, 1), nil, "x", 1, 1, 2, 1, 1, 1)
	d, sender := NewDepot(t, 1), NewDepot(t, 2)
	deliverAll(d, batches[:2])
	deliverAll(sender, batches[:4])
	d.Transfer(sender)
	deliverAll(d, batches[4:])
	for i, want := range []causal.Finding{causal.Same, causal.Same, causal.Unknown, causal.Unknown, causal.Same, causal.Same} {
		if got := d.Heads().Judge(headOf(batches[i])); got != want {
			t.Errorf("it finds %v of batch %d, want %v", got, i, want)
		}
	}
}

func TestHashesFromBeforeAnUncheckedHeadConfirmNothing(t *testing.T) {
	origin := causal.NewOrigin(2, 1)
	held, other := chain(origin, nil, "held", 1, 1, 1, 1), chain(origin, nil, "other", 1)
	d := NewDepot(t, 1)
	deliverAll(d, held)
	d.Heads().SetUnchecked([]causal.Head{headOf(held[1])})
	for head, want := range map[causal.Head]causal.Finding{
		headOf(held[0]): causal.Unknown, headOf(held[1]): causal.Unknown, headOf(held[2]): causal.Same, headOf(other[0]): causal.Forked,
	} {
		if got, logged := d.Heads().Judge(head), d.Heads().JudgeByLog([]causal.Head{head}, 0)[head]; got != want || logged != want {
			t.Errorf("%s is judged %d, and by the log %d, and not %d", head.Dot, got, logged, want)
		}
	}
}
