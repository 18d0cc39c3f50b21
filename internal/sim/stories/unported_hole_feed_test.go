//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestTheFeedWaitsForADictionaryThatIsBeingRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3, KeepChanges: time.Hour}), func(c *sim.Cluster) {
		a, _, _ := abc(c)
		teach(c, a, 1)
		start, err := changes(a, replica.FeedQuery{Now: true})
		c.Must(err)
		speak(a, 1, 300)
		settle(c)
		c.Rounds(10)
		c.Partition(a)
		a.Disk.Flip(dictionaryFiles(a)[0].Path, 0)
		spoilDictionaryRecord(c, a)
		restart(c, a)
		_, err = changes(a, replica.FeedQuery{After: start.Next})
		wantError(c, "the feed, with no dictionary", err, replica.ErrDamaged)

		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		page, err := changes(a, replica.FeedQuery{After: start.Next})
		check(c, err == nil && len(page.Edits) == 300, "after the repair it has %d edits: %v", len(page.Edits), err)
		for i, e := range page.Edits {
			check(c, string(e.Value) == prose(1, i), "%s has the value %q", e.Key, e.Value)
		}
	})
}
