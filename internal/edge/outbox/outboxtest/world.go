// Package outboxtest plays seeded histories of an edge's outbox against a model of the members, checks its promises at
// every step, and records the steps. The same seed always gives the same record, which can then test another outbox.
package outboxtest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
)

// Edge is the name of the edge in every history, and BeganMS the Unix time of its first step.
const Edge, BeganMS = "van", 1_800_000_000_000

const (
	// stepMin is the least time between two steps. It outlasts the gap between two pushes of a stream.
	stepMin = 50 * time.Millisecond
	// unsettledMax keeps every push within the least size, which outboxes need not measure alike.
	unsettledMax = 12
)

// A Site is what a history is played for.
type Site int

const (
	OnEdge Site = iota
	// OnTablet gives the same rules what a tablet gives its own. A home has one push at a time. And spares are kept
	// outside the outbox, so the pusher does not see them, and a user's word to set them aside must be given again.
	OnTablet
)

// A world is one edge, and the members.
type world struct {
	t testing.TB
	*rand.Rand
	elapsed time.Duration
	steps   []Step
	members members

	// The edge.
	site    Site
	box     outbox.Outbox
	disk    *Disk
	pusher  outbox.Pusher
	flights map[causal.Origin]wire.Push
	words   map[causal.Origin]outbox.Word
	// Its view, and the pull that feeds that.
	parent   causal.MemberID
	disks    [3]uint64 // of each parent
	clock    causal.Clock
	installs int
	stable   causal.Clock // as the present pull has said

	written  []outbox.Operation
	released causal.Clock
}

// Play returns a history of some random steps, and then of those that bring every operation to the members.
func Play(t testing.TB, site Site, seed uint64, steps int) []Step {
	first := causal.NewOrigin(1, 1)
	w := &world{
		t: t, Rand: rand.New(rand.NewPCG(seed, 0)), disk: NewDisk(), site: site,
		flights: map[causal.Origin]wire.Push{}, words: map[causal.Origin]outbox.Word{}, disks: [3]uint64{0, 1, 1},
		released: causal.Clock{},
		members: members{
			made: causal.Clock{}, stable: causal.Clock{}, clock: causal.Clock{first: 1}, origin: first,
			doubted: map[causal.Dot]bool{}, fates: map[causal.Dot]fate{},
		},
	}
	w.startPusher()
	w.compare(1, false)
	for len(w.steps) < steps {
		w.randomStep()
	}
	w.heal()
	w.checkFates()
	return w.steps
}

func (w *world) randomStep() {
	switch n := w.IntN(100); {
	case n < 22:
		w.write()
	case n < 46:
		w.tick()
	case n < 60:
		w.answer(wire.OperationsMax)
	case n < 64:
		w.answer(w.IntN(3))
	case n < 69:
		w.fail([]int{-1, 401, 429, 503}[w.IntN(4)])
	case n < 77:
		w.commit(false, false)
	case n < 82:
		w.spread()
	case n < 88:
		w.elapsed += []time.Duration{time.Second / 4, time.Second, 3 * time.Second, 20 * time.Second}[w.IntN(4)]
	case n < 90:
		w.restart()
	case n < 92:
		w.compare(causal.MemberID(1+w.IntN(2)), false)
	case n < 93:
		w.disks[w.parent]++
		w.link()
		w.sayStable()
	case n < 95:
		w.doubt()
	case n < 96:
		w.setAside()
	case n < 97:
		w.dropSpares()
	case n < 99:
		w.members.backup = w.members.stable.Clone()
	default:
		w.restore()
	}
}

func (w *world) now() time.Time { return time.UnixMilli(BeganMS).Add(w.elapsed) }

// record ends a step.
func (w *world) record(s Step) {
	s.MS, s.Did.Streams = w.elapsed.Milliseconds(), map[string][3]uint64{}
	for id, stream := range w.box.Unsettled() {
		s.Did.Streams[Spell(id)] = [3]uint64{stream.Released, stream.Made, stream.Last}
	}
	w.steps, w.elapsed = append(w.steps, s), w.elapsed+stepMin
}

