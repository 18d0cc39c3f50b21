package api

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestTheProblemOfAnUndecodableValueHasTheContextThatReplacesIt(t *testing.T) {
	d := running(t)
	d.put("wagon/7", "sound")
	faulty := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}, Edits: []causal.Edit{{Key: "wagon/7", Value: []byte("\xfe\x40no zstd frame")}}}
	_, err := d.node.Replica().Deliver(t.Context(), [][]byte{faulty.Append(nil)})
	d.must(err)
	if scan := d.do("GET", "/v1/kv", "").refused(500, undecodable); scan.Key != "wagon/7" {
		t.Errorf("a scan names %q", scan.Key)
	}
	d.do("DELETE", "/v1/kv/wagon/7", "", contextHeader, d.get("wagon/7").refused(500, undecodable).Context).is(200)
	d.get("wagon/7").holds("sound")
}
