//go:build unported

package document_test

func (d *depot) take(others ...*depot) {
	for _, other := range others {
		d.Join(other.Depot, []string{key})
	}
}

func TestReplacedValuesAreCollapsedAway(t *testing.T) {
	d := newDepot(t, 1)
	for i := range 100 {
		d.write(fmt.Sprintf(`{"log":{"%d":1},"photo":"%s"}`, i, strings.Repeat("x", 10_000)), d.read())
	}
	before := d.merge().View()
	if !d.merge().Collapsible(d.Watermark) {
		t.Error("99 replaced photos are not noticed")
	}
	if d.collapse(); d.storedBytes() > 20_000 || d.merge().Collapsible(d.Watermark) || !reflect.DeepEqual(d.merge().View(), before) {
		t.Errorf("collapsed, it takes %d bytes", d.storedBytes())
	}
}

func TestASetReplacesOnlyTheIncrementsThatItSaw(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	for range 5 {
		leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	}
	york.take(leeds)
	york.write(`{"n":100}`, york.read())
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	york.Trim(york.Depot) // as if Leeds had expired
	york.collapse()
	leeds.take(york)
	leeds.shows(`{"n":101}`)

	// The context of an increment has not seen another client's, though one sum holds both.
	mine := leeds.read()
	leeds.write(`{"n":{"$inc":20}}`, causal.Context{})
	leeds.mustReadAgain(`{"n":0}`, leeds.write(`{"n":{"$inc":3}}`, mine))
	leeds.shows(`{"n":124}`)
}

// A peer's version is trusted no further than a client's patch.
func FuzzVersion(f *testing.F) {
	d := newDepot(f, 1)
	for range 3 {
		d.write(`{"a":{"n":{"$inc":1},"b":[1],"c":{}},"d":null}`, d.read())
	}
	other := newDepot(f, 2)
	other.ahead = true
	other.write("", d.read())
	for _, v := range append(other.Records[key].Versions, d.Records[key].Versions...) {
		f.Add(v.Value, string(v.Cut))
	}
	f.Fuzz(func(t *testing.T, value []byte, cut string) {
		record := causal.Record{Versions: []causal.Version{{Dot: causal.Dot{Origin: 1, Counter: 9}, Value: value, Cut: causal.Cut(cut)}}}
		doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
		if err != nil {
			return
		}
		if v := doc.View(); v.JSON != nil && !json.Valid(v.JSON) {
			t.Fatalf("it shows %s", v.JSON)
		}
		doc.Collapse(causal.Clock{1: 9}, func(b []byte) []byte { return b })
		doc.Draft(document.Write{Patch: []byte(`{"a":{"n":{"$inc":1}}}`), Context: doc.Context(nil), Dot: causal.Dot{Origin: 1, Counter: 10}})
	})
}

// Leeds's next write removes the offset, and so must cut the sum at York, which has not collapsed.
func TestTidyingLeavesASumThatAnOffsetHasReplaced(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	crewe.ahead = true
	crewe.write(`{"n":null}`, leeds.read())
	leeds.take(crewe)
	york.take(leeds)
	leeds.Trim(leeds.Depot)
	leeds.collapse()
	b, _, _ := leeds.try(`{"n":{"$inc":10}}`, causal.Context{})
	york.Apply(b)
	york.shows(`{"n":10}`)
}

func TestAWriteIsRefusedOnlyIfItReplacesASumThatHasNotArrived(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	leeds.write(`{"a":{"n":{"$inc":1}},"m":{"$inc":2},"by":"leeds"}`, causal.Context{})
	york.take(leeds)
	leeds.write(`{"a":{"n":{"$inc":10}}}`, causal.Context{})
	seen := leeds.read()
	added := york.write(`{"a":{"n":{"$inc":100}},"m":7,"by":"york"}`, seen)
	for _, patch := range []string{`{"a":{"n":5}}`, `{"a":{"n":null}}`, `{"a":{"n":{"x":1}}}`, `{"a":5}`, `{"a":null}`, ""} {
		for _, ctx := range []causal.Context{seen, added} {
			if _, _, err := york.try(patch, ctx); !errors.Is(err, causal.ErrTooFarAhead) {
				t.Errorf("%q: %v", patch, err)
			}
		}
	}
	york.shows(`{"a":{"n":101},"by":"york","m":7}`)
	york.take(leeds)
	york.write(`{"a":{"n":5}}`, seen)
	york.shows(`{"a":{"n":105},"by":"york","m":7}`)
}

