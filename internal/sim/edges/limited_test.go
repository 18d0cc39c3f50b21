package edges_test

import (
	"fmt"
	"testing"
)

// The range that lists a version's parent also spans that stream's earlier siblings, which a limited read may leave out.
func TestAWriteAfterALimitedReadLeavesASiblingThatLiesAmongItsAncestors(t *testing.T) {
	story(t, func(y yard) {
		for n := range 40 { // until a stream sorts before the last, so that a read shows its version first
			key := fmt.Sprint("wagon/", n)
			y.atQuarry().put(key, "unseen", "")
			seen := y.atQuarry().put(key, "parent", "")
			y.quarry.Restart()
			q := y.atQuarry()
			q.put(key, "heir", seen)
			y.settle()
			first, err := q.GetFirst(q.ctx, key, 1)
			if y.Must(err); valuesOf(first)[0] == "heir" {
				q.put(key, "last", first.Context)
				y.settle()
				y.everywhere(func(c crew) { c.want(key, "last", "unseen") })
				return
			}
		}
		y.T.Fatal("no read has left out the earlier sibling")
	})
}
