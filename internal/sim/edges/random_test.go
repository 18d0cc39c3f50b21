package edges_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

var (
	seedCount = flag.Uint64("seeds", 0, "how many random histories to play, if not the usual few")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first random history")
)

func seeds(usual uint64) iter.Seq[uint64] {
	if *seedCount > 0 {
		usual = *seedCount
	} else if testing.Short() {
		usual = 1
	}
	return func(yield func(uint64) bool) {
		for seed := *firstSeed; seed < *firstSeed+usual && yield(seed); seed++ {
		}
	}
}

// A worker is one pinned client. Each of its batches replaces a value of its own with the next number, and adds one to a field of
// its own in a shared document. So a write that is lost, made twice or torn shows as a difference between the two.
type worker struct {
	*client.Client
	t    *testing.T
	name string
	// acknowledged is the highest number that it has been answered for or shown, and others the highest count that it has seen of each worker.
	acknowledged int
	others       map[string]int
	sessionsLost int
}

func (w *worker) keys() client.Keys {
	return client.Keys{Values: []string{"wagon/" + w.name}, Docs: []string{stock}}
}

// look checks what a site shows, and returns the worker's number and its context.
func (w *worker) look(ctx context.Context, site *client.Client) (n int, _ client.Context, _ error) {
	read, err := site.Read(ctx, w.keys())
	if err != nil {
		return 0, "", err
	}
	var counts map[string]int
	values := valuesOf(read.Values[0])
	if len(values) > 0 {
		n, _ = strconv.Atoi(values[0])
	}
	if json.Unmarshal(read.Docs[0].Doc, &counts) != nil || len(values) > 1 || counts[w.name] != n || n < w.acknowledged {
		w.t.Errorf("%s had got to %d, and is shown %q with %s", w.name, w.acknowledged, values, describe(read.Docs[0]))
	}
	for other, seen := range w.others {
		if counts[other] < seen {
			w.t.Errorf("%s saw %s at %d, and now at %d", w.name, other, seen, counts[other])
		}
	}
	w.acknowledged, w.others = n, counts
	return n, read.Values[0].Context, nil
}

func (w *worker) work(ctx, stop context.Context, dice *rand.Rand) {
	for !w.t.Failed() && signal.Sleep(stop, time.Duration(1+dice.IntN(3000))*time.Millisecond) {
		n, seen, err := w.look(ctx, w.Client)
		if err == nil {
			_, err = w.Batch(ctx, []client.Op{
				{Key: "wagon/" + w.name, Value: fmt.Append(nil, n+1), Context: seen},
				{Key: stock, Doc: true, Value: fmt.Appendf(nil, `{%q:{"$inc":1}}`, w.name)},
			})
		}
		refusal, refused := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			w.acknowledged = n + 1
		case errors.Is(err, client.ErrSessionLost):
			w.SetSession("")
			w.others, w.sessionsLost = nil, w.sessionsLost+1
		case refused && refusal.Status < 500:
			w.t.Errorf("%s: %v", w.name, err)
		}
	}
}

func TestRandomFaultsLoseNothingRepeatNothingAndShowNothingOlder(t *testing.T) {
	for seed := range seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { story(t, func(y yard) { playRandomly(y, seed) }) })
	}
}

func playRandomly(y yard, seed uint64) {
	y.AddEdge("siding", held, y.c, y.b)
	stop, endWork := context.WithCancel(y.T.Context())
	var working sync.WaitGroup
	var workers []*worker
	for i := range uint64(4) {
		w := &worker{Client: y.Edges[i%2].Client(), t: y.T, name: fmt.Sprint("w", i)}
		workers = append(workers, w)
		working.Go(func() { w.work(y.T.Context(), stop, rand.New(rand.NewPCG(seed, i))) })
	}
	dice, wiped := rand.New(rand.NewPCG(seed, 99)), false
	for range 60 {
		wiped = y.strike(dice, y.Edges[dice.IntN(2)], y.Members[dice.IntN(3)], seed%2 == 1) || wiped
		y.Sleep(time.Duration(dice.IntN(20_000)) * time.Millisecond)
	}
	y.mendEverything()
	endWork()
	working.Wait()
	y.settle()
	for _, w := range workers {
		if w.acknowledged == 0 || w.sessionsLost > 0 && !wiped {
			y.T.Errorf("%s made %d writes, and lost %d sessions", w.name, w.acknowledged, w.sessionsLost)
		}
		_, _, err := w.look(y.T.Context(), y.Client(y.a))
		y.Must(err)
	}
	for _, e := range y.Edges {
		y.crew(e.Client()).wantSameAs(y.at(y.b), held...)
	}
}

// strike makes one random fault, or ends one. It reports whether a member has lost its disk.
func (y yard) strike(dice *rand.Rand, e *edges.Edge, m *sim.Member, mayWipe bool) (wiped bool) {
	if !e.Up() {
		e.Start()
	}
	switch dice.IntN(13) {
	case 0:
		e.PowerCut(dice.IntN(3) * 50)
		e.Start()
	case 1:
		e.Disk.CutPowerAt(sim.Nth(1+dice.IntN(40), sim.On("", "")), dice.IntN(3)*50)
	case 2:
		e.Reach(m)
	case 3, 4:
		e.Reach(y.Members...)
	case 5:
		e.Line.BreakNext(wire.PushPath, 0)
		e.Line.BreakNext(wire.PullPath, dice.IntN(600))
	case 6:
		e.Suspend(time.Minute)
	case 7:
		e.SetPrefixes(append([]string{fmt.Sprint("yard/", dice.IntN(3))}, held...)...)
	case 8:
		y.Repartition(m)
	case 9:
		y.Heal()
	case 10:
		m.PowerCut()
		m.Start()
	case 11:
		if wiped = mayWipe && y.a.Node().Ready() && y.b.Node().Ready() && y.c.Node().Ready(); wiped {
			m.Wipe()
			m.Start()
		}
	}
	return wiped
}

func (y yard) mendEverything() {
	y.Heal()
	for _, e := range y.Edges {
		e.Disk.Mend()
		if e.Reach(y.Members...); !e.Up() {
			e.Start()
		}
	}
	y.Rounds(60) // for calls that a cut has swallowed
}
