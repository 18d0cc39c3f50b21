package schedule_test

import (
	"testing"

	"depotledger.example/depot/internal/sim/schedule"
)

var floorPaths = []schedule.Path{schedule.Floor, schedule.Baseline, schedule.Exception, schedule.StampBan, schedule.OtherBaseline}

func TestSchedulesWithFloors(t *testing.T) {
	playMany(t, schedule.WithFloors(schedule.Interrupting), (*schedules+1)/2, append(floorPaths, schedule.StateDelta, schedule.FullResync)...)
}

// In this seed the first member may record who a removed founder was, while a client's retry is in flight there.
func TestARemovedFoundersRecordIsNotTakenForARetry(t *testing.T) {
	for range 8 {
		play(t, "TestSchedulesWithFloors", schedule.WithFloors(schedule.Interrupting)(108))
	}
}

func TestSchedulesOfDocumentsWithFloors(t *testing.T) {
	playMany(t, schedule.WithFloors(schedule.Documents), (*schedules+3)/4, append(floorPaths, schedule.ExactDocument)...)
}

func TestSchedulesOfAgingClustersWithFloors(t *testing.T) {
	playMany(t, schedule.WithFloors(schedule.Aging), (*schedules+3)/4, append(floorPaths, schedule.Swept, schedule.SweptContext)...)
}

func TestSchedulesOfReopenedOriginsWithFloors(t *testing.T) {
	playMany(t, schedule.WithFloors(schedule.Reopening), (*schedules+7)/8, schedule.Baseline, schedule.Reopened)
}

func TestSchedulesOfRottingDisksWithFloors(t *testing.T) {
	playMany(t, schedule.WithFloors(schedule.Rotting), (*schedules+3)/4, schedule.Baseline, schedule.RangeRepair)
}

func TestSchedulesOfWideRecordsWithFloors(t *testing.T) {
	playMany(t, schedule.WithFloors(schedule.WideRecords), (*schedules+7)/8, schedule.Baseline, schedule.LongRead)
}
