package replication

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/timegap"
)

// What a stale disk took from a member before that was removed by force is no thief's work, and may spread.
// Across a cut only time can give that order. Wall clocks may be wrong by any amount, so each end measures a span
// on its own monotonic clock: the remover how long ago it made the removal, and the disk how long it has had the edits.
// A reboot or a gap in time makes the first span unknown and the second shorter, and the disk then stays apart.

// clockRateShare allows for two monotonic clocks whose rates differ by a thousandth, which is twice what NTP slews by.
const clockRateShare = 1000

// removalAges is what a member has timed. Gossip.mu guards it.
type removalAges struct {
	// made has the forced removals that this member has made since the machine was booted.
	made map[causal.MemberID]madeRemoval
	// clock is a stale disk's as of the last round, and gained has the last round in which it rose for each member.
	clock  causal.Clock
	gained map[causal.MemberID]time.Time
}

type madeRemoval struct {
	at   time.Time
	gaps timegap.Gaps
}

// A removalAge says that a member was removed by force no longer ago than that.
type removalAge struct {
	member causal.MemberID
	age    time.Duration
}

func (a removalAge) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, a.member), uint64(a.age.Milliseconds()+1))
}

func readRemovalAge(r *codec.Reader) removalAge {
	const millisecondsMax = 1 << 42 // over a century
	return removalAge{causal.ReadMember(r), time.Duration(min(r.Uint(), millisecondsMax)) * time.Millisecond}
}

// NoteForcing is called just before this member removes another by force.
func (g *Gossip) NoteForcing(id causal.MemberID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, tried := g.ages.made[id]; tried { // an attempt that failed may have been made
		return
	}
	g.ages.made[id] = madeRemoval{time.Now(), g.Replica.Gaps()}
	if g.Replica.Format().Disk() == format.Current {
		forcings := map[causal.MemberID]timegap.Moment{id: g.Time.Now()}
		g.NodeState.Change(func(s *nodestate.State) { // the next round saves it
			maps.Copy(forcings, s.Forcings)
			s.Forcings = forcings
		})
	}
}

// recallForcings returns the removals of earlier incarnations whose ages are still known.
func recallForcings(opts Options) map[causal.MemberID]madeRemoval {
	made, gaps := map[causal.MemberID]madeRemoval{}, opts.Replica.Gaps()
	for id, at := range opts.NodeState.Get().Forcings {
		now := time.Now()
		if age, known := opts.Time.Since(at); known {
			made[id] = madeRemoval{now.Add(-age), gaps}
		}
	}
	return made
}

// removalAges returns the ages that this member can vouch for. Release 3.0 refuses an introduction that has any.
func (g *Gossip) removalAges() (ages []removalAge) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(g.ages.made)) {
		if made := g.ages.made[id]; made.gaps == g.Replica.Gaps() && g.Replica.Format().Level() == format.Current {
			ages = append(ages, removalAge{id, time.Since(made.at)})
		}
	}
	return ages
}

// noteGains is told of a stale disk's clock in each round, and before it is judged. It needs mu.
func (a *removalAges) noteGains(clock causal.Clock) {
	for origin := range clock.Beyond(a.clock) {
		a.gained[origin.Member()] = time.Now()
	}
	a.clock.Join(clock)
}

// tookBefore reports whether the disk had all that it has of a member before its removal. The age was measured after asked.
func (a *removalAges) tookBefore(removal removalAge, asked time.Time) bool {
	return asked.Sub(a.gained[removal.member]) > removal.age+removal.age/clockRateShare
}
