//go:build unported

package replica

func TestAStateDeltaReadsOnlyTheRecordsInTablesNewerThanTheGap(t *testing.T) {
	d := stockedDepot(t)
	ask := Ask{Clock: d.Clock(), Listed: []string{shelfKey(1000)}}
	for n := range 10 {
		d.put(shelfKey(400*n), "changed", d.get(shelfKey(400*n)).Context)
	}
	if _, read := d.sendSnapshot(ask, "", false); read != 11 {
		t.Errorf("it read %d records for ten edits and a listed key", read)
	}
}

func TestSkippingOldTablesChangesNothingThatIsSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := stockedDepot(t)
		defer func() { d.stop() }()
		key := rapid.Map(rapid.OneOf(rapid.IntRange(0, 8), rapid.IntRange(0, 2*shelfRecords+2)), shelfKey)
		clocks := []causal.Clock{d.Clock()}
		for range rapid.IntRange(0, 30).Draw(t, "steps") {
			switch k := key.Draw(t, "key"); rapid.IntRange(0, 22).Draw(t, "step") {
			case 0, 1, 2, 3, 4, 5:
				must(t, d.store.Flush(d.ctx))
			case 6, 7, 8:
				d.put(k, "beside", causal.Context{})
			case 9, 10, 11:
				if len(d.get(k).Siblings) > 0 {
					d.delete(k)
				}
			case 12:
				must(t, d.store.Compact(d.ctx))
			case 21, 22:
				d = d.crash()
			default:
				d.put(k, "over", d.get(k).Context)
			}
			clocks = append(clocks, d.Clock())
		}
		ask := Ask{Clock: rapid.SampledFrom(clocks).Draw(t, "clock"), Listed: rapid.SliceOfN(key, 0, 4).Draw(t, "listed")}
		after := rapid.OneOf(rapid.Just(""), key).Draw(t, "after")
		got, _ := d.sendSnapshot(ask, after, false)
		if want, _ := d.sendSnapshot(ask, after, true); !reflect.DeepEqual(got, want) {
			t.Fatalf("it sent %v, and a whole pass %v", got, want)
		}
	})
}

// A stockedWorld is a world whose edits are lost among old records, so that senders skip blocks.
type stockedWorld struct {
	*world
	asks []Ask
}

func (w *stockedWorld) Flush(t *rapid.T) {
	d := w.depots[w.draw(t)]
	must(t, d.store.Flush(d.ctx))
}

func (w *stockedWorld) Compact(t *rapid.T) {
	d := w.depots[w.draw(t)]
	must(t, d.store.Compact(d.ctx))
}

func (w *stockedWorld) Collapse(t *rapid.T) {
	must(t, w.depots[w.draw(t)].trimmer.collapse(rapid.SampledFrom(worldKeys).Draw(t, "key")))
}

func (w *stockedWorld) SendSnapshot(t *rapid.T) {
	d := w.depots[w.draw(t)]
	for _, ask := range rapid.SliceOfN(rapid.SampledFrom(w.asks), 3, 3).Draw(t, "asks") {
		err := d.Transfers().TakeSnapshot(d.ctx, "compared") // both passes read one, since trimming goes on meanwhile
		must(t, err)
		s, err := d.Transfers().OpenSnapshot("compared")
		must(t, err)
		var got, want causal.Columns
		must(t, s.Send(ask, false, "", collect(&got, new(int))))
		must(t, s.pass(s.store.Records(""), ask, false, "", collect(&want, new(int))))
		if must(t, errors.Join(s.Close(), d.Transfers().DropSnapshot("compared"))); !reflect.DeepEqual(got, want) {
			t.Fatalf("to %v it sent %v, and a whole pass %v", ask.Clock, got, want)
		}
	}
}

func (w *stockedWorld) Check(t *rapid.T) {
	for _, d := range w.depots {
		w.asks = append(w.asks, Ask{Clock: d.Clock()})
	}
	w.world.Check(t)
}

func TestSkippingOldBlocksHidesNoEditThatWasDeliveredOrInstalled(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &stockedWorld{world: &world{contexts: map[string][]causal.Context{}, sending: map[int][]Part{}}}
		w.depots = []*depot{stockedDepot(t), newDepot(t, 2)}
		w.depots[1].transfer(w.depots[0])
		t.Repeat(rapid.StateMachineActions(w))
	})
}

