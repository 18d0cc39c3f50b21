package causal_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
)

const wagon = "wagon/7"

// A depot is one whose keys hold plain values.
type depot struct{ *causaltest.Depot }

func newDepot(member causal.MemberID) *depot { return &depot{causaltest.NewDepot(member)} }

func (d *depot) read(key string) causal.Context {
	ctx, _ := causaltest.Values{}.Read(d.Depot, key, nil)
	return ctx
}

// write makes one edit, and returns it with the context that its writer gets. An empty value deletes.
func (d *depot) write(key, value string, ctx causal.Context) (causal.Batch, causal.Context) {
	e, answer, err := causaltest.Values{}.Draft(d.Depot, causaltest.Op{Key: key, Text: value, Context: ctx})
	if err != nil {
		panic(err)
	}
	b := d.Make(e)
	return b, causaltest.Answered(answer(b.First), ctx)
}

func (d *depot) want(t *testing.T, values ...string) {
	t.Helper()
	var got []string
	for _, v := range d.Record(wagon).Siblings() {
		got = append(got, string(v.Value))
	}
	if slices.Sort(got); !slices.Equal(got, values) {
		t.Fatalf("depot %d shows %.40q, want %q", d.Origin.Member(), got, values)
	}
}

// stabilize takes all that d has as stable, and compacts its record.
func (d *depot) stabilize() {
	d.Watermark.Join(d.Clock)
	d.Compact(wagon)
}

func TestATabletCarriesItsEditsToTheNextDepot(t *testing.T) {
	cutOff, next := newDepot(1), newDepot(2)
	x, ctx := next.write(wagon, "x", causal.Context{})
	cutOff.Apply(x)
	y, ctx := cutOff.write(wagon, "y", ctx)

	next.write(wagon, "z", ctx)
	next.want(t, "z") // and not x, which y replaced
	if next.stabilize(); !next.Record(wagon).Bans.At(causal.Everything).Dots.Has(y.First) {
		t.Fatalf("its bans are %v, want y's", next.Record(wagon).Bans)
	}
	next.Apply(y)
	next.want(t, "z")
	if next.Compact(wagon); len(next.Record(wagon).Bans) != 0 {
		t.Fatalf("its bans after y arrived are %v", next.Record(wagon).Bans)
	}
}

func TestALongOfflineChainStillReplacesItsOldestAncestor(t *testing.T) {
	cutOff, next := newDepot(1), newDepot(2)
	x, ctx := next.write(wagon, "x", causal.Context{})
	cutOff.Apply(x)
	for i := range 1000 {
		_, ctx = cutOff.write(wagon, fmt.Sprint(i), ctx)
	}
	if len(ctx.Seen) != 2 {
		t.Errorf("the context has the ranges %v, want one for each origin", ctx.Seen)
	}
	next.write(wagon, "z", ctx)
	next.want(t, "z")
}

func TestTheUsualEditPaysNothingForItsAncestors(t *testing.T) {
	d := newDepot(1)
	var b causal.Batch
	var ctx causal.Context
	for range 5 {
		d.Origin++
		b, ctx = d.write(wagon, "x", ctx)
	}
	if e := b.Edits[0]; len(e.Awaits) != 1 || len(e.Bans) > 0 {
		t.Errorf("the fifth edit waits for %v and bans %v, want only the fourth", e.Awaits, e.Bans)
	}
	if d.Watermark.Join(d.Clock); len(d.read(wagon).Seen) != 1 {
		t.Errorf("a stable value's context names ancestors: %v", d.read(wagon))
	}
}

func TestRepeatedDeletesLeaveOneTombstoneUntilItIsStable(t *testing.T) {
	d := newDepot(1)
	for range 5 {
		d.write(wagon, "", causal.Context{})
	}
	d.Watermark[d.Origin] = 4
	if d.Compact(wagon); len(d.Stored(wagon).Versions) != 1 {
		t.Errorf("while unstable the record holds %v", d.Stored(wagon))
	}
	if d.stabilize(); !d.Stored(wagon).Empty() {
		t.Errorf("once stable the record holds %v", d.Stored(wagon))
	}
}

// Each of a hundred depots holds an old value, which another depot has overwritten many times.
func TestAMergeOfManySiblingsWithLongPastsReplacesEveryAncestor(t *testing.T) {
	for _, goneMax := range []int{0, 4, 1000} {
		hub, behind := newDepot(1000), newDepot(1001)
		hub.GoneMax = goneMax
		for member := range causal.MemberID(100) {
			d := newDepot(member + 1)
			for i := range 20 {
				d.Origin++
				if b, _ := d.write(wagon, "old", d.read(wagon)); i == 0 {
					behind.Apply(b)
				}
			}
			hub.Join(d.Depot)
		}
		_, ctx := hub.write(wagon, "merged", hub.read(wagon))
		behind.write(wagon, "z", ctx)
		behind.want(t, "z")
		behind.Join(hub.Depot)
		behind.want(t, "z")
	}
}

