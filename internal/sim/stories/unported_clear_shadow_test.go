//go:build unported

package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestAFullDiskAnswersReadsAgainIfItsLinkGoesWhileItIsInAShadow(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, holder := abc(c)
		other := c.Members[3]
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, holder)
		a.Put("first life", "x", nil)
		c.Converge(a, b, other)
		isolate(c, b, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		c.Net.Mend(a, holder)
		c.Converge(a, holder)
		a.PowerCut()
		isolate(c, holder)
		holder.Put(wagon, "x", nil)
		c.Rounds(2)
		leaveFree(c, holder, 0)
		c.Net.Mend(b, holder)
		c.Await("it to find the fork", 2*sim.ConvergeRounds, func() bool { return holder.Node().Replica().Branches().Postponed() != nil })
		c.Partition(holder)
		c.Rounds(2 * sim.ConvergeRounds)
		check(c, c.Said("mends its data in memory"), "it has been in no shadow")
		for range sim.ConvergeRounds {
			c.Rounds(1)
			holder.Want(wagon, "x")
		}
		c.Net.Mend(b, holder)
		c.Await("the write to leave", 4*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
	})
}

func TestWritesLeaveADiskThatTakesNoRename(t *testing.T) {
	t.Parallel()
	disks := unwritableDisks()
	disks["filling"] = func(c *sim.Cluster, m *sim.Member) {
		release := m.Disk.HangSyncs("renamed")
		c.Net.Mend(c.Members[1], m)
		c.Await("the rename to begin", 4*sim.ConvergeRounds, func() bool { return len(m.Disk.Files("renamed")) > 0 })
		m.Disk.SetCapacity(1)
		release()
	}
	disks["short"] = func(c *sim.Cluster, m *sim.Member) { leaveFree(c, m, 3*tinyMemory/2) }
	for name, scene := range map[string]struct {
		disk                  string
		own, restarts, tooBig bool
	}{
		"it turns read-only":                          {disk: readOnly},
		"it is full":                                  {disk: "0 bytes free"},
		"it fills during the rename":                  {disk: "filling"},
		"it has room, but not for the rename":         {disk: "short", tooBig: true},
		"it is full, and restarts":                    {disk: "0 bytes free", restarts: true},
		"the resumed machine's own is read-only":      {disk: readOnly, own: true, restarts: true},
		"the resumed machine's own is full":           {disk: "0 bytes free", own: true},
		"the branch is larger than the memory":        {disk: readOnly, tooBig: true, restarts: true},
		"its own branch is larger than its memory is": {disk: readOnly, own: true, tooBig: true, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b, holder := abc(c)
				const stock, increment = "stock", `{"wheels":{"$inc":1}}`
				other := c.Members[3]
				a.Put("common", "x", nil)
				a.Patch(stock, increment, nil)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, holder)
				a.Put("first life", "x", nil)
				a.Patch(stock, increment, nil)
				c.Converge(a, b, other)
				isolate(c, b, other) // which keep a link, so that they do not give way
				a.Revert(snapshot)
				a.Put("second life", "x", nil)
				a.Patch(stock, increment, nil)
				records := 4
				if scene.tooBig {
					records += overfill(a, "second life/")
				}
				stranded := a
				if !scene.own {
					stranded = holder
					c.Net.Mend(a, holder)
					c.Converge(a, holder)
					isolate(c, holder)
					a.PowerCut()
				}
				stranded.Put(wagon, "x", nil)
				c.Rounds(2)
				if disks[scene.disk](c, stranded); scene.restarts {
					stranded.PowerCut()
					stranded.Start()
				}
				c.Net.Mend(b, stranded)
				c.Await("the write to leave", 4*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
				if scene.disk != readOnly && !scene.own { // a resumed machine must catch up first
					c.Rounds(sim.ConvergeRounds)
					for range 2 * sim.ConvergeRounds { // it is back on its disk, and stays there
						c.Rounds(1)
						stranded.Want(wagon, "x")
					}
				}

				if c.Heal(); !a.Up() {
					a.Start()
				}
				mendDisk(c, stranded, scene.disk)
				c.Rounds(sim.ConvergeRounds)
				c.Converge()
				b.WantDoc(stock, `{"wheels":3}`)
				check(c, len(b.Items()) == records, "there are %d records of %d", len(b.Items()), records)
				for _, item := range b.Items() {
					check(c, len(item.Siblings) == 1, "%s has %d values", item.Key, len(item.Siblings))
				}
			})
		})
	}
}

func TestAResumedMachinesWritesCountOnceThoughTheyLeaveFromAShadow(t *testing.T) {
	t.Parallel()
	for _, scene := range []resumedScene{{}, {spread: true}, {storeLost: true}, {spread: true, storeLost: true}} {
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) { sendFromAResumedMachine(t, scene) })
	}
}

func TestCopiesShowOnceThoughNobodyInReachKnewOfTheRename(t *testing.T) {
	for _, hasTheFirstLife := range []bool{false, true} {
		t.Run(fmt.Sprint("the first life is in reach: ", hasTheFirstLife), func(t *testing.T) {
			recoverBesideOneMember(t, hasTheFirstLife)
		})
	}
}

// One holder of the second life takes a shadow's copies before it renames that branch, and they change nothing there.
// The other takes them after its rename, and so for new writes.
func TestReplicasAgreeThoughAShadowsCopiesCameToOneHolderOfABranchBeforeItsRename(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		a, first, copied := abc(c)
		renamer, other, lost := c.Members[3], c.Members[4], noise()
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, copied, renamer)
		fill(a, 0, 5)
		c.Converge(a, first, other)
		isolate(c, first, other) // which keep a link, so that they do not give way
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put("second life", "x", nil)
		c.Net.Mend(a, copied)
		c.Converge(a, copied, renamer)
		isolate(c, a)
		isolate(c, renamer)
		a.Put(wagon, "x", nil)
		a.PowerCut()

		flipEntryWith(c, a, lost[:32])
		a.Disk.SetReadOnly(true)
		a.Start()
		hasTheWrite := func(m *sim.Member) func() bool { return func() bool { return len(m.Values(wagon)) > 0 } }
		c.Net.Mend(a, copied)
		c.Await("the write to leave", 3*sim.ConvergeRounds, hasTheWrite(copied))
		isolate(c, a)
		c.Net.Mend(first, renamer)
		c.Await("the renamed branch to spread", 3*sim.ConvergeRounds, func() bool { return len(first.Values("second life")) > 0 })
		c.Converge(first, renamer)
		isolate(c, renamer)
		c.Net.Mend(first, copied)
		c.Await("the other holder's rename to spread", 3*sim.ConvergeRounds, hasTheWrite(first))
		c.Net.Mend(a, renamer)
		c.Await("the copies to come after the rename", 3*sim.ConvergeRounds, hasTheWrite(renamer))
		a.PowerCut()
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		c.Converge()
	})
}

// With no shadow: the member is told to answer, and so makes its copies while it is cut off.
func TestAForkIsFoundThoughItsCopiesEndInsideABatchOfTheOtherLife(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, lost := c.Members[0], c.Members[1], noise()
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 5)
		c.Converge()
		isolate(c, a)
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put(wagon, "x", nil)
		a.PowerCut()
		flipEntryWith(c, a, lost[:32])
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
		c.Heal()
		c.Await("the write to leave", 2*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Converge()
		check(c, len(a.Items()) == 7, "there are %d records of 7", len(a.Items()))
	})
}