// step takes the outbox through an event. It checks that the earlier outbox stays as it was, and that the effects
// alone keep the disk equal to the result.
func (w *world) step(event outbox.Event) {
	before, copied := w.box, deepCopy(w.box)
	open := w.open(before)
	var effects []outbox.Effect
	w.box, effects = before.Step(event)
	if w.disk.Store(w.box, effects); !same(before, copied) || !slices.Equal(w.open(before), open) {
		w.t.Fatalf("%#v has changed the outbox %v to %v", event, copied, before)
	}
	stored := w.disk.Load()
	if !same(stored, w.box) {
		w.t.Fatalf("after %#v the disk has %+v, and not %+v", event, stored, w.box)
	} else if tokens := slices.Sorted(maps.Keys(w.disk.Tokens)); !slices.Equal(tokens, w.box.Streams.IDs()) {
		w.t.Fatalf("after %#v the streams with tokens are %v, in %+v", event, tokens, w.box)
	}
}

// open returns the streams of an outbox that have operations, and take more.
func (w *world) open(o outbox.Outbox) []causal.Origin {
	return slices.DeleteFunc(o.Streams.IDs(), func(id causal.Origin) bool { return !o.IsOpen(id) })
}

// deepCopy returns the stored parts of an outbox, in memory of their own.
func deepCopy(o outbox.Outbox) outbox.Outbox {
	return outbox.Outbox{
		Streams: maps.Clone(o.Streams), Spares: outbox.Spares{Last: o.Spares.Last.Clone(), At: o.Spares.At.Clone()},
		Doubts: outbox.Doubts{SetAside: o.SetAside.Clone(), Forks: slices.Clone(o.Forks), OtherLives: o.OtherLives.Clone()},
	}
}

// same compares the stored parts of two outboxes.
func same(a, b outbox.Outbox) bool {
	return maps.Equal(a.Streams, b.Streams) && maps.Equal(a.Spares.Last, b.Spares.Last) &&
		maps.Equal(a.Spares.At, b.Spares.At) && maps.Equal(a.SetAside, b.SetAside) &&
		slices.Equal(a.Forks, b.Forks) && maps.Equal(a.OtherLives, b.OtherLives)
}

func (w *world) write() {
	unsettled, count := w.box.Unsettled(), uint64(0)
	for _, s := range unsettled {
		count += s.Last - s.Released
	}
	if count >= unsettledMax {
		return
	}
	op, earlier := outbox.Operation{Position: uint64(len(w.written) + 1)}, causal.Clock{}
	s := Step{Kind: "write"}
	for _, k := range w.Perm(5)[:1+w.IntN(2)] {
		key := fmt.Sprint("k", k)
		s.Keys, op.Writes = append(s.Keys, key), append(op.Writes, wire.Write{Key: key, Value: []byte("v")})
		for _, other := range slices.Backward(w.written) {
			if unsettled.Holds(other.Label) && slices.ContainsFunc(other.Writes, func(o wire.Write) bool { return o.Key == key }) {
				earlier.Raise(other.Label)
				break
			}
		}
	}
	slot, fresh := w.box.Place(w.parent, w.disks[w.parent], earlier), wire.NewStream(Edge, op.Position)
	slot.Label.Origin = cmp.Or(slot.Label.Origin, fresh)
	if slices.ContainsFunc(w.written, func(other outbox.Operation) bool { return other.Label == slot.Label }) {
		w.t.Fatalf("the label %s is used twice", slot.Label)
	}
	op.Label, op.After, op.Follows, op.Time = slot.Label, slot.After, slot.Follows, w.now().UnixMilli()
	op.Hash = op.Chained("")
	w.step(outbox.Written{Slot: slot, Hash: op.Hash})
	w.disk.Put(op)
	w.written, s.Stream = append(w.written, op), Spell(fresh)
	w.record(s)
}