// A record that is never settled as a whole would otherwise remember every origin that ever wrote it.
func TestARecordThatIsNeverSettledForgetsWhatWentBeforeTheWatermark(t *testing.T) {
	d := newDepot(1)
	for range 20 {
		d.Origin++
		d.Watermark.Join(d.Clock)
		d.write(wagon, "x", d.read(wagon))
	}
	if gone := d.Record(wagon).Gone; len(gone) != 1 {
		t.Errorf("it remembers %v", gone)
	}
}

func TestGoneKeepsItsNewestEntries(t *testing.T) {
	d := newDepot(1)
	d.GoneMax = 4
	for d.Wall = 1; d.Wall <= 20; d.Wall++ {
		d.Origin++
		d.write(wagon, "x", d.read(wagon))
	}
	if h := d.Record(wagon).Header; len(h.Gone) != 4 || h.Gone[0].Stamp != 16 || h.Floor != 15 {
		t.Errorf("its header is %+v", h)
	}
}

// The context is of a depot at which they have all been replaced, and so is a few bytes. One in a thousand is not covered.
func TestAWriteThatReplacesVeryManySiblingsIsASmallEdit(t *testing.T) {
	const siblings = 5 * causal.DropsMax
	d, writer := newDepot(1), causal.NewOrigin(2, 0)
	ctx := causal.Context{Seen: causal.DotSet{{Origin: writer, Through: siblings}}}
	var crowd []causal.Batch
	want := []string{"merged"}
	for n := uint64(1); n <= siblings; n++ {
		b := causal.Batch{First: causal.Dot{Origin: writer, Counter: n}, Edits: []causal.Edit{{Key: wagon, Value: []byte("unseen")}}}
		if crowd = append(crowd, b); n%1000 == 0 {
			ctx.Except, want = append(ctx.Except, causal.Only(b.First)), append(want, "unseen")
		}
	}
	d.ApplyAll(wagon, crowd)
	b, _ := d.write(wagon, "merged", ctx)
	if d.want(t, want...); len(b.Append(nil)) > 15*causal.DropsMax {
		t.Errorf("the edit takes %d bytes", len(b.Append(nil)))
	}
	if d.stabilize(); len(d.Stored(wagon).Versions) != len(want) || len(d.Stored(wagon).Bans) > 0 {
		t.Errorf("%d versions are left", len(d.Stored(wagon).Versions))
	}
}

func TestConcurrentEditsAreSiblingsUntilOneWriteHasSeenBoth(t *testing.T) {
	a, b := newDepot(1), newDepot(2)
	x, _ := a.write(wagon, "x", causal.Context{})
	y, _ := b.write(wagon, "y", causal.Context{})
	a.Apply(y)
	b.Apply(x)
	a.want(t, "x", "y")

	merged, _ := b.write(wagon, "xy", b.read(wagon))
	a.Apply(merged)
	a.want(t, "xy")
}

func TestADeleteSparesAConcurrentValue(t *testing.T) {
	a, b := newDepot(1), newDepot(2)
	x, sawX := a.write(wagon, "x", causal.Context{})
	b.Apply(x)
	deleted, _ := a.write(wagon, "", sawX)
	b.write(wagon, "y", sawX)
	b.Apply(deleted)
	b.want(t, "y")
}

func TestAnEditWaitsForItsOriginAndItsDependencies(t *testing.T) {
	a, b, c := newDepot(1), newDepot(2), newDepot(3)
	first, sawFirst := a.write(wagon, "first", causal.Context{})
	second, _ := a.write("other", "second", causal.Context{})
	b.Apply(first)
	over, _ := b.write(wagon, "over", sawFirst)

	readiness := func() []causal.Readiness {
		return []causal.Readiness{c.Readiness(first), c.Readiness(second), c.Readiness(over)}
	}
	if got := readiness(); !slices.Equal(got, []causal.Readiness{causal.Ready, causal.Early, causal.Dependent}) {
		t.Errorf("with nothing delivered: %v", got)
	}
	c.Apply(first)
	if got := readiness(); !slices.Equal(got, []causal.Readiness{causal.Duplicate, causal.Ready, causal.Ready}) {
		t.Errorf("with the first delivered: %v", got)
	}
}

