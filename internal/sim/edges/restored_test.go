package edges_test

import (
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func TestAnEdgeWhoseFolderIsACopyAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		seen := q.put(wagon, "deleted later", "")
		y.settle()
		image := y.quarry.Disk.Image().Copied()
		_, err := q.Delete(q.ctx, wagon, seen)
		y.Must(err)
		y.settle()
		y.quarry.Reach()
		y.quarry.Restore(image)
		y.quarry.Restart() // which finds no copy
		q = y.atQuarry()
		q.refused(client.ErrSyncing)(q.Get(q.ctx, wagon))
		y.quarry.Reach(y.a)
		y.settle()
		q.want(wagon)
	})
}

// A tool that restores a folder in place keeps the identity of any file that it finds unchanged.
func TestNoMarkerOfAnEdgeOutlastsAStartOrAMinute(t *testing.T) {
	story(t, func(y yard) {
		files := y.quarry.Disk.FS
		for _, pass := range []func(){y.quarry.Restart, func() { y.Sleep(70 * time.Second) }} {
			names, err := files().List(sim.DataDir)
			y.Must(err)
			pass()
			gone := 0
			for _, name := range names {
				if !disk.Exists(files(), sim.DataDir+"/"+name) {
					gone++
				}
			}
			if gone != 1 {
				y.T.Errorf("%d of %q have gone", gone, names)
			}
		}
	})
}

func TestAnEdgeOnAnOldImageLearnsSoFromItsParentsFirstWord(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "old", "")
		y.settle()
		y.atQuarry().want(wagon, "old")
		image := y.quarry.Disk.Image()
		y.at(y.a).fill(0, 3000)
		_, err := y.atQuarry().addOnce("job")
		y.Must(err)
		y.settle()
		y.quarry.Line.BreakNext(wire.PullPath, 100_000) // well before the receipt
		y.quarry.Restore(image)
		q := y.atQuarry()
		q.refused(client.ErrOutcomeUnknown)(q.addOnce("job"))
		y.quarry.Restore(image)
		y.atQuarry().wantCount(1)
	})
}

func TestRetriesLeaveDoubtThoughAnEdgeNeverRunsForAnEra(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Restore(y.quarry.Disk.Image().Copied())
		for minutes := 3; minutes <= 24; minutes += 3 {
			y.Sleep(3 * time.Minute)
			y.quarry.Restart()
			if doubt := y.quarry.Says("retries_in_doubt"); minutes < 10 && !doubt || minutes > 21 && doubt {
				y.T.Fatalf("after %d minutes, retries are in doubt: %t", minutes, doubt)
			}
		}
	})
}

func TestAnEdgeOnAnOldImageLearnsSoFromAnyParentInReach(t *testing.T) {
	for name, fault := range map[string]func(yard){
		"the image's parent is down":    func(y yard) {},
		"the image's parent is frozen":  func(y yard) { y.quarry.Line.Freeze(y.a.Name) },
		"the image's parent is cut off": func(y yard) { y.quarry.Reach(y.a, y.b) },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				y.settle()
				y.atQuarry().want(wagon)
				image := y.quarry.Disk.Image()
				y.Partition(y.a)
				y.quarry.MoveTo(y.b)
				y.Rounds(3)
				_, err := y.atQuarry().addOnce("job")
				y.Must(err)
				y.Rounds(3)
				y.at(y.b).wantCount(1)
				y.quarry.PowerCut(0)
				fault(y)
				y.quarry.Restore(image)
				if _, err := y.atQuarry().addOnce("job"); err == nil {
					y.T.Error("the retry was made again")
				}
				y.quarry.Line.Freeze("")
				y.quarry.Reach(y.a, y.b)
				y.Heal()
				y.settle()
				y.everywhere(func(c crew) { c.wantCount(1) })

				y.quarry.Restart() // which is no restore
				y.quarry.Line.Refuse(wire.PullPath)
				y.Rounds(3)
				y.atQuarry().wantCount(1)
			})
		})
	}
}

func TestARetryWaitsBrieflyForAFrozenParentAfterAStart(t *testing.T) {
	for _, frozen := range []string{"a", "b"} {
		t.Run(frozen, func(t *testing.T) {
			story(t, func(y yard) {
				y.settle()
				y.atQuarry().want(wagon)
				y.quarry.Line.Freeze(frozen)
				y.quarry.Restart()
				began := time.Now()
				if _, err := y.atQuarry().addOnce("job"); err != nil || time.Since(began) > 6*time.Second {
					y.T.Errorf("it took %s, and got %v", time.Since(began), err)
				}
			})
		})
	}
}

func TestAnEdgeThatWasRefilledAcrossACutAnswersAfterARestart(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.atQuarry().add(1)
		y.Rounds(3)
		y.at(y.b).put(wagon, "shown", "")
		y.quarry.Reach(y.b)
		y.quarry.Options.AcceptStaleData = true
		y.quarry.Restore(sim.NewDisk().Image())
		y.quarry.Settle()
		y.atQuarry().want(wagon, "shown")
		y.quarry.Options.AcceptStaleData = false
		y.quarry.Reach(y.a, y.b)
		y.quarry.Restart()
		y.Rounds(5)
		y.atQuarry().want(wagon, "shown")
	})
}
