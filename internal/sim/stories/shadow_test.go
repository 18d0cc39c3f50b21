package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories are about edits that can leave only after a write which their disk will not take.

// leaveFree fills a disk, and takes its ballast's room too.
func leaveFree(c *sim.Cluster, m *sim.Member, bytes int64) {
	for _, f := range m.Disk.Files("ballast") {
		c.Must(m.Disk.FS().Remove(f.Path))
	}
	m.Disk.SetCapacity(m.Disk.Used() + bytes)
}

const readOnly = "read-only"

func unwritableDisks() map[string]func(*sim.Cluster, *sim.Member) {
	disks := map[string]func(*sim.Cluster, *sim.Member){
		readOnly:        func(_ *sim.Cluster, m *sim.Member) { m.Disk.SetReadOnly(true) },
		"out of inodes": func(_ *sim.Cluster, m *sim.Member) { m.Disk.UseUpInodes() },
	}
	for _, free := range []int64{0, 500, 1000, 2000} {
		disks[fmt.Sprint(free, " bytes free")] = func(c *sim.Cluster, m *sim.Member) { leaveFree(c, m, free) }
	}
	return disks
}

// mendDisk gives a member its disk back. Only room is noticed without a restart.
func mendDisk(c *sim.Cluster, m *sim.Member, was string) {
	if m.Disk.Mend(); was == readOnly {
		m.PowerCut()
		m.Start()
	}
	c.Await("it to answer", 2*sim.ConvergeRounds, m.Node().Ready)
}

// overfill writes twice as much as tinyMemory, and returns the number of records.
func overfill(m *sim.Member, prefix string) (written int) {
	for bytes := 0; bytes < 2*tinyMemory; {
		ops := make([]replica.Op, 16)
		for i := range ops {
			ops[i] = replica.Op{Key: fmt.Sprint(prefix, written), Value: noise()}
			written, bytes = written+1, bytes+len(ops[i].Value)
		}
		m.Write(ops...)
	}
	return written
}

// A resumedScene is a resumed machine whose disk is then damaged, and read-only.
type resumedScene struct {
	spread, storeLost bool // its second life reaches a member, which renames that; both manifests are damaged
	// allLost says that the log loses all of that life that has spread, and the next write. endsLost says that it keeps only the middle of what has spread.
	allLost, endsLost bool
	nextKept          bool // after all, so it follows on from what has spread
	writable          bool // so that there is no shadow
	shorter           int  // so many of the first life's five last writes are left out
}

func sendFromAResumedMachine(t *testing.T, scene resumedScene) {
	const stock, increment = "stock", `{"wheels":{"$inc":1}}`
	sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, holder := abc(c)
		other := c.Members[3]
		a.Patch(stock, increment, causal.Context{})
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, holder)
		a.Patch(stock, increment, causal.Context{})
		fill(a, scene.shorter, 5-scene.shorter)
		c.Converge(a, b, other)
		isolate(c, b, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)

		var lost [][]byte
		writeLost := func() {
			lost = append(lost, noise())
			a.Write(replica.Op{Key: fmt.Sprint("lost ", len(lost)), Value: lost[len(lost)-1]})
		}
		writeKept := func() {
			a.Patch(stock, increment, causal.Context{})
			a.Put("second life", "x", causal.Context{})
		}
		if writeLost(); scene.endsLost {
			writeLost()
		}
		if !scene.allLost {
			writeKept()
		}
		if scene.endsLost {
			writeLost()
		}
		if scene.spread {
			c.Net.Mend(a, holder)
			c.Converge(a, holder)
		}
		if isolate(c, a); scene.allLost {
			if !scene.nextKept {
				writeLost()
			}
			writeKept()
		} else if scene.endsLost {
			writeLost()
		}
		a.Put(wagon, "x", causal.Context{})
		a.PowerCut()
		c.Net.Mend(holder, b)
		c.Rounds(sim.ConvergeRounds)
		c.Heal()
		c.Converge(b, holder, other)

		for _, value := range lost {
			loseEntryWith(c, a, value[:32])
		}
		if scene.storeLost {
			damageStore(c, a)
		}
		a.Disk.SetReadOnly(!scene.writable)
		a.Start()
		c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Rounds(sim.ConvergeRounds)
		mendDisk(c, a, readOnly)
		c.Rounds(sim.ConvergeRounds)
		c.Converge()
		b.Want("second life", "x")
		b.Want(wagon, "x")
		b.WantDoc(stock, `{"wheels":3}`)
		check(c, len(b.Values(key(4))) == min(1, 5-scene.shorter), "the first life's write has %d values", len(b.Values(key(4))))
	})
}

// recoverBesideOneMember loses a second life's first write from the log of a resumed machine. It recovers the rest while the only
// member in reach has the first life or neither, and knows nothing of the rename that others have made.
func recoverBesideOneMember(t *testing.T, hasTheFirstLife bool) {
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		a, first, second := abc(c)
		near, other, lost := c.Members[3], c.Members[4], noise()
		a.Put("common", "x", causal.Context{})
		settle(c)
		snapshot := a.Snapshot()
		if isolate(c, second); !hasTheFirstLife {
			isolate(c, near)
		}
		fill(a, 0, 5)
		if c.Converge(a, first, other); hasTheFirstLife {
			c.Converge(a, near)
		}
		c.Partition(near)
		isolate(c, first, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put("second life", "x", causal.Context{})
		c.Net.Mend(a, second)
		c.Converge(a, second)
		isolate(c, a)
		a.Put(wagon, "x", causal.Context{})
		a.PowerCut()
		c.Net.Mend(first, second)
		c.Rounds(sim.ConvergeRounds)
		c.Converge(first, second, other)

		loseEntryWith(c, a, lost[:32])
		a.Start()
		c.Net.Mend(a, near)
		c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(near.Values(wagon)) > 0 })
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		c.Converge()
		first.Want("second life", "x")
	})
}
