package edges_test

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestNoBadInodeKeepsAnEdgesWritesFromItsParentOrItsExport(t *testing.T) {
	t.Parallel()
	const pathsMax = 34
	for i := range pathsMax {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			story(t, func(y yard) {
				s := y.stopOffline()
				paths := y.quarry.Disk.Paths(sim.DataDir)
				if len(paths) > pathsMax {
					y.T.Fatalf("the folder has %q", paths)
				} else if i >= len(paths) {
					y.T.Skip("the folder has no more")
				}
				y.T.Log("the bad inode is that of", paths[i])
				y.quarry.Disk.SpoilInode(paths[i])
				writes, err := y.exportFrom(y.quarry.Disk.Faulty())
				onlyThere := paths[i] == sim.DataDir+"/log" // it has both copies of the last writes, and the export must say so
				if whole := slices.Equal(writes, s.writes); whole != (err == nil) || !whole && !onlyThere {
					y.T.Errorf("the export has %d of %d writes: %v", len(writes), len(s.writes), err)
				}
				if onlyThere || paths[i] == sim.DataDir+"/store" {
					return // no start can free their names: Hulk5
				}
				y.quarry.Start()
				y.quarry.Restart()
				s.wantDelivery("a bad inode")
			})
		})
	}
}
