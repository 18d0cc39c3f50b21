package edges_test

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// stateAt returns the edge's parent and its state, as a member lists them.
func (y yard) stateAt(m *sim.Member) string {
	y.T.Helper()
	list, err := m.Node().Parent().Edges()
	if y.Must(err); len(list) != 1 {
		y.T.Fatalf("the list is %+v", list)
	} else if list[0].Connected {
		return "connected to " + list[0].Parent
	} else if list[0].Unknown {
		return "unknown"
	}
	return "silent"
}

func (y yard) wantState(m *sim.Member, want string) {
	y.T.Helper()
	if got := y.stateAt(m); got != want {
		y.T.Fatalf("at %s the edge is %s, and should be %s", m.Name, got, want)
	}
}

func TestAParentNamesASilentEdgeWithinSevenSecondsAndAtNoCostToTheCluster(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, time.Second, 2900 * time.Millisecond} {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			story(t, func(y yard) {
				y.Sleep(time.Minute + phase)
				edits := y.c.Clock().Total()
				y.quarry.Reach()
				y.Sleep(7*time.Second + 100*time.Millisecond) // a report may be on its way
				if y.wantState(y.a, "silent"); y.c.Clock().Total() != edits {
					t.Errorf("%d edits became %d", edits, y.c.Clock().Total())
				}
				y.Sleep(35 * time.Second)
				y.wantState(y.c, "silent")
			})
		})
	}
}

func TestAnEdgeThatIsWellIsNeverCalledSilent(t *testing.T) {
	t.Parallel()
	for _, rate := range []int64{0, 2000, 250} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			story(t, func(y yard) {
				y.quarry.Line.SetRate(rate)
				for i := range 400 {
					if y.Sleep(time.Second / 2); i%50 == 0 {
						y.atQuarry().add(1)
					} else if i == 175 {
						y.quarry.Restart()
					}
					y.wantState(y.a, "connected to a")
				}
			})
		})
	}
}

func TestAnEdgesStateIsUnknownWhereAParentThatItMayBeCallingIsOutOfReach(t *testing.T) {
	story(t, func(y yard) {
		y.Sleep(time.Minute)
		y.Partition(y.c)
		y.Sleep(time.Minute)
		y.wantState(y.c, "unknown")

		y.Repartition(y.b) // its other parent
		y.quarry.MoveTo(y.b)
		y.Sleep(time.Minute)
		y.wantState(y.a, "unknown")
		y.wantState(y.c, "unknown")
		y.wantState(y.b, "connected to b")

		y.Repartition(y.c) // which is no parent of the edge, and so cannot hide it
		y.quarry.Reach()
		y.Sleep(time.Minute)
		y.wantState(y.a, "silent")
		y.wantState(y.b, "silent")
	})
}
