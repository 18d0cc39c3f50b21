package causal_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
)

// A damagedWorld is a world whose depots lose parts of records, and repair them
// from each other while edits go on arriving (R13, R14).
type damagedWorld struct {
	*world
	holes   map[place]causal.Clock // how far each record is still exact
	repairs map[place]*repair
	// These count the repairs, and those that took several copies.
	mended, pooled *int
}

type place struct {
	*depot
	key string
}

// A repair joins sound copies until they cover the clock that was asked with.
type repair struct {
	asked   causal.Clock
	copies  int
	sent    causal.Remnant
	pending causal.Change
}

func (r *repair) add(peer *depot, key string) {
	r.sent.Record = r.sent.Join(causal.Remnant{Record: peer.Records[key], Exact: peer.Cover})
	r.sent.Exact.Clock.Join(peer.Clock)
	r.sent.Exact.Copies, r.copies = r.sent.Exact.Copies.With(peer.Copies...), r.copies+1
	for _, waiting := range peer.Pending {
		for _, p := range waiting {
			if p.Key == key {
				r.pending = r.pending.Then(p.Change())
			}
		}
	}
}

func (w *damagedWorld) place(t *rapid.T) place {
	return place{w.depot(t), rapid.SampledFrom(keys).Draw(t, "key")}
}

// Damage leaves any of the versions that the depot has ever had.
func (w *damagedWorld) Damage(t *rapid.T) { w.damage(t, w.place(t)) }

func (w *damagedWorld) damage(t *rapid.T, p place) {
	p.Records[p.key] = causal.Record{}
	for _, b := range w.model {
		if e := b.Edits[0]; e.Key == p.key && p.Clock.Covers(b.First) && rapid.Bool().Draw(t, "left") {
			p.Change(p.key, causal.Change{Adds: []causal.Version{{Dot: b.Original(0), Value: e.Value, Tombstone: e.Tombstone}}})
		}
	}
	w.holes[p] = causal.Clock{}
	delete(w.repairs, p)
}

// DamageAHub damages a depot that has just taken the edits of all the sound ones, which may lack each other's, and asks each for a copy.
func (w *damagedWorld) DamageAHub(t *rapid.T) {
	p := w.place(t)
	others := slices.DeleteFunc(slices.Clone(w.depots), func(d *depot) bool { return d == p.depot || !w.sound(d) })
	for _, d := range others {
		w.transfer(p.depot, d)
	}
	w.damage(t, p)
	for _, d := range append([]*depot{p.depot}, others...) {
		w.step(p, d)
	}
}

func (w *damagedWorld) sound(d *depot) bool {
	return !slices.ContainsFunc(keys, func(key string) bool { return w.holes[place{d, key}] != nil })
}

// Repair takes the next step of each repair, if it can.
func (w *damagedWorld) Repair(t *rapid.T) {
	for _, d := range w.depots {
		for _, key := range keys {
			if p := (place{d, key}); w.holes[p] != nil {
				w.step(p, w.depot(t))
			}
		}
	}
}

func (w *damagedWorld) step(p place, peer *depot) {
	switch r := w.repairs[p]; {
	case r == nil:
		w.repairs[p] = &repair{asked: p.Clock.Clone(), sent: causal.Remnant{Exact: causal.Cover{Clock: causal.Clock{}}}}
	case r.copies == 0 || !r.sent.Exact.Clock.CoversAll(r.asked):
		if w.holes[place{peer, p.key}] == nil && (r.copies == 0 || !r.sent.Exact.Clock.CoversAll(peer.Clock)) {
			r.add(peer, p.key)
		}
	case p.Clock.CoversAll(r.sent.Exact.Clock):
		p.Records[p.key] = causal.Remnant{Record: p.Records[p.key]}.Join(r.sent).After(w.removedSince(r.asked, p.Clock)).After(r.pending)
		if r.copies > 1 {
			*w.pooled++
		}
		delete(w.holes, p)
		delete(w.repairs, p)
		*w.mended++
	}
}

