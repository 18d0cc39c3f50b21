package sim

import (
	"fmt"
	"math/rand/v2"
)

// AppendProse appends some words of a language. Each language has few, and shares none with another.
func AppendProse(b []byte, random *rand.Rand, language uint64, words int) []byte {
	const vocabulary = 16
	for range words {
		b = fmt.Appendf(b, " %x", rand.NewPCG(language, random.Uint64N(vocabulary)).Uint64()>>16)
	}
	return b
}
