package repair

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// These are in rounds.
const (
	// A copy that is ahead of the clock is usually covered within a moment, so nobody else is asked for aheadRounds.
	// It is dropped once the clock has come no nearer to it for hopelessRounds: its edits may have been lost.
	aheadRounds, hopelessRounds = 2, 16
	// A source that had nothing to give rests, and for longer once the repair is stuck.
	// Each call to a peer that cannot be called takes many rounds, in which no other is asked.
	restRounds, stuckRestRounds, uncallableRestRounds = 1, 4, 16
	// stuckRounds without progress, in which every neighbour has been asked, mean that there is no good copy.
	stuckRounds = 10
)

const (
	// A copy is of about copyRounds of the repair rate, within these bounds. It is what a broken call loses.
	copyRounds, copyBytesMin, copyBytesMax = 2, 32 << 10, 64 << 20
	// askRangesMax keeps an ask within a frame, even if its keys are all of the greatest length.
	askRangesMax = 2048
)

// Aside is the source that stands for the copies on this member's own disk. No member has that ID.
const Aside causal.MemberID = 0

// Observed is what a planner is told of the world at each step.
type Observed struct {
	Now   time.Time
	Holes []store.Range // in order
	Clock causal.Clock
	// Linked are the members that have a live link to this one, and Strangers all the others.
	Linked, Strangers []causal.MemberID
	// CatchingUp says that a state delta is on its way in, so that the clock will jump.
	CatchingUp bool
	// Full says that the disk has no room for the edits that the clock lacks.
	Full bool
}

// An action is what to do next: a fetch, a rebuild, or else a rest.
type action struct {
	drop    []*heldCopy // are of no more use, whatever else is done
	fetch   *fetch
	rebuild *rebuild
	rest    time.Duration
}

type fetch struct {
	from causal.MemberID
	ask  Ask
}

// A rebuild is of ranges that all have the same copies. With none, the log may have every edit.
type rebuild struct {
	ranges []store.Range
	copies []*heldCopy
}

// clock returns what the copies make up between them.
func (r *rebuild) clock() causal.Clock { return joinOf(r.copies) }

func joinOf(copies []*heldCopy) causal.Clock {
	clock := causal.Clock{}
	for _, c := range copies {
		clock.Join(c.Clock)
	}
	return clock
}

// A heldCopy is one that has been fetched, and is on the disk.
type heldCopy struct {
	Label
	path   string
	from   causal.MemberID
	came   time.Time
	lacked uint64    // of its edits, as of the last step; it cannot be used until that is zero
	nearer time.Time // when that last fell

	dictionaries []envelope.ID // that its values name
}

// An outcome is how a fetch has ended.
type outcome int

const (
	failed     outcome = iota // as by a broken line, which says nothing of the source
	answered                  // with a copy, or with none
	uncallable                // no connection can be made either way, though there may be a link
)

type source struct {
	due  time.Time // when it may be asked again
	last outcome
}

// A planner decides which copies to fetch, and when they are enough. It does no I/O and reads no clock.
//
// A range can be rebuilt when the join of its copies covers every edit that the clock covers and the log
// lacks. The planner learns of such edits as rebuilds fail, and asks only for copies that would have some.
type planner struct {
	round time.Duration
	rate  int64 // bytes a second

	copies   []*heldCopy  // oldest first
	needs    causal.Clock // the last edit of each origin that the log is known to lack
	learned  time.Time    // when needs last changed
	sources  map[causal.MemberID]source
	stranger causal.MemberID // the one that is asked beside the neighbours
	asks     int
	paid     time.Time // when the rate has paid for the last copy
	retry    time.Time // of a rebuild that has failed

	// fellShort has how many edits the clock still lacked of each source's last copy that was given up.
	// Coming that near to its next copy is no progress: only edits that were in flight have arrived.
	fellShort map[causal.MemberID]uint64

	progressed time.Time
	stuck      bool
}

// newPlanner returns one for damage that has just been found.
func newPlanner(now time.Time, round time.Duration, rate int64) *planner {
	p := &planner{round: round, rate: rate, needs: causal.Clock{}, fellShort: map[causal.MemberID]uint64{}, progressed: now}
	p.sources = map[causal.MemberID]source{Aside: {due: now.Add(round / 2)}} // which has only just failed
	return p
}

func (p *planner) rounds(n int) time.Duration { return time.Duration(n) * p.round }

