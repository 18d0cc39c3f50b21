package protocol

import (
	"cmp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// A record is how a peer has fared as the sender of a state delta, since this member last needed none. It
// outlasts the link, which a slow transfer may starve.
type record struct {
	slowness     float64 // seconds a byte, if its state delta was given up
	withheld     int     // state deltas that it has refused for its holes
	deltasFailed int     // state deltas that it has not brought, unless it was only busy
	// After a failure it is left alone until restUntil, and then asked after those that failed earlier.
	failedAt, restUntil time.Time
	busy                bool // it only said so
}

func (r *repair) recordOf(peer causal.MemberID) *record {
	if r.records[peer] == nil {
		r.records[peer] = new(record)
	}
	return r.records[peer]
}

// A source is a peer that could send a state delta.
type source struct {
	*link
	edits uint64  // that it has, and this member lacks
	cost  float64 // of each, in time
	// fitness comes before all else. It is what a full resync needs of its sender.
	fitness int
}

// cost is how long a peer takes to send an edit, compared with others: by its load, by
// those whom it already serves, and by its link's delay.
func (r *repair) cost(l *link) float64 {
	const ample, slowness, avoided = 50, 4, 64 // percent of a core is more than one repair can use
	cost := float64(1+int(l.status.Serving)) / float64(ample+min(Saturated-l.status.Load, ample))
	switch outlet := &r.c.outlet; {
	case outlet.avoids(l):
		cost *= avoided
	case l.slow(r.c.now) && !outlet.thin():
		cost *= slowness
	}
	return cost
}

// sources returns the peers that are wanted and can be asked, best first. A peer is
// the better the more it would bring, so that each state delta brings as much as any could.
func (r *repair) sources(clock causal.Clock, wanted func(*link) bool) (sources []source) {
	c := r.c
	for _, l := range c.links {
		if !c.serves(l) || !wanted(l) {
			continue
		}
		s := source{link: l, edits: clock.Lacks(l.ahead), cost: r.cost(l)}
		if c.nodeState.Refused && !clock.CoversAll(l.watermark) {
			s.fitness += 2 // only its like can end the refusal
		}
		if c.nodeState.Refused && l.status.Ready {
			s.fitness++
		}
		sources = append(sources, s)
	}
	// Chance breaks ties, so that not everyone asks the same peer.
	c.rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	slices.SortStableFunc(sources, func(a, b source) int {
		return cmp.Or(cmp.Compare(b.fitness, a.fitness), cmp.Compare(a.record.slowness, b.record.slowness), a.record.failedAt.Compare(b.record.failedAt),
			cmp.Compare(float64(b.edits+1)/b.cost, float64(a.edits+1)/a.cost))
	})
	return sources
}

// fullest returns the sender for a state delta: the source with most edits among those that are as sound as the best.
// A small one takes about as long from a busy peer as from an idle one, and whatever it leaves out may need another.
func (r *repair) fullest(best source, sources []source) source {
	c := r.c
	for _, s := range sources {
		alike := s.fitness == best.fitness && s.record.slowness == best.record.slowness && s.record.failedAt.Equal(best.record.failedAt)
		sound := s.offersWholeDelta() && !s.slow(c.now) && !c.outlet.avoids(s.link)
		if s.edits > best.edits && s.edits <= c.WideEdits && alike && sound {
			best = s
		}
	}
	return best
}

// rested leaves out the sources that have just failed. While one of the fittest is only
// busy, it is worth more to wait for that than to go on to the less fit.
func rested(sources []source, now time.Time) (ready []source) {
	least := 0
	for _, s := range sources {
		if !now.Before(s.record.restUntil) && s.fitness >= least {
			ready = append(ready, s)
		} else if s.record.busy {
			least = max(least, s.fitness)
		}
	}
	return ready
}

// fail notes that a peer did not send what it was asked for.
func (r *repair) fail(peer causal.MemberID, busy bool) {
	c, record := r.c, r.recordOf(peer)
	if record.busy, record.restUntil = busy, c.now.Add(c.jitter(c.Round/2)); !busy {
		record.failedAt = c.now
	}
}

// doWithout goes on without a peer's edits, which it withholds while it may yet repair its holes. Each
// request for them interrupts delivery, so those grow rarer.
func (r *repair) doWithout(peer causal.MemberID) {
	const refusalsPerRound, restRoundsMax = 8, 16
	c, record := r.c, r.recordOf(peer)
	record.withheld = min(record.withheld+1, refusalsPerRound*restRoundsMax)
	record.restUntil = record.restUntil.Add(c.Round * time.Duration(record.withheld) / refusalsPerRound)
}

// anyWithheld reports whether some peer has refused a state delta for its holes.
func (r *repair) anyWithheld() bool {
	return slices.ContainsFunc(r.c.links, func(l *link) bool { return l.record.withheld > 0 })
}

// mustTakeHoles reports whether the only way to some edits is a state delta with holes, whose keys this member
// would then refuse too. Every peer that has those edits must have said that it cannot repair its holes, and
// must since have had time to try this member's copy.
func (r *repair) mustTakeHoles(clock causal.Clock, best source, all []source) bool {
	const graceRounds = 6
	endsRefusal := func(s source) bool { return r.c.nodeState.Refused && !clock.CoversAll(s.watermark) }
	return !slices.ContainsFunc(all, func(s source) bool {
		rival := s.edits > 0 && (endsRefusal(s) || !endsRefusal(best)) || s.link == best.link
		return rival && (s.noGoodCopyAt.IsZero() || r.c.now.Sub(s.noGoodCopyAt) < graceRounds*r.c.Round)
	})
}
