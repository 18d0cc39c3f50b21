package schedule

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/oracle"
	"depotledger.example/depot/internal/storage/disk"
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
	p.planReverts(seed)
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

// Rejoining is Reverting with some members that neither life reaches, until all the links come back at once.
// Those meet holders of both branches while they hold neither, so that no new link has a fork to find.
func Rejoining(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 16))}
	p.planReverts(seed)
	p.Config.Members = 4 + p.IntN(4)
	taken := p.between(time.Second, 10*time.Second)
	at := taken + p.between(6*time.Second, 12*time.Second)
	healed := at + p.between(2*time.Second, 12*time.Second)
	const w, first, second = 1, 0, 1 // the machine, and the sides of its lives; each later side is reached by neither
	p.add(taken, func(s *play) { s.reverts.snapshot(s.depots[w]) }, "take a snapshot of the memory of %s", who(w))
	sides := []int{first, second}
	for range p.Config.Members - len(sides) {
		sides = append(sides, p.IntN(4))
	}
	for a := range who(p.Config.Members) {
		for b := range a {
			other := a + b - w
			switch {
			case a != w && b != w && sides[a] == sides[b]:
			case a != w && b != w || sides[other] > second:
				p.cutFor(taken, healed-taken, a, b)
			case sides[other] == first:
				p.cutFor(at, healed-at, a, b)
			default:
				p.cutFor(taken, at-taken, a, b)
			}
		}
	}
	p.add(at, func(s *play) { s.reverts.revert(s.depots[w]) }, "revert %s to its snapshot", who(w))
	if p.IntN(2) == 0 { // a third life, which may begin while the first two are being mended
		again := p.between(at+time.Second, healed+5*time.Second)
		for other := range who(p.Config.Members) {
			if other != w {
				p.cutFor(again, p.between(time.Second, 8*time.Second), w, other)
			}
		}
		p.add(again, func(s *play) { s.reverts.revert(s.depots[w]) }, "revert %s to its snapshot again", who(w))
	}
	for range p.IntN(4) {
		oneOf(p.Rand, revertFaults...)(&p, p.between(at, healed+3*time.Second))
	}
	return p.Schedule
}

// TroubledReverts is Reverting or Rejoining with what else may befall a cluster meanwhile: a set of the counter, restarts
// that retire the machine's origins, a second life whose log is set aside, and damage to a store.
func TroubledReverts(seed uint64) *Schedule {
	p := planner{Schedule: []func(uint64) *Schedule{Reverting, Rejoining}[seed/2%2](seed), Rand: rand.New(rand.NewPCG(seed, 17))}
	p.Config.RetireAfter, p.Config.ScrubInterval = 2, oneOf(p.Rand, 2*time.Second, time.Hour)
	readAt := p.between(time.Second, p.Length-5*time.Second)
	p.add(readAt, func(s *play) { s.reverts.readCounter(s.depots[0]) }, "read the counter at a")
	p.add(p.between(readAt, p.Length), func(s *play) { s.reverts.setCounter(s.depots[0]) }, "set the counter at a")
	for range p.IntN(5) {
		p.add(p.between(time.Second, p.Length), func(s *play) { s.reverts.restart(false) }, "restart the machine")
	}
	for range 4 {
		p.add(p.between(time.Second, p.Length), func(s *play) { s.reverts.restart(true) }, "have the second life lose its store, if it has yet to meet a peer")
	}
	for range p.IntN(3) {
		p.add(p.between(time.Second, p.Length), func(s *play) { s.reverts.spoil(s.depots[0]) }, "flip a bit in a table at a")
	}
	return p.Schedule
}

func (p *planner) planReverts(seed uint64) {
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
}

const counterKey = document.Prefix + "counter"