// Every depot has had two runs, and none has seen another's increments.
func TestACounterThatSixHundredDepotsHaveChangedIsFoldedSmall(t *testing.T) {
	d := newDepot(t, 1000)
	d.now = 1.8e12
	for i := range 1200 {
		other := newDepot(t, causal.MemberID(1+i/2))
		other.Origin, other.now = causal.NewOrigin(other.Origin.Member(), uint64(i)), d.now
		for range 4 {
			other.write(`{"n":{"$inc":1}}`, causal.Context{})
		}
		d.take(other)
	}
	sizes := func(when string) int {
		d.Trim(d.Depot)
		d.collapse()
		t.Logf("%s, the record takes %d bytes and a context %d", when, d.storedBytes(), len(d.read().Append(nil)))
		return max(d.storedBytes(), len(d.read().Append(nil)))
	}
	fold := func() {
		for range 2 {
			d.fold(d.Covers)
		}
	}
	old := d.read()
	sizes("at first")
	fold()
	if d.shows(`{"n":4800}`); sizes("folded") > 100 {
		t.Error("that is too much")
	}
	d.write(`{"n":7}`, old)
	sizes("set with a context from before")
	fold()
	if d.shows(`{"n":7}`); sizes("folded again") > 200 {
		t.Error("that is too much")
	}
}

// Leeds's machine is resumed twice from a snapshot, and each life goes on with the sum that York has folded.
func TestAFoldedSumThatHasForkedCountsOnce(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	leeds.write(`{"n":{"$inc":100}}`, causal.Context{})
	var lives []*depot
	for range 2 {
		life := newDepot(t, 2)
		life.take(leeds)
		life.Origin, lives = leeds.Origin, append(lives, life)
	}
	leeds.write(`{"n":{"$inc":20}}`, causal.Context{})
	york.take(leeds)
	york.crowdAndFold(1)
	for i, life := range lives {
		b, _, _ := life.try(`{"n":{"$inc":1000}}`, causal.Context{})
		fork := causal.Fork{Origin: leeds.Origin, Common: 1, As: causal.NewOrigin(2, uint64(70+i))}
		branch := document.NewBranch(fork)
		branch.Learn(b.Edits[0].Sums)
		york.Change(key, causal.Change{Adds: []causal.Version{{Dot: fork.Dot(b.First), Value: b.Edits[0].Value}}})
		york.Change(key, causal.Change{Adds: []causal.Version{{Dot: causal.Dot{Origin: causal.NewOrigin(2, uint64(80+i)), Counter: 1}, Value: branch.Corrections()[0]}}})
		york.shows(fmt.Sprintf(`{"n":%d}`, 1124+1000*i))
	}
}

// The set saw the second life's sum, which includes 1000 that now count in the first's. Only a restored sum says how much that is.
func TestASetThatSawARenamedSumIsRefusedUntilWhatTheBranchesShareIsKnown(t *testing.T) {
	york, leeds, resumed := newDepot(t, 1), newDepot(t, 2), newDepot(t, 2)
	leeds.write(`{"km":{"$inc":1000}}`, causal.Context{})
	resumed.take(leeds)
	resumed.Origin = leeds.Origin
	leeds.write(`{"km":{"$inc":100}}`, causal.Context{})
	york.take(leeds)
	b, _, _ := resumed.try(`{"km":{"$inc":20}}`, causal.Context{})
	seen := resumed.read()

	fork := causal.Fork{Origin: leeds.Origin, Common: 1, As: causal.NewOrigin(2, 70)}
	seen.Seen[0].Last(), york.forks = fork.Dot(seen.Seen[0].Last()), causal.Forks{fork}
	b.First, b.Of, b.Edits[0].Replaces = causal.Dot{Origin: causal.NewOrigin(2, 71), Counter: 1}, fork.Dot(b.First), nil
	york.Apply(b)
	correct := func(origin causal.Origin, lost func(causal.Dot) bool) {
		branch := document.NewBranch(fork)
		branch.Lost = lost
		branch.Learn(b.Edits[0].Sums)
		york.Apply(causal.Batch{First: causal.Dot{Origin: origin, Counter: 1}, Edits: []causal.Edit{{Key: key, Value: branch.Corrections()[0]}}})
		york.shows(`{"km":1120}`)
	}
	refused := func(when string) {
		if _, _, err := york.try(`{"km":5}`, seen); !errors.Is(err, document.ErrReadAgain) {
			t.Fatalf("%s the set got %v, and the document is %s", when, err, york.merge().View().JSON)
		}
	}

	refused("before any correction")
	correct(causal.NewOrigin(2, 80), func(causal.Dot) bool { return true })
	refused("after an interim correction")
	york.write(`{"by":"tablet"}`, seen) // which leaves the counter alone
	york.write(`{"by":null}`, york.read())
	correct(causal.NewOrigin(2, 81), nil)
	york.write(`{"km":5}`, seen)
	york.shows(`{"km":105}`)
}

