package index

import (
	"sync"
	"time"

	"depotledger.example/depot/internal/budget"
)

// A page of a hundred takes 5 to 10 ms of a busy core. If it gave way after each slice, a slice of every background task
// would come between, and it would take three times as long. So a query begins with a head start, in which it does not give way.
// Head starts have one part in headStartShare of the time between them, and save up no more than headStartMax,
// which so bounds a save's wait for them however many queries there are.
const headStartMax, headStartShare = 10 * time.Millisecond, 5

// headStarts is the time that queries have saved up. It is safe for concurrent use.
type headStarts struct {
	mu      sync.Mutex
	emptyAt time.Time // from which the savings have grown
}

// take returns all the savings.
func (h *headStarts) take() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	saved := min(time.Since(h.emptyAt)/headStartShare, headStartMax)
	h.emptyAt = time.Now()
	return saved
}

func (h *headStarts) giveBack(unused time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.emptyAt = h.emptyAt.Add(-unused * headStartShare)
}

// A pace is one query's.
type pace struct {
	turns, following budget.Pace
	savings          *headStarts
	headStartEnds    time.Time
}

func (s *Set) newPace() *pace {
	return &pace{
		turns: s.db.Pace(), following: s.followingPace(),
		savings: &s.headStarts, headStartEnds: time.Now().Add(s.headStarts.take()),
	}
}

// followingPace is that of a query which finds the indexes behind. It takes turns with the links.
func (s *Set) followingPace() budget.Pace { return s.eng.Options().Budget.Scheduler().Link() }

// yield comes between the steps of the query's own work.
func (p *pace) yield() { p.yieldAs(&p.turns) }

// yieldFollowing comes between the steps of following the log. The query then has the
// set's lock, so nobody else can follow, and it must not take a long call's rests.
func (p *pace) yieldFollowing() { p.turns.Wait(func() { p.yieldAs(&p.following) }) }

func (p *pace) yieldAs(turns *budget.Pace) {
	if !p.hasHeadStart() {
		turns.Yield()
	}
}

func (p *pace) hasHeadStart() bool { return time.Now().Before(p.headStartEnds) }

// waited is told of a wait that has just ended. Others had the core meanwhile, so it has used none of the head start.
func (p *pace) waited(wait time.Duration) {
	if time.Now().Add(-wait).Before(p.headStartEnds) {
		p.headStartEnds = p.headStartEnds.Add(wait)
	}
}

// endHeadStart leaves what is left of it to the next query. It may be called again.
func (p *pace) endHeadStart() {
	if unused := time.Until(p.headStartEnds); unused > 0 {
		p.savings.giveBack(unused)
		p.headStartEnds = time.Time{}
	}
}