// tick begins pushes until no more are due.
func (w *world) tick() {
	s := Step{Kind: "tick"}
	for orders := w.push(outbox.Tick{Installs: w.installs}).Orders; len(orders) > 0; {
		for _, order := range orders {
			if push := w.push(outbox.Assembled{Push: w.assemble(order)}).Send; len(push.Ops) == 0 {
				w.push(outbox.Answered{Stream: order.Stream})
			} else {
				w.flights[order.Stream], push.Hashes = push, nil
				push.Oldest = push.Oldest || order.Detour && push.First == w.box.Streams[push.Stream].Released+1
				s.Did.Pushes = append(s.Did.Pushes, push) // as it would go to the parent
			}
		}
		orders = w.push(outbox.Tick{Installs: w.installs}).Orders
	}
	slices.SortFunc(s.Did.Pushes, func(a, b wire.Push) int { return cmp.Compare(a.Stream, b.Stream) })
	w.record(s)
}

func (w *world) startPusher() {
	if w.pusher = (outbox.Pusher{}); w.site == OnTablet {
		w.pusher.PerHome = 1
	}
}

func (w *world) push(event outbox.PushEvent) outbox.Actions {
	if w.site == OnTablet {
		return w.pusher.Step(w.now(), w.box.Unsettled(), event)
	}
	return w.pusher.Step(w.now(), w.box.Streams, event)
}

func (w *world) assemble(order outbox.Order) wire.Push {
	if _, flying := w.flights[order.Stream]; flying {
		w.t.Fatalf("stream %s is pushed twice at once", order.Stream)
	} else if order.NeedsWord(w.box) {
		order.Word = w.words[order.Stream]
	}
	if label, due := order.SetsAside(); due && w.box.Streams.Pending(label) {
		w.disk.KeepAside(label)
		w.step(outbox.PutAside{Label: label})
	}
	order.Dated = true
	push, _, err := w.box.Assemble(order, w.disk, w.clock.Clone(), math.MaxUint64)
	if err != nil {
		w.t.Fatal(err)
	}
	return push
}

// land chooses a push that has had no answer.
func (w *world) land() (_ wire.Push, found bool) {
	if len(w.flights) == 0 {
		return wire.Push{}, false
	}
	id := slices.Sorted(maps.Keys(w.flights))[w.IntN(len(w.flights))]
	defer delete(w.flights, id)
	return w.flights[id], true
}

func (w *world) answer(most int) {
	if push, found := w.land(); found {
		pushed := w.members.take(push, most)
		w.push(outbox.Answered{Stream: push.Stream, Pushed: pushed})
		w.record(Step{Kind: "answer", Stream: Spell(push.Stream), Pushed: &pushed})
	}
}

// fail ends a push with no answer, or with a refusal. If it had no answer, it may have been made.
func (w *world) fail(status int) {
	push, found := w.land()
	if !found {
		return
	} else if status < 0 && w.IntN(2) == 0 {
		w.members.take(push, wire.OperationsMax)
	}
	w.push(outbox.Answered{Stream: push.Stream, Failure: "it failed", Status: max(status, 0)})
	w.record(Step{Kind: "answer", Stream: Spell(push.Stream), Status: status})
}

func (w *world) link() {
	w.stable = causal.Clock{}
	abandoned := w.push(outbox.Linked{}).Abandon
	s := Step{Kind: "link", Parent: w.parent, Disk: w.disks[w.parent]}
	for _, id := range abandoned {
		s.Did.Abandoned = append(s.Did.Abandoned, Spell(id))
	}
	w.record(s)
	for _, id := range abandoned {
		delete(w.flights, id)
		w.push(outbox.Answered{Stream: id, Failure: "it was given up"})
		w.record(Step{Kind: "answer", Stream: Spell(id), Status: -1})
	}
}

// compare begins a pull from some parent, which ends in an install.
func (w *world) compare(parent causal.MemberID, lost bool) {
	moved := parent != w.parent
	w.parent = parent
	w.link()
	w.step(outbox.Announced{Moved: moved})
	w.commit(true, lost)
	w.sayStable()
}

