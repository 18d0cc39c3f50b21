package schedule

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/oracle"
	"depotledger.example/depot/internal/storage/wal"
)

// These destroy no disk, so that the revert is the only way to lose an only copy.
var revertFaults = []func(*planner, time.Duration){
	(*planner).cutPair, (*planner).cutOneWay, (*planner).flap, (*planner).reset, (*planner).outage,
	(*planner).powerCutAtOp, (*planner).slowDisk, (*planner).ambush,
}

// Reverting returns a schedule of a seed in which a machine goes back to a snapshot of its memory, and uses its dots twice (R15).
func Reverting(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 15))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members: oneOf(p.Rand, 2, 3, 3, 4, 5), Round: time.Second, Retention: oneOf(p.Rand, 12*time.Second, 168*time.Hour, 168*time.Hour),
			LogLimit: []int64{wal.LimitMin, 64 << 20}[seed%2], Memory: 1 << 20,
			KeepChanges: oneOf(p.Rand, 0, time.Hour, time.Hour), RetireAfter: oneOf(p.Rand, 0, 2), SampleBytes: oneOf(p.Rand, 0, 4<<10),
		},
		Load:    Load{Pause: 80 * time.Millisecond, Keys: oneOf(p.Rand, 4, 16, 40), Words: oneOf(p.Rand, 0, 60)},
		Length:  p.between(35*time.Second, 50*time.Second),
		reverts: true,
	}
	w, taken := p.notFirst(), p.between(time.Second, 10*time.Second)
	at, lasting := taken+p.between(time.Second, 20*time.Second), p.lasting()
	p.add(taken, func(s *play) { s.reverts.snapshot(s.depots[w]) }, "take a snapshot of the memory of %s", w)
	// Its first life may reach only some members, and its second only the others.
	second := who(p.IntN(p.Config.Members))
	for a := range who(p.Config.Members) {
		if a != w && a >= second {
			p.cutFor(at, lasting, w, a)
		}
		for b := range second {
			if b != w && a == w {
				p.cutFor(taken, at-taken, w, b)
			} else if b != w && a >= second {
				p.cutFor(taken, at+lasting-taken, a, b)
			}
		}
	}
	p.add(at, func(s *play) { s.reverts.revert(s.depots[w]) }, "revert %s to its snapshot", w)
	for range p.IntN(6) {
		oneOf(p.Rand, revertFaults...)(&p, p.between(time.Second/2, p.Length))
	}
	return p.Schedule
}

const counterKey = document.Prefix + "counter"

// reverts is the clients and the audit of a Reverting schedule. The play's lock guards it.
type reverts struct {
	*play
	ledger    oracle.Ledger
	sightings map[string][]sighting
	taken     *sim.Snapshot
	since     []*oracle.Write // at the machine that will be reverted
	machine   *depot
}

// A sighting is a context, and the values that came with it.
type sighting struct {
	context causal.Context
	values  []string
}

func (r *reverts) snapshot(d *depot) {
	if d.Up() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.taken, r.machine = new(d.Snapshot()), d
	}
}

// revert destroys the writes since the snapshot that are on no other disk.
func (r *reverts) revert(d *depot) {
	if r.taken == nil {
		return
	}
	d.cutPower(0, 0)
	elsewhere := causal.Clock{}
	for _, m := range r.Up() {
		ctx, cancel := r.patience()
		peer := m.Node().Replica()
		clock, _ := peer.DurableClock(ctx)
		clock, _ = peer.Origins().Whole(clock)
		elsewhere.Join(clock)
		cancel()
	}
	r.mu.Lock()
	for _, w := range r.since {
		w.Sure = w.Sure && elsewhere.Covers(w.Dot)
	}
	d.disks, d.origins = d.disks+1, d.origins[:0]
	r.mu.Unlock()
	d.Revert(*r.taken)
}

// request reads a key and then writes it, mostly with that context, or else adds to the counter.
func (r *reverts) request(d *depot) {
	if r.machine != nil && r.rand.IntN(3) == 0 {
		d = r.machine
	}
	if !d.Up() {
		return
	}
	v, key, roll, dice := d.visit(false), r.aKey(), r.rand.IntN(100), rand.New(rand.NewPCG(r.rand.Uint64(), 0))
	r.calls.Go(func() {
		if roll < 20 {
			w := &oracle.Write{Key: counterKey, Amount: 1 + dice.Int64N(9)}
			r.write(v, w, replica.Op{Key: counterKey, Value: fmt.Appendf(nil, `{"n":{"$inc":%d}}`, w.Amount), Blind: true})
			return
		}
		seen, ok := r.read(v, key)
		if !ok || roll < 40 {
			return
		}
		r.mu.Lock()
		if past := r.sightings[key]; roll < 55 {
			seen = oneOf(dice, oneOf(dice, past...), oneOf(dice, past[max(0, len(past)-3):]...), sighting{})
		}
		r.mu.Unlock()
		op := replica.Op{Key: key, Context: seen.context, Delete: len(seen.context) > 0 && dice.IntN(5) == 0}
		if !op.Delete {
			op.Value = sim.AppendProse(fmt.Appendf(nil, "%016x", dice.Uint64()), dice, 0, r.schedule.Load.Words)
		}
		w := &oracle.Write{Key: key, Value: string(op.Value), Saw: seen.values, Fresh: roll >= 55}
		r.write(v, w, op)
	})
}

func (r *reverts) read(v visit, key string) (seen sighting, ok bool) {
	ctx, cancel := r.patience()
	defer cancel()
	item, _, err := v.node.Get(ctx, replica.Session{}, key)
	if err != nil || !v.heard() {
		return seen, false
	}
	seen.context = item.Context
	for _, sibling := range item.Siblings {
		seen.values = append(seen.values, string(sibling.Value))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.ledger.CheckWritten(key, seen.values); err != nil {
		r.fail("read at %s: %v", v, err)
	}
	r.sightings[key] = append(r.sightings[key], seen)
	return seen, true
}

func (r *reverts) write(v visit, w *oracle.Write, op replica.Op) {
	r.mu.Lock()
	r.ledger.Writes = append(r.ledger.Writes, w)
	r.mu.Unlock()
	ctx, cancel := r.patience()
	defer cancel()
	results, _, err := v.node.Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{op}})
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !v.heard() || errors.Is(err, replica.ErrOutcomeUnknown):
	case err != nil:
		r.ledger.Writes = slices.DeleteFunc(r.ledger.Writes, func(other *oracle.Write) bool { return other == w })
	default:
		if w.Sure, w.Dot = true, results[0].Dot; v.depot == r.machine {
			r.since = append(r.since, w)
		}
	}
}

// audit demands that the members show the same, and that this includes the writes of both lives.
func (r *reverts) audit(members []*sim.Member) {
	r.Converge(members...)
	m := members[0]
	forks := m.Node().Replica().Branches().Forks()
	r.reached[Fork] = min(len(forks), 1)
	for i := range r.schedule.Load.Keys {
		if err := r.ledger.CheckFinal(keyName(i), m.Values(keyName(i))); err != nil {
			r.fail("%v, after the forks %v", err, forks)
		}
	}
	var counter struct{ N int64 }
	_ = json.Unmarshal(m.Get(counterKey).Document.JSON, &counter) // it may never have been written
	if err := r.ledger.CheckTotal(counter.N); err != nil {
		r.fail("%v, after the forks %v", err, forks)
	}
}
