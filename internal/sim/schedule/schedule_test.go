package schedule_test

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim/schedule"
	"depotledger.example/depot/internal/storage/wal"
)

// enoughToReachAll is how many schedules must between them take every rare path.
const enoughToReachAll = 100

var (
	schedules = flag.Uint64("schedules", min(max(enoughToReachAll, 16*uint64(runtime.GOMAXPROCS(0))), 256), "how many schedules to play")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first")
)

func TestRandomSchedules(t *testing.T) {
	playMany(t, schedule.Interrupting, *schedules, schedule.Paths...)
}

func TestSchedulesWithTheSettingsThatShip(t *testing.T) {
	playMany(t, schedule.Shipped, (*schedules+3)/4, schedule.Replay, schedule.FullResync)
}

// These cost more each, so there are fewer.
func TestSchedulesOfSlowTransfers(t *testing.T) {
	playMany(t, schedule.SlowTransfers, (*schedules+4)/5, schedule.StateDelta, schedule.Resume, schedule.IncomingAcrossRestart, schedule.Spool)
}

func TestSchedulesOfSides(t *testing.T) {
	playMany(t, schedule.Sides, (*schedules+7)/8, schedule.SharedDelta, schedule.Resume)
}

func TestSchedulesOfUnevenMembers(t *testing.T) {
	playMany(t, schedule.UnevenMembers, (*schedules+2)/3, schedule.Replay, schedule.StateDelta, schedule.FullResync)
}

func TestSchedulesOfDictionaries(t *testing.T) {
	playMany(t, schedule.Dictionaries, (*schedules+2)/3, schedule.NewDictionary, schedule.RangeRepair, schedule.StateDelta, schedule.FullResync)
}

func TestSchedulesOfPurges(t *testing.T) {
	playMany(t, schedule.Purging, (*schedules+5)/6, schedule.DroppedDictionary, schedule.ExactDocument, schedule.FullResync)
}

func TestSchedulesOfRottingDisks(t *testing.T) {
	playMany(t, schedule.Rotting, (*schedules+1)/2, schedule.Damaged, schedule.RangeRepair)
}

func TestSchedulesOfFalteringDisks(t *testing.T) {
	playMany(t, schedule.Faltering, (*schedules+3)/4, schedule.DiskFailure, schedule.StateDelta)
}

func TestSchedulesOfQueries(t *testing.T) {
	playMany(t, schedule.Queries, (*schedules+1)/2, schedule.QueryCompared, schedule.IndexBuilding, schedule.StateDelta, schedule.FullResync, schedule.RangeRepair)
}

func TestSchedulesOfUpgrades(t *testing.T) {
	playMany(t, schedule.Upgrading, (*schedules+2)/3, schedule.Replay, schedule.StateDelta, schedule.FullResync, schedule.RangeRepair)
}

func TestSchedulesOfWideRecords(t *testing.T) {
	playMany(t, schedule.WideRecords, (*schedules+4)/5, schedule.LongRead, schedule.StateDelta, schedule.FullResync)
}

func TestSchedulesOfSplitRecords(t *testing.T) {
	playMany(t, schedule.SplitRecords, (*schedules+4)/5, schedule.SplitAmbush, schedule.Resume, schedule.IncomingAcrossRestart, schedule.FullResync)
}

func TestSchedulesOfRottingWideRecords(t *testing.T) {
	playMany(t, schedule.RottingWideRecords, (*schedules+4)/5, schedule.LongRead, schedule.Damaged, schedule.RangeRepair)
}

func TestSchedulesOfAgingClusters(t *testing.T) {
	playMany(t, schedule.Aging, (*schedules+3)/4, schedule.Swept, schedule.SweptContext, schedule.StateDelta, schedule.FullResync, schedule.Expiry)
}

func TestSchedulesOfReopenedOrigins(t *testing.T) {
	playMany(t, schedule.Reopening, (*schedules+7)/8, schedule.Reopened)
}

func TestSchedulesOfRevertedMachines(t *testing.T) {
	playMany(t, schedule.Reverting, (*schedules+3)/4, schedule.Fork, schedule.StateDelta, schedule.FullResync)
}

func TestSchedulesOfRejoinedBranches(t *testing.T) {
	playMany(t, schedule.Rejoining, (*schedules+7)/8, schedule.Fork, schedule.StateDelta)
}

