//go:build standin

package engine

import (
	"math"
	"math/rand/v2"
	"os"
	"strconv"

	"depotledger.example/depot/internal/causal"
)

// A program built with the tag standin is a member that stands in for many in a
// benchmark. It spreads its writes over STAND_IN_ORIGINS origins, so that its
// peers keep clocks as wide, and read frames as mixed, as in a large cluster.
// The tag lets a few processes load a member as 599 depots would; what that saves was not measured. It is off since no real member may write
// so. Only the lab turns it on. See journal/stand-ins.md.
func init() {
	const skew = 1.8 // gives the busiest of a hundred about ten times the median's writes
	origins, err := strconv.Atoi(os.Getenv("STAND_IN_ORIGINS"))
	if err != nil {
		return
	}
	standsIn = true
	seeded := os.Getenv("STAND_IN_SEEDED") != "" // it goes on with origins that its store was seeded with, and so must not be restarted
	writeAs = func(first causal.Origin) causal.Origin {
		if seeded {
			first = causal.NewOrigin(first.Member(), 0)
		}
		return StandInOrigin(first, int(float64(origins)*math.Pow(rand.Float64(), skew)))
	}
}