// The log has dropped the branch, and the trails have only a hash of the counter's path.
func TestARenameFindsAHashedPathInTheRecord(t *testing.T) {
	leeds := newDepot(t, 2)
	leeds.write(`{"brake pads in stock":{"$inc":100}}`, causal.Context{})
	b, _, _ := leeds.try(`{"brake pads in stock":{"$inc":20}}`, causal.Context{})
	branch := document.NewBranch(causal.Fork{Origin: leeds.Origin, Common: 1, As: causal.NewOrigin(2, 70)})
	branch.Learn(document.ShortSums(b.Edits[0].Sums))
	branch.Rename(causal.Version{Dot: b.First, Value: b.Edits[0].Value})
	if corrections := branch.Corrections(); len(corrections) != 1 || !strings.Contains(string(corrections[0]), "brake pads in stock") {
		t.Errorf("the corrections are %q", corrections)
	}
}

// The delete is lost with a log, so the patch after it is recovered as one that waits for nothing.
func TestARecoveredPatchHidesTheValueThatItsWritersLostDeleteRemoved(t *testing.T) {
	leeds, york := newDepot(t, 1), newDepot(t, 2)
	ctx := york.write(`{"status":"old"}`, causal.Context{})
	leeds.take(york)
	b, _, _ := leeds.try(`{"status":"new"}`, leeds.write("", ctx))
	b.First, b.Of = causal.Dot{Origin: causal.NewOrigin(1, 9), Counter: 1}, b.First
	for i, p := range b.Edits[0].Replaces {
		b.Edits[0].Replaces[i].Unseen = !york.Covers(p.Dot)
	}
	york.Apply(b)
	york.shows(`{"status":"new"}`)
}

// draftBoth drafts a patch with the context of a read, as one of a batch, in format 1, where it repeats nothing, and in format 2.
func (d *depot) draftBoth(patch string, others int) (plain, repeating document.Drafted) {
	w := document.Write{Patch: []byte(patch), Context: d.read(), Dot: d.NextDot(), Cover: d.Cover, ValuesMax: 1024, Others: others, Stable: d.Watermark}
	plain, err := d.merge().Prepare(w)
	if w.Repeats = true; err == nil {
		repeating, err = d.merge().Prepare(w)
	}
	if err != nil {
		d.t.Fatalf("%v", err)
	}
	return plain, repeating
}

func addedBytes(plain, repeating document.Drafted) int {
	length := func(d document.Drafted) int {
		e, _ := d.As(causal.Dot{Origin: 1, Counter: 1}, 0)
		return len(causal.Batch{Edits: []causal.Edit{e}}.Append(nil))
	}
	return length(repeating) - length(plain)
}

func patchJustBehind(t *testing.T, next func(d *depot, patch string, last causal.Context) causal.Context) {
	a, behind := newDepot(t, 1), newDepot(t, 2)
	a.hashes, behind.hashes = true, true
	var seen causal.Context
	for i := range causal.LineMax {
		seen = next(a, fieldsOf(50, i), seen)
	}
	behind.take(a)
	seen = next(a, fieldsOf(50, 0), seen)
	drafted, err := behind.merge().Prepare(document.Write{
		Patch: []byte(fieldsOf(50, 1)), Context: seen, Dot: behind.NextDot(), Cover: behind.Cover, ValuesMax: 1024, Repeats: true, Stable: behind.Watermark,
	})
	if err != nil || drafted.Size() > 16<<20/1000 {
		t.Fatalf("the patch counts as %d bytes: %v", drafted.Size(), err)
	}
}

func TestAContextStaysSmallWhileNothingIsStable(t *testing.T) {
	d := newDepot(t, 1)
	d.hashes = true
	for i := range 4 * causal.LineMax {
		d.write(fmt.Sprintf(`{"f%d":%d}`, i%4, i), d.read())
	}
	if size := len(d.read().Append(nil)); size > 3<<10 {
		t.Fatalf("the context of four fields has %d bytes", size)
	}
}

