package stories

import (
	"path"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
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