func TestSchedulesOfTroubledReverts(t *testing.T) {
	playMany(t, schedule.TroubledReverts, (*schedules+3)/4, schedule.Fork, schedule.LifeRecovered)
}

// Release 1.1 failed in these, and in those of the next three tests, as it renamed a branch.
func TestTroubledRevertsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{129, 2091, 394, 3434, 715} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfTroubledReverts", schedule.TroubledReverts(seed)) })
	}
}

func TestTroubledRevertsThatNeedTheOperator(t *testing.T) {
	for _, seed := range []uint64{1064, 3120, 500160, 4472} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfTroubledReverts", schedule.TroubledReverts(seed)) })
	}
}

func TestTroubledRevertsInWhichAHolderHasLostASharedSum(t *testing.T) {
	for _, seed := range []uint64{9200622, 9200910} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfTroubledReverts", schedule.TroubledReverts(seed)) })
	}
}

// The second life outgrows its log, and then loses its store.
func TestACounterIsExactThoughItIsSetAfterAnotherLifeHasBeenRecovered(t *testing.T) {
	play(t, "TestSchedulesOfTroubledReverts", schedule.TroubledReverts(4484))
}

// In the first no log was left to show the fork. In the second a branch came between a meeting and its state delta.
// In the third a member took an edit over one branch while it held the other.
func TestRevertsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{1555, 4378, 1013002} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfRevertedMachines", schedule.Reverting(seed)) })
	}
}

// A member installs a branch while its spool has the other's edits.
func TestARejoiningThatOnceFailed(t *testing.T) {
	play(t, "TestSchedulesOfRejoinedBranches", schedule.Rejoining(3001218))
}

func TestACounterStaysCertainThoughThreeLivesGoOnWithItsSum(t *testing.T) {
	for range 4 { // its course depends a little on the origins that are drawn
		play(t, "TestSchedulesOfRejoinedBranches", schedule.Rejoining(4000461))
	}
}

// A member that had found the fork took a state delta across it, or in the last sent one.
func TestStateDeltasThatOnceHidAFork(t *testing.T) {
	for _, seed := range []uint64{58, 74} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfTroubledReverts", schedule.TroubledReverts(seed)) })
	}
	t.Run("1078", func(t *testing.T) { play(t, "TestSchedulesOfRejoinedBranches", schedule.Rejoining(1078)) })
}

// A third life loses its store, and with it the hashes that would tell the first two apart. It then sends a state delta.
func TestAForkIsFoundThoughItsMachineHasLostItsHashes(t *testing.T) {
	for _, seed := range []uint64{7700415, 7700331} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := schedule.TroubledReverts(seed)
			if seed == 7700415 { // at level 4 a citation ends the second life's origin before it writes, so nothing forks
				s.Config.Level = format.Previous
			}
			if play(t, "TestSchedulesOfTroubledReverts", s)[schedule.Fork] == 0 {
				t.Error("no member has found the fork")
			}
		})
	}
}

// In the first a hole lasts, and there is no fork. In the second a holder has parts of two lives, which only a comparison shows.
func TestRevertsThatNeedASalvageThoughNoForkIsFound(t *testing.T) {
	for _, seed := range []uint64{3406, 3071} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfTroubledReverts", schedule.TroubledReverts(seed)) })
	}
}

// In both, three attempts at one table met a write that went astray, and the member stopped.
func TestABurstOfStrayWritesStopsNoMember(t *testing.T) {
	for _, seed := range []uint64{1003067, 1079212} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfRottingDisks", schedule.Rotting(seed)) })
	}
}

// In each, increments came back from an old disk or an old memory, which left a folded counter with no total.
func TestIncrementsThatComeBackLateCountOnce(t *testing.T) {
	t.Run("8105243", func(t *testing.T) { play(t, "TestSchedulesOfCounters", schedule.Counters(8105243)) })
	for _, seed := range []uint64{6116028, 6063058} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfRevertedMachines", schedule.Reverting(seed)) })
	}
}

func TestSchedulesOfCounters(t *testing.T) {
	playMany(t, schedule.Counters, (*schedules+3)/4, schedule.ExactDocument, schedule.StateDelta, schedule.FullResync)
}

// In this seed a scan of values is answered while a sync hangs, which holds only edits of documents. A power cut then takes those.
func TestAScanShowsNoEditOfTheOtherKindOfKey(t *testing.T) {
	play(t, "TestSchedulesOfCounters", schedule.Counters(447))
}