func (w *damagedWorld) removedSince(then, now causal.Clock) (removed causal.Change) {
	for _, b := range w.model {
		if now.Covers(b.First) && !then.Covers(b.First) {
			h := causal.NewHistory()
			effect := h.Deliver(b, 0)
			removed = removed.Then(effect.Removals())
		}
	}
	return removed
}

// Read and Write are refused for a damaged key.
func (w *damagedWorld) Read(t *rapid.T)  { w.whileSound(t, (*world).Read) }
func (w *damagedWorld) Write(t *rapid.T) { w.whileSound(t, (*world).Write) }

func (w *damagedWorld) whileSound(t *rapid.T, act func(*world, *rapid.T)) {
	all := w.depots
	defer func() { w.depots = all }()
	w.depots = slices.DeleteFunc(slices.Clone(all), func(d *depot) bool { return !w.sound(d) })
	if len(w.depots) == 0 {
		t.Skip()
	}
	act(w.world, t)
}

// Transfer removes nothing where the sender has a hole, and leaves a hole there (R14).
func (w *damagedWorld) Transfer(t *rapid.T) { w.transfer(w.depot(t), w.depot(t)) }

func (w *damagedWorld) transfer(asker, sender *depot) {
	kept := map[string]causal.Record{}
	for _, key := range keys {
		if p := (place{asker, key}); w.holes[place{sender, key}] != nil {
			kept[key] = asker.Records[key]
			if w.holes[p] == nil {
				w.holes[p] = asker.Clock.Clone()
			}
		}
		delete(w.repairs, place{asker, key})
	}
	pending := len(asker.Pending) + len(sender.Pending)
	asker.Join(sender.Depot, keys)
	for key, r := range kept {
		if pending == 0 { // or what they removed would be put back
			asker.Change(key, causal.Change{Adds: r.Versions})
		} else {
			w.holes[place{asker, key}] = causal.Clock{}
		}
	}
}

// Restart forgets the repairs in progress.
func (w *damagedWorld) Restart(t *rapid.T) {
	w.world.Restart(t)
	clear(w.repairs)
	for p := range w.holes {
		if len(p.Clock) == 0 {
			delete(w.holes, p)
		}
	}
}

func (w *damagedWorld) Check(t *rapid.T) {
	for i, d := range w.depots {
		for _, key := range keys {
			got, want := causaltest.Describe(d.Records[key].Siblings()), w.model.Siblings(d.Clock, key)
			exact := w.holes[place{d, key}]
			if exact == nil && !slices.Equal(got, want) {
				t.Fatalf("depot %d shows %s as %v, want %v", i, key, got, want)
			}
			for _, v := range w.model.Siblings(exact, key) {
				if slices.Contains(want, v) && !slices.Contains(got, v) {
					t.Fatalf("depot %d has lost %s of %s to another's damage", i, v, key)
				}
			}
		}
	}
}

func TestRepairedRecordsAreWhatTheSlowModelShows(t *testing.T) {
	mended, pooled := 0, 0
	for range 20 {
		rapid.Check(t, func(t *rapid.T) {
			w := &damagedWorld{
				world: &world{contexts: map[string][]causal.Context{}, past: map[causal.Dot]map[causal.Dot]bool{}, tombstones: map[causal.Dot]bool{}},
				holes: map[place]causal.Clock{}, repairs: map[place]*repair{}, mended: &mended, pooled: &pooled,
			}
			for member := range rapid.IntRange(2, 4).Draw(t, "depots") {
				w.depots = append(w.depots, newDepot(causal.MemberID(member+1)))
			}
			actions := rapid.StateMachineActions(w)
			actions["Repair again"], actions["Write again"], actions["Deliver again"] = w.Repair, w.Write, w.Deliver
			t.Repeat(actions)
		})
	}
	if mended < 100 || pooled < 10 {
		t.Errorf("only %d records were repaired, %d of them from several copies", mended, pooled)
	}
}
