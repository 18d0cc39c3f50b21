//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestRecoveryKeepsAllThatFollowsAnUnreadableSectorAndKeepsTheFile(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) { // so that only the log has the edits
		a, b, _ := abc(c)
		c.Partition(a)
		fill(a, 0, 1000)
		c.Must(a.Stop())
		segment := largestSegment(a)
		a.Disk.Unreadable(segment.Path, segment.Size/10)
		a.Start()
		c.Heal()
		c.Await("it to say what it could not read", sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
		settle(c)
		check(c, len(b.Items()) >= 980, "%d of 1,000 edits came back, and the sector held at most 20", len(b.Items()))

		c.Must(a.Stop())
		a.Start()
		c.Rounds(5)
		check(c, has(a, "log_unreadable") && len(a.Disk.Files("salvage-0000/window")) == 1, "the damaged file has gone, or others stayed")
		c.Must(a.Disk.FS().RemoveAll(sim.DataDir + "/salvage-0000"))
		c.Await("the condition to end", 2, func() bool { return !has(a, "log_unreadable") })
	})
}

func TestDamageToTheLastWriteIsNeverTakenForATornTail(t *testing.T) {
	t.Parallel()
	stops := map[string]func(*sim.Cluster, *sim.Member){
		"stopped":    func(c *sim.Cluster, m *sim.Member) { c.Must(m.Stop()) },
		"killed":     func(_ *sim.Cluster, m *sim.Member) { m.PowerCutKeeping(100) },
		"lost power": func(c *sim.Cluster, m *sim.Member) { c.Rounds(3); m.PowerCut() },
	}
	for name, stop := range stops {
		for _, fault := range []string{"flipped", "unreadable", "lost", "misdirected"} {
			t.Run(name+" and "+fault, func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					a := c.Members[0]
					c.Partition(a)
					fill(a, 0, 20)
					if fault == "lost" {
						a.Disk.LoseWriteAt(sim.On("write", ".log"))
					} else if fault == "misdirected" {
						a.Disk.MisdirectWriteAt(sim.On("write", ".log"), largestSegment(a).Path, 0)
					}
					a.Put(wagon, "x", nil)
					stop(c, a)
					if last := largestSegment(a); fault == "flipped" {
						a.Disk.Flip(last.Path, last.Size-3)
					} else if fault == "unreadable" {
						a.Disk.Unreadable(last.Path, last.Size-9)
					}
					a.Start()
					c.Rounds(3)
					check(c, !a.Node().Ready() && has(a, "stale_disk"), "it answers without an acknowledged write")
					c.Heal()
					c.Await("it to say that a write is lost", sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
				})
			})
		}
	}
}
