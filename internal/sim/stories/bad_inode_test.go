package stories

import (
	"path"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// At the end, a check of the file system brings the file back as it was.
func TestAMemberStartsThoughOneOfItsSmallFilesHasABadInode(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"standing.json", "roster.json", "marker-", "owner-", "format-", "lock", "ballast", "feed-idle", "store/MANIFEST", "store/MANIFEST.copy"} {
		t.Run(path.Base(file), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				a.Put(wagon, "x", causal.Context{})
				settle(c)
				c.Must(a.Stop())
				dir, prefix := path.Split(path.Join(sim.DataDir, file))
				names, err := a.Disk.FS().List(dir)
				c.Must(err)
				slices.Sort(names)
				i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
				check(c, i >= 0, "the folder has only %q", names)
				for step, spoiled := range []string{dir + names[i], dir + names[i], ""} {
					a.Disk.SpoilInode(spoiled)
					a.Start()
					c.Converge()
					a.Want(wagon, "x")
					a.Put(key(step), "y", causal.Context{})
					settle(c)
					a.Want(key(0), "y")
					c.Must(a.Stop())
				}
			})
		})
	}
}

func TestAMemberThatHasLostItsLogsWitnessStartsAndLosesNothing(t *testing.T) {
	t.Parallel()
	const witness = sim.DataDir + "/log/synced"
	for name, lose := range map[string]func(*sim.Disk) error{
		"a bad inode": func(d *sim.Disk) error { d.SpoilInode(witness); return nil },
		"empty":       func(d *sim.Disk) error { return disk.WriteFile(d.FS(), witness, nil) },
		"missing":     func(d *sim.Disk) error { return disk.RemoveAll(d.FS(), witness) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				settle(c)
				isolate(c, a)
				a.Put(wagon, "unsent", causal.Context{})
				a.PowerCut()
				c.Must(lose(a.Disk))
				c.Heal()
				a.Start()
				for step := range 2 {
					c.Converge()
					a.Put(key(step), "y", causal.Context{})
					c.Converge()
					b.Want(wagon, "unsent")
					b.Want(key(step), "y")
					restart(c, a)
				}
			})
		})
	}
}
