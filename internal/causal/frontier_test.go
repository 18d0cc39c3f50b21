package causal_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
)

// Damage can take a retirement from a replica, which then answers its clients with no word of how far that origin had come.
// The origin may have gone on, on the disk of a member that has expired, and the baseline may still have it as open.
func TestAReaderThatHasLostARetirementCoversNothingThatItsOriginWroteLater(t *testing.T) {
	retired, author := causal.NewOrigin(1, 1), causal.NewOrigin(2, 1)
	baseline := &causal.Baseline{
		Name:  causal.BaselineName{Dot: causal.Dot{Origin: author, Counter: 1}},
		Clock: causal.Clock{retired: 5}, Open: []causal.Origin{retired},
	}
	frontier := func(clock causal.Clock, lives causal.Lives) *causal.Frontier {
		return &causal.Frontier{
			Cover: causal.Cover{Clock: clock}, Lives: lives, Baseline: baseline,
			Baselines: func(causal.BaselineName) (*causal.Baseline, error) { return baseline, nil },
		}
	}
	held := causal.Version{Dot: causal.Dot{Origin: retired, Counter: 2}, Time: 50}
	later := causal.Version{Dot: causal.Dot{Origin: retired, Counter: 6}, Time: 150}
	for name, partial := range map[string]bool{"a whole read": false, "a partial read": true} {
		t.Run(name, func(t *testing.T) {
			var reading causal.Reading
			if partial {
				reading.LeaveOut(&held)
			} else {
				reading.Show(&held)
			}
			reader := frontier(causal.Clock{author: 9}, causal.Lives{author: {First: 100, Last: 300}})
			context := causaltest.Carried(reading.Context(&causal.Header{Floor: 200}, reader))

			writer := frontier(causal.Clock{author: 9, retired: 6}, causal.Lives{retired: {Last: later.Time}})
			draft, err := causal.NewDraft(context, &causal.Header{}, writer, causal.NewOrigin(1, 2))
			if err != nil {
				t.Fatal(err)
			}
			if draft.Sees(&held) == partial || draft.Sees(&later) || draft.MayBan() {
				t.Errorf("%+v covers another version than it was shown, or bans %v", context, draft.Lacked())
			}
		})
	}
}

func TestAContextIsTheSameWhateverItsFrontierWasAskedBefore(t *testing.T) {
	baseline, clock, lives := &causal.Baseline{Clock: causal.Clock{}}, causal.Clock{}, causal.Lives{}
	for m := range causal.MemberID(8) {
		o := causal.NewOrigin(m+1, 1)
		if clock[o], lives[o] = 9, (causal.Life{First: 2 * int64(m), Last: 20 - 2*int64(m)}); m < 5 {
			baseline.Clock[o], baseline.Open = 1, append(baseline.Open, o)
		}
	}
	frontier := func() *causal.Frontier {
		return &causal.Frontier{Cover: causal.Cover{Clock: clock}, Lives: lives, Baseline: baseline}
	}
	shared, random := frontier(), rand.New(rand.NewPCG(1, 1))
	var got, want []causal.Context
	for range 1000 {
		var reading causal.Reading
		if random.IntN(3) == 0 {
			reading.LeaveOut(&causal.Version{Dot: causal.Dot{Origin: baseline.Open[random.IntN(len(baseline.Open))], Counter: 2}})
		}
		header := causal.Header{Floor: 1 + random.Int64N(21)}
		got, want = append(got, reading.Context(&header, shared.Under(nil))), append(want, reading.Context(&header, frontier()))
	}
	for i := range got { // only now, since they share memory
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("context %d is %+v, want %+v", i, got[i], want[i])
		}
	}
}
