//go:build unported

package causal_test

var (
	someDots    = []causal.Dot{{Origin: 1, Counter: 2}, {Origin: 3, Counter: 400}}
	someVersion = causal.Version{Dot: someDots[1], Time: 5, Hash: 1 << 40, Value: []byte("pad replaced"), Ancestors: []causal.Ancestor{{Marked: causal.Marked{Dot: someDots[0], Mark: 7}, Back: 2}, {Marked: causal.Marked{Dot: someDots[0], Mark: 1 << 50}, Back: 1, Reach: 2}}, Cut: "\x06"}
	someCuts    = []causal.Removal{{Dot: someDots[0], Cut: "\x02"}, {Dot: someDots[1], Cut: causal.CutDescribed("a")}}
)

func fuzzBatch(f *testing.F, of causal.Dot) {
	edit := causal.Edit{Key: wagon, Value: []byte("x"), Replaces: []causal.Replaced{{Dot: someDots[0], Unseen: true, Tombstone: true}, {Dot: someDots[1], Cut: "\x02"}}}
	fuzzFormat(f, causal.Batch{First: someDots[1], Of: of, Time: 5, Edits: []causal.Edit{edit, {Key: "k", Tombstone: true}}}, func(data []byte) (causal.Batch, error) {
		b, err := causal.ParseBatch(data)
		if first, edits, spanErr := causal.BatchSpan(data); err == nil && (spanErr != nil || first != b.First || edits != len(b.Edits)) {
			panic("BatchSpan disagrees with ParseBatch")
		}
		return b, err
	})
}

func FuzzContext(f *testing.F) {
	fuzzFormat(f, causal.Context{{Dot: someDots[1], Tombstone: true, Ancestors: someVersion.Ancestors}}, causal.ParseContext)
}

func FuzzBatch(f *testing.F) { fuzzBatch(f, causal.Dot{}) }

func FuzzCopiedBatch(f *testing.F) { fuzzBatch(f, someDots[0]) }

func FuzzChange(f *testing.F) {
	fuzzFormat(f, causal.Change{Adds: []causal.Version{someVersion}, Removes: someDots, Cuts: someCuts}, func(data []byte) (causal.Change, error) {
		return new(causal.Parser).Change(data)
	})
}

func FuzzColumns(f *testing.F) {
	origins := []causal.Origin{someDots[0].Origin} // the others are spelled out
	write := func(deltas []causal.Delta) causal.Columns {
		w := causal.ColumnWriter{Origins: origins}
		for _, d := range deltas {
			w.Add(d)
		}
		return w.Columns
	}
	read := func(c causal.Columns) (deltas []causal.Delta, err error) {
		err = c.Each(origins, func(d causal.Delta) error { deltas = append(deltas, d); return nil })
		return deltas, err
	}
	earlier := causal.Version{Dot: someDots[0], Time: someVersion.Time - 1000, Tombstone: true, Value: []byte{}}
	seed := []causal.Delta{
		{Key: wagon, Lacked: []causal.Version{someVersion}, Shared: someDots, Cuts: someCuts},
		{Key: wagon + "/1", Lacked: []causal.Version{earlier}},
	}
	c := write(seed)
	if again, err := read(c); err != nil || !reflect.DeepEqual(again, seed) {
		f.Fatalf("%v reads back as %v, %v", seed, again, err)
	}
	for _, column := range []*[]byte{&c.Shapes, &c.Numbers, &c.Values} {
		whole := *column
		for cut := range whole {
			*column = whole[:cut]
			if _, err := read(c); err == nil {
				f.Fatalf("the first %d of a column's %d bytes were accepted", cut, len(whole))
			}
		}
		*column = whole
	}
	f.Add(c.Shapes, c.Numbers, c.Values)
	f.Fuzz(func(t *testing.T, shapes, numbers, values []byte) {
		if deltas, err := read(causal.Columns{Shapes: shapes, Numbers: numbers, Values: values}); err == nil {
			if again, err := read(write(deltas)); err != nil || fmt.Sprint(again) != fmt.Sprint(deltas) {
				t.Fatalf("%v reads back as %v, %v", deltas, again, err)
			}
		}
	})
}

