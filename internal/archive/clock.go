package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
)

const (
	// An archive compares its clock with so many other members', every so many rounds.
	clockPeers, clockRounds = 4, 60
	// clockSlack is how far apart clocks may be before one is taken to be wrong. It is above a round trip.
	clockSlack = 2 * time.Second
	// clockWait bounds a comparison, which may hold up the follower.
	clockWait = 2 * time.Second

	ageFile = "archive.json"
	// ageSaves is how often the age is saved in the time for which edits are kept, and ageSaveMax bounds the wait.
	ageSaves, ageSaveMax = 16, 10 * time.Minute
)

// A clusterClock is the median of the member's own clock and a few others'. An archive dates edits and bases by it, and
// those dates last, so one wrong clock must not decide them.
type clusterClock struct {
	mu     sync.Mutex
	offset time.Duration // of the median from the member's own; zero if that is within clockSlack
	// The last comparison was made at wall by the member's clock, and at monotonic by one that never jumps.
	wall, monotonic time.Time
}

// now returns the cluster's time, and whether other members have confirmed it since the member's clock last jumped.
func (c *clusterClock) now(own time.Time) (_ time.Time, confirmed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if own = own.Round(0); c.wall.IsZero() || (own.Sub(c.wall)-time.Since(c.monotonic)).Abs() > clockSlack {
		return own, false
	}
	return own.Add(c.offset), true
}

func (k *keeper) now() table.Time {
	now, _ := k.clock.now(k.host.Now())
	return table.EndOf(now)
}

// compareClocks leaves the clock as it is if no member answers.
func (k *keeper) compareClocks() {
	peers := slices.DeleteFunc(slices.Clone(k.replica.Roster().Members()), func(m roster.Member) bool {
		return m.ID == k.self || !k.host.Reaches(m.ID)
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ctx, cancel := context.WithTimeout(k.ctx, clockWait)
	defer cancel()
	answers := make(chan time.Duration, clockPeers)
	var calls sync.WaitGroup
	for _, peer := range peers[:min(len(peers), clockPeers)] {
		calls.Go(func() {
			var theirs time.Time
			if k.ask(ctx, peer.ID, request{Kind: kindTime}, &theirs) == nil {
				answers <- theirs.Sub(k.host.Now())
			}
		})
	}
	calls.Wait()
	offsets := []time.Duration{0}
	for len(answers) > 0 {
		offsets = append(offsets, <-answers)
	}
	if len(offsets) == 1 {
		return
	}
	slices.Sort(offsets)
	middle := offsets[(len(offsets)-1)/2 : len(offsets)/2+1]
	median := slices.MinFunc(middle, func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) })
	if median.Abs() <= clockSlack {
		median = 0
	}
	k.clock.mu.Lock()
	defer k.clock.mu.Unlock()
	k.clock.offset, k.clock.wall, k.clock.monotonic = median, k.host.Now().Round(0), time.Now()
}

func (k *keeper) watchClock() {
	for signal.Sleep(k.ctx, clockRounds*k.round) {
		k.compareClocks()
	}
}

var errOtherCluster = errors.New("its folder is another cluster's")

// An age is the time by which an archive trims, and takes its routine bases. It follows the clock, but gains on the
// time that has run by no more than an eighth. So a clock that is wrong everywhere, or at a member with no link, cannot
// delete the history. After the member has been down, edits are only kept for longer.
type age struct {
	Cluster string    `json:"cluster"`
	Reached time.Time `json:"reached"`

	advanced, saved time.Time // by the monotonic clock
}

// loadAge begins again from the clock if the file is damaged.
func (k *keeper) loadAge() (a age, _ error) {
	err := disk.Load(k.files, k.files.PathJoin(k.dir, ageFile), &a)
	if err == nil && a.Cluster != k.host.Cluster() {
		return a, errOtherCluster
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrDamaged) {
		return a, err
	}
	a.Cluster, a.advanced = k.host.Cluster(), time.Now()
	return a, nil
}

// advanceAge returns the age. Only the follower calls it.
func (k *keeper) advanceAge(keep time.Duration) time.Time {
	a, now, ran := &k.age, k.now().UTC(), time.Since(k.age.advanced)
	if most := a.Reached.Add(ran + ran/8); !a.Reached.IsZero() && most.Before(now) {
		a.Reached = most
	} else if a.Reached.IsZero() || now.After(a.Reached) ||
		now.Before(a.Reached.Add(-clockSlack)) && k.clockIsConfirmed() {
		a.Reached = now
	}
	if a.advanced = time.Now(); time.Since(a.saved) >= min(keep/ageSaves, ageSaveMax) {
		a.saved = time.Now()
		_ = disk.Save(k.files, k.files.PathJoin(k.dir, ageFile), a) // an older one only keeps edits for longer
	}
	if a.Reached.After(now) {
		return now
	}
	return a.Reached
}

func (k *keeper) clockIsConfirmed() bool {
	_, confirmed := k.clock.now(k.host.Now())
	return confirmed
}
