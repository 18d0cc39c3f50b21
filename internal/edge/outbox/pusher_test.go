package outbox

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

var noon = time.Unix(1_800_000_000, 0)

// pushOf returns a push of operations that follow nothing, with a clock of 600 members.
func pushOf(id causal.Origin, first uint64, ops int) wire.Push {
	clock := causal.Clock{}
	for o := range causal.Origin(600) {
		clock[o+1] = 1
	}
	return wire.Push{Stream: id, First: first, Ops: make([]wire.Op, ops), Hashes: make([]uint64, ops+1), Clock: clock}
}

func TestWhatIsPushedAfterEachAnswer(t *testing.T) {
	const last = 10
	made := func(n uint64) Answered { return Answered{Pushed: wire.Pushed{Made: n}} }
	for name, c := range map[string]struct {
		answer   Answered
		receipt  uint64
		installs int
		after    time.Duration
		sent     uint64
		size     int
	}{
		"all are made":             {answer: made(6), after: time.Second, sent: 6, size: 4},
		"too soon":                 {answer: made(6), sent: 6},
		"some are held":            {answer: made(4), after: time.Second, sent: 4, size: 1},
		"a refusal":                {answer: Answered{Failure: "forbidden", Status: 403}, after: time.Second, size: 1},
		"no answer":                {answer: Answered{Failure: "reset"}, after: time.Second, size: last},
		"no answer, but a receipt": {answer: Answered{Failure: "reset"}, receipt: 6, after: time.Second, sent: 6, size: 4},
		"an install lacks them":    {answer: made(6), receipt: 2, installs: 1, after: time.Second, sent: 2, size: 1},
		"no receipt comes":         {answer: made(6), after: receiptWait, size: 1},
		"more than were sent":      {answer: made(9), after: time.Second, sent: 9, size: 1},
		"another life made them":   {answer: Answered{Pushed: wire.Pushed{Made: 6}, Contradicted: true}, after: time.Second, size: 1},
		"one is in doubt":          {answer: Answered{Pushed: wire.Pushed{Made: 2, InDoubt: 3}}, sent: 2, size: 8},
	} {
		var p Pusher
		all := Streams{1: {Last: last}}
		c.answer.Stream = 1
		for _, event := range []PushEvent{Tick{}, Assembled{pushOf(1, 1, 6)}, c.answer} {
			p.Step(noon, all, event)
		}
		size := 0
		for _, order := range p.Step(noon.Add(c.after), Streams{1: {Last: last, Made: c.receipt}}, Tick{Installs: c.installs}).Orders {
			size = order.Count
		}
		if sent := p.deliveries[1].sent; sent != c.sent || size != c.size {
			t.Errorf("%s: the next push has %d after %d, want %d after %d", name, size, sent, c.size, c.sent)
		}
	}
}

func TestAStreamThatGoesBackDoesNotWaitForWhatItsLaterWriteFollowed(t *testing.T) {
	const a, b causal.Origin = 1, 2
	var p Pusher
	all := Streams{a: {Last: 3, Made: 2}, b: {Last: 3, Made: 2}}
	p.Step(noon, all, Tick{})
	push := pushOf(b, 3, 1)
	push.Ops[0].After = []causal.Dot{{Origin: a, Counter: 3}}
	sent := p.Step(noon, all, Assembled{push}).Send
	p.Step(noon, all, Answered{Stream: b})
	if orders := p.Step(noon, all, Tick{}).Orders; len(sent.Ops)+len(orders) > 0 {
		t.Errorf("its third write does not wait for the other stream's: %+v", orders)
	}
	if orders := p.Step(noon, Streams{a: {Last: 3}, b: {Last: 3}}, Tick{Installs: 1}).Orders; len(orders) != 1 || orders[0].Stream != b {
		t.Errorf("its first write waits too, though the other stream may need that: %+v", orders)
	}
}

func TestAHomeHasOnlyAFewPushesAndTheLongestOverdueGoFirst(t *testing.T) {
	var p Pusher
	all := Streams{9: {Home: 2, Last: 1}}
	for id := range causal.Origin(pushesMax + 1) {
		all[id+1] = Stream{Home: 1, Last: 1}
	}
	streamsOf := func(do Actions) (ids []causal.Origin) {
		for _, order := range do.Orders {
			ids = append(ids, order.Stream)
		}
		return ids
	}
	if ids := streamsOf(p.Step(noon, all, Tick{Viewless: true})); ids != nil {
		t.Errorf("with no view it pushes %v", ids)
	}
	if ids := streamsOf(p.Step(noon, all, Tick{})); !slices.Equal(ids, []causal.Origin{1, 2, 3, 4, 9}) {
		t.Errorf("it begins with %v", ids)
	}
	p.Step(noon, all, Answered{Stream: 1, Failure: "reset"})
	if ids := streamsOf(p.Step(noon.Add(10*time.Second), all, Tick{})); !slices.Equal(ids, []causal.Origin{5}) {
		t.Errorf("it goes on with %v", ids)
	}
	if ids := p.Step(noon.Add(wire.SilenceMax+1), all, Linked{}).Abandon; !slices.Equal(ids, []causal.Origin{2, 3, 4, 9}) {
		t.Errorf("after an outage it gives up %v", ids)
	}
}