// write makes a patch that must be accepted, and returns the writer's context.
func (d *depot) write(patch string, ctx causal.Context) causal.Context {
	_, written, err := d.try(patch, ctx)
	if err != nil {
		d.t.Fatalf("%.100s: %v", patch, err)
	}
	return written
}

func (d *depot) shows(want string) {
	if v := d.merge().View(); string(v.JSON) != want || len(v.Conflicts) > 0 {
		d.t.Fatalf("the document is %.300s with %d conflicts, want %s", v.JSON, len(v.Conflicts), want)
	}
}

func (d *depot) storedBytes() int {
	return len(causal.Change{Adds: d.Records[key].Versions}.Append(nil))
}

// Nothing is stable here, as when one depot is away.
func TestADocumentThatIsPatchedForEverStaysSmall(t *testing.T) {
	depots := []*depot{newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)}
	unread := depots[0].write(`{"n":0}`, causal.Context{})
	for i := range 3000 {
		d := depots[i%3]
		d.take(depots...)
		d.write(fmt.Sprintf(`{"f%d":%d,"set":{"e%d":true,"e%d":null}}`, i%7, i, i, i-2), d.read())
		d.write(`{"n":{"$inc":1},"empty":{}}`, causal.Context{})
		if i%3 == 0 {
			unread = d.write(fmt.Sprintf(`{"mine":{"e%d":true,"e%d":null},"m":{"$inc":2}}`, i, i-3), unread)
		}
	}
	d := depots[2]
	d.shows(`{"empty":{},"f0":2996,"f1":2997,"f2":2998,"f3":2999,"f4":2993,"f5":2994,"f6":2995,"m":2000,"mine":{"e2997":true},"n":3000,"set":{"e2998":true,"e2999":true}}`)
	if stored, read, written := d.storedBytes(), len(d.read().Append(nil)), len(unread.Append(nil)); stored > 4000 || read > 2000 || written > 600 {
		t.Errorf("it takes %d bytes, a reader's context %d, and that of a writer who never reads %d", stored, read, written)
	}
	d.write("", d.read())
	d.write(`{"n":5}`, depots[2].read())
	d.shows(`{"n":5}`)
}

// crowdAndFold has four runs of d add an amount each, and folds those.
func (d *depot) crowdAndFold(amount int) (before causal.Context) {
	for range 4 {
		d.Origin++
		d.write(fmt.Sprintf(`{"n":{"$inc":%d}}`, amount), causal.Context{})
	}
	before = d.read()
	for range 2 {
		if _, made := d.fold(d.Covers); !made {
			d.t.Fatalf("it is not sealed and folded")
		}
	}
	return before
}

// getsNoConflictFrom has another depot make a patch, which d delivers unless it must wait.
func (d *depot) getsNoConflictFrom(other *depot, patch string, ctx causal.Context) {
	ctx, _ = causal.ParseContext(ctx.Append(nil))
	b, _, err := other.try(patch, ctx)
	if err == nil && d.Readiness(b) == causal.Ready {
		d.Apply(b)
	}
	if v := d.merge().View(); err != nil || len(v.Conflicts) > 0 {
		d.t.Fatalf("it shows %q (%v)", documenttest.Facts(v), err)
	}
}

func TestPatchesByTurnsStaySmallWhileNothingIsStable(t *testing.T) {
	for _, shape := range []struct{ name, fields int }{{1, 1}, {10, 50}, {300, 4000}} {
		depots := []*depot{newDepot(t, 1), newDepot(t, 2)}
		for i := range 20 {
			d, other := depots[i%2], depots[1-i%2]
			d.hashes = true
			patch := fmt.Sprintf(`{%q:%s}`, strings.Repeat("p", shape.name), fieldsOf(shape.fields, i))
			plain, repeating := d.draftBoth(patch, 0)
			if added := addedBytes(plain, repeating); added > 256 || repeating.Size() > plain.Size() {
				t.Fatalf("patch %d of %d fields is %d bytes longer, and counts as %d for %d", i, shape.fields, added, repeating.Size(), plain.Size())
			}
			b, _, err := d.try(patch, d.read())
			if err != nil {
				t.Fatal(err)
			}
			other.Apply(b)
		}
	}
}

