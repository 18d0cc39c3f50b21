package stability

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// BenchmarkReviewWhileBehind reviews 600 reports, none of which can be counted yet.
func BenchmarkReviewWhileBehind(b *testing.B) {
	c, has, reported := newCluster(600), causal.Clock{}, causal.Clock{}
	for _, d := range c.depots {
		has[d.origin()], reported[d.origin()] = 1000, 2000
	}
	behind := c.depots[0]
	for _, d := range c.depots[1:] {
		d.clock = reported
		d.step(c.now)
		behind.hear(d, c.now)
	}
	for b.Loop() {
		if raised := behind.minimum(Round{Now: c.now, Clock: has, Claim: has}); len(raised) > 0 {
			b.Fatalf("the watermark rose to %v", raised)
		}
	}
}