func TestSchedulesOfDocuments(t *testing.T) {
	playMany(t, schedule.Documents, (*schedules+1)/2, schedule.ExactDocument, schedule.Ban, schedule.StateDelta, schedule.FullResync, schedule.RangeRepair)
}

func playMany(t *testing.T, plan func(seed uint64) *schedule.Schedule, count uint64, paths ...schedule.Path) {
	test := t.Name()
	t.Setenv("GODEBUG", "tracebacklabels=1")          // so that a panic in any goroutine names its seed
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // nodes come and go by the thousand
	var mu sync.Mutex
	total, played := schedule.Tally{}, 0
	t.Run("seed", func(all *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			all.Run(fmt.Sprint(seed), func(t *testing.T) {
				if t.Parallel(); all.Failed() && flag.Lookup("test.failfast").Value.String() == "true" {
					t.Skip("another has failed") // -failfast alone does not stop parallel tests
				}
				tally := play(t, test, plan(seed))
				mu.Lock()
				defer mu.Unlock()
				total.Add(tally)
				played++
			})
		}
	})
	if t.Failed() {
		return
	}
	t.Logf("%d schedules passed, with:\n%s", played, total)
	for _, path := range paths {
		if total[path] == 0 && *schedules >= enoughToReachAll && uint64(played) == count {
			t.Errorf("no schedule reached: %s", path)
		}
	}
}

func play(t *testing.T, test string, s *schedule.Schedule) schedule.Tally {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("seed", fmt.Sprint(s.Seed))))
	defer func() {
		if t.Failed() {
			t.Logf("%s\nto play it again:\n\tgo test ./internal/sim/schedule -run %s -seed %d -schedules 1 -count 100 -failfast", s, test, s.Seed)
		}
	}()
	return s.Play(t)
}

// In half of this seed's runs a read is answered after a leaving member's roster
// record has taken a client's dot, and before that client has been refused.
func TestARosterRecordIsNotTakenForAWriteInFlight(t *testing.T) {
	t.Parallel()
	for range 8 {
		s := schedule.Random(137422)
		s.Length = 10 * time.Second
		s.Play(t)
	}
}

// In these seeds a leaver's log may drop the records of its drain before the client whose dot they took has its refusal.
func TestARosterRecordIsKnownAfterTheLogHasDroppedIt(t *testing.T) {
	for _, seed := range []uint64{6058055, 6008038} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, "TestSchedulesOfWideRecords", schedule.WideRecords(seed)) })
	}
}

// In this seed a member records that a removed one is owed, between a client's write being expected and being made.
func TestARosterRecordOnlyPostponesAWriteInFlight(t *testing.T) {
	play(t, "TestRandomSchedules", schedule.Random(1029278))
}

// The long outages have longer rounds, so that they are some thousands of them.

func TestTwelveHoursAwayNeedNoResync(t *testing.T) {
	t.Parallel()
	got := schedule.Outage(12*time.Hour, 15*time.Second, 4*wal.LimitMin).Play(t)
	if got[schedule.Expiry] > 0 || got[schedule.FullResync] > 0 || got[schedule.StateDelta] == 0 {
		t.Errorf("want a state delta, and no expiry or full resync:\n%s", got)
	}
}

func TestEightDaysAwayEndInAResync(t *testing.T) {
	t.Parallel()
	got := schedule.Outage(8*24*time.Hour, 4*time.Minute, 64<<20).Play(t)
	if got[schedule.Expiry] == 0 || got[schedule.FullResync] == 0 {
		t.Errorf("want an expiry and a full resync:\n%s", got)
	}
}

// A removed member keeps its link to one that has not heard, and refuses its calls.
// Five plays in six get there.
func TestANeighbourThatRefusesEveryCallIsAskedLast(t *testing.T) {
	for range 5 {
		play(t, "TestRandomSchedules", schedule.Random(248194))
	}
}

// The sender loses power behind a cut, and the asker's window waits for a ping to be acknowledged.
func TestAnAskerLeavesASenderThatDiedWhileItsPingWasOnTheLine(t *testing.T) {
	for range 3 {
		play(t, "TestSchedulesOfUnevenMembers", schedule.UnevenMembers(9100042))
	}
}