func TestRepeatedOffsetsCountTowardsNoLimitAndShareTheirRoom(t *testing.T) {
	d := newDepot(t, 1)
	d.hashes = true
	for _, value := range []string{`{"$inc":21}`, "100"} {
		if _, _, err := d.try(fieldsOf(500, value), d.read()); err != nil {
			t.Fatal(err)
		}
	}
	plain, repeating := d.draftBoth(fieldsOf(500, 5), 999)
	if added := addedBytes(plain, repeating); added == 0 || 1000*added > 2<<20 || repeating.Size() > plain.Size() {
		t.Errorf("it is %d bytes longer, and counts as %d for %d", added, repeating.Size(), plain.Size())
	}
}

// A batch may have 1,000 patches, in a body of 8 MiB, and with 16 MiB of paths.
func TestAPatchAtADepotThatIsJustBehindFitsAFullBatch(t *testing.T) {
	for name, next := range map[string]func(d *depot, patch string, last causal.Context) causal.Context{
		"a writer that never reads": (*depot).write,
		"a conflict in every round": func(d *depot, patch string, _ causal.Context) causal.Context {
			seen := d.read()
			for range 2 {
				d.write(patch, seen)
			}
			d.write(patch, d.read())
			return d.read()
		},
	} {
		t.Run(name, func(t *testing.T) { patchJustBehind(t, next) })
	}
}

func TestAPatchWithALongLineFromAReadFitsAFullBatch(t *testing.T) {
	bugtest.ExpectFailure(t, "Ancestors11", `the patch counts as \d+ bytes: <nil>`, func(t *testing.T) {
		patchJustBehind(t, func(d *depot, patch string, _ causal.Context) causal.Context {
			d.write(patch, d.read())
			return d.read()
		})
	})
}

func TestOneWriterGetsWhatAnotherImplementationOfRFC7396Does(t *testing.T) {
	for range 5 {
		rapid.Check(t, func(t *rapid.T) {
			d, want, ctx := newDepot(t, 1), []byte("{}"), causal.Context{}
			for _, object := range rapid.SliceOfN(anyObject(2), 1, 12).Draw(t, "patches") {
				patch, _ := json.MarshalIndent(object, "", " ")
				var err error
				if want, err = jsonpatch.MergePatch(want, patch); err != nil {
					t.Fatal(err)
				}
				if ctx = d.write(string(patch), ctx); rapid.Bool().Draw(t, "reads") {
					ctx = d.read()
				}
				if got := d.merge().View(); len(got.Conflicts) > 0 || !reflect.DeepEqual(decoded(t, got.JSON), decoded(t, want)) {
					t.Fatalf("after %s it is %s with %d conflicts, want %s", patch, got.JSON, len(got.Conflicts), want)
				}
			}
		})
	}
}

func TestMergedSumsNeverWrap(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	most := fmt.Sprintf(`{"n":{"$inc":%d}}`, math.MaxInt64)
	york.write(most, causal.Context{})
	leeds.write(most, causal.Context{})
	york.take(leeds)
	york.shows(`{"n":18446744073709551614}`)
	if _, _, err := york.try(`{"n":{"$inc":1}}`, causal.Context{}); !errors.Is(err, document.ErrBadPatch) {
		t.Errorf("going further: %v", err)
	}
	for range 3 { // which no one running sum can hold
		york.write(strings.Replace(most, ":9", ":-9", 1), causal.Context{})
	}
	york.shows(`{"n":-9223372036854775807}`)
}

func TestARunningSumPasses64BitsOnlyWhereItsFormatLetsIt(t *testing.T) {
	most, least := fmt.Sprintf(`{"n":{"$inc":%d}}`, math.MaxInt64), fmt.Sprintf(`{"n":{"$inc":%d}}`, math.MinInt64)
	for _, wraps := range []bool{false, true} {
		york, leeds := newDepot(t, 1), newDepot(t, 2)
		york.wraps = wraps
		for _, step := range []struct{ patch, want string }{{most, "9223372036854775807"}, {least, "-9223372036854775808"}} {
			for range 5 { // Leeds sets the counter to 0, and York's sum goes on
				york.write(step.patch, causal.Context{})
				york.shows(`{"n":` + step.want + `}`)
				leeds.take(york)
				leeds.write(`{"n":0}`, leeds.read())
				york.take(leeds)
				york.shows(`{"n":0}`)
			}
			york.write(`{"n":{"$inc":0}}`, causal.Context{})
			if versions := len(york.Records[key].Versions); (versions <= 3) != wraps {
				t.Errorf("with wraps=%v, the counter has %d versions", wraps, versions)
			}
		}
	}
}