// next returns the next action. A fetch must be followed by fetched, and a rebuild by rebuilt.
func (p *planner) next(o Observed) action {
	if p.stuck && o.Now.Sub(p.learned) >= p.rounds(stuckRounds) {
		// Those edits may since have proved to change no damaged key, or only keys that have been repaired.
		p.needs, p.learned = causal.Clock{}, o.Now
	}
	ahead := p.watchAhead(o)
	groups := p.group(o.Holes)
	a := action{drop: p.keepOnly(groups, ahead), rest: p.round / 4}
	for _, g := range groups {
		if g.clock().CoversAll(p.needs) {
			if !o.Now.Before(p.retry) {
				a.rebuild = g
			}
			return a
		}
	}
	if slices.ContainsFunc(ahead, func(c *heldCopy) bool { return o.Now.Sub(c.came) < p.rounds(aheadRounds) }) {
		a.rest = p.round / 32
		return a
	}
	p.judgeStuck(o, ahead)
	if from, found := p.choose(o, ahead); found {
		a.fetch = &fetch{from, p.ask(groups)}
	} else if unpaid := p.paid.Sub(o.Now); unpaid > 0 {
		a.rest = min(a.rest, unpaid)
	}
	return a
}

// watchAhead returns the copies that the clock does not cover yet, and that it still may.
func (p *planner) watchAhead(o Observed) (ahead []*heldCopy) {
	if o.CatchingUp {
		p.progress(o.Now)
		clear(p.fellShort)
	}
	for _, c := range p.copies {
		lacked := o.Clock.Lacks(c.Clock)
		if c.came.Before(o.Now) && lacked < c.lacked || o.CatchingUp {
			c.nearer = o.Now
			if before, tried := p.fellShort[c.from]; !tried || lacked < before {
				p.progress(o.Now)
			}
		}
		c.lacked = lacked
		useful := len(store.Intersect(c.Ranges, o.Holes)) > 0
		if lacked > 0 && useful && o.Now.Sub(c.nearer) < p.rounds(hopelessRounds) {
			ahead = append(ahead, c)
		} else if lacked > 0 && useful {
			p.fellShort[c.from] = lacked
		}
	}
	return ahead
}

// group parts the holes by the copies that can be used for them, and leaves out those that add nothing to the rest.
func (p *planner) group(holes []store.Range) []*rebuild {
	groups := []*rebuild{{ranges: holes}}
	for _, c := range p.copies {
		if c.lacked > 0 {
			continue
		}
		var parted []*rebuild
		for _, g := range groups {
			if inside := store.Intersect(g.ranges, c.Ranges); len(inside) > 0 {
				parted = append(parted, &rebuild{inside, append(slices.Clip(g.copies), c)})
			}
			if outside := store.Subtract(g.ranges, c.Ranges); len(outside) > 0 {
				parted = append(parted, &rebuild{outside, g.copies})
			}
		}
		groups = parted
	}
	for _, g := range groups {
		for _, c := range g.copies {
			others := slices.DeleteFunc(slices.Clone(g.copies), func(other *heldCopy) bool { return other == c })
			if joinOf(others).CoversAll(c.Clock) {
				g.copies = others
			}
		}
	}
	return groups
}

// keepOnly forgets the copies that are neither in a group nor ahead, and returns them.
func (p *planner) keepOnly(groups []*rebuild, ahead []*heldCopy) (dropped []*heldCopy) {
	p.copies = slices.DeleteFunc(p.copies, func(c *heldCopy) bool {
		grouped := slices.ContainsFunc(groups, func(g *rebuild) bool { return slices.Contains(g.copies, c) })
		if grouped || slices.Contains(ahead, c) {
			return false
		}
		dropped = append(dropped, c)
		return true
	})
	return dropped
}

func holdsFrom(copies []*heldCopy, from causal.MemberID) bool {
	return slices.ContainsFunc(copies, func(c *heldCopy) bool { return c.from == from })
}

