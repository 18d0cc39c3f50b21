package edges_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// loneStory has one member, so that damage there leaves no good copy.
func loneStory(t *testing.T, tell func(yard)) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 1, LogLimit: 1 << 20}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0]}
		y.quarry = w.AddEdge("quarry", held, y.a)
		tell(y)
	})
}

// pad writes documents that sort between the receipts and the stock, so that the next table has those in different blocks.
func (y yard) pad() {
	for i := range 500 {
		y.at(y.a).patch(fmt.Sprint("pad/", i), fmt.Sprintf(`{"n":%d}`, i), "")
	}
}

// giveUp damages the keys with some prefixes, and gives them up.
func (y yard) giveUp(prefixes ...string) {
	y.damage(prefixes...)
	y.a.Start()
	y.a.Node().Scrub()
	y.Rounds(10)
	y.T.Logf("giving up %q", y.a.Node().Damaged())
	y.a.Import(y.GiveUp(y.a))
}

// damage stops the member, and damages the blocks that have keys with some prefixes, once the log has dropped their edits.
func (y yard) damage(prefixes ...string) {
	y.pad()
	y.at(y.a).fill(0, 20_000)
	y.Rounds(10)
	y.Must(y.a.Stop())
	for _, f := range y.a.Disk.Files(sim.DataDir + "/" + replica.StoreDir + "/") {
		if !strings.HasSuffix(f.Path, disk.TableSuffix) {
			continue
		}
		table, err := sstable.Open(y.a.Disk.FS(), f.Path)
		y.Must(err)
		for b := range table.Blocks(0) {
			has := func(prefix string) bool { return string(b.From) < "r"+prefix+"\xff" && "r"+prefix < string(b.To) }
			if "r" <= string(b.From) && slices.ContainsFunc(prefixes, has) {
				y.a.Disk.Flip(f.Path, b.Offset+3)
			}
		}
		y.Must(table.Close())
	}
}

func TestAnEdgeGoesOnOnceItsReceiptsHaveBeenGivenUp(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().add(1)
		y.quarry.Await("its outbox to empty", func(s edge.SyncStatus) bool { return s.Outbox == 0 })
		y.giveUp(roster.EdgePrefix + "receipt/")
		y.atQuarry().add(10)
		y.settle()
		y.at(y.a).wantCount(11)
	})
}

func TestAWriteWhoseReceiptHasBeenGivenUpIsNotMadeTwice(t *testing.T) {
	loneStory(t, func(y yard) {
		y.madeUnheard(1)
		y.giveUp(roster.EdgePrefix + "receipt/")
		y.at(y.a).wantCount(1)
		y.quarry.Reach(y.a)
		y.Rounds(60)
		y.at(y.a).wantCount(1)
	})
}

func TestAnEdgesSessionEndsWhenARecordThatItSawIsGivenUp(t *testing.T) {
	loneStory(t, func(y yard) {
		pinned := y.atQuarry()
		y.at(y.a).put(wagon, "stopped", "")
		y.settle()
		pinned.want(wagon, "stopped")
		y.giveUp(wagon)
		y.Rounds(60)
		y.atQuarry().want(wagon)
		pinned.refused(client.ErrSessionLost)(pinned.Get(y.T.Context(), wagon))
	})
}
