package repair

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

const round = time.Second

var east, west = causal.NewOrigin(2, 1), causal.NewOrigin(3, 1)

func clock(fromEast, fromWest uint64) causal.Clock {
	return causal.Clock{east: fromEast, west: fromWest}.Beyond(nil)
}

// keys parses ranges such as "a-c x-".
func keys(text string) (ranges []store.Range) {
	for field := range strings.FieldsSeq(text) {
		from, to, _ := strings.Cut(field, "-")
		ranges = append(ranges, store.Range{From: from, To: to})
	}
	return ranges
}

// A holder is a source as the planner meets it.
type holder struct {
	reads []store.Range
	clock causal.Clock
	how   outcome
}

// A world plays a planner against sources that answer at once.
type world struct {
	*planner
	Observed
	unlogged causal.Clock // the log has only the edits beyond it
	holders  map[causal.MemberID]*holder
	asked    map[causal.MemberID]int
	copied   int
}

func newWorld(holes string, own, unlogged causal.Clock, holders map[causal.MemberID]*holder) *world {
	w := &world{Observed: Observed{Now: time.Unix(0, 0), Holes: keys(holes), Clock: own}, unlogged: unlogged, holders: holders}
	w.planner, w.asked = newPlanner(w.Now, round, 1<<20), map[causal.MemberID]int{}
	for m := range holders {
		if m != Aside {
			w.Linked = append(w.Linked, m)
		}
	}
	slices.Sort(w.Linked)
	return w
}

// run steps until the holes have ended, or some rounds have passed.
func (w *world) run(t *testing.T, rounds int) {
	t.Helper()
	for steps, end := 0, w.Now.Add(w.rounds(rounds)); len(w.Holes) > 0 && w.Now.Before(end); steps++ {
		if steps > 1000*rounds {
			t.Fatal("the planner never rests")
		}
		switch a := w.next(w.Observed); {
		case a.fetch != nil:
			w.fetch(a.fetch)
		case a.rebuild != nil:
			w.rebuild(t, a.rebuild)
		default:
			w.Now = w.Now.Add(a.rest)
		}
	}
}

func (w *world) fetch(f *fetch) {
	h := w.holders[f.from]
	if w.asked[f.from]++; h == nil {
		h = &holder{how: answered}
	}
	var wanted []store.Range
	for _, want := range f.ask.Wants {
		if slices.ContainsFunc(want.Lacking.Entries(), h.clock.Covers) {
			wanted = append(wanted, want.Ranges...)
		}
	}
	var c *heldCopy
	if ranges := store.Intersect(store.Union(wanted), h.reads); len(ranges) > 0 {
		c = &heldCopy{Label: Label{Ranges: ranges, Clock: h.clock}}
		w.copied++
	}
	w.fetched(f.from, w.Now, w.Now, h.how, c, 0)
}

func (w *world) rebuild(t *testing.T, r *rebuild) {
	have := r.clock()
	if !w.Clock.CoversAll(have) {
		t.Fatalf("it has used copies at %v, and its clock is %v", have, w.Clock)
	}
	missing := (&replay{have: have}).next(w.unlogged)
	if len(missing) == 0 {
		w.Holes = store.Subtract(w.Holes, r.ranges)
	}
	w.rebuilt(r, w.Now, missing, nil)
}

func whole(c causal.Clock) *holder { return &holder{keys("-"), c, answered} }

func TestThePlannerFetchesOnlyCopiesThatHelp(t *testing.T) {
	type holders = map[causal.MemberID]*holder
	for name, c := range map[string]struct {
		unlogged causal.Clock
		holders  holders
		left     string
		copies   int
	}{
		"the log has every edit":          {nil, holders{2: whole(clock(9, 9))}, "", 0},
		"one peer of several will do":     {clock(9, 9), holders{2: whole(clock(9, 9)), 3: whole(clock(9, 9))}, "", 1},
		"the log has what the peer lacks": {clock(5, 5), holders{2: whole(clock(6, 5))}, "", 1},
		"two peers have all between them": {clock(9, 9), holders{2: whole(clock(9, 1)), 3: whole(clock(9, 1)), 4: whole(clock(1, 9))}, "", 2},
		"each peer can read a part": {clock(9, 9), holders{
			2: {keys("-b"), clock(9, 9), answered}, 3: {keys("b-"), clock(9, 9), answered},
		}, "", 2},
		"the tables that were set aside have the rest": {clock(9, 9), holders{Aside: whole(clock(9, 0)), 2: whole(clock(0, 9))}, "", 2},
		"no peer can read a part":                      {clock(9, 9), holders{2: {keys("-b x-"), clock(9, 9), answered}}, "b-c", 1},
		"no peer has some edit":                        {clock(9, 9), holders{2: whole(clock(9, 8)), 3: whole(clock(9, 8))}, "a-c x-", 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld("a-c x-", clock(9, 9), c.unlogged, c.holders)
			w.run(t, 200)
			if !slices.Equal(w.Holes, keys(c.left)) || w.copied != c.copies || w.stuck != (c.left != "") {
				t.Errorf("%q is left after %d copies, and stuck is %v", w.Holes, w.copied, w.stuck)
			}
			if c.left == "" && w.Now.Sub(time.Unix(0, 0)) > round {
				t.Errorf("it took until %v", w.Now)
			}
		})
	}
}

