package causaltest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Kind is what differs between plain values and documents. A draw returns a number below its argument.
type Kind interface {
	// Invent makes up the text of a write, which is empty for a delete.
	Invent(draw func(int) int, unique int) string
	Leaves(text string) []Leaf
	// Read returns a read's context. If partial is not nil, it draws from that which versions to leave out.
	Read(d *Depot, key string, partial func(int) int) (_ causal.Context, leftOut []causal.Dot)
	Draft(d *Depot, op Op) (causal.Edit, func(causal.Dot) causal.Answer, error)
	// MayRefuse reports whether a replica that has every edit may answer a write with that error.
	MayRefuse(Op, error) bool
	// Show returns the facts that the oracle judges, and all else that a reader can see.
	Show(causal.Record) (facts []string, all any)
	Collapse(causal.Record, *causal.Frontier) causal.Record
}

// An Op is a client's write.
type Op struct {
	Key, Text string
	Context   causal.Context
	// Blind says that it came with no context, and Fresh that its context is that of a read here and now.
	Blind, Fresh bool
	// Shares says that its context has seen an increment which may have gone into one sum with others that it has not.
	Shares bool
	// Partial, unless it is nil, draws how much of the record the writer has the memory to look inside.
	Partial func(int) int
}

// A held context is one that a client has.
type held struct {
	causal.Context
	Sight
	given     bool         // or else the client has none
	watermark causal.Clock // of all the replicas that had a part in it
	shares    bool
}

// A World is two to five depots, and clients who carry contexts of any age between them.
// Its seed chooses the faults of its history, and then each step.
type World struct {
	*rand.Rand
	kind Kind
	keys []string

	expiry      bool // the watermark passes any members, even a majority
	restores    bool // a backup or an empty disk takes a depot's place, and answers at once
	wrongClocks bool // wall clocks are far ahead or behind, and jump
	calm        bool // the watermark seldom moves, as while a member is away
	partials    bool
	cleanStops  bool  // most restarts end their origins first
	slowDeltas  bool  // much happens between the steps of a state delta
	burst       int   // the most batches that a link brings at once
	msPerTick   int64 // with zero, a hundred steps share each stamp

	depots, backups []*Depot
	sides           []int // of a partition
	skews           []int64
	now, origins    int
	clients         []map[string]held
	drawer          map[string][]held

	histories  map[string]*History
	batches    Batches
	reached    map[string]int
	cited      int          // how many citations have been made
	everStable causal.Clock // at any depot
	// Trace has a line for each step.
	Trace []string
}

// NewWorld returns a world that counts in reached the rare things that happen.
func NewWorld(seed uint64, kind Kind, reached map[string]int) *World {
	w := &World{
		Rand: rand.New(rand.NewPCG(seed, 1)), kind: kind, reached: reached,
		drawer: map[string][]held{}, histories: map[string]*History{}, everStable: causal.Clock{},
	}
	w.expiry, w.restores, w.wrongClocks, w.calm, w.partials = w.oneIn(2), w.oneIn(3), w.oneIn(2), w.oneIn(2), w.oneIn(2)
	w.keys, w.msPerTick = []string{"axle", "brake"}[:1+w.IntN(2)], w.Int64N(3)
	w.cleanStops, w.slowDeltas = seed%3 == 0, seed%2 == 0
	w.burst = []int{6, 100}[w.IntN(2)]
	for _, key := range w.keys {
		w.histories[key] = &History{}
	}
	for range 1 + w.IntN(4) {
		w.clients = append(w.clients, map[string]held{})
	}
	goneMax, mixed := []int{0, 0, 1, 2, 6}[w.IntN(5)], w.IntN(2)
	for member := range causal.MemberID(2 + w.IntN(4)) {
		d := NewDepot(member + 1)
		d.GoneMax = goneMax + mixed*w.IntN(3)
		w.backups = append(w.backups, d.Clone())
		w.restart(d)
		w.depots, w.sides, w.skews = append(w.depots, d), append(w.sides, 0), append(w.skews, 0)
	}
	return w
}

func (w *World) oneIn(n int) bool { return w.IntN(n) == 0 }

func (w *World) count(what string, happened bool) {
	if happened {
		w.reached[what]++
	}
}

func (w *World) log(d *Depot, format string, args ...any) {
	w.Trace = append(w.Trace, fmt.Sprintf("%s: ", d.Origin)+fmt.Sprintf(format, args...))
}

// Play takes so many steps, and then heals the network. It returns the first thing that the oracle objects to.
func (w *World) Play(steps int) error {
	for range steps {
		if err := w.step(); err != nil {
			return err
		}
	}
	return w.heal()
}

