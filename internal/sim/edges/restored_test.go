package edges_test

import (
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/bugtest"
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

// bootOldImage has the quarry write at b during a cut from a, and boots it from an earlier image with only some members in reach.
func (y yard) bootOldImage(reach ...*sim.Member) {
	seen := y.atQuarry().put(wagon, "old", "")
	y.settle()
	y.atQuarry().want(wagon, "old")
	image := y.quarry.Disk.Image()
	y.Partition(y.a)
	y.quarry.MoveTo(y.b)
	y.Rounds(3)
	y.atQuarry().put(wagon, "new", seen)
	_, err := y.atQuarry().addOnce("job")
	y.Must(err)
	y.Rounds(3)
	y.at(y.b).wantCount(1)
	y.quarry.PowerCut(0)
	y.quarry.Reach(reach...)
	y.quarry.Restore(image)
}

func (y yard) wantNoOldAnswer() {
	y.T.Helper()
	if item, err := y.atQuarry().Get(y.T.Context(), wagon); err == nil && string(item.Siblings[0].Value) != "new" {
		y.T.Errorf("it shows %s", item.Siblings[0].Value)
	}
	if _, err := y.atQuarry().addOnce("job"); err == nil {
		y.T.Error("the retry was made again")
	}
}

func TestAnEdgeOnAnOldImageAnswersNothingOnceItsOtherParentIsInReach(t *testing.T) {
	for name, rounds := range map[string]int{"at the start": 0, "a second later": 1, "two minutes later": 120} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				if rounds == 0 {
					y.bootOldImage(y.a, y.b)
				} else {
					y.bootOldImage(y.a)
					y.at(y.a).put("wagon/8", "which b lacks", "")
					y.Rounds(rounds)
					y.quarry.Reach(y.a, y.b)
					y.Rounds(5)
				}
				y.wantNoOldAnswer()
				y.quarry.Reach(y.a)
				y.quarry.Restart()
				y.wantNoOldAnswer()
				y.quarry.Reach(y.a, y.b)
				y.Heal()
				y.settle()
				y.everywhere(func(c crew) { c.wantCount(1); c.want(wagon, "new") })
			})
		})
	}
}

func TestAnAcceptedLossLastsOnlyUntilTheEdgeHasCaughtUp(t *testing.T) {
	story(t, func(y yard) {
		y.bootOldImage(y.a, y.b)
		for _, accept := range []bool{true, false} {
			y.quarry.Options.AcceptStaleData = accept
			y.quarry.Restart()
			y.Rounds(10)
			y.atQuarry().want(wagon, "old")
		}
		y.Heal()
		y.settle()
		y.Rounds(5)
		y.atQuarry().put("wagon/8", "which syncs the disk", "")
		y.settle()
		image := y.quarry.Disk.Image()
		y.Partition(y.a)
		y.quarry.MoveTo(y.b)
		y.Rounds(3)
		y.atQuarry().add(1)
		y.Rounds(3)
		y.quarry.PowerCut(0)
		y.quarry.Reach(y.a, y.b)
		y.quarry.Restore(image)
		if doc, err := y.atQuarry().GetDoc(y.T.Context(), stock); err == nil && string(doc.Doc) != `{"n":2}` {
			y.T.Errorf("it takes another old image for the loss that was accepted, and shows %s", doc.Doc)
		}
	})
}

// Its former disk's write is at a parent that has stayed cut off, as one that was removed by force does.
func TestAnEdgeOnANewDiskIsNotStoppedByAParentThatItCouldNotHaveMovedTo(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.atQuarry().add(1)
		y.Rounds(3)
		y.at(y.b).put(wagon, "shown", "")
		y.quarry.Reach(y.b)
		y.quarry.Options.Parents = []string{"http://b"}
		y.quarry.Restore(sim.NewDisk().Image())
		y.quarry.Settle()
		y.atQuarry().want(wagon, "shown")
		y.quarry.Options.Parents = []string{"http://a", "http://b"}
		y.quarry.Restart()
		y.Rounds(5)
		y.quarry.Reach(y.a, y.b)
		y.Rounds(10)
		y.atQuarry().want(wagon, "shown")
	})
}

func TestAnEdgeOnAnOldImageAnswersNothingThoughItHasRestartedOnTheOtherSideOfACut(t *testing.T) {
	bugtest.ExpectFailure(t, "Dusk1b", `it shows old`, func(t *testing.T) {
		story(t, func(y yard) {
			y.bootOldImage(y.a)
			y.at(y.a).put("wagon/8", "which b lacks", "")
			y.Rounds(10)
			y.atQuarry().want("wagon/8", "which b lacks")
			y.quarry.Reach(y.a, y.b)
			y.quarry.Restart()
			y.Rounds(5)
			y.wantNoOldAnswer()
		})
	})
}
