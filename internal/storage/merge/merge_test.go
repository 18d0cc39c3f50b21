package merge

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/wide"
)

var operator = Operator{Stable: func(d causal.Dot) bool { return d.Counter%2 == 0 }, GoneMax: 1, Flushed: &causal.Frontier{}}

func overwrite(counter uint64) causal.Change {
	dot, before := causal.Dot{Origin: 1, Counter: counter}, causal.Dot{Origin: 1, Counter: counter - 1}
	ban := causal.Ban{Scope: causal.Everything, Selection: causal.Selection{Dots: causal.DotSet{{Origin: 2, Through: counter}}}}
	return causal.Change{
		Header: causal.Header{Gone: []causal.Dropped{{Dot: before}}, Bans: causal.Bans{ban}, Sums: causal.Counts{{Path: "/n", Dot: dot}}},
		Adds:   []causal.Version{{Dot: dot, Value: []byte("value")}}, Removes: []causal.Dot{before},
	}
}

func FuzzNarrowChanges(f *testing.F) {
	f.Add(overwrite(2).Append(nil), overwrite(3).Append(nil), true)
	f.Add(overwrite(2).Append(nil), causal.Change{Adds: overwrite(3).Adds}.Append(nil), false)
	f.Fuzz(func(t *testing.T, older, newer []byte, whole bool) {
		folded, err := operator.Fold(nil, [][]byte{older, newer}, whole)
		if err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatal(err)
		}
		if _, err := new(causal.Parser).Change(folded); len(folded) > 0 && err != nil {
			t.Fatalf("two good changes folded into a bad one: %v", err)
		}
		c, err := new(causal.Parser).Change(newer)
		if causal.OneValue(newer) && (err != nil || len(c.Record().Siblings()) != 1 || !c.Header.Empty() || len(c.Removes)+len(c.Cuts) > 0) {
			t.Fatalf("OneValue is wrong about %v, %v", c, err)
		}
	})
}

func FuzzWideChanges(f *testing.F) {
	f.Add(wide.Append(nil, overwrite(2)), wide.Append(nil, overwrite(3)), true)
	f.Fuzz(func(t *testing.T, older, newer []byte, whole bool) {
		stored := io.NewSectionReader(bytes.NewReader(newer), 0, int64(len(newer)))
		narrow, err := operator.FoldWide(io.Discard, []wide.Operand{{Value: older, Long: true}, {Stored: stored, Long: true}}, whole)
		if err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatal(err)
		}
		if _, bad := new(causal.Parser).Change(narrow); err == nil && len(narrow) > 0 && bad != nil {
			t.Fatalf("two good changes folded into a bad one: %v", bad)
		}
	})
}

// Each small change would otherwise copy the whole table.
func TestFoldingManyIncrementsIntoALongTableTakesMemoryInProportion(t *testing.T) {
	const sums, increments = 10_000, 1000
	var table causal.Change
	for origin := range causal.Origin(sums) {
		table.Sums = append(table.Sums, causal.Count{Path: "/n", Dot: causal.Dot{Origin: origin, Counter: 1}})
	}
	changes := [][]byte{table.Append(nil)}
	for i := range increments {
		sum := causal.Count{Path: "/n", Dot: causal.Dot{Origin: causal.Origin(i), Counter: 2}}
		changes = append(changes, causal.Change{Header: causal.Header{Sums: causal.Counts{sum}}}.Append(nil))
	}
	var operands []wide.Operand
	for _, c := range changes {
		operands = append(operands, wide.Operand{Value: c})
	}
	for form, fold := range map[string]func() ([]byte, error){
		"narrow": func() ([]byte, error) { return operator.Fold(nil, changes, true) },
		"wide":   func() ([]byte, error) { return operator.FoldWide(io.Discard, operands, true) },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := fold()
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err != nil || spent > 30*uint64(table.Sums.Memory()) {
			t.Errorf("the %s form took %d bytes: %v", form, spent, err)
		}
	}
}