// reverts is the clients and the audit of a Reverting schedule. The play's lock guards it.
type reverts struct {
	*play
	ledger              oracle.Ledger
	sightings           map[string][]sighting
	made                map[*oracle.Write]making
	salvaged            sim.Salvaged
	taken               *sim.Snapshot
	takenAt, revertedAt time.Time
	// since has the writes at the machine that will be reverted, each with its origin's head just after it.
	since    map[*oracle.Write][]causal.Head
	machine  *depot
	reverted bool          // at least once
	spoiled  bool          // some bit has been flipped
	counted  *replica.Item // a read of the counter
}

// A sighting is a context, and the values that came with it.
type sighting struct {
	context causal.Context
	values  []string
	at      time.Time
}

// A making is where, when and after what read a write was made.
type making struct {
	at       *depot
	began    time.Time
	sighting sighting
}

func (r *reverts) snapshot(d *depot) {
	if d.Up() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.takenAt = time.Now()
		r.taken, r.machine, r.since = new(d.Snapshot()), d, map[*oracle.Write][]causal.Head{}
	}
}

// revert destroys the writes since the snapshot that are on no other disk.
func (r *reverts) revert(d *depot) {
	if r.taken == nil {
		return
	}
	d.cutPower(0, 0)
	r.destroy(func(causal.Dot) bool { return true })
	r.mu.Lock()
	clear(r.since)
	r.reverted, r.revertedAt = true, time.Now()
	d.disks, d.origins = d.disks+1, d.origins[:0]
	r.mu.Unlock()
	d.Revert(*r.taken)
}

// destroy is told which of its writes the machine has lost, while it is off. Those that another disk has stay sure.
func (r *reverts) destroy(lost func(causal.Dot) bool) {
	elsewhere := map[*oracle.Write]bool{}
	r.mu.Lock()
	since := maps.Clone(r.since)
	r.mu.Unlock()
	for _, m := range r.Up() {
		ctx, cancel := r.patience()
		peer := m.Node().Replica()
		clock, _ := peer.DurableClock(ctx)
		clock, _ = peer.Origins().Whole(clock)
		for w, heads := range since {
			same := len(heads) > 0 && peer.Heads().Judge(heads[0]) == causal.Same // after a first revert, the peer's edit under that dot may be another
			elsewhere[w] = elsewhere[w] || clock.Covers(w.Dot) && (!r.reverted || same)
		}
		cancel()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for w := range r.since {
		w.Sure = w.Sure && (elsewhere[w] || !lost(w.Dot))
	}
}

// restart cuts the machine's power. Its store is lost only while it is reverted and alone, when it has the only copy of nobody else's edits.
func (r *reverts) restart(loseStore bool) {
	d := r.machine
	if d == nil || !d.Up() || loseStore && (!r.reverted || d.Status().Neighbours > 0 || d.Node().Replica().Origin() != r.taken.Origin()) {
		return
	}
	if d.cutPower(0, 0); loseStore {
		r.count(LifeRecovered)
		for _, f := range d.Disk.Files(replica.StoreDir + "/MANIFEST") {
			d.Disk.Flip(f.Path, f.Size/2)
		}
	}
	d.mustStart(true)
}

func (r *reverts) spoil(d *depot) {
	if d.Up() {
		path, offset := d.aPlace(disk.TableSuffix)
		d.Disk.Flip(path, offset)
		r.spoiled = true
	}
}

func (r *reverts) readCounter(d *depot) {
	if !d.Up() {
		return
	}
	ctx, cancel := r.patience()
	defer cancel()
	if item, _, err := d.Node().Get(ctx, replica.Session{}, counterKey); err == nil && !item.Context.Empty() {
		r.counted = &item
	}
}

// setCounter sets it to zero with that context, which takes off just what was read.
func (r *reverts) setCounter(d *depot) {
	if r.counted != nil && d.Up() {
		var counter struct{ N int64 }
		_ = json.Unmarshal(r.counted.Document.JSON, &counter)
		v, op := d.visit(false), replica.Op{Key: counterKey, Value: []byte(`{"n":0}`), Context: r.counted.Context}
		r.calls.Go(func() { r.write(v, &oracle.Write{Key: counterKey, Amount: -counter.N}, op, sighting{}) })
	}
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
			r.write(v, w, replica.Op{Key: counterKey, Value: fmt.Appendf(nil, `{"n":{"$inc":%d}}`, w.Amount), Blind: true}, sighting{})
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
		op := replica.Op{Key: key, Context: seen.context, Delete: !seen.context.Empty() && dice.IntN(5) == 0}
		if !op.Delete {
			op.Value = sim.AppendProse(fmt.Appendf(nil, "%016x", dice.Uint64()), dice, 0, r.schedule.Load.Words)
		}
		w := &oracle.Write{Key: key, Value: string(op.Value), Saw: seen.values}
		r.write(v, w, op, seen)
	})
}