func TestEqualValuesAreNoConflictHoweverTheyAreSpelled(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	york.write(`{"name":"é","list":[{"a":1,"b":2}]}`, causal.Context{})
	leeds.write(`{"name":"\u00e9","list":[ {"b":2, "a":1} ]}`, causal.Context{})
	leeds.take(york)
	leeds.shows(`{"list":[{"a":1,"b":2}],"name":"é"}`)
}

func TestADocumentThatManyDepotsOverfilledIsReadAndDeletedInPieces(t *testing.T) {
	d := newDepot(t, 1)
	var fields []string
	for i := range document.FieldsMax - 1 {
		fields = append(fields, fmt.Sprintf(`"%d":1`, i))
	}
	for member := range causal.MemberID(40) {
		other := newDepot(t, member+2)
		other.write(fmt.Sprintf(`{"%0900d":{%s}}`, member, strings.Join(fields, ",")), causal.Context{})
		d.take(other)
	}
	if _, _, err := d.try(`{"more":1}`, causal.Context{}); !errors.Is(err, document.ErrTooLarge) {
		t.Errorf("adding to it: %v", err)
	}
	for left := 40; left > 0; {
		v := d.merge().View()
		shown := len(decoded(t, v.JSON).(map[string]any))
		if left -= shown; shown == 0 || shown > 10 || v.Partial != (left > 0) {
			t.Fatalf("a read shows %d patches, leaves out %d, and says partial=%v", shown, left, v.Partial)
		}
		d.write("", d.read())
	}
	d.shows("")
}

// York has the patch that was made with a carried context, and has never seen the note.
func TestAContextHasNotSeenTheRestOfAPatchThatWasCutFromUnseen(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	b, _, _ := crewe.try(`{"status":"fit"}`, leeds.write(`{"status":"stopped","note":"hot axle box"}`, causal.Context{}))
	york.Apply(b)
	york.write(`{"note":null}`, york.read())
	york.take(leeds)
	york.shows(`{"note":"hot axle box","status":"fit"}`)
}

// Only its origin can know that a sum has ended.
func TestAnOffsetOutlivesItsWritersOtherPatches(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	for range 5 {
		leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	}
	york.take(leeds)
	york.write(`{"n":100}`, york.read())
	york.write(`{"other":1}`, york.read())
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	york.take(leeds)
	york.shows(`{"n":101,"other":1}`)
}

func TestAnOldContextSubtractsNothingThatWasInAReplacedFold(t *testing.T) {
	d := newDepot(t, 1)
	old := d.crowdAndFold(1)
	d.write(`{"n":100}`, d.read())
	d.crowdAndFold(10)
	d.write(`{"n":100}`, old)
	d.shows(`{"n":140}`)
}

// Leeds's clock does not show that its increment is missing from the fold, and its set has cut that.
func TestAnIncrementThatAFoldMayLackIsNotQuietlyTakenOffIt(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	york.crowdAndFold(10)
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	leeds.write(`{"n":100}`, leeds.read())
	york.take(leeds)
	if v := york.merge().View(); len(v.Conflicts) != 1 {
		t.Errorf("it shows %s", v.JSON)
	}
}

// A tablet reads at Leeds, whose disk is then lost with its last increment, and sets the counter at York. Much later that disk is put back.
func TestAReplacedIncrementStaysReplacedThoughItArrivesAfterItsFold(t *testing.T) {
	for _, sets := range []int{0, 1, 2} {
		york, leeds := newDepot(t, 1), newDepot(t, 2)
		leeds.write(`{"n":{"$inc":300}}`, causal.Context{})
		york.take(leeds)
		leeds.write(`{"n":{"$inc":21}}`, causal.Context{})
		york.ahead = true
		york.write(`{"n":1000}`, leeds.read())
		york.crowdAndFold(1)
		york.crowdAndFold(1)
		for range sets {
			york.write(`{"n":1004}`, york.read())
			york.crowdAndFold(1)
		}
		york.shows(`{"n":1008}`)
		york.take(leeds)
		york.shows(`{"n":1008}`)
		york.crowdAndFold(1)
		york.shows(`{"n":1012}`)
	}
}

