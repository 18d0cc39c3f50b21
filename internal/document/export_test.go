package document

import "testing"

// ShrinkLimits makes contexts take a summary, and markers stand for others, after a few steps. It lasts for the test,
// which must not be parallel.
func ShrinkLimits(t *testing.T, tallyBytes, markers int) {
	oldBytes, oldMarkers := tallyBytesMax, markersMax
	t.Cleanup(func() { tallyBytesMax, markersMax = oldBytes, oldMarkers })
	tallyBytesMax, markersMax = tallyBytes, markers
}
