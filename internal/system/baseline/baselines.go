// Package baseline keeps contexts short while a member is away, by naming a whole clock in a record under a reserved key.
package baseline

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/membership"
)

const (
	// tickRounds is a minute at the default pace. A tick, and a look at whether a baseline is due, come no more often.
	tickRounds = 60
	// A baseline takes 11 bytes of every store for each origin in the clock, for good. So one is made only
	// when it takes gainHourly entries out of contexts and the last is an hour old, or when it takes gainAtOnce.
	ticksAnHour, gainHourly, gainAtOnce = 60, 8, 64
	// baselineOriginsMax keeps one within the limit on a value.
	baselineOriginsMax = 32 << 10
	// baselinesKept is enough for the contexts that clients still hold, while the newest stable baseline changes.
	baselinesKept = 8
)

// Baselines keeps the contexts of records that have floors short. It finds the baseline that they name, and
// makes the edits that they depend on: baselines, and the ticks and ends that show how far an open origin has come.
type Baselines struct {
	eng     *engine.Engine
	members *membership.Membership
	parsed  *lru.Cache[causal.BaselineName, *causal.Baseline]
	finder  func(causal.BaselineName) (*causal.Baseline, error) // find, bound once since every write is given it
	named   atomic.Pointer[causal.Baseline]                     // the newest that is stable
	newest  atomic.Pointer[causal.Baseline]

	// These are housekeeping's.
	reviewed uint64       // the engine's ReservedEdits, as of the last review
	unstable []causal.Dot // the baselines that are newer than the named one

	// These belong to the caller of Tend.
	rounds int
	clock  causal.Clock // at the last look
	seen   *causal.Baseline
	age    int // the looks since seen became the newest
}

// New returns an engine's baselines. Contexts name none until Load or Review has found one.
func New(eng *engine.Engine, members *membership.Membership) *Baselines {
	b := &Baselines{eng: eng, members: members}
	b.finder = b.find
	b.parsed, _ = lru.New[causal.BaselineName, *causal.Baseline](baselinesKept) // which fails only for a size below one
	return b
}

// Complete is engine.Hooks.Complete.
func (b *Baselines) Complete(f *causal.Frontier) *causal.Frontier {
	return f.Naming(b.Named(), b.finder)
}

// Named returns the baseline that contexts name now, or nil.
func (b *Baselines) Named() *causal.Baseline { return b.named.Load() }

// find returns a baseline that the clock covers. If its record is in a hole, it fails until that has been repaired.
func (b *Baselines) find(name causal.BaselineName) (*causal.Baseline, error) {
	if named := b.Named(); named != nil && named.Name == name {
		return named, nil
	} else if found, ok := b.parsed.Get(name); ok {
		return found, nil
	}
	record, err := b.eng.Store().Get(name.Key())
	if err != nil {
		return nil, b.eng.Explain(err)
	}
	for v := range record.All() {
		if v.Dot != name.Dot {
			continue
		} else if found, err := causal.ParseBaseline(v); err == nil {
			b.parsed.Add(name, found)
			return found, nil
		}
	}
	return nil, fmt.Errorf("%w (there is no baseline %s)", causal.ErrLacksStable, name.Dot)
}

// Review is part of each round of housekeeping. After an error, the next round tries again.
func (b *Baselines) Review() {
	eng := b.eng
	edits, stable := eng.ReservedEdits(), eng.StableFrontier()
	if edits == b.reviewed && !slices.ContainsFunc(b.unstable, stable.Stable) {
		return
	}
	ctx, cancel := context.WithTimeout(eng.Context(), eng.Options().Round) // housekeeping must go on while the disk is full
	defer cancel()
	if eng.Barrier(ctx) == nil && b.Load() == nil {
		b.reviewed = edits
	}
}

