package stories

import (
	"errors"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/view/feed"
)

func TestAReaderOfTheFeedCanResumeAtAMemberThatHasForgottenItsEarlierStarts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		read := func(after feed.Position) (feed.Position, error) {
			page, _, err := a.Node().Changes(c.T.Context(), replica.Session{}, feed.Query{After: after, Limit: 10})
			return page.Next, err
		}
		a.Put("first", "x", causal.Context{})
		position, err := read(feed.Position{})
		c.Must(errors.Join(err, a.Stop()))
		for _, f := range a.Disk.Files(disk.TableSuffix) { // which hold only its record of starts
			a.Disk.Flip(f.Path, 0)
		}
		a.Start()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		_, err = read(position)
		gap, is := errors.AsType[feed.Gap](err)
		if !is {
			c.T.Fatalf("the reader got %v", err)
		}
		_, err = read(gap.Resume)
		c.Must(err)
	})
}
