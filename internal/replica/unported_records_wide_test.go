//go:build unported

package replica

// wantCrowd checks and closes an item.
func wantCrowd(t *testing.T, item Item, siblings, size int) {
	t.Helper()
	defer item.Close()
	n, last := 0, causal.Dot{}
	for v, err := range item.All() {
		if must(t, err); v.Dot.Compare(last) <= 0 || !bytes.Equal(v.Value, valueOf(v.Dot, size)) {
			t.Fatalf("sibling %s, after %s, is %.40q", v.Dot, last, v.Value)
		}
		n, last = n+1, v.Dot
	}
	if n != siblings || len(item.Context) != min(n, ContextVersionsMax) || item.Partial != (n > ContextVersionsMax) {
		t.Fatalf("%d siblings, want %d; the context has %d, and partial is %v", n, siblings, len(item.Context), item.Partial)
	}
}

func TestNothingHoldsAWholeRecordInMemory(t *testing.T) {
	if !heapIsExact(t) {
		return
	}
	// Held whole, even once, either would take over twice the bound.
	const heapMax = 32 << 20
	for name, crowd := range map[string]struct{ depots, each, size int }{
		"the largest values": {600, 1, envelope.BytesMax},
		"many small ones":    {600, 60, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			d, fresh, siblings := onRealDisk(t, 1), onRealDisk(t, 2), crowd.depots*crowd.each
			watcher, _, err := d.Watch(d.ctx, "", Session{})
			must(t, err)
			steps := []struct {
				name string
				do   func()
			}{
				{"delivery", func() { d.crowd(crowd.depots, crowd.each, crowd.size) }},
				{"a read", func() { wantCrowd(t, d.open(wagon), siblings, crowd.size) }},
				{"a compaction", func() { must(t, d.store.Compact(d.ctx)) }},
				{"a scan", func() {
					page, _, err := d.Scan(d.ctx, Query{Limit: 10, ConflictsOnly: true})
					must(t, err)
					wantCrowd(t, page.Items[0], siblings, crowd.size)
				}},
				{"a watch", func() {
					watcher.keys, watcher.cursor = []string{wagon}, d.log.From(d.log.Head()+1)
					changes, err := watcher.Next(d.ctx)
					must(t, err)
					wantCrowd(t, changes[0].Item, siblings, crowd.size)
				}},
				{"a refused write", func() {
					_, _, err := d.Write(d.ctx, Request{Ops: []Op{{Key: wagon, Value: []byte("x")}}})
					wantError(t, "one more", err, ErrTooManySiblings)
				}},
				{"a resync and a backup", func() {
					fresh.resync(d, func(s *Snapshot) {
						must(t, s.Export(func(string, int64) (io.Writer, error) { return io.Discard, nil }))
					})
					wantCrowd(t, fresh.open(wagon), siblings, crowd.size)
				}},
				{"a resolution", func() {
					for partial := true; partial; {
						item := d.open(wagon)
						item.Close()
						d.put(wagon, "merged", item.Context)
						partial = item.Partial
					}
					d.want(wagon, "merged")
				}},
				{"a resync that removes it", func() {
					fresh.resync(d, func(*Snapshot) {})
					fresh.want(wagon, "merged")
				}},
			}
			for _, step := range steps {
				grown := heapDuring(step.do)
				if t.Logf("%s took %d MiB", step.name, grown>>20); grown > heapMax {
					t.Fail()
				}
			}
			for _, d := range []*depot{d, fresh} {
				for i := range 9 { // so that the trails of the crowd's batches expire
					d.put(fmt.Sprint("later/", i), "x", causal.Context{})
				}
				if must(t, d.store.Compact(d.ctx)); d.store.Size() > 64<<10 {
					t.Errorf("%d bytes are left of what was replaced", d.store.Size())
				}
			}
		})
	}
}

func TestALongAnswerIsOfOneMomentWhateverHappensMeanwhile(t *testing.T) {
	d := newDepot(t, 1)
	d.crowd(20, 2, 64<<10)
	item := d.open(wagon)
	d.put(wagon, "merged", item.Context)
	must(t, d.store.Compact(d.ctx))
	d.want(wagon, "merged")
	d.stop()
	wantCrowd(t, item, 40, 64<<10)
}

