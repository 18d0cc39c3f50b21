package edges_test

import (
	"testing"

	"depotledger.example/depot/internal/edge/wire"
)

func TestASetThatWasPendingWhenItsCounterWasGivenUpTakesNothingOffLaterIncrements(t *testing.T) {
	loneStory(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.atQuarry().add(4)
		y.settle()
		siding.Reach()
		offline := y.crew(siding.Client())
		offline.patch(stock, `{"n":100}`, offline.doc(stock).Context)
		y.giveUp("\x01" + stock)
		y.Rounds(60)
		y.atQuarry().add(10)
		y.Rounds(10)
		y.at(y.a).wantCount(10)
		siding.Reach(y.a)
		y.settle()
		y.at(y.a).wantCount(110)
	})
}

// staleSet takes the quarry offline, where it adds 100 and 1000, and then sets the count to 50,000 with a context that lacks the 1000.
func (y yard) staleSet() {
	q := y.atQuarry()
	y.quarry.Reach()
	q.add(100)
	seen := q.doc(stock).Context
	q.add(1000)
	q.patch(stock, `{"n":50000}`, seen)
}

// wantCountAtEachStep has the quarry compare with its writes still pending, add 20, and then send them all.
func (y yard) wantCountAtEachStep(n int) {
	y.T.Helper()
	y.quarry.Line.Refuse(wire.PushPath)
	y.quarry.Reach(y.a)
	y.Rounds(60)
	q := y.atQuarry()
	q.wantCount(n)
	q.add(20)
	q.wantCount(n + 20)
	y.quarry.Line.Refuse("")
	y.settle()
	y.at(y.a).wantCount(n + 20)
	q.wantCount(n + 20)
}

func (y yard) restoreAll(backup []byte) {
	for _, m := range y.Members {
		m.PowerCut()
	}
	for _, m := range y.Members {
		m.Restore(backup)
		m.Options.AcceptStaleData = true
		m.Start()
	}
}

func TestOfflineWritesAddUpOnceTheirStreamsEarlierIncrementsAreLost(t *testing.T) {
	for name, c := range map[string]struct {
		offline           func(yard)
		givenUp, restored int
	}{
		"a set that saw one increment of two": {yard.staleSet, 51000, 51000},
		"a set that saw only lost increments": {func(y yard) {
			q := y.atQuarry()
			seen := q.doc(stock).Context
			q.add(1000)
			q.patch(stock, `{"n":50000}`, seen)
		}, 51000, 51000},
		"a set and then an increment": {func(y yard) {
			q := y.atQuarry()
			q.patch(stock, `{"n":50000}`, q.doc(stock).Context)
			q.add(1000)
		}, 51000, 51000},
		"a set": {func(y yard) { y.atQuarry().patch(stock, `{"n":50000}`, y.atQuarry().doc(stock).Context) }, 50000, 50000},
		// The sum that the backup has goes on, so it regains the lost 10.
		"an increment": {func(y yard) { y.atQuarry().add(1000) }, 1000, 1011},
	} {
		prepare := func(y yard) (backup []byte) {
			y.atQuarry().add(1)
			y.settle()
			backup = y.a.Backup()
			y.atQuarry().add(10)
			y.settle()
			y.quarry.Reach()
			c.offline(y)
			return backup
		}
		t.Run(name+", given up", func(t *testing.T) {
			loneStory(t, func(y yard) {
				prepare(y)
				y.giveUp("\x01" + stock)
				y.wantCountAtEachStep(c.givenUp)
			})
		})
		t.Run(name+", restored", func(t *testing.T) {
			story(t, func(y yard) {
				y.restoreAll(prepare(y))
				y.wantCountAtEachStep(c.restored)
			})
		})
	}
}

func TestAContextFromBeforeAGiveUpTakesNothingOffLaterIncrements(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().add(4)
		y.at(y.a).add(3)
		y.settle()
		seen := y.atQuarry().doc(stock).Context
		y.giveUp("\x01" + stock)
		y.Rounds(60)
		y.atQuarry().add(10)
		y.at(y.a).add(200)
		y.settle()
		y.quarry.Reach()
		y.atQuarry().patch(stock, `{"n":1000}`, seen)
		y.wantCountAtEachStep(1210)
	})
}

func TestAnotherEdgesSetReplacesTheLostIncrementsThatASumRegains(t *testing.T) {
	story(t, func(y yard) {
		siding, q := y.AddEdge("siding", held, y.a), y.atQuarry()
		q.add(1)
		y.settle()
		backup := y.a.Backup()
		q.add(10)
		y.settle()
		y.quarry.Reach()
		siding.Reach()
		q.add(100)
		s := y.crew(siding.Client())
		s.patch(stock, `{"n":5000}`, s.doc(stock).Context)
		y.restoreAll(backup)
		y.quarry.Reach(y.a)
		y.Rounds(60)
		siding.Reach(y.a)
		y.settle()
		y.at(y.b).wantCount(5100)
	})
}
