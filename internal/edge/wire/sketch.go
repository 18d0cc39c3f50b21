package wire

import (
	"math/bits"
	"slices"
)

// A Sketch stands for a set of hashes, in room that depends only on how much it may differ from another set.
// It is an invertible Bloom filter with no counts: each hash is XORed into one cell of each part.
// Toggling the members of two sets in one sketch leaves the sketch of their symmetric difference.
type Sketch []uint64

// NewSketch returns an empty one from which so many hashes can nearly always be recovered.
func NewSketch(differences int) Sketch {
	// A large sketch needs 1.23 cells for each, and a small one more.
	const spareCells = 96
	return make(Sketch, (differences*13/10+spareCells)/6*6)
}

// parts is three, which needs the fewest cells. A small sketch has six, or two hashes would too often share all their cells.
func (s Sketch) parts() int {
	if len(s) < 256 && len(s)%6 == 0 {
		return 6
	}
	return 3
}

// cell returns the place of a hash in one of the parts. FNV's bits are not independent, so it first mixes them as SplitMix64 does.
func (s Sketch) cell(hash uint64, part int) int {
	x := hash + uint64(part+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	place, _ := bits.Mul64(x, uint64(len(s)/s.parts()))
	return part*(len(s)/s.parts()) + int(place)
}

// Toggle adds a hash to the set, or removes it if it is there.
func (s Sketch) Toggle(hash uint64) {
	for part := range s.parts() {
		s[s.cell(hash, part)] ^= hash
	}
}

func (s Sketch) looksSingle(at int) bool {
	return s[at] != 0 && s.cell(s[at], at/(len(s)/s.parts())) == at
}

// Recover returns the set in order, unless that is too large for the sketch. It uses the sketch up.
//
// A cell whose value belongs in that very cell probably holds one hash, which is then toggled out. A wrong guess
// toggles a false hash in, and is later undone in the same way. Only a sketch that ends up empty is believed.
func (s Sketch) Recover() (set []uint64, ok bool) {
	var toggled []uint64
	var queue []int32 // taken in order, so that right guesses go on while a wrong one is made and undone
	for at := range s {
		if s.looksSingle(at) {
			queue = append(queue, int32(at))
		}
	}
	for ; len(queue) > 0 && len(toggled) < 2*len(s); queue = queue[1:] {
		if at := int(queue[0]); s.looksSingle(at) {
			hash := s[at]
			s.Toggle(hash)
			toggled = append(toggled, hash)
			for part := range s.parts() {
				if other := s.cell(hash, part); s.looksSingle(other) {
					queue = append(queue, int32(other))
				}
			}
		}
	}
	slices.Sort(toggled)
	set = toggled[:0]
	for _, hash := range toggled {
		if last := len(set) - 1; last >= 0 && set[last] == hash {
			set = set[:last]
		} else {
			set = append(set, hash)
		}
	}
	return set, !slices.ContainsFunc(s, func(cell uint64) bool { return cell != 0 })
}
