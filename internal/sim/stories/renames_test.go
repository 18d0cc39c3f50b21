package stories

import (
	"bytes"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// unevenLives gives a two lives. The first makes three writes, which reach only the holders, and the second makes one,
// which reaches only the rest. It returns the context of the first life's last write.
func unevenLives(c *sim.Cluster, holders, rest []*sim.Member) causal.Context {
	a := c.Members[0]
	a.Put("common", "x", causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	for _, m := range c.Members {
		c.Partition(m)
	}
	c.Rounds(7)
	link := func(side []*sim.Member) {
		for _, m := range side {
			for _, other := range side {
				c.Net.Mend(m, other)
			}
		}
	}
	link(append(slices.Clip(holders), a))
	a.Put("one", "x", causal.Context{})
	a.Put("two", "x", causal.Context{})
	seen := a.Put(wagon, "deleted", causal.Context{})
	c.Converge(append(slices.Clip(holders), a)...)
	for _, m := range holders {
		c.Partition(m)
	}
	a.Revert(snapshot)
	c.Rounds(7)
	a.Put("second life", "x", causal.Context{})
	link(append(slices.Clip(rest), a))
	c.Converge(append(slices.Clip(rest), a)...)
	return seen
}

func wantDeletedEverywhere(c *sim.Cluster) {
	c.T.Helper()
	c.Heal()
	c.Rounds(3 * sim.ConvergeRounds)
	var showing []*sim.Member
	for _, m := range c.Members {
		if len(m.Values(wagon)) > 0 {
			showing = append(showing, m)
		}
	}
	if len(showing) > 0 {
		c.T.Fatalf("of %v, %v show the deleted value for good; all clocks are equal: %t", c.Members, showing, c.Level())
	}
}

// The delete is made before the fork is mended, at a depot that holds neither branch, and spreads afterwards.
func TestADeleteFromBeforeARenameRemovesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		holder, writer, rest := c.Members[1], c.Members[2], c.Members[3:]
		writer.Delete(wagon, unevenLives(c, []*sim.Member{holder}, rest))
		c.Net.Mend(holder, rest[0])
		c.Rounds(sim.ConvergeRounds)
		wantDeletedEverywhere(c)
	})
}

// flipInNewestTable flips one bit of some text, in the newest table that holds it.
func flipInNewestTable(c *sim.Cluster, m *sim.Member, text []byte) {
	c.T.Helper()
	path, offset := "", 0
	for _, f := range storeFiles(m) {
		data, _ := disk.ReadFile(m.Disk.FS(), f.Path)
		if at := bytes.Index(data, text); at >= 0 && f.Path > path {
			path, offset = f.Path, at
		}
	}
	check(c, path != "", "no table has that value")
	m.Disk.Flip(path, int64(offset))
}
