//go:build unported

package replica

// describing returns a member's first edit: a patch that deletes so many long paths, and some others, from a version that it does not hold.
func describing(member int, seen causal.Seen, unseen bool, long int, paths ...string) []byte {
	for i := range long {
		paths = append(paths, fmt.Sprintf("/%d-%d%s", member, i, strings.Repeat("p", 1000)))
	}
	for i := range paths {
		paths[i] = "<" + paths[i]
	}
	cut := causal.Replaced{Dot: seen.Dot, Mark: seen.Mark, Cut: causal.CutDescribed(paths...), Unseen: unseen}
	first := causal.Dot{Origin: causal.NewOrigin(causal.MemberID(member), 1), Counter: 1}
	return causal.Batch{First: first, Edits: []causal.Edit{{Key: worldDocument, Tombstone: true, Replaces: []causal.Replaced{cut}}}}.Append(nil)
}

// pendAll gives a depot pending removals of an origin's first dots, each for a key of its own.
func (d *depot) pendAll(origin causal.Origin, n int, key func(int) string) {
	for i := 0; i < n; {
		var ops []Op
		for ; i < n && len(ops) < 500; i++ {
			ops = append(ops, Op{Key: key(i), Value: []byte("over"), Context: causal.Context{{Dot: causal.Dot{Origin: origin, Counter: uint64(i + 1)}}}})
		}
		d.write(ops...)
	}
}

func (d *depot) wantCutsSmall() {
	d.t.Helper()
	stored, err := d.store.Read(worldDocument)
	must(d.t, err)
	defer stored.Close()
	record, err := stored.Whole()
	must(d.t, err)
	for _, v := range record.Versions {
		if len(v.Cut) > 2*smallCutBytes {
			d.t.Fatalf("a version of %d bytes has a cut of %d", len(v.Value), len(v.Cut))
		}
	}
}

func TestAVersionThatIsHeldGathersNoDescriptionsThatMissIt(t *testing.T) {
	for name, of := range map[string]struct {
		unseen bool
		paths  int
	}{"a few paths, from depots that lack it": {true, 1}, "many, from depots where it has gone": {false, 10}} {
		t.Run(name, func(t *testing.T) {
			d := newDepot(t, 1, restful)
			seen := d.patch(`{"a":1,"b":{"c":2},"d":3}`, causal.Context{})[0]
			for i := range 30 {
				d.deliver(describing(10+i, seen, of.unseen, of.paths))
			}
			d.deliver(describing(9, seen, of.unseen, of.paths, "/a", "/b"))
			d.wantDocument(`{"d":3}`)
			d.wantCutsSmall()
		})
	}
}

// Until a compaction reaches the bottom of a record, it must keep all the cuts of a version that it has not met.
func TestAVersionThatHasGoneGathersNoDescriptions(t *testing.T) {
	d := newDepot(t, 1, restful)
	seen := d.patch(`{"a":1}`, causal.Context{})
	d.patch(`{"a":2}`, seen)
	must(t, d.store.Flush(d.ctx))
	before := d.store.Size()
	for i := range 30 {
		d.deliver(describing(10+i, seen[0], false, 0, fmt.Sprintf("/%x", noise(10_000))))
	}
	if must(t, d.store.Flush(d.ctx)); d.store.Size() > before+100_000 {
		t.Errorf("the store has grown by %d bytes", d.store.Size()-before)
	}
}

func TestAVersionIsCutByAnEditThatIsAppliedWithIt(t *testing.T) {
	away, d := newDepot(t, 1), newDepot(t, 2)
	seen := away.patch(`{"a":1,"b":2,"c":3}`, causal.Context{})[0]
	d.deliver(describing(10, seen, true, 10, "/a"), away.lastBatch(), describing(11, seen, true, 10, "/b"))
	d.wantDocument(`{"c":3}`)
}

func TestAVersionMeetsMorePendingRemovalsThanLeaveTheStoreAtOnce(t *testing.T) {
	away, d, other := newDepot(t, 1), newDepot(t, 2, roomy), newDepot(t, 3, roomy)
	patch := `{"kept":1`
	for i := range document.FieldsMax - 1 {
		patch += fmt.Sprintf(`,"%d":1`, i)
	}
	carried := away.patch(patch+"}", causal.Context{})[0]
	var batches [][]byte
	for i := range settleMax + 500 {
		batches = append(batches, describing(10+i, carried, true, 0, fmt.Sprint("/", i)))
	}
	d.deliver(batches...)
	other.deliver(batches...)
	d.replay(away)
	other.transfer(away)
	for _, d := range []*depot{d, other} {
		d.wantDocument(`{"kept":1}`)
		must(t, d.store.Flush(d.ctx))
		if left, _, err := d.crash().store.Pending().Page(store.Range{}, "", 1); err != nil || len(left) > 0 {
			t.Errorf("after a start, %v is left: %v", left, err)
		}
	}
}

