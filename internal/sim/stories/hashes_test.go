package stories

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// sleepUntilAlike waits until the lowest bits of the time are those of an earlier one. Fake time cannot go back, as the
// clock of a resumed machine does, so this stands for a write in the same millisecond of both lives.
func sleepUntilAlike(c *sim.Cluster, earlier int64, bits uint) {
	period := int64(1) << bits
	at := earlier + ((time.Now().UnixMilli()-earlier)/period+1)*period
	c.Sleep(time.Until(time.UnixMilli(at)))
}

// spoilEveryTable damages all a member's tables, and waits for the repair.
func spoilEveryTable(c *sim.Cluster, m *sim.Member) {
	c.Must(m.Stop())
	m.Start() // which flushes
	c.Rounds(3)
	for _, f := range m.Disk.Files(disk.TableSuffix) {
		m.Disk.Flip(f.Path, f.Size-2) // its footer
	}
	c.Must(m.Stop())
	m.Start()
	scrub(c, m)
	c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(m) })
}

// crowdTrails gives a member so many origins that a state delta from it has room for only the end of each one's trail.
func crowdTrails(c *sim.Cluster, m *sim.Member) {
	for i := range 1000 {
		batch := causal.Batch{First: causal.Dot{Origin: replica.DrawOrigin(m.ID), Counter: 1}, Edits: []causal.Edit{{Key: key(1000 + i), Value: []byte("x")}}}
		_, err := m.Node().Replica().Deliver(c.T.Context(), [][]byte{batch.Append(nil)})
		c.Must(err)
	}
}

// shortTrail has c take the first life's edits from b, by a state delta that has room for only the end
// of that life's trail. The second life has restarted, and is left cut off. If slow, c is slow to fetch the rest.
func shortTrail(c *sim.Cluster, slow bool) {
	a, b, newcomer := abc(c)
	if slow {
		newcomer.Options.RepairRate = 256
		c.Must(newcomer.Stop())
		newcomer.Start()
	}
	a.Put("common", "x", causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	isolate(c, newcomer)
	a.Put("first life", "x", causal.Context{})
	fill(a, 0, 400)
	c.Converge(a, b)
	c.Partition(a)
	a.Revert(snapshot)
	a.Put("second life", "x", causal.Context{})
	a.PowerCut()
	a.Start()
	crowdTrails(c, b)
	fill(b, 2000, 400) // so that its log has none of those
	c.Net.Mend(b, newcomer)
	for began, last := time.Now(), b.Clock(); !newcomer.Clock().CoversAll(last); c.Sleep(time.Millisecond) {
		check(c, time.Since(began) < time.Minute, "no state delta has come")
	}
}

// longerSecondLife leaves each of three members cut off. The first has been resumed, and only the second has its first life.
func longerSecondLife(c *sim.Cluster) {
	a, b, away := abc(c)
	settle(c)
	isolate(c, away)
	seen := a.Put(wagon, "both lives", causal.Context{})
	snapshot := a.Snapshot()
	a.Put("first life", "x", causal.Context{})
	c.Converge(a, b)
	isolate(c, a)
	a.Revert(snapshot)
	a.Put(wagon, "second life", seen)
	fill(a, 0, 400)
}