func (w *World) step() (err error) {
	i, j, key := w.IntN(len(w.depots)), w.IntN(len(w.depots)), w.keys[w.IntN(len(w.keys))]
	d, peer, client := w.depots[i], w.depots[j], w.clients[w.IntN(len(w.clients))]
	linked := i != j && w.sides[i] == w.sides[j]
	w.tick(i)
	switch n := w.IntN(100); {
	case n < 10:
		client[key] = w.read(d, key)
		w.drawer[key] = append(w.drawer[key], client[key])
		return nil
	case n < 30:
		err = w.write(d, client)
	case n < 52 && linked:
		w.replay(d, peer, 1+w.IntN(w.burst))
	case n < 59 && linked:
		w.transfer(d, peer)
	case n < 59:
		return nil
	case n < 68:
		w.stabilize(d)
	case n < 82:
		w.merge(d, key)
	case n < 85:
		for k := range w.sides {
			w.sides[k] = w.IntN(3) / 2
		}
	case n < 88 && w.cleanStops:
		w.batches = append(w.batches, d.Make(causal.Edit{Key: causal.EndKey, Versionless: true}))
		w.log(d, "ends its origin")
		w.restart(d)
	case n < 89:
		w.restart(d)
	case n < 91:
		w.backups = append(w.backups, d.Clone())
	case n < 92:
		w.restore(i)
	default:
		w.makeUnasked(d)
	}
	if err != nil {
		return err
	}
	return w.check(w.depots[i], w.oneIn(8))
}

// tick sets a depot's wall clock. A wrong one may be a little or far out, either way, and changes at any time.
func (w *World) tick(i int) {
	if w.now++; w.wrongClocks && w.oneIn(20) {
		w.skews[i] = []int64{0, 0, w.Int64N(41) - 20, w.Int64N(201) - 100, -5000, 5000}[w.IntN(6)]
	}
	w.depots[i].Wall = max(0, 1000+int64(w.now)*w.msPerTick/2+int64(w.now/100)+w.skews[i])
}

func (w *World) restart(d *Depot) {
	w.origins++
	d.Origin = causal.NewOrigin(d.Origin.Member(), uint64(w.IntN(16)<<12|w.origins))
}

func (w *World) restore(i int) {
	if mine := slices.DeleteFunc(slices.Clone(w.backups), func(b *Depot) bool { return b.Origin.Member() != w.depots[i].Origin.Member() }); w.restores {
		d := mine[len(mine)-1-w.IntN(len(mine))*w.IntN(2)].Clone()
		w.restart(d)
		w.log(d, "is restored, to %v", d.Clock)
		w.depots[i] = d
	}
}

func (w *World) partial(odds int) func(int) int {
	if w.partials && w.oneIn(odds) {
		return w.IntN
	}
	return nil
}

func (w *World) read(d *Depot, key string) held {
	ctx, leftOut := w.kind.Read(d, key, w.partial(3))
	w.log(d, "reads %s, without %v: %+v", key, leftOut, ctx)
	sight := w.histories[key].Read(d.Place(), func(dot causal.Dot) bool { return slices.Contains(leftOut, dot) })
	return held{Context: ctx, Sight: sight, given: true, watermark: d.Watermark.Clone()}
}

// choose gives a client a context for its next write: a fresh one, none, an old one, or the one that it has.
func (w *World) choose(d *Depot, key string, client map[string]held) (fresh bool) {
	switch n, old := w.IntN(8), w.drawer[key]; {
	case n < 3:
		client[key] = w.read(d, key)
		return true
	case n == 3:
		client[key] = held{}
	case n == 4 && len(old) > 0:
		client[key] = old[w.IntN(len(old))]
	}
	return false
}

