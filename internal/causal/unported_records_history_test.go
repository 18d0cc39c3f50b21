//go:build unported

package causal_test

func TestATabletCarriesItsEditsToTheNextDepot(t *testing.T) {
	cutOff, next := newDepot(1), newDepot(2)
	x, ctx := next.write(wagon, "x", causal.Context{})
	cutOff.Apply(x)
	y, ctx := cutOff.write(wagon, "y", ctx)

	next.write(wagon, "z", ctx)
	next.want(t, "z") // and not x, which only y's ancestors name
	if len(next.Pending) != 1 {
		t.Fatalf("pending removals: %v, want y's", next.Pending)
	}
	next.Apply(y)
	next.want(t, "z")
	if len(next.Pending) != 0 {
		t.Fatalf("pending removals after y arrived: %v", next.Pending)
	}
}

func TestALongOfflineChainStillNamesItsOldestAncestor(t *testing.T) {
	cutOff, next := newDepot(1), newDepot(2)
	x, ctx := next.write(wagon, "x", causal.Context{})
	cutOff.Apply(x)
	for i := range 3 * causal.AncestorsMax {
		_, ctx = cutOff.write(wagon, fmt.Sprint(i), ctx)
	}
	if got := len(ctx[0].Ancestors); got != 3*causal.AncestorsMax {
		t.Errorf("the context has %d ancestors, want them all", got)
	}
	next.write(wagon, "z", ctx)
	next.want(t, "z")
}

func TestTheUsualEditPaysNothingForAncestors(t *testing.T) {
	d := newDepot(1)
	var b causal.Batch
	var ctx causal.Context
	for range 5 {
		b, ctx = d.write(wagon, "x", ctx)
	}
	if got := b.Edits[0].Replaces; len(got) != 1 {
		t.Errorf("the fifth edit replaces %v, want only the fourth", got)
	}
	if got := d.Records[wagon].Context(d.Clock); len(got[0].Ancestors) != 0 {
		t.Errorf("a stable value's context names ancestors: %v", got)
	}
}

func TestRepeatedDeletesLeaveOneTombstoneUntilItIsStable(t *testing.T) {
	d := newDepot(1)
	for range 5 {
		d.write(wagon, "", causal.Context{})
	}
	if got := d.Records[wagon].Trim(causal.Clock{d.Origin: 4}).Versions; len(got) != 1 {
		t.Errorf("while unstable the record holds %v", got)
	}
	if got := d.Records[wagon].Trim(d.Clock).Versions; len(got) != 0 {
		t.Errorf("once stable the record holds %v", got)
	}
}

// A context with many siblings, each with a long line, once filled the line of
// the next write with the oldest ancestors and left out the siblings themselves.
func TestAWriteRemembersItsParentsBeforeTheirAncestors(t *testing.T) {
	var ctx causal.Context
	for parent := range causal.Origin(10) {
		seen := causal.Seen{Dot: causal.Dot{Origin: 100 + parent, Counter: 9}}
		for older := range uint64(8) {
			seen.Ancestors = append(seen.Ancestors, causal.Ancestor{Marked: causal.Marked{Dot: causal.Dot{Origin: 1 + parent, Counter: 1 + older}}})
		}
		ctx = append(ctx, seen)
	}
	edit := causal.Edit{Key: "k", Replaces: causal.Replacing(ctx, causal.Record{}, causal.Cover{}, nil)}
	sent, err := causal.ParseBatch(causal.Batch{First: causal.Dot{Origin: 200, Counter: 1}, Edits: []causal.Edit{edit}}.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	h := causal.NewHistory()
	elsewhere := h.Deliver(sent, 0).Change.Adds[0].Ancestors
	own, _ := ctx.Lineage(causal.LineMax)
	for where, line := range map[string][]causal.Ancestor{"where it was made": own, "elsewhere": elsewhere} {
		for _, parent := range ctx {
			if len(line) != causal.AncestorsMax || !names(line, parent.Dot) {
				t.Fatalf("%s, its line is %v, without its parent %v", where, line, parent.Dot)
			}
		}
	}
}

func TestTheContextOfManySiblingsWithLongLinesNamesEachOnesParent(t *testing.T) {
	var record causal.Record
	for sibling := range causal.Origin(100) {
		v := causal.Version{Dot: causal.Dot{Origin: 1 + sibling, Counter: 1 + causal.AncestorsMax}}
		for older := range uint64(causal.AncestorsMax) {
			v.Ancestors = append(v.Ancestors, causal.Ancestor{Marked: causal.Marked{Dot: causal.Dot{Origin: 1 + sibling, Counter: 1 + older}}})
		}
		record.Versions = append(record.Versions, v)
	}
	for _, s := range record.Context(nil) {
		if parent := (causal.Dot{Origin: s.Dot.Origin, Counter: causal.AncestorsMax}); !names(s.Ancestors, parent) {
			t.Fatalf("it names %v before %v, without the parent", s.Ancestors, s.Dot)
		}
	}
}

func names(line []causal.Ancestor, d causal.Dot) bool {
	return slices.ContainsFunc(line, func(a causal.Ancestor) bool { return a.Dot == d })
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