func (r *reverts) read(v visit, key string) (seen sighting, ok bool) {
	ctx, cancel := r.patience()
	defer cancel()
	item, _, err := v.node.Get(ctx, replica.Session{}, key)
	if err != nil || !v.heard() {
		return seen, false
	}
	seen.context, seen.at = item.Context, time.Now()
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

func (r *reverts) write(v visit, w *oracle.Write, op replica.Op, seen sighting) {
	r.mu.Lock()
	r.ledger.Writes, r.made[w] = append(r.ledger.Writes, w), making{v.depot, time.Now(), seen}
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
			r.since[w] = v.node.Replica().Heads().Of(causal.Clock{w.Dot.Origin: 1})
		}
	}
}

// salvage is the operator, once the faults have ended. It keeps the largest side whose members
// serve and agree, and salvages the others there. If none of those is undamaged, one gives up its holes.
func (r *reverts) salvage(members []*sim.Member) {
	r.Rounds(sim.ConvergeRounds) // equal clocks say nothing until every fork has been found
	if r.spoiled {
		r.scrub(members)
		r.Rounds(sim.ConvergeRounds)
	}
	if r.taken == nil {
		return
	}
	serving := slices.DeleteFunc(slices.Clone(members), func(m *sim.Member) bool { return !m.Node().Ready() })
	whole := slices.DeleteFunc(slices.Clone(serving), func(m *sim.Member) bool { return len(m.Node().Damaged()) > 0 })
	var kept []*sim.Member
	for _, m := range whole {
		side := slices.DeleteFunc(slices.Clone(whole), func(other *sim.Member) bool { return !sameHeads(m, other) || !m.ShowsSame(other) })
		if len(side) > len(kept) {
			kept = side
		}
	}
	differs := func(m *sim.Member) bool { return !slices.Contains(kept, m) && sameHeads(m, kept[0]) }
	joined := r.reverted && slices.ContainsFunc(whole, differs) // which a member that is left out below does not show
	if unmixed := slices.DeleteFunc(slices.Clone(kept), func(m *sim.Member) bool { return r.leftBranch(m, kept) }); len(unmixed) > 0 {
		kept = unmixed
	}
	others := slices.DeleteFunc(slices.Clone(members), func(m *sim.Member) bool { return slices.Contains(kept, m) })
	if joined || slices.ContainsFunc(members, saysForked) {
		r.count(Fork)
	} else if !slices.ContainsFunc(members, hasNoGoodCopy) {
		return
	}
	if len(serving) == 0 {
		r.T.Fatalf("no member serves:\n%s", r.Cluster)
	}
	for _, m := range others {
		for _, w := range r.ledger.Writes {
			isKept := len(kept) > 0 && w.Dot.Origin != r.taken.Origin() && kept[0].Clock().Covers(w.Dot)
			w.Sure = w.Sure && (isKept || !holds(m.Node().Damaged(), w.Key)) // the only copy may have been there
		}
	}
	if len(kept) == 0 {
		r.salvaged = *r.GiveUp(serving[0])
	} else {
		r.salvaged = *r.Salvage(kept[0], others...)
	}
	for _, m := range others {
		r.nodes = append(r.nodes, m.Node())
	}
	r.Note("salvaged: %+v", r.salvaged.Report)
	for w, made := range r.made {
		w.Salvaged, w.Suspect = made.at == r.machine || !slices.Contains(kept, made.at.Member), w.Dot.Origin == r.taken.Origin()
		w.Listed = w.Salvaged && r.salvaged.Lists(strings.TrimPrefix(w.Key, document.Prefix))
	}
}