// A machine that was resumed from a snapshot gave one dot to two edits, and a client has replaced each.
func TestEachOfTwoPendingRemovalsOfOneDotTakesTheEditThatItMeant(t *testing.T) {
	away := newDepot(t, 1)
	meant := away.put(wagon, "replaced", causal.Context{})
	for _, other := range []Op{{Key: "another", Context: meant}, {Key: wagon, Context: causal.Context{{Dot: meant.Mark.Dot, Mark: meant[0].Mark ^ 0x100}}}} {
		d := newDepot(t, 2)
		d.put(wagon, "later", meant)
		d.put(other.Key, "later", other.Context)
		if d.replay(away); (causal.Record{Versions: d.get(wagon).Siblings}).Holds(meant.Mark.Dot) {
			t.Errorf("after a removal for %q, the replaced value is shown", other.Key)
		}
	}
}

func TestAStateDeltaLeavesOutThePendingRemovalsThatTheAskerHas(t *testing.T) {
	sender, asker := newDepot(t, 1, roomy), newDepot(t, 2, roomy)
	sender.pendAll(causal.NewOrigin(9, 1), 5000, numbered)
	must(t, sender.store.Flush(sender.ctx))
	asker.replay(sender)
	sender.put(wagon, "over", causal.Context{{Dot: causal.Dot{Origin: causal.NewOrigin(8, 1), Counter: 1}}})
	incoming, parts := asker.ask(sender)
	if incoming.Offer.Full || len(incoming.Ask.Listed) > 0 || len(parts) != 1 || len(parts[0].Pending) > 100 {
		t.Errorf("%d keys were listed, and %d parts sent, the first with %d pending removals", len(incoming.Ask.Listed), len(parts), len(parts[0].Pending))
	}
	if asker.finish(parts); asker.PendingRemovals() != 5001 {
		t.Errorf("the asker has %d pending removals", asker.PendingRemovals())
	}
}

func TestAnAskerWithTooManyKeysToListTakesEveryKey(t *testing.T) {
	sender, asker := newDepot(t, 1, roomy), newDepot(t, 2, roomy)
	const keys = listedBytesMax/1000 + 1
	sender.putRange(0, keys)
	asker.pendAll(sender.Origin(), keys, func(i int) string { return fmt.Sprintf("%01000d", i) })
	incoming, parts := asker.ask(sender)
	if !incoming.Offer.Full || len(incoming.Ask.Listed) > 0 {
		t.Errorf("it listed %d keys", len(incoming.Ask.Listed))
	}
	if asker.finish(parts); asker.PendingRemovals() != 0 {
		t.Errorf("the asker has %d pending removals", asker.PendingRemovals())
	}
}

// A context that was read at a third replica, or is old, may not name what its version replaced.
func TestAVersionThatComesAlreadyReplacedStillRemovesWhatItReplaced(t *testing.T) {
	for name, bring := range map[string]func(to, from *depot){"by a link": func(to, from *depot) { to.replay(from) }, "by a state delta": (*depot).transfer} {
		t.Run(name, func(t *testing.T) {
			sender, asker := newDepot(t, 1), newDepot(t, 2)
			first := sender.put(wagon, "first", causal.Context{})
			asker.replay(sender)
			second := sender.put(wagon, "second", first)
			second[0].Ancestors = nil
			asker.put(wagon, "third", second)
			sender.replay(asker)
			bring(asker, sender)
			asker.want(wagon, "third")
		})
	}
}

// These come from a client, so the replica describes the paths itself.
func TestLargePatchesOfAVersionThatHasNotArrivedLeaveTheDocumentUsable(t *testing.T) {
	d, away := newDepot(t, 1), newDepot(t, 2)
	carried := away.patch(`{"a":1}`, causal.Context{})
	for i := range 10 {
		d.write(Op{Key: worldDocument, Value: sprawl(500*i, 500, "null"), Context: carried})
	}
	d.patch(`{"b":1}`, d.get(worldDocument).Context)
	d.replay(away)
	if got := string(d.get(worldDocument).Document.JSON); !strings.HasPrefix(got, `{"a":1,"b":1`) {
		t.Errorf("the document is %.200s", got)
	}
	d.wantCutsSmall()
}

