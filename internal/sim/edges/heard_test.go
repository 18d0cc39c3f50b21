package edges_test

import (
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/client"
)

func TestABlockOutlivesTheRestartOfAMemberThatHasNoRoom(t *testing.T) {
	story(t, func(y yard) {
		y.declareIssuer()
		y.grant(y.a, "")
		y.settle()
		y.fillDisk(y.a)
		y.a.Disk.SetCapacity(1) // as if another program took all the room that the member frees
		y.Must(y.Client(y.c).Block(y.T.Context(), "jo"))
		y.Rounds(30)
		jo := y.signedOn(y.a, "jo", "fitter")
		jo.refused(client.ErrUnauthenticated)(jo.Get(jo.ctx, wagon))
		y.Partition(y.a)
		y.a.PowerCut()
		y.a.Start()
		y.Rounds(200)
		y.at(y.a).want(wagon)
		if _, err := jo.Get(jo.ctx, wagon); err == nil {
			y.T.Fatal("after the restart, the blocked person can read")
		}
		y.signedOn(y.a, "pat", "fitter").want(wagon)
	})
}

func TestAMemberThatHadNoRoomForWhatItHeardGoesByNoRoleUntilItHearsAgain(t *testing.T) {
	story(t, func(y yard) {
		y.declareIssuer()
		y.grant(y.a, "")
		y.settle()
		y.fillDisk(y.a)
		y.a.Disk.SetCapacity(1)
		admin := y.Client(y.c)
		for i := range 400 {
			y.Must(admin.Block(y.T.Context(), fmt.Sprintf("%060d", i)))
		}
		y.Must(admin.Block(y.T.Context(), "jo"))
		y.Rounds(30)
		y.Partition(y.a)
		for range 2 {
			y.a.PowerCut()
			y.a.Start()
			y.Rounds(30)
			y.at(y.a).want(wagon)
			jo := y.signedOn(y.a, "jo", "fitter")
			if _, err := jo.Get(jo.ctx, wagon); err == nil {
				y.T.Fatal("after the restart, the blocked person can read")
			}
		}
		y.Heal()
		y.Rounds(60)
		jo := y.signedOn(y.a, "jo", "fitter")
		jo.refused(client.ErrUnauthenticated)(jo.Get(jo.ctx, wagon))
		y.signedOn(y.a, "pat", "fitter").want(wagon)
	})
}

func TestEachBanOutlivesTheRestartOfASiteThatHasNoRoom(t *testing.T) {
	for _, edge := range []string{"", "quarry"} {
		t.Run(edge, func(t *testing.T) {
			story(t, func(y yard) {
				y.declareIssuer()
				bans := y.bans(edge)
				y.settle()
				y.Rounds(10)
				if edge == "" {
					bans = bans[1:] // a member that could not save a revocation serves nobody after a restart
					y.fillDisk(y.a)
					y.a.Disk.SetCapacity(1)
				} else {
					y.quarry.Disk.SetCapacity(1)
				}
				for _, b := range bans {
					y.Must(b.impose())
				}
				y.Rounds(30)
				if edge == "" {
					y.Partition(y.a)
					y.a.PowerCut()
					y.a.Start()
				} else {
					y.quarry.Reach()
					y.quarry.PowerCut(0)
					y.quarry.Start()
				}
				y.Rounds(200)
				for _, b := range bans {
					if err := b.try(); !errors.Is(err, b.refusal) {
						y.T.Errorf("after the restart, %s gives %v", b.name, err)
					}
				}
			})
		})
	}
}
