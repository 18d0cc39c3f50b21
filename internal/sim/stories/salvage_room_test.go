package stories

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// rotSmallTables damages the first block of each table in a folder that is under 2 KiB, and holds a key.
func rotSmallTables(c *sim.Cluster, m *sim.Member, folder, key string) {
	rotted := false
	for _, f := range m.Disk.Files(folder + "/store/") {
		content, err := disk.ReadFile(m.Disk.FS(), f.Path)
		if c.Must(err); strings.HasSuffix(f.Path, disk.TableSuffix) && f.Size < 2<<10 && strings.Contains(string(content), "r"+key) {
			m.Disk.Flip(f.Path, 3)
			rotted = true
		}
	}
	check(c, rotted, "no small table of %s holds %s", folder, key)
}

// One block of a small table spans every key, so its hole hides megabytes that can still be read.
func TestASalvageNeedsNoRoomForWhatIsLeftInAHole(t *testing.T) {
	t.Parallel()
	const records, roomMax = 30_000, 1 << 20
	sim.Run(t, sim.Config{Members: 2, Memory: 64 << 20}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, records)
		forgetLogs(c, a)
		a.Put("first", "x", causal.Context{})
		a.Put("wagon/last", "x", causal.Context{})
		forgetLogs(c, a)
		isolate(c, a)
		a.Put(wagon, "unsent", causal.Context{})
		rotSmallTables(c, a, sim.DataDir, "first")
		scrub(c, a)
		check(c, inRanges(a.Node().Damaged(), key(records/2)), "the damage is only in %v", a.Node().Damaged())
		folder := a.SetAside()
		c.Heal()
		c.Await("its refill", 100, func() bool { return c.Level() })

		request := a.Bring(folder)
		var room int64
		_, err := a.TrySalvage(request, func(p salvage.Progress) error {
			if p.Step == salvage.StepWriting && room == 0 {
				for _, f := range a.Disk.Files(sim.DataDir + "/sorting/") {
					room += f.Size
				}
			}
			return nil
		})
		c.Must(err)
		check(c, room > 0 && room < roomMax, "it sorted %d bytes on the disk", room)
		a.Want(wagon, "unsent")
	})
}

func TestASalvageWritesNothingIfWhatIsLeftInAHoleChangesAfterItWasJudged(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, later := c.Members[0], key(100)+"/permit"
		stock(c)
		forgetLogs(c, a)
		a.Put(later, "may run", causal.Context{})
		forgetLogs(c, a)
		isolate(c, a)
		a.Put(later, "unsent", causal.Context{})
		rotBeneath(c, a)
		scrub(c, a)
		folder := a.SetAside()
		c.Heal()
		c.Converge()

		request, rotted := a.Bring(folder), false
		_, err := a.TrySalvage(request, func(p salvage.Progress) error {
			if p.Keys > stocked/2 && !rotted {
				rotSmallTables(c, a, "/"+folder.Name, later)
				rotted = true
			}
			return nil
		})
		check(c, err != nil && strings.Contains(err.Error(), "run the salvage again"), "it ended with %v", err)
		a.Want(later, "may run")
		a.Salvage(folder)
		check(c, len(a.Values(later)) == 2, "a second salvage leaves %v", a.Values(later))
	})
}