func TestACopyThatIsAheadWaitsForTheClock(t *testing.T) {
	w := newWorld("a-c", clock(1, 1), clock(1, 1), map[causal.MemberID]*holder{2: whole(clock(100, 1))})
	for w.Clock[east] < 100 { // as in a long replay
		if w.run(t, 1); w.stuck || w.copied != 1 {
			t.Fatalf("at %v it has fetched %d copies, and stuck is %v", w.Clock, w.copied, w.stuck)
		}
		w.Clock = clock(w.Clock[east]+1, 1)
	}
	if w.run(t, 1); len(w.Holes) > 0 || w.copied != 1 {
		t.Errorf("%q is left after %d copies", w.Holes, w.copied)
	}
}

// The peer's disk is lost with the edits that only it had.
func TestACopyThatTheClockWillNeverCoverIsGivenUp(t *testing.T) {
	w := newWorld("a-c", clock(1, 1), clock(1, 1), map[causal.MemberID]*holder{2: whole(clock(100, 1))})
	w.run(t, 1)
	w.holders[2].clock = clock(1, 1)
	if w.run(t, hopelessRounds+1); len(w.Holes) > 0 {
		t.Errorf("%q is left", w.Holes)
	}
}

// Each copy is fetched again when it is given up, so one or another is always fresh.
func TestCopiesThatStayAheadDoNotPutOffNoGoodCopyForEver(t *testing.T) {
	w := newWorld("a-c", clock(1, 1), clock(1, 1), map[causal.MemberID]*holder{2: whole(clock(100, 1))})
	w.run(t, hopelessRounds/2)
	w.holders[3], w.Linked = whole(clock(1, 100)), append(w.Linked, 3)
	if w.run(t, 2*stuckRounds); !w.stuck {
		t.Error("it still hopes, though its clock has never moved")
	}
}

// West's edits keep coming, so the clock comes a little nearer to each new copy. East's never come.
func TestOtherMembersEditsDoNotPutOffNoGoodCopyForEver(t *testing.T) {
	peer := whole(nil)
	w := newWorld("a-c", clock(1, 1), clock(1, 1), map[causal.MemberID]*holder{2: peer})
	for n := range uint64(6 * hopelessRounds) {
		if n == hopelessRounds/2 {
			w.holders[3], w.Linked = peer, append(w.Linked, 3)
		}
		w.Clock, peer.clock = clock(1, n+1), clock(100, n+2)
		if w.run(t, 1); n >= 2*hopelessRounds && !w.stuck {
			t.Fatalf("it still hopes in round %d", n)
		}
	}
}

func TestNoGoodCopyIsSaidOnlyOfMembersThatHaveAnswered(t *testing.T) {
	for name, c := range map[string]struct {
		peers     []outcome
		strangers []causal.MemberID
		stuck     bool
	}{
		"it is the only member":          {nil, nil, true},
		"it is cut off":                  {nil, []causal.MemberID{9}, false},
		"all have answered":              {[]outcome{answered, answered}, []causal.MemberID{9}, true},
		"one call keeps failing":         {[]outcome{answered, failed}, nil, false},
		"one neighbour cannot be called": {[]outcome{answered, uncallable}, nil, true},
		"no neighbour can be called":     {[]outcome{uncallable}, nil, false},
	} {
		holders := map[causal.MemberID]*holder{}
		for i, how := range c.peers {
			holders[causal.MemberID(2+i)] = &holder{how: how}
		}
		w := newWorld("a-c", clock(9, 9), clock(9, 9), holders)
		w.Strangers = c.strangers
		if w.run(t, stuckRounds-1); w.stuck {
			t.Errorf("%s: it has given up early", name)
		}
		if w.run(t, 3); w.stuck != c.stuck {
			t.Errorf("%s: stuck is %v", name, w.stuck)
		}
	}
}

func TestStrangersAreAskedOneAtATime(t *testing.T) {
	w := newWorld("a-c", clock(9, 9), clock(9, 9), map[causal.MemberID]*holder{2: {how: answered}})
	for m := range causal.MemberID(20) {
		w.Strangers = append(w.Strangers, 10+m)
	}
	w.holders[29] = whole(clock(9, 9))
	if w.run(t, 10*stuckRestRounds); len(w.asked) > 2+10 {
		t.Errorf("it has asked %v", w.asked)
	}
	if w.run(t, 11*stuckRestRounds); len(w.Holes) > 0 {
		t.Errorf("it has not come to the last, after asking %v", w.asked)
	}
}

func TestManyRangesAreAskedForInTurn(t *testing.T) {
	w := newWorld("", clock(9, 9), clock(9, 9), map[causal.MemberID]*holder{2: {keys("5000-"), clock(9, 9), answered}})
	for i := range 3 * askRangesMax {
		w.Holes = append(w.Holes, store.Range{From: fmt.Sprintf("%04d", i), To: fmt.Sprintf("%04d+", i)})
	}
	if w.run(t, 10); len(w.Holes) != 5000 {
		t.Errorf("%d holes are left, and only 5000 have no copy", len(w.Holes))
	}
}

func TestARebuildThatFailsIsTriedAgainWithNewCopies(t *testing.T) {
	w := newWorld("a-c", clock(9, 9), clock(9, 9), map[causal.MemberID]*holder{2: whole(clock(9, 9))})
	w.rebuild(t, w.next(w.Observed).rebuild)
	w.fetch(w.next(w.Observed).fetch)
	if dropped := w.rebuilt(w.next(w.Observed).rebuild, w.Now, nil, errors.New("a copy is damaged")); len(dropped) != 1 {
		t.Errorf("it has dropped %d copies", len(dropped))
	}
	if w.run(t, 2); len(w.Holes) > 0 || w.copied != 2 {
		t.Errorf("%q is left after %d copies", w.Holes, w.copied)
	}
}
