package edges_test

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// wantSavedAt checks the one value of a key. The zero time is none.
func (c crew) wantSavedAt(key string, want time.Time) {
	c.t.Helper()
	siblings := c.get(key).Siblings
	if len(siblings) != 1 || (siblings[0].SavedAt == nil) != want.IsZero() {
		c.t.Fatalf("%s has %+v, and should have been saved at %v", key, siblings, want)
	} else if s := siblings[0]; !want.IsZero() && s.SavedAt.Sub(want).Abs() > time.Second {
		c.t.Errorf("%s was saved at %v and entered at %v, and should have been saved at %v", key, s.SavedAt, s.Time, want)
	}
}

func TestAWriteKeepsTheTimeAtWhichItsEdgeSavedIt(t *testing.T) {
	story(t, func(y yard) {
		y.settle()
		y.quarry.Reach()
		saved := time.Now()
		y.atQuarry().put(wagon, "stopped", "")
		y.atQuarry().add(4)
		y.Sleep(time.Hour)
		y.at(y.c).patch(stock, `{"n":"none"}`, "")
		y.quarry.Restart() // so that its first push may come before any hello
		y.quarry.Reach(y.a, y.b)
		y.settle()
		siding := y.AddEdge("siding", held, y.c) // which fills by a comparison
		y.settle()
		for _, site := range []crew{y.at(y.a), y.at(y.c), y.atQuarry(), y.crew(siding.Client())} {
			site.wantSavedAt(wagon, saved)
			conflicts := site.doc(stock).Conflicts
			if len(conflicts) != 1 {
				t.Fatalf("the conflicts are %+v", conflicts)
			}
			for _, v := range conflicts[0].Values {
				if counted := v.Member == "quarry"; counted != (v.SavedAt != nil) || counted && v.SavedAt.Sub(saved).Abs() > time.Second {
					t.Errorf("the value %s of %s was saved at %v", v.Value, v.Member, v.SavedAt)
				}
			}
		}
	})
}

func TestAnEdgesWrongClockHoldsUpNoWriteAndOrdersNothing(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "fit", "")
		y.settle()
		const year = 365 * 24 * time.Hour
		y.quarry.Suspend(-10 * year)
		y.Rounds(2)
		y.atQuarry().replace(wagon, "stopped")
		y.settle()
		y.at(y.c).want(wagon, "stopped")
		y.at(y.c).wantSavedAt(wagon, y.at(y.c).get(wagon).Siblings[0].Time.Add(-10*year))
		y.quarry.Suspend(-100 * year)
		y.Rounds(2)
		y.atQuarry().replace(wagon, "scrapped")
		y.settle()
		y.at(y.c).want(wagon, "scrapped")
		y.at(y.c).wantSavedAt(wagon, time.Time{})
	})
}

func TestWritesHaveTheirEdgesTimesOnlyFromLevel4(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 2, Level: format.Previous}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1]}
		w.Converge()
		y.quarry = w.AddEdge("quarry", held, y.a)
		y.atQuarry().put("wagon/1", "before", "")
		y.settle()
		for _, m := range w.Members {
			y.Must(m.Node().Format().Raise())
		}
		y.Sleep(10 * time.Second)
		saved := time.Now()
		y.atQuarry().put("wagon/2", "after", "")
		y.settle()
		y.quarry.Restart()
		for _, site := range []crew{y.at(y.b), y.atQuarry()} {
			site.wantSavedAt("wagon/1", time.Time{})
			site.wantSavedAt("wagon/2", saved)
		}
	})
}
