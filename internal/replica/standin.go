//go:build standin

package replica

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
	const (
		skew   = 1.8                // gives the busiest of a hundred about ten times the median's writes
		spread = 0x9e3779b97f4a7c15 // makes the origins as unlike as drawn ones
	)
	origins, err := strconv.Atoi(os.Getenv("STAND_IN_ORIGINS"))
	if err != nil {
		return
	}
	standsIn = true
	writeAs = func(own causal.Origin) causal.Origin {
		nth := uint64(float64(origins) * math.Pow(rand.Float64(), skew))
		return causal.NewOrigin(own.Member(), uint64(own)+nth*spread)
	}
}
