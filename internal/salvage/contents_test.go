package salvage

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
)

func TestAnEditWithNoHashIsCommonOnlyIfAllOfItIsAlike(t *testing.T) {
	r, dot := &run{codec: envelope.NewCodec(nil)}, causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 5}
	put := func(key, value string) causal.Edit {
		return causal.Edit{Key: key, Value: r.codec.Append(nil, []byte(value), nil)}
	}
	sum := func(amount int64) causal.Counts {
		return causal.Counts{{Path: "/n", Dot: dot, Amount: causal.Amount{Low: amount}}}
	}
	value, count := trace{key: "k", dot: dot, time: 9, value: []byte("fit")}, trace{key: "k", dot: dot, time: 9, sum: &sum(7)[0]}
	const whole = `{"a":1,"b":null,"c":2,"n":{"$inc":5}}`
	doc := document.Prefix + "k"
	purged, err := document.Collapse(causal.Version{Value: []byte(whole), Cut: causal.CutParts(2, func(part int) bool { return part == 0 })}, nil)
	if err != nil || string(purged.Value) == whole {
		t.Fatalf("the patch is %s (%v)", purged.Value, err)
	}
	patch := trace{key: doc, dot: dot, time: 9, value: purged.Value, cut: purged.Cut}
	for name, c := range map[string]struct {
		trace
		time int64
		edit causal.Edit
		want causal.Finding
	}{
		"the same value":      {value, 9, put("k", "fit"), causal.Same},
		"another value":       {value, 9, put("k", "stopped"), causal.Forked},
		"another key":         {value, 9, put("l", "fit"), causal.Forked},
		"another millisecond": {value, 8, put("k", "fit"), causal.Forked},
		"no value is left":    {value, 9, causal.Edit{Key: "k"}, causal.Unknown},
		"a purged patch":      {patch, 9, put(doc, whole), causal.Same},
		"another patch":       {patch, 9, put(doc, `{"a":1,"c":3}`), causal.Forked},
		"the same sum":        {count, 9, causal.Edit{Key: "k", Sums: sum(7)}, causal.Same},
		"another sum":         {count, 9, causal.Edit{Key: "k", Sums: sum(8)}, causal.Forked},
		"no sum is left":      {count, 9, causal.Edit{Key: "k"}, causal.Unknown},
	} {
		if got := r.compareTrace(c.trace, c.time, c.edit); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
