//go:build unported

package store

func TestAVersionKeepsItsAncestorsUntilItIsStable(t *testing.T) {
	s := open(t, vfstest.NewMem())
	b := s.NewBatch()
	for counter := uint64(2); counter <= 3; counter++ {
		c := change(counter)
		c.Adds[0].Ancestors = []causal.Ancestor{{Marked: causal.Marked{Dot: dot(1)}}}
		b.Change("k", c)
	}
	b.RaiseWatermark(causal.Clock{origin: 2})
	b.Commit(0)
	must(t, s.Compact(t.Context()))
	if r, err := s.Get("k"); err != nil || len(r.Versions[0].Ancestors) != 0 || len(r.Versions[1].Ancestors) != 1 {
		t.Errorf("%v, %v", r, err)
	}
}

func TestNoAncestorIsDroppedByAWatermarkThatACrashWouldLose(t *testing.T) {
	files := disktest.New()
	s := open(t, files)
	for counter := uint64(2); counter <= 3; counter++ {
		b, c := s.NewBatch(), change(counter)
		c.Adds[0].Ancestors = []causal.Ancestor{{Marked: causal.Marked{Dot: dot(1)}}}
		b.Change("k", c)
		b.Commit(0)
		must(t, s.Flush(t.Context()))
	}
	b := s.NewBatch()
	b.RaiseWatermark(causal.Clock{origin: 2})
	b.Commit(0)
	must(t, s.tree.Compact(t.Context()))

	s = open(t, files.Crash(0, 0))
	if r, err := s.Get("k"); err != nil || len(r.Versions[0].Ancestors) == 0 {
		t.Errorf("under the watermark %v, the record is %v: %v", s.Progress().Watermark, r, err)
	}
}

func FuzzStoredChanges(f *testing.F) {
	f.Add(change(1).Append(nil), change(2, 1).Append(nil))
	f.Add(change(1).Append(nil), change(2).Append(nil))
	f.Add((&Progress{Position: 1, Clock: causal.Clock{origin: 1}}).append(nil), []byte{})
	f.Fuzz(func(t *testing.T, older, newer []byte) {
		_, _ = parseProgress(older)
		folded, err := mergeOperator{}.fold(nil, [][]byte{older, newer}, false)
		if err != nil && !errors.Is(err, disk.ErrDamaged) {
			t.Fatal(err)
		}
		if _, err := parseRecord(new(causal.Parser), folded); len(folded) > 0 && err != nil {
			t.Fatalf("two good changes folded into a bad one: %v", err)
		}
		c, err := new(causal.Parser).Change(newer)
		if plain := err == nil && len(c.Removes) == 0 && len(c.Adds) == 1 && len(c.Adds[0].Ancestors) == 0; plain != causal.OnlyAdds(newer) {
			t.Fatalf("OnlyAdds is wrong about %v, %v", c, err)
		}
	})
}
