//go:build unported

package causal_test

// The store folds any run of a record's changes, at any time, in any grouping.
func TestChangesFoldTheSameInAnyGrouping(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var added []causal.Dot
		var changes [][]byte
		held := map[causal.Dot]bool{}
		for _, n := range rapid.SliceOfNDistinct(rapid.Uint64Range(1, 40), 1, 20, rapid.ID).Draw(t, "dots") {
			dot := causal.Dot{Origin: causal.Origin(n % 3), Counter: n}
			c := causal.Change{Adds: []causal.Version{{Dot: dot}}}
			for _, old := range added { // concurrent edits may remove the same dot
				if rapid.IntRange(0, 3).Draw(t, "removes") == 3 {
					c.Removes = append(c.Removes, old)
					delete(held, old)
				}
			}
			slices.SortFunc(c.Removes, causal.Dot.Compare)
			added, changes, held[dot] = append(added, dot), append(changes, c.Append(nil)), true
		}
		for len(changes) > 1 {
			i := rapid.IntRange(0, len(changes)-2).Draw(t, "fold")
			older, _ := new(causal.Parser).Change(changes[i])
			newer, _ := new(causal.Parser).Change(changes[i+1])
			changes = slices.Replace(changes, i, i+2, older.Then(newer).Append(nil))
		}
		var want []causal.Version
		for _, d := range slices.SortedFunc(maps.Keys(held), causal.Dot.Compare) {
			want = append(want, causal.Version{Dot: d})
		}
		if got, _ := new(causal.Parser).Change(changes[0]); !slices.Equal(causaltest.Describe(got.Adds), causaltest.Describe(want)) {
			t.Fatalf("folded to %v, want %v", got.Adds, want)
		}
	})
}

func TestAContextFitsInAHeaderHoweverLongItsHistory(t *testing.T) {
	var record causal.Record
	for i := range uint64(1024) {
		dot := causal.Dot{Origin: causal.NewOrigin(causal.MaxMemberID, i), Counter: 1 << 30}
		record.Versions = append(record.Versions, causal.Version{Dot: dot, Ancestors: slices.Repeat([]causal.Ancestor{{Marked: causal.Marked{Dot: dot}}}, causal.AncestorsMax)})
	}
	encoded := record.Context(nil).Append(nil)
	if len(encoded) > 22<<10 {
		t.Errorf("the context of 1,024 siblings takes %d bytes", len(encoded))
	}
	if ctx, err := causal.ParseContext(encoded); err != nil || len(ctx) != 1024 || !bytes.Equal(ctx.Append(nil), encoded) {
		t.Errorf("it reads back as %d versions, %v", len(ctx), err)
	}
}

