package edges_test

import (
	"testing"

	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

// strand has a cut-off home make some writes and lose its disk, of which there is a backup.
// The edge has them made again. The function that it returns restores the backup.
func (y yard) strand(write func()) (restore func()) {
	y.Partition(y.a)
	write()
	y.Rounds(3)
	backup := y.a.Backup()
	y.quarry.Reach()
	y.a.SetAside()
	y.Net.Reset(y.a, y.b)
	y.Net.Reset(y.a, y.c)
	y.Heal()
	y.Converge()
	return func() {
		y.a.Restore(backup)
		y.a.Start()
		y.Converge()
		y.settle()
	}
}

func TestAWriteThatWasMadeAgainShowsOnceWhenItsHomesBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		y.quarry.Reach(y.a)
		y.Rounds(20)
		y.at(y.c).want(wagon, "stopped")
		restore()
		y.at(y.c).want(wagon, "stopped")
	})
}

func TestAWriteThatWasMadeAgainAndReplacedStaysGoneWhenItsHomesBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		y.quarry.Reach(y.a)
		y.Rounds(20)
		y.at(y.c).want(wagon, "stopped")
		y.at(y.c).replace(wagon, "fit")
		restore()
		y.at(y.c).want(wagon, "fit")
	})
}

func TestALostValueThatAnEdgeReplacedStaysGoneWhenItsBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.at(y.a).put(wagon, "stopped", "") })
		y.atQuarry().want(wagon, "stopped")
		y.atQuarry().replace(wagon, "fit")
		y.quarry.Reach(y.a)
		y.settle()
		restore()
		y.at(y.c).want(wagon, "fit")
	})
}

func TestALostValueThatAnEdgeReplacedStaysGoneThoughItIsSalvagedBeforeTheEdgeSends(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		y.Partition(y.a)
		y.at(y.a).put(wagon, "stopped", "")
		y.at(y.a).patch(stock, `{"axle":2,"fault":"brakes"}`, "")
		y.Rounds(3)
		y.quarry.Reach()
		y.atQuarry().replace(wagon, "fit")
		y.atQuarry().patch(stock, `{"fault":"none"}`, y.atQuarry().doc(stock).Context)
		folder := y.a.SetAside()
		y.Net.Reset(y.a, y.b)
		y.Net.Reset(y.a, y.c)
		y.Heal()
		y.Converge()
		y.b.Salvage(folder)
		y.at(y.b).want(wagon, "stopped")
		y.quarry.Line.Refuse(wire.PushPath)
		y.quarry.Reach(y.a)
		y.Rounds(100)
		y.atQuarry().want(wagon, "fit")
		y.quarry.Line.Refuse("")
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit"); c.wantDoc(stock, `{"axle":2,"fault":"none"}`) })
		y.atQuarry().patch(stock, `{"axle":3}`, y.atQuarry().doc(stock).Context)
		y.settle()
		y.everywhere(func(c crew) { c.wantDoc(stock, `{"axle":3,"fault":"none"}`) })
	})
}

func TestALostValueThatAnEdgeReplacedStaysGoneThoughItsCopyIsLostAndSalvagedToo(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		setAside := func() sim.Folder {
			folder := y.a.SetAside()
			y.Net.Reset(y.a, y.b)
			y.Net.Reset(y.a, y.c)
			y.Heal()
			y.Converge()
			return folder
		}
		y.Partition(y.a)
		y.at(y.a).put(wagon, "stopped", "")
		y.Rounds(3)
		y.quarry.Reach()
		y.atQuarry().replace(wagon, "fit")
		req := y.a.Bring(setAside())
		y.Partition(y.a)
		req.Force = true
		y.a.SalvageAs(req)
		y.b.Salvage(setAside())
		y.at(y.b).want(wagon, "stopped")
		y.quarry.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit") })
	})
}
