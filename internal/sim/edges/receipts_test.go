package edges_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// loseReceipts damages the block that has the receipts at a member, which must be cut off.
func (y yard) loseReceipts(m *sim.Member) {
	y.Must(m.Stop())
	for _, table := range m.Disk.Files(disk.TableSuffix) {
		data, err := disk.ReadFile(m.Disk.FS(), table.Path)
		y.Must(err)
		if at := bytes.Index(data, []byte(`"made":`)); at >= 0 {
			m.Disk.Flip(table.Path, int64(at))
		}
	}
}

func TestGivenUpReceiptsHoldUpNoStreamAndRepeatNoWrite(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		t.Run(fmt.Sprint("unheard=", unheard), func(t *testing.T) {
			story(t, func(y yard) {
				for i := range 400 { // these part the receipts from the keys of the story
					y.at(y.a).patch(fmt.Sprint("aside/", i), fmt.Sprintf(`{"n":"%x%x%x"}`, rand.Uint64(), rand.Uint64(), rand.Uint64()), "")
				}
				siding, q := y.crew(y.AddEdge("siding", held, y.a).Client()), y.atQuarry()
				siding.put("wagon/8", "old", "")
				q.add(1)
				y.settle()
				y.Partition(y.c) // so that what follows is made, and stays in the outbox
				q.add(10)
				q.put(wagon, "replaced", "")
				y.Rounds(3)
				y.at(y.a).replace(wagon, "kept")
				y.Rounds(3)
				want := 1011
				if unheard {
					y.madeUnheard(100)
					want += 100
				}
				y.quarry.Reach()
				q.add(1000)
				y.quarry.Restart()
				q.replace("wagon/8", "new")
				q.patch(stock, `{"n":{"$inc":0}}`, "")

				y.Must(y.b.Stop())
				y.Must(y.c.Stop())
				y.loseReceipts(y.a)
				folders := []sim.Folder{y.a.GiveUp(), y.b.SetAside(), y.c.SetAside()}
				y.Heal()
				y.a.Salvage(folders...)
				y.quarry.Reach(y.a)
				y.settle()
				q.refused(client.ErrSessionLost)(q.Get(q.ctx, wagon))
				for _, reader := range []crew{y.at(y.b), y.atQuarry()} {
					reader.wantCount(want)
					reader.want(wagon, "kept")
					reader.want("wagon/8", "new")
				}
			})
		})
	}
}
