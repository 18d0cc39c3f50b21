package wire_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/edge/wire"
)

func TestASketchGivesBackJustItsSetOrSaysThatItCannot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct{ room, size, tries, least, most int }{
		{room: 0, size: 0, tries: 1, least: 1, most: 1},
		{room: 5, size: 5, tries: 1000, least: 980, most: 1000},
		{room: 1000, size: 1000, tries: 300, least: 285, most: 300},
		{room: 50_000, size: 50_000, tries: 5, least: 5, most: 5},
		{room: 1000, size: 2000, tries: 300},
	} {
		recovered := 0
		for range c.tries {
			sketch, want := wire.NewSketch(c.room), make([]uint64, c.size)
			for i := range want {
				want[i] = random.Uint64()
				sketch.Toggle(want[i])
			}
			slices.Sort(want)
			if got, ok := sketch.Recover(); ok && !slices.Equal(got, want) {
				t.Fatalf("%+v: it gave %d hashes that are not the set", c, len(got))
			} else if ok {
				recovered++
			}
		}
		if recovered < c.least || recovered > c.most {
			t.Errorf("%+v: %d were recovered", c, recovered)
		}
	}
}

func TestASmallSketchThatIsFullHardlyEverFails(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for trial := range 5000 {
		sketch := wire.NewSketch(20)
		for range 20 {
			sketch.Toggle(random.Uint64())
		}
		if set, ok := sketch.Recover(); !ok || len(set) != 20 {
			t.Fatalf("trial %d gives back %d hashes of 20", trial, len(set))
		}
	}
}
