package stories

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/view/index"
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
				c.Converge()
				check(c, has(a, "log_unreadable"), "it does not say that the log may have lost its end")
				c.Must(a.Disk.Faulty().Rename(sim.DataDir+"/salvage-0000", "/salvage-0000"))
				c.Await("the condition to end", 5*sim.ConvergeRounds, func() bool { return !has(a, "log_unreadable") })
			})
		})
	}
}

func TestNoBadInodeKeepsAMembersUnsentWriteFromItsPeer(t *testing.T) {
	t.Parallel()
	const pathsMax = 40
	for i := range pathsMax {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				a.Put(key(0), "x", causal.Context{})
				a.Patch("part/1", `{"batch":0}`, causal.Context{})
				c.Must(a.Node().DeclareIndex(c.T.Context(), replica.Session{}, index.Declaration{Name: "by-batch", Fields: []string{"/batch"}}))
				settle(c)
				restart(c, a)
				c.Converge()
				isolate(c, a)
				a.Put(wagon, "unsent", causal.Context{})
				c.Must(a.Stop())
				paths := a.Disk.Paths(sim.DataDir)
				if check(c, len(paths) <= pathsMax, "the folder has %q", paths); i >= len(paths) {
					c.T.Skip("the folder has no more")
				}
				c.T.Log("the bad inode is that of", paths[i])
				a.Disk.SpoilInode(paths[i])
				c.Heal()
				a.Start()
				onlyThere := paths[i] == sim.DataDir+"/log" // it has both copies of the write
				c.Await("the write to leave", sim.ConvergeRounds, func() bool { return onlyThere || len(b.Values(wagon)) > 0 })
				if onlyThere || paths[i] == sim.DataDir+"/store" { // no start can free their names: Hulk5
					c.Await("it to say that its disk has failed", sim.ConvergeRounds, func() bool { return has(a, "disk_failed") })
					return
				}
				for step := range 2 {
					c.Converge()
					a.Put(key(1+step), "y", causal.Context{})
					c.Converge()
					b.Want(wagon, "unsent")
					b.Want(key(1+step), "y")
					a.Want(key(0), "x")
					restart(c, a)
				}
				c.Rounds(2 * sim.ConvergeRounds)
				if name := path.Base(paths[i]); name == "own" || name == "window" {
					check(c, !disk.Exists(a.Disk.FS(), sim.DataDir+"/salvage-0000") && !has(a, "log_unreadable"), "it keeps a log that has lost nothing")
				}
			})
		})
	}
}

func TestAMemberServesAgainThoughTheFolderOfItsStoreHasABadInode(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Hulk5", `it only sends its edits`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a := c.Members[0]
			settle(c)
			c.Must(a.Stop())
			a.Disk.SpoilInode(sim.DataDir + "/store")
			a.Start()
			c.Rounds(3 * sim.ConvergeRounds)
			check(c, a.Node().Ready(), "it only sends its edits")
		})
	})
}

func TestASalvageEntersTheLogOfAFolderWhoseStoreHasABadInode(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		b := c.Members[1]
		folder := strand(c, func(a *sim.Member) { a.Put(wagon, "unsent", causal.Context{}) })
		req := b.Bring(folder)
		b.Disk.SpoilInode("/" + folder.Name + "/store")
		got := b.SalvageAs(req)
		check(c, strings.Contains(strings.Join(got.Warnings, ""), "bad inode"), "it warns of %q", got.Warnings)
		b.Want(wagon, "unsent")
	})
}