// choose returns the source that has been due for longest. One whose last copy is still ahead would only give a later.
func (p *planner) choose(o Observed, ahead []*heldCopy) (from causal.MemberID, found bool) {
	candidates := []causal.MemberID{Aside}
	if len(o.Linked) > 0 && !o.Now.Before(p.paid) {
		candidates = append(candidates, o.Linked...)
		if len(o.Strangers) > 0 && !slices.Contains(o.Strangers, p.stranger) {
			p.stranger = o.Strangers[0]
			p.sources[p.stranger] = source{due: o.Now.Add(p.rounds(stuckRestRounds))}
		}
		if len(o.Strangers) > 0 {
			candidates = append(candidates, p.stranger)
		}
	}
	for _, m := range candidates {
		due := p.sources[m].due
		if !due.After(o.Now) && !holdsFrom(ahead, m) && (!found || due.Before(p.sources[from].due)) {
			from, found = m, true
		}
	}
	if i := slices.Index(o.Strangers, from); found && i >= 0 && len(o.Strangers) > 1 {
		p.stranger = o.Strangers[(i+1)%len(o.Strangers)]
		p.sources[p.stranger] = source{due: o.Now.Add(p.rounds(stuckRestRounds))}
	}
	return from, found
}

// ask asks for every group at once. If their ranges are too many, successive asks take them in turn.
func (p *planner) ask(groups []*rebuild) Ask {
	ask := Ask{BytesMax: min(max(int64(float64(p.rate)*p.rounds(copyRounds).Seconds()), copyBytesMin), copyBytesMax)}
	var all []store.Range
	for _, g := range groups {
		all = append(all, g.ranges...)
	}
	turns := slices.Collect(slices.Chunk(store.Union(all), askRangesMax))
	p.asks++
	for _, g := range groups {
		if ranges := store.Intersect(g.ranges, turns[p.asks%len(turns)]); len(ranges) > 0 {
			ask.Wants = append(ask.Wants, Want{ranges, p.needs.Beyond(g.clock())})
		}
	}
	return ask
}

// fetched is told of the end of a fetch, and of the copy that it has brought, if any.
func (p *planner) fetched(from causal.MemberID, began, now time.Time, how outcome, c *heldCopy, bytes int64) {
	rest := p.rounds(restRounds)
	switch {
	case c != nil:
		c.from, c.came, c.nearer = from, now, now
		p.copies, rest = append(p.copies, c), 0
	case from == Aside:
		rest = max(rest, 4*now.Sub(began)) // a bad sector may take seconds to fail
	case how == uncallable:
		rest = p.rounds(uncallableRestRounds)
	default:
		rest = p.restAfterAnswer()
	}
	if p.sources[from] = (source{now.Add(rest), how}); from != Aside {
		p.paid = began.Add(time.Duration(float64(bytes) / float64(p.rate) * float64(time.Second)))
	}
}

// rebuilt is told of the end of a rebuild, and of the edits that it found neither in its copies nor in the log.
// After any other failure it forgets the copies, which may be the cause, and returns them.
func (p *planner) rebuilt(r *rebuild, now time.Time, missing causal.Clock, err error) (dropped []*heldCopy) {
	switch {
	case len(missing) > 0:
		p.needs.Join(missing)
		p.learned = now
	case err != nil:
		p.copies = slices.DeleteFunc(p.copies, func(c *heldCopy) bool { return slices.Contains(r.copies, c) })
		p.retry, dropped = now.Add(p.round), r.copies
		for _, c := range r.copies {
			p.sources[c.from] = source{now.Add(p.restAfterAnswer()), answered}
		}
	default:
		p.progress(now)
	}
	return dropped
}

func (p *planner) restAfterAnswer() time.Duration {
	if p.stuck {
		return p.rounds(stuckRestRounds)
	}
	return p.rounds(restRounds)
}

func (p *planner) progress(now time.Time) { p.progressed, p.stuck = now, false }

// judgeStuck decides whether no member in reach has a good copy. One that is cut off from all the others cannot tell.
func (p *planner) judgeStuck(o Observed, ahead []*heldCopy) {
	heard, unheard := 0, 0
	for _, m := range o.Linked {
		switch p.sources[m].last {
		case answered:
			heard++
		case failed:
			unheard++
		}
	}
	// A copy that has just come gives the clock time to move. That is bounded, since copies from several peers can take turns at being new.
	hopeful := o.Now.Sub(p.progressed) < p.rounds(hopelessRounds) &&
		slices.ContainsFunc(ahead, func(c *heldCopy) bool { return o.Now.Sub(c.nearer) < p.rounds(stuckRounds) })
	switch {
	case len(o.Linked) == 0 && len(o.Strangers) > 0:
		p.progress(o.Now)
	case o.Full && len(ahead)+len(p.fellShort) > 0: // a peer has a copy, and only room is lacking
		p.stuck = false
	case unheard == 0 && (heard > 0 || len(o.Linked) == 0) && !hopeful:
		p.stuck = p.stuck || o.Now.Sub(p.progressed) >= p.rounds(stuckRounds)
	}
}