func TestABatchWaitsForAllThatItsEditsDoAndForTheUnstableVersionsThatTheyLeave(t *testing.T) {
	a, b, c := newDepot(1), newDepot(2), newDepot(3)
	sibling, _ := a.write(wagon, "x", causal.Context{})
	b.Apply(sibling)
	beside := func() causal.Batch {
		e, _, _ := causaltest.Values{}.Draft(b.Depot, causaltest.Op{Key: wagon, Text: "y"})
		return causal.Batch{First: b.NextDot(), Edits: []causal.Edit{{Key: "other"}, e}}
	}
	if got := c.Readiness(beside()); got != causal.Dependent {
		t.Errorf("beside an unstable version it is %v", got)
	}
	if b.stabilize(); c.Readiness(beside()) != causal.Ready {
		t.Error("it waits for a stable version")
	}
}

func TestOnlyADepotThatLacksStableEditsRefusesAContext(t *testing.T) {
	a, away := newDepot(1), newDepot(2)
	a.write(wagon, "x", causal.Context{})
	draft := func() error {
		_, _, err := causaltest.Values{}.Draft(away.Depot, causaltest.Op{Key: wagon, Text: "y", Context: a.read(wagon)})
		return err
	}
	if err := draft(); err != nil {
		t.Errorf("before it has expired: %v", err)
	}
	if a.stabilize(); !errors.Is(draft(), causal.ErrLacksStable) {
		t.Errorf("once it has expired: %v", draft())
	}
}

// The depot that is behind has one of York's batches of the floor's own millisecond, and lacks the next.
func TestABanByStampWaitsForEveryBatchOfThatStamp(t *testing.T) {
	york, hub, behind := newDepot(1), newDepot(2), newDepot(3)
	tick := func(wall int64) causal.Batch {
		york.Wall = wall
		return york.Make(causal.Edit{Key: causal.TickKey, Versionless: true})
	}
	hub.Apply(tick(1))
	hub.MakeBaseline(func(causal.Origin) bool { return true })
	behind.Join(hub.Depot)
	hub.stabilize()

	behind.Apply(tick(5))
	old, _ := york.write(wagon, "old", causal.Context{})
	tick(9)
	hub.Join(york.Depot)
	hub.GoneMax, hub.Wall = 0, 20
	hub.write(wagon, "new", hub.read(wagon))
	behind.write(wagon, "z", hub.read(wagon))
	behind.Compact(wagon)
	behind.Apply(old)
	behind.want(t, "z")
}

// Neither ever reads, so each has a sibling that it has not seen, and the other's dots lie between its own. So does a third value.
func TestTwoClientsThatWriteByTurnsForEverKeepSmallContexts(t *testing.T) {
	for _, goneMax := range []int{0, 4} {
		d, behind := newDepot(1), newDepot(2)
		d.GoneMax = goneMax
		var seen [2]causal.Context
		var first causal.Batch
		first, seen[0] = d.write(wagon, "0", causal.Context{})
		behind.Apply(first)
		d.write(wagon, "unseen", causal.Context{})
		for i := 1; i < 3000; i++ {
			_, seen[i%2] = d.write(wagon, fmt.Sprint(i), seen[i%2])
			d.want(t, slices.Sorted(slices.Values([]string{fmt.Sprint(i - 1), fmt.Sprint(i), "unseen"}))...)
			if len(seen[i%2].Append(nil)) > 200 {
				t.Fatalf("the context of write %d is %v", i, seen[i%2])
			}
		}
		_, _, err := causaltest.Values{}.Draft(behind.Depot, causaltest.Op{Key: wagon, Text: "z", Context: seen[0]})
		if !errors.Is(err, causal.ErrLacksReplacements) { // it would ban the other client's values, which have yet to come
			t.Fatalf("the depot that is far behind returned %v", err)
		}
		behind.Join(d.Depot)
		behind.write(wagon, "z", seen[0])
		behind.want(t, "2999", "unseen", "z")
	}
}

// York's first value has gone under the floor, by an edit that the tablet never saw and that Crewe lacks.
func TestAnAnswerDoesNotCoverWhatTheFloorHides(t *testing.T) {
	york, leeds, crewe := newDepot(1), newDepot(2), newDepot(3)
	york.GoneMax = 0
	first, _ := york.write(wagon, "first", causal.Context{})
	leeds.Apply(first)
	crewe.Apply(first)
	over, _ := leeds.write(wagon, "over", leeds.read(wagon))
	york.Apply(over)
	_, answer := york.write(wagon, "beside", causal.Context{})
	crewe.write(wagon, "carried", answer)
	crewe.want(t, "carried", "first")
}
