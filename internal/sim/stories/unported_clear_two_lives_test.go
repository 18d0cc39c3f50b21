//go:build unported

package stories

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/bugtest"
)

func TestACounterThatIsRemovedBeforeItsCopiesAreRenamedKeepsTheOtherLifesIncrements(t *testing.T) {
	playScenes(t, map[string]livesScene{
		"the remover has the originals before them": {common: "iv", first: "i", rest: "iViii", steps: "ad 0d"},
		"it has none of that life":                  {common: "i", first: "v", spread: "I", rest: "i", steps: "ad 0d"},
		"and the first life has an increment":       {common: "i", first: "i", spread: "I", rest: "i", steps: "bc ad 0d"},
		"it is the first life that is renamed":      {common: "i", first: "vv", spread: "VV", rest: "i", steps: "ad |a 0d bd |d cd"},
		"and that has an increment of its own":      {common: "i", first: "vvi", spread: "VVVV", rest: "i", steps: "ad |a 0d bd |d cd"},
	})
}

// The log loses no increment that has not spread, and nothing from before the snapshot. The next three tests show why.
func TestTwoLivesAndADamagedLogAtRandom(t *testing.T) {
	t.Parallel()
	for seed := range *livesSeeds {
		r := rand.New(rand.NewPCG(seed, 7))
		some := func(least, most int, choices ...string) (text string) {
			for range least + r.IntN(most-least+1) {
				text += choices[r.IntN(len(choices))]
			}
			return text
		}
		s := livesScene{
			common: some(1, 3, "v", "i"), first: some(1, 4, "v", "i"), dHas: some(1, 1, "first", "second", ""),
			spread: some(1, 1, "V", "I", "vV", "iV") + some(0, 2, "v", "i", "V"), rest: some(1, 4, "v", "i", "V"),
			shadow: r.IntN(3) == 0, storeLost: r.IntN(8) == 0, retireAfter: r.IntN(2) * 2,
			steps: some(0, 1, "bc ") + some(1, 1, "ab ", "ac ", "ad ") + some(0, 5, "ab ", "ac ", "ad ", "bc ", "bd ", "cd ", "|a ", "|c ", "|d ", "xb ", "xc ", "xd ", "!a "),
		}
		t.Run(fmt.Sprint("seed/", seed), func(t *testing.T) {
			t.Parallel()
			s.play(t)
		})
	}
}

func TestCopiesTakeTheNameThatOthersHaveGivenToTheirBranch(t *testing.T) {
	playScenes(t, map[string]livesScene{
		"one is deleted first":                   {common: "i", first: "iv", spread: "Iiv", rest: "i", steps: "bc ad xd"},
		"only the lost sum shows their branch":   {common: "i", first: "iii", spread: "I", rest: "Vi", dHas: "first", steps: "ad"},
		"only an edit before the gap shows it":   {common: "i", first: "v", spread: "i", rest: "IIi", steps: "ac"},
		"the first life ends inside their batch": {common: "v", first: "vvv", spread: "Ii", rest: "v", dHas: "second", steps: "ab |a ed"},
		"they begin before the fork":             {common: "i", late: "Vi", first: "v", spread: "iv", rest: "i", shadow: true, storeLost: true, steps: "ad bc"},
	})
}

func TestAForkIsFoundThoughTheOtherLifeHasNoBatchThatEndsInItsCopies(t *testing.T) {
	playScenes(t, map[string]livesScene{
		"they go on from one of its dots": {common: "i", first: "i", rest: "Ii", steps: "ad"},
		"they lie inside a batch":         {common: "v", first: "vvi", rest: "VVvVv", steps: "ad"},
		"they begin at the fork":          {common: "v", late: "V", first: "i", rest: "vVVv", storeLost: true, steps: "ad"},
	})
}

func TestNoForkIsPutTooEarlyForCopiesThatOnlyGoOnFromIt(t *testing.T) {
	t.Parallel()
	livesScene{common: "i", late: "I", first: "vv", rest: "Ii", storeLost: true, steps: "ad"}.play(t)
}

func TestIncrementsOfBothLivesCountThoughTheLogHasLostTheSumThatWouldShowTheFork(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]livesScene{
		"it lies beyond the first life":  {common: "i", first: "i", rest: "VIi", steps: "ab"},
		"the first life is out of reach": {common: "i", first: "vi", rest: "VIi", steps: "ad"},
	} {
		t.Run(name, func(t *testing.T) {
			bugtest.ExpectFailure(t, "Stranded12", `the increment of deed 0[12] counts 0 times`, scene.play)
		})
	}
}

func TestAnIncrementCountsOnceThoughTheLogHasLostAllThatTiesItsCopyToItsBranch(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Stranded7", "deed 02 counts 2 times", livesScene{common: "i", first: "v", spread: "I", rest: "Ii", steps: "ad"}.play)
}

func TestAFirstLifeShowsOnceThoughOneHolderFindsItsForkByCopiesAndAnotherByOriginals(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Stranded7", "deed 02 shows 2 times", livesScene{common: "v", late: "V", first: "vv", spread: "Vv", rest: "v", storeLost: true, steps: "ad |a |b bd |d ce"}.play)
}
