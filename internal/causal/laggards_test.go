package causal

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOldLaggardsChangeNoDraft(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stamps := rapid.Int64Range(1, 9)
		baseline := &Baseline{Name: BaselineName{Dot: Dot{1, 1}}, Open: []Origin{1, 2, 3, 4}}
		f := &Frontier{Cover: Cover{Clock: Clock{1: 1}}, Lives: Lives{}, Baseline: baseline}
		f.Baselines = func(BaselineName) (*Baseline, error) { return baseline, nil }
		advance := func() {
			for _, o := range baseline.Open {
				f.Lives.Extend(o, Life{Last: stamps.Draw(t, "last")})
			}
		}
		advance()
		laggards := f.FindLaggards(stamps.Draw(t, "stamp"))
		advance()
		context := Context{Horizon: Horizon{Baseline: baseline.Name, Floor: stamps.Draw(t, "floor")}}
		want, _ := NewDraft(context, &Header{}, f, 5)
		f.Laggards = laggards
		if got, _ := NewDraft(context, &Header{}, f, 5); !slices.Equal(got.unpassed, want.unpassed) {
			t.Fatalf("it bans %v, want %v", got.unpassed, want.unpassed)
		}
	})
}