// write makes a client's batch, of one op for each of some keys.
func (w *World) write(d *Depot, client map[string]held) error {
	var ops []Op
	var edits []causal.Edit
	var answers []func(causal.Dot) causal.Answer
	for _, k := range w.Perm(len(w.keys))[:1+w.IntN(len(w.keys))] {
		key := w.keys[k]
		fresh := w.choose(d, key, client)
		c := client[key]
		op := Op{key, w.kind.Invent(w.IntN, w.now), c.Context, !c.given, fresh, c.shares, w.partial(4)}
		e, answer, err := w.kind.Draft(d, op)
		if MayLackUnshown(op.Context, d.Covers, err) {
			w.count("refusals of a partial context", true)
			return nil
		} else if errors.Is(err, causal.ErrLacksStable) && !d.Clock.CoversAll(c.watermark) || err != nil && w.kind.MayRefuse(op, err) {
			w.count("refusals for want of stable edits", errors.Is(err, causal.ErrLacksStable))
			return nil
		} else if err != nil {
			return fmt.Errorf("%s is sound, and refuses %.80q with %+v: %w", d.Origin, op.Text, op.Context, err)
		}
		w.cite(&e)
		ops, edits, answers = append(ops, op), append(edits, e), append(answers, answer)
	}
	b := d.Make(edits...)
	w.batches = append(w.batches, b)
	for i, op := range ops {
		c, dot := client[op.Key], b.Dot(i)
		w.countWrite(d, c, edits[i])
		c.Context = Answered(answers[i](dot), op.Context)
		w.log(d, "writes %s %.80q as %s at %d\n\twith %+v\n\tawaits %v bans %v sums %v offsets %v\n\tanswer %+v",
			op.Key, op.Text, dot, b.Time, op.Context, edits[i].Awaits, edits[i].Bans, edits[i].Sums, edits[i].Offsets, c.Context)
		made := NewWrite(dot, w.kind.Leaves(op.Text), op.Context, c.Sight)
		made.Stamp, made.Partial = b.Time, op.Partial != nil
		w.histories[op.Key].Add(made, d.Covers)
		c.Sight, c.given = w.histories[op.Key].Answer(made, c.Context, d.Place()), true
		if err := w.histories[op.Key].Overreach(c.Context, c.Sight); err != nil {
			return err
		}
		c.shares = c.shares || !op.Fresh && len(edits[i].Sums) > 0
		c.watermark = c.watermark.Clone()
		c.watermark.Join(d.Watermark)
		client[op.Key] = c
	}
	return nil
}

func (w *World) countWrite(d *Depot, c held, e causal.Edit) {
	w.count("writes", true)
	w.count("writes at a depot that lacks stable edits", !d.Clock.CoversAll(c.watermark))
	w.count("writes with a context of a retired origin", slices.ContainsFunc(c.Seen, func(r causal.Range) bool { return d.retirements.Last(r.Origin) > 0 }))
	w.count("writes that ban", len(e.Bans) > 0)
	w.count("writes that ban by stamp", slices.ContainsFunc(e.Bans, func(b causal.Ban) bool { return len(b.Until) > 0 }))
	w.count("writes with bans in their contexts", len(c.Bans) > 0)
	w.count("writes with a floor", c.Horizon.Floor > 0)
	w.count("writes with a baseline", c.Horizon.Baseline.Counter > 0)
	w.count("writes with a partial context", len(c.Except) > 0)
	w.count("writes with a summary", c.Summary != "")
	w.count("writes with a stand-in", len(c.Markers) > 0)
	w.count("writes with offsets", len(e.Offsets) > 0)
}

// makeUnasked makes a batch that no client asked for: a baseline, a retirement, an idle member's tick, or an origin's end.
func (w *World) makeUnasked(d *Depot) {
	all := w.oneIn(2)
	chosen := func(causal.Origin) bool { return all || !w.oneIn(4) }
	var b causal.Batch
	switch n := w.IntN(10); {
	case n < 4:
		b = d.MakeBaseline(chosen)
	case n < 6:
		b = d.Retire(chosen)
		w.count("retirements", len(b.Edits[0].Awaits) > 0)
	case n < 9:
		b = d.Make(causal.Edit{Key: causal.TickKey, Versionless: true})
	default:
		b = d.Make(causal.Edit{Key: causal.EndKey, Versionless: true})
		defer w.restart(d)
	}
	w.log(d, "makes %s at %d: %q %v %v", b.First, b.Time, b.Edits[0].Key, b.Edits[0].Awaits, b.Edits[0].Value)
	w.batches, d.swept = append(w.batches, b), !w.oneIn(4)
}

// replay sends some of a peer's batches, in any order that their waits allow. A link brings its watermark
// first, and a depot that lacks part of that needs a full resync.
func (w *World) replay(d, peer *Depot, batches int) {
	if !d.Clock.CoversAll(peer.Watermark) {
		return
	}
	d.Watermark.Join(peer.Watermark)
	for _, i := range w.Perm(len(w.batches)) {
		if b := w.batches[i]; batches > 0 && peer.Covers(b.First) && d.Readiness(b) == causal.Ready && !d.holdsBack(b) {
			d.Apply(b)
			w.count("deliveries during a state delta", d.incoming != nil)
			batches--
		}
	}
	w.log(d, "takes edits from %s, to %v under %v", peer.Origin, d.Clock, d.Watermark)
}

