package stories

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func changes(m *sim.Member, q replica.FeedQuery) (replica.FeedPage, error) {
	q.Limit = 10_000
	page, _, err := m.Node().Changes(context.Background(), replica.Session{}, q)
	return page, err
}

// wantResumed checks that the feed goes on from where a refusal says, with so many of the member's own edits.
func wantResumed(c *sim.Cluster, m *sim.Member, refusal error, own int) {
	gap, _ := errors.AsType[replica.FeedGap](refusal)
	page, err := changes(m, replica.FeedQuery{After: gap.Resume})
	edits := slices.DeleteFunc(page.Edits, func(e replica.FeedEdit) bool { return e.Dot.Origin != gap.Resume.Origin })
	check(c, err == nil && len(edits) == own, "after the gap the feed has %d own edits, want %d: %v", len(edits), own, err)
}

func TestTheFeedKeepsStableEditsAsLongAsItIsToldAndThenSaysThatTheyAreGone(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, KeepChanges: 10 * time.Minute}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		start, err := changes(b, replica.FeedQuery{Now: true})
		c.Must(err)
		fill(a, 0, 100)
		settle(c)
		c.Sleep(4 * time.Minute)
		b.PowerCut()
		b.Start()
		c.Sleep(5 * time.Minute)
		page, err := changes(b, replica.FeedQuery{After: start.Next})
		check(c, err == nil && len(page.Edits) == 100, "after nine minutes the feed has %d edits: %v", len(page.Edits), err)

		c.Sleep(6 * time.Minute)
		_, err = changes(b, replica.FeedQuery{After: start.Next})
		wantError(c, "a position from before trimmed edits", err, replica.ErrPositionGone)
		wantResumed(c, b, err, 0)
		_, err = changes(b, replica.FeedQuery{After: page.Next})
		check(c, err == nil && b.Status().LogBytes == 0, "the log has %d bytes, and a reader that is up to date got %v", b.Status().LogBytes, err)
	})
}

func TestTheFeedNeverStepsOverAStateDeltaOrARollback(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: 64 << 10, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		old := b.Disk.Image()
		b.Put(wagon, "x", causal.Context{})
		before, err := changes(b, replica.FeedQuery{Now: true})
		c.Must(err)
		c.Partition(b)
		fill(a, 0, 2000)
		a.ShedOwnEdits()
		c.Heal()
		settle(c)
		check(c, b.Status().Repair.StateDeltas > 0, "the gap was replayed")
		fill(b, 2000, 3)
		_, err = changes(b, replica.FeedQuery{After: before.Next})
		wantError(c, "a position from before a state delta", err, replica.ErrPositionGone)
		wantResumed(c, b, err, 3)

		after, err := changes(b, replica.FeedQuery{Now: true})
		c.Must(err)
		b.PowerCut()
		b.RollBack(old)
		b.Start()
		settle(c)
		fill(b, 0, 10)
		_, err = changes(b, replica.FeedQuery{After: after.Next})
		wantError(c, "a position that the disk has not been through", err, replica.ErrPositionGone)
	})
}