// salvageEscrows is the operator again, at each member that keeps an escrow for a salvage.
func (r *reverts) salvageEscrows(members []*sim.Member) {
	r.Rounds(sim.ConvergeRounds) // for the keepers to judge each gap
	for _, m := range members {
		if !says(m, "writes_in_escrow") {
			continue
		} else if !r.reverted {
			r.fail("%s says writes_in_escrow, and no machine has been reverted", m)
		}
		r.count(Escrow)
		got := m.Salvage()
		r.salvaged.Lines = append(r.salvaged.Lines, got.Lines...)
		for w, made := range r.made {
			w.Suspect = w.Suspect || w.Dot.Origin == r.taken.Origin() && slices.Contains(got.Values(w.Key), w.Value)
			if w.Amount != 0 && made.at == r.machine || w.Amount < 0 { // the machine's sum, and the set that took from it
				w.Listed = w.Listed || got.Lists(strings.TrimPrefix(w.Key, document.Prefix))
			}
		}
	}
}

func says(m *sim.Member, code string) bool {
	return slices.ContainsFunc(m.Status().Conditions, func(c health.Condition) bool { return c.Code == code })
}

func saysForked(m *sim.Member) bool { return says(m, "dots_used_twice") || says(m, "edits_in_doubt") }

// leftBranch reports whether some peers refuse a member for a branch that it held before a state delta, though it may show what they do.
func (r *reverts) leftBranch(m *sim.Member, peers []*sim.Member) bool {
	state, err := nodestate.Load(m.Disk.FS(), sim.DataDir)
	r.Must(err)
	return saysForked(m) && slices.ContainsFunc(state.Get().Unchecked, func(h causal.Head) bool {
		return slices.ContainsFunc(peers, func(p *sim.Member) bool { return p.Node().Replica().Heads().Judge(h) == causal.Forked })
	})
}

func sameHeads(a, b *sim.Member) bool {
	has := func(m, other *sim.Member) bool {
		return !slices.ContainsFunc(other.Node().Replica().Heads().Of(other.Clock()), func(h causal.Head) bool {
			return m.Node().Replica().Heads().Judge(h) != causal.Same
		})
	}
	return has(a, b) && has(b, a)
}

// audit demands that the members show the same, and that the writes of both lives are in that or in the salvage's list.
func (r *reverts) audit(members []*sim.Member) {
	r.salvageEscrows(members)
	r.Converge(members...)
	m := members[0]
	for i := range r.schedule.Load.Keys {
		if err := r.ledger.CheckFinal(keyName(i), m.Values(keyName(i)), r.salvaged.Values(keyName(i))); err != nil {
			r.fail("%v\n%s", err, r.history(keyName(i)))
		}
	}
	var counter struct{ N int64 }
	_ = json.Unmarshal(m.Get(counterKey).Document.JSON, &counter) // it may never have been written
	if err := r.ledger.CheckTotal(counter.N); err != nil {
		r.fail("%v", err)
	}
}

// history describes a key's writes, in order.
func (r *reverts) history(key string) string {
	var b strings.Builder
	for _, w := range r.ledger.Writes {
		if made := r.made[w]; w.Key == key {
			fmt.Fprintf(&b, "%s %s at %s: %.6q over %.6q, read at %s, sure=%t listed=%t\n", made.began.Format("05.000"),
				w.Dot, made.at, w.Value, w.Saw, made.sighting.at.Format("05.000"), w.Sure, w.Listed)
		}
	}
	return b.String()
}