func (w *world) commit(install, lost bool) {
	receipts, retired := w.members.made.Clone(), outbox.Streams{}
	for id := range receipts {
		if _, held := w.box.Streams[id]; !held {
			retired[id] = w.disk.Streams[id]
		}
	}
	w.step(outbox.Checked{Receipts: receipts})
	if install {
		for id, s := range w.box.Streams {
			w.disk.KeepClock(causal.Dot{Origin: id, Counter: s.Last}, w.clock)
		}
		w.installs++
	}
	w.step(outbox.Committed{Receipts: receipts, Retired: retired, Install: install, Lost: lost, Now: w.now()})
	w.step(outbox.Settled{Stable: w.stable, Now: w.now()})
	w.clock = w.members.clock.Clone()
	w.record(Step{Kind: "commit", Receipts: numbersOf(receipts), Clock: numbersOf(w.clock), Install: install, Lost: lost})
}

// spread brings all that has been made to every member.
func (w *world) spread() {
	w.members.stable = w.members.made.Clone()
	w.sayStable()
}

// sayStable has the pull say what every member has, perhaps ahead of the receipts.
func (w *world) sayStable() {
	w.stable.Join(w.members.stable)
	w.step(outbox.Settled{Stable: w.stable, Now: w.now()})
	w.record(Step{Kind: "stable", Receipts: numbersOf(w.stable)})
}

func (w *world) restart() {
	w.box = w.disk.Load()
	w.startPusher()
	clear(w.flights)
	w.record(Step{Kind: "restart"})
	w.link()
	w.sayStable()
}

// doubt has the members lose track of whether some streams' next operations were made.
func (w *world) doubt() {
	for _, id := range w.box.Streams.IDs() {
		for n := range uint64(w.IntN(3)) {
			w.members.doubted[causal.Dot{Origin: id, Counter: w.members.made[id] + 1 + n}] = true
		}
	}
}

func (w *world) setAside() {
	for id, s := range w.box.Unsettled() {
		w.words[id] = outbox.Word{SetAside: s.Last}
	}
	w.record(Step{Kind: "set aside"})
}

func (w *world) dropSpares() {
	due := causal.Clock{}
	for op := range w.box.DueSpares(w.disk, outbox.Pressure{Cramped: true}) {
		if !w.members.stable.Covers(op.Label) {
			w.t.Fatalf("%s is released, though some member lacks it", op.Label)
		}
		due.Raise(op.Label)
		w.disk.Delete(op.Label)
	}
	for _, last := range due.Dots() {
		w.step(outbox.Released{Through: last})
	}
	w.released.Join(due)
	w.record(Step{Kind: "drop spares"})
}

// restore takes every member back to the backup, which ends the pushes and the pull.
func (w *world) restore() {
	for len(w.flights) > 0 {
		w.fail(503)
	}
	w.members.restore()
	w.disks[1], w.disks[2] = w.disks[1]+1, w.disks[2]+1
	w.compare(w.parent, true)
	if w.site == OnTablet && len(w.words) > 0 {
		w.setAside()
	}
}

// heal ends the faults, and waits for the outbox to settle.
func (w *world) heal() {
	w.setAside()
	for round := 0; len(w.box.Unsettled()) > 0; round++ {
		if round == 4*unsettledMax+len(w.written) {
			w.t.Fatalf("the outbox is stuck at %+v, and the members at %v", w.box, w.members.made)
		}
		w.elapsed += wire.RetryMax
		for w.tick(); len(w.flights) > 0; {
			w.answer(wire.OperationsMax)
		}
		w.commit(false, false)
		w.spread()
	}
}

// checkFates passes a history in which every write has been made, unless an operator set it aside or the members lost
// it after its spare had gone.
func (w *world) checkFates() {
	for _, op := range w.written {
		aside, _ := w.disk.IsAside(op.Label)
		switch fate := w.members.fates[op.Label]; {
		case fate == madeWhole:
		case fate == madeEmpty && aside:
		case fate != madeEmpty && w.released.Covers(op.Label):
		default:
			w.t.Fatalf("%s is lost, with the fate %d", op.Label, fate)
		}
	}
}