// stabilize raises a watermark from reports, which cross any partition.
func (w *World) stabilize(d *Depot) {
	if w.calm && !w.oneIn(6) {
		return
	}
	least, expiring := d.Clock.Clone(), w.expiry && w.oneIn(2)
	for _, other := range w.depots {
		if !expiring || w.oneIn(2) {
			least.Meet(other.Clock)
		}
	}
	d.Watermark.Join(least)
	w.everStable.Join(least)
	w.log(d, "raises its watermark to %v", d.Watermark)
}

// merge does to a record what the store or the trimmer may at any time.
func (w *World) merge(d *Depot, key string) {
	n := d.Operands(key)
	if n == 0 {
		return
	}
	sums := len(d.Record(key).Sums)
	defer func() { w.count("merges that drop a spent sum", len(d.Record(key).Sums) < sums) }()
	switch from := w.IntN(n) * w.IntN(2); w.IntN(8) {
	case 0:
		d.Widen(key, w.IntN(n))
	case 1:
		f := d.Frontier()
		collapsed := w.kind.Collapse(d.Record(key), f).Change().Clone()
		collapsed.Trim(f, f.Stable)
		d.Rewrite(key, collapsed.Record())
	default:
		d.Merge(key, from, max(from+1, n-w.IntN(n)*w.IntN(2)), !w.oneIn(4))
	}
	w.log(d, "merges %s, to %.300s", key, fmt.Sprintf("%+v", d.Record(key).Header))
}

// check holds a depot to the oracle. If thorough, it also demands just what its edits give when nothing is ever
// capped, trimmed or transferred, so that equal clocks mean equal data even where the oracle allows two answers.
func (w *World) check(d *Depot, thorough bool) error {
	for _, key := range w.keys {
		facts, all := w.kind.Show(d.Record(key))
		if err := w.histories[key].Judge(facts, d.Place()); err != nil {
			return fmt.Errorf("%s at %s: %w", key, d.Origin, err)
		} else if !thorough {
			continue
		} else if err := w.checkCitations(d, key); err != nil {
			return err
		}
		var replayed causal.Change
		for _, b := range w.batches {
			for i, e := range b.Edits {
				if e.Key == key && d.Covers(b.First) {
					replayed = replayed.Then(b.Change(i))
				}
			}
		}
		if want, wantAll := w.kind.Show(replayed.Record()); !reflect.DeepEqual(all, wantAll) {
			return fmt.Errorf("%s at %s is %.40q, and the same edits replayed give %.40q", key, d.Origin, facts, want)
		}
		w.count("thorough checks", true)
		w.count("thorough checks that allow two answers", !w.histories[key].Exact(d.Place()))
	}
	return nil
}

// heal brings every depot all that any has. Nothing but values and counters may then be left.
func (w *World) heal() error {
	for _, d := range w.depots {
		if d.incoming != nil {
			d.install()
		}
	}
	for range 2 {
		for _, d := range w.depots {
			for _, peer := range w.depots {
				if w.replay(d, peer, w.IntN(40)); !d.Clock.CoversAll(peer.Clock) {
					d.Join(peer)
				}
			}
			if err := w.check(d, true); err != nil {
				return err
			}
		}
	}
	for _, d := range w.depots {
		d.Watermark.Join(d.Clock)
		w.everStable.Join(d.Clock)
		for _, key := range w.keys {
			d.Rewrite(key, w.kind.Collapse(d.Record(key), d.Frontier()))
			d.Compact(key)
			r := d.Stored(key)
			if len(r.Siblings()) != len(r.Versions) || len(r.Gone) > 0 || r.Floor != 0 || w.hasSpentBan(d, r) || hasSpentSum(d, r) {
				return fmt.Errorf("%s at %s is stable, and keeps %+v", key, d.Origin, r)
			}
		}
		if err := w.check(d, true); err != nil {
			return err
		}
	}
	return nil
}

// hasSpentSum reports whether a record keeps an offset that hides all there is of an origin which has ended.
func hasSpentSum(d *Depot, r causal.Record) bool {
	return slices.ContainsFunc(r.Offsets, func(offset causal.Count) bool {
		origin := offset.Dot.Origin
		return d.lives[origin].Last == causal.Ended && r.Sums.Find(offset.Path, origin).Dot.Counter <= offset.Dot.Counter
	})
}

// hasSpentBan reports whether a record bans only what has all arrived. A restore may have lost the rest for good.
func (w *World) hasSpentBan(d *Depot, r causal.Record) bool {
	return slices.ContainsFunc(r.Bans, func(b causal.Ban) bool {
		return slices.ContainsFunc(b.Dots, func(banned causal.Range) bool { return b.Dots.Last(banned.Origin) <= d.Last(banned.Origin) }) ||
			slices.ContainsFunc(b.Until, func(until causal.Deadline) bool { return until.Stamp < d.lives[until.Origin].Last })
	})
}