// Load reads the baselines from the newest back to the first that is stable. It passes over those that damage hides.
func (b *Baselines) Load() error {
	stable, records := b.eng.StableFrontier(), b.eng.Store().SoundRecords(causal.BaselinePrefix)
	b.unstable = b.unstable[:0]
	for first, found := true, false; !found && records.Valid() && strings.HasPrefix(records.Key(), causal.BaselinePrefix); records.Next() {
		cursor := records.Peek().Cursor()
		for v := range cursor.Page(store.Limit{Values: store.AllValues}).All() {
			if first {
				keepLater(&b.newest, v)
			}
			if first = false; !stable.Stable(v.Dot) && !engine.IsMigrators(v.Dot) {
				b.unstable = append(b.unstable, v.Dot)
			} else if !found {
				found = keepLater(&b.named, v)
				b.eng.OutdateFrontiers()
			}
		}
	}
	return records.Close()
}

// keepLater replaces a baseline with the one in a version, if that is later. It reports whether the version has one.
func keepLater(kept *atomic.Pointer[causal.Baseline], v *causal.Version) bool {
	found, err := causal.ParseBaseline(v)
	if held := kept.Load(); err == nil && (held == nil || found.Name.Number > held.Name.Number) {
		kept.Store(found)
	}
	return err == nil
}

// Tend is called each round while the member serves. It makes a tick if one is due, and a baseline
// if one is due and leads says that this member is the one to make it. In an idle cluster neither ever is.
func (b *Baselines) Tend(ctx context.Context, leads func() bool) error {
	eng := b.eng
	if b.rounds++; b.rounds < cmp.Or(eng.Options().TickRounds, tickRounds) {
		return nil
	}
	b.rounds = 0
	err := b.tick(ctx)
	b.clock = eng.Clock()
	if err != nil || !leads() {
		return err
	}
	return b.Declare(ctx)
}

// tick keeps an idle origin from being an exception in contexts. That matters only while floors last, which is while the watermark lags.
func (b *Baselines) tick(ctx context.Context) error {
	eng, origin := b.eng, b.eng.Origin()
	stalled := len(eng.Origins().With(eng.Watermark()).Lacking(b.clock)) > 0
	if !stalled || !eng.OthersWrote() || !b.Named().IsOpen(origin) {
		return nil
	}
	return eng.WriteUnasked(ctx, func(next causal.Dot, _ *causal.Frontier) (causal.Edit, bool) {
		idle := next == causal.Dot{Origin: origin, Counter: b.clock[origin] + 1}
		return causal.Edit{Key: causal.TickKey, Versionless: true}, idle
	})
}

// Declare makes a baseline, if that would shorten contexts enough.
func (b *Baselines) Declare(ctx context.Context) error {
	eng, newest := b.eng, b.newest.Load()
	if b.age++; newest != b.seen {
		b.seen, b.age = newest, 0
	}
	needed := gainAtOnce
	if eng.Options().TickRounds > 0 {
		needed = 1
	} else if newest == nil || b.age >= ticksAnHour {
		needed = gainHourly
	}
	members := b.members.Roster()
	staying := func(m causal.MemberID) bool { return !members.Removed(m) }
	if f := eng.Frontier(); len(f.Clock) > baselineOriginsMax || causal.NewBaseline(f, eng.Origin(), staying).Gain(newest, f) < needed {
		return nil
	}
	var made *causal.Baseline
	err := eng.WriteUnasked(ctx, func(next causal.Dot, f *causal.Frontier) (causal.Edit, bool) {
		made = causal.NewBaseline(f, next.Origin, staying)
		if made.Name.Dot = next; newest != nil {
			made.Name.Number = newest.Name.Number + 1
		}
		return made.Edit(), true
	})
	if err == nil {
		b.newest.Store(made) // or the next look could make another, before a review has found this one
	}
	return err
}

// End is for a clean stop. It ends the present origin with an edit if that is wanted, or if contexts may cover it by stamp,
// so that they need never list it. It returns once that edit is on the disk, and no write is taken after it.
func (b *Baselines) End(ctx context.Context, wanted bool) error {
	eng, origin := b.eng, b.eng.Origin()
	if !wanted && !b.Named().IsOpen(origin) && !b.newest.Load().IsOpen(origin) {
		return nil
	}
	return eng.WriteUnasked(ctx, func(next causal.Dot, _ *causal.Frontier) (causal.Edit, bool) {
		return causal.Edit{Key: causal.EndKey, Versionless: true}, next.Origin == origin
	})
}
