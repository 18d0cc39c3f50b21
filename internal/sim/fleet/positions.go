package fleet

import (
	"slices"
	"sort"
)

// passedRounds is how far back a link passes over the log. Older files have directories by origin.
const passedRounds = 32

// positions says about where in a member's log its recent edits are, from what it had at its last rounds.
type positions []position

type position struct {
	has   []int32
	total float64
}

func (p *positions) note(has []int32) {
	at := position{has: slices.Clone(has)}
	for _, edits := range has {
		at.total += float64(edits)
	}
	*p = append((*p)[max(0, len(*p)+1-passedRounds):], at)
}

// of takes an origin's edits to be spread evenly over their round. Those before the first or after the last are there.
func (p positions) of(origin, counter int32) float64 {
	i := sort.Search(len(p), func(i int) bool { return p[i].has[origin] >= counter })
	if i == 0 || i == len(p) {
		return p[min(i, len(p)-1)].total
	}
	before, after := p[i-1], p[i]
	share := float64(counter-before.has[origin]) / float64(after.has[origin]-before.has[origin])
	return before.total + share*(after.total-before.total)
}
