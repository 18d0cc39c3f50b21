package outbox

import (
	"maps"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func dot(id causal.Origin, n uint64) causal.Dot { return causal.Dot{Origin: id, Counter: n} }

func TestTheFreeStreamTakesNoOperationThatWouldWaitForAnother(t *testing.T) {
	const former, parent causal.MemberID = 1, 2
	o := Outbox{
		Streams: Streams{10: {Home: former, Last: 5, Made: 3}, 20: {Home: parent, Last: 5}, 30: {Home: parent, Last: 5}},
		open:    map[lane]tip{{home: parent}: {label: dot(20, 5)}},
	}
	for want, cases := range map[lane][]causal.Clock{
		{parent, 0, true}:  {{10: 4}, {10: 5, 20: 1, 30: 1}, {30: 1}, {10: 3, 20: 1, 30: 5}},
		{parent, 0, false}: {{}, {10: 3}, {20: 5}, {40: 1}},
	} {
		for _, earlier := range cases {
			if got := o.Place(parent, 0, earlier).lane; got != want {
				t.Errorf("after %v the lane is %v, want %v", earlier, got, want)
			}
		}
	}
}

// In each case, one open stream has written 6 operations, of which 4 are made, 3 are spares and 2 are released.
func TestWhatEachEventDoesToAStream(t *testing.T) {
	const id, disk = 1, 7
	stream := func(last, made, released, disk uint64) Stream {
		return Stream{Home: 1, Disk: disk, Last: last, Made: made, Released: released}
	}
	same, at := stream(6, 4, 2, disk), func(n uint64) causal.Clock { return causal.Clock{id: n} }
	suspect := func(receipt uint64, found Parting) Checked {
		return Checked{at(receipt), []Suspect{{dot(id, receipt), found, 2}}}
	}
	for name, c := range map[string]struct {
		event  Event
		want   Stream
		closed bool
		spare  uint64
		forks  int
		effect Effect
	}{
		"a receipt":                    {event: Committed{Receipts: at(5)}, want: stream(6, 5, 2, disk), spare: 3},
		"an older receipt":             {event: Committed{Receipts: at(3)}, want: same, spare: 3},
		"an install with an older":     {event: Committed{Receipts: at(3), Install: true}, want: stream(6, 3, 2, 0), spare: 3},
		"an install that lacks spares": {event: Committed{Receipts: at(2), Install: true}, want: stream(6, 2, 2, 0)},
		"one that lacks the released":  {event: Committed{Receipts: at(1), Install: true}, want: stream(6, 2, 2, 0), closed: true},
		"a loss of other edits":        {event: Committed{Receipts: at(4), Install: true, Lost: true}, want: same, closed: true, spare: 3},
		"another life's receipt":       {event: Committed{Receipts: at(9)}, want: stream(6, 6, 2, disk), closed: true, spare: 3, effect: OtherLife{id}},
		"stable, and not yet made":     {event: Settled{Stable: at(6)}, want: same, spare: 4, effect: StoreSpares{}},
		"a release":                    {event: Released{dot(id, 3)}, want: stream(6, 4, 3, disk)},
		"a new run":                    {event: Interrupted{}, want: same, closed: true, spare: 3},
		"a move":                       {event: Announced{Moved: true}, want: same, closed: true, spare: 3},
		"a ban of its last label":      {event: Announced{Named: at(6)}, want: same, spare: 3},
		"a ban of an unused label":     {event: Announced{Named: at(7)}, want: same, closed: true, spare: 3},
		"another hash":                 {event: suspect(5, Parting{}), want: same, spare: 3, forks: 1, effect: StoreDoubts{}},
		"a longer life":                {event: suspect(9, Parting{Shared: 5, Parted: true}), want: same, closed: true, spare: 3, forks: 1},
		"a longer life with all of it": {event: suspect(9, Parting{Shared: 6}), want: same, closed: true, spare: 3},
		"an operation past its record": {event: Found{Label: dot(id, 8)}, want: stream(8, 4, 2, disk), spare: 3},
	} {
		o := Outbox{Streams: Streams{id: same}, Spares: Spares{Last: at(3)}, open: map[lane]tip{{}: {label: dot(id, 6)}}}
		o, effects := o.Step(c.event)
		if o.Streams[id] != c.want || o.IsOpen(id) == c.closed || o.LastSpares()[id] != c.spare || len(o.Forks) != c.forks {
			t.Errorf("%s: the outbox is %+v", name, o)
		}
		if c.effect != nil && !slices.Contains(effects, c.effect) || (c.want != same) != slices.Contains(effects, Effect(StoreStream{id, c.want})) {
			t.Errorf("%s: the effects are %#v", name, effects)
		}
	}
}

func TestAForkKeepsWhatBothLivesHadAndMovesTheRest(t *testing.T) {
	o := Outbox{Streams: Streams{1: {Home: 3, Last: 6, Made: 2}}, Doubts: Doubts{Forks: []Fork{{From: 1, To: 2, Shared: 4}}}}
	m := o.Mover()
	for n, want := range map[uint64]causal.Dot{4: dot(1, 4), 5: dot(2, 1), 6: dot(2, 2)} {
		moved := m.Moved(Operation{Label: dot(1, n)})
		if moved.Label != want || slices.Contains(moved.After, dot(1, 4)) != (n == 5) {
			t.Errorf("operation %d becomes %+v", n, moved)
		}
	}
	if o, _ = o.Step(ForkMoved{}); len(o.Forks) > 0 || !maps.Equal(o.Streams, Streams{1: {Home: 3, Last: 4, Made: 2}, 2: {Home: 3, Last: 2}}) {
		t.Errorf("the outbox is %+v", o)
	}
}

func TestAStreamStaysClosedThoughItsStepIsNotStored(t *testing.T) {
	o := Outbox{Streams: Streams{1: {Last: 2}}, open: map[lane]tip{{}: {label: dot(1, 2)}}}
	later, _ := o.Step(Committed{Receipts: causal.Clock{1: 3}})
	if closed, changed := o.ClosedAs(later); !changed || closed.IsOpen(1) || closed.Streams[1].Made != 0 || !o.IsOpen(1) {
		t.Errorf("the outbox is %+v, and was %+v", closed, o)
	}
}