// A tablet removes a status, and sets it again at Crewe. York has the old one, and nothing that was written at Leeds since.
func TestAFieldThatIsRemovedAndSetAgainIsNeverShownBesideItsOldValue(t *testing.T) {
	const old = `{"status":"old"}`
	for name, patches := range map[string][]string{
		"a null beside another field": {old, `{"status":null,"note":"x"}`},
		"the rest of its patch stays": {`{"status":"old","axles":4}`, `{"status":null,"note":"x"}`},
		"a delete of a counter too":   {`{"status":"old","n":{"$inc":1}}`, ""},
		"the tombstone is gone":       {old, "", `{"note":"x"}`},
		"the lone null is gone":       {old, `{"status":null}`, `{"note":"x"}`},
		"the null's patch is gone":    {old, `{"status":null,"note":"x"}`, `{"note":"y"}`},
	} {
		t.Run(name, func(t *testing.T) {
			leeds, crewe, york := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
			leeds.write(patches[0], causal.Context{})
			york.take(leeds)
			ctx := leeds.read()
			for _, patch := range patches[1:] {
				ctx = leeds.write(patch, ctx)
			}
			crewe.take(leeds)
			york.getsNoConflictFrom(crewe, `{"status":"new"}`, ctx)
		})
	}
}

// Derby replaces the tombstone without having had it, so waiting for Derby's patch is not enough.
func TestAPatchHidesWhatItsWritersDeleteRemovedThoughAnEarlierPatchOvertookThat(t *testing.T) {
	leeds, crewe, york, derby := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3), newDepot(t, 4)
	leeds.write(`{"status":"old"}`, causal.Context{})
	derby.take(leeds)
	ctx := derby.write(`{"note":"x"}`, leeds.write("", leeds.read()))
	york.take(derby)
	crewe.take(leeds, derby)
	york.getsNoConflictFrom(crewe, `{"status":"new"}`, ctx)
}

// Leeds has gone back to a disk from before the fold, and York has set the counter since that.
func TestALateIncrementCountsThoughTheFoldThatLacksItHasBeenReplaced(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	york.crowdAndFold(10)
	york.write(`{"n":100}`, york.read())
	leeds.now = 60_000
	leeds.write(`{"n":{"$inc":2}}`, causal.Context{})
	york.take(leeds)
	york.shows(`{"n":102}`)

	stocktake := york.crowdAndFold(1000)
	york.shows(`{"n":4102}`)
	york.write(`{"n":{"$inc":1}}`, causal.Context{})
	york.write(`{"n":7}`, stocktake)
	york.shows(`{"n":8}`)
	york.crowdAndFold(10)
	york.shows(`{"n":48}`)
}

func TestAFoldChangesNothingThatATagIsMadeOf(t *testing.T) {
	d := newDepot(t, 1)
	d.write(`{"note":"x"}`, causal.Context{})
	want := d.merge().View().Patches
	if d.crowdAndFold(1); !reflect.DeepEqual(d.merge().View().Patches, want) {
		t.Errorf("its patches are %v, want %v", d.merge().View().Patches, want)
	}
}

// The context has more sums than a patch's keeps of those that have merely gone from the record.
func TestTheContextOfAnIncrementKeepsWhatWasReadBeforeAFold(t *testing.T) {
	d := newDepot(t, 1)
	for range 20 {
		d.Origin++
		d.write(`{"n":{"$inc":1000}}`, causal.Context{})
	}
	read := d.crowdAndFold(1000)
	d.write(`{"n":50}`, d.write(`{"n":{"$inc":-4}}`, read))
	d.shows(`{"n":50}`)
}

func TestRepeatedOffsetsDoNotPileUp(t *testing.T) {
	d := newDepot(t, 1)
	d.hashes = true
	patch := func(text string) (valueBytes int) {
		b, _, err := d.try(text, d.read())
		if err != nil {
			t.Fatal(err)
		}
		return len(b.Edits[0].Value)
	}
	patch(`{"pads":{"$inc":21}}`)
	for range 10 {
		patch(`{"pads":5}`)
	}
	if held := len(d.Records[key].Versions); held != 2 {
		t.Errorf("it holds %d versions, and only the first set and the last are needed", held)
	}
	d.Watermark.Join(d.Clock)
	if bytes := patch(`{"pads":6}`); bytes != len(`{"pads":6}`) {
		t.Errorf("a set takes %d bytes, though the offsets are stable", bytes)
	}
}

