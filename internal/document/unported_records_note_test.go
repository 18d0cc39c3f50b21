//go:build unported

package document_test

func TestNoRunOfPatchesDropsTheMarkOfAnEmptyObjectThatStandsForOthers(t *testing.T) {
	d := newDepot(t, 1)
	y, _ := d.standingIn()
	y = d.write(`{"faults":{"pad":1}}`, y)
	for i := range 40 {
		y = d.write(fmt.Sprintf(`{"n%d":{"$inc":1}}`, i), y)
		d.write(fmt.Sprintf(`{"n%d":null}`, i), d.read())
	}
	d.mustReadAgain(`{"faults":null}`, y)

	for range 200 {
		d.write(`{"faults":{}}`, causal.Context{})
		y = d.write(`{"faults":{}}`, y)
	}
	if len(y) > 40 {
		t.Errorf("its context has grown to %d versions", len(y))
	}
}

func TestADepotThatLacksAnEmptyObjectWhichStandsForOthersDoesNotCutIt(t *testing.T) {
	y, behind := newDepot(t, 1).standingIn()
	if _, _, err := behind.try(`{"faults":{"pad":"worn"}}`, y); !errors.Is(err, causal.ErrTooFarAhead) {
		t.Errorf("a patch inside it: %v", err)
	}
	behind.write(`{"km":1}`, y)
}

func (d *depot) mustReadAgain(patch string, ctx causal.Context) {
	if _, _, err := d.try(patch, ctx); !errors.Is(err, document.ErrReadAgain) {
		d.t.Fatalf("%.100s was not told to read again: %v", patch, err)
	}
}

// field returns one of the document's own fields, which must have no conflict.
func (d *depot) field(name string) string {
	v := d.merge().View()
	if len(v.Conflicts) > 0 || v.Partial {
		d.t.Fatalf("it has %d conflicts, and partial=%v", len(v.Conflicts), v.Partial)
	}
	return fmt.Sprint(decoded(d.t, v.JSON).(map[string]any)[name])
}

func (d *depot) wantField(name, want string) {
	if got := d.field(name); got != want {
		d.t.Fatalf("%s is %s, want %s", name, got, want)
	}
}

// hearFrom gives d a patch from each of so many runs, none of which has heard of another.
func (d *depot) hearFrom(runs int, patch string) {
	record := d.Records[key]
	for range runs {
		dot := causal.Dot{Origin: causal.NewOrigin(700, uint64(len(d.Clock))+1), Counter: 1}
		record.Versions = append(record.Versions, causal.Version{Dot: dot, Time: int64(len(d.Clock)), Value: []byte(patch)})
		d.Clock.Raise(dot)
	}
	slices.SortFunc(record.Versions, func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	d.Records[key] = record
}

func (d *depot) readShort() causal.Context {
	ctx := d.read()
	if size := len(ctx.Append(nil)); size > 550<<10 {
		d.t.Fatalf("a context has %d bytes", size)
	}
	return ctx
}

// standingIn returns the answer of a patch whose marker stands for one that it has not seen, and a depot that lacks both.
func (d *depot) standingIn() (answer causal.Context, behind *depot) {
	const empty = `{"faults":{}}`
	for range 16 {
		d.write(empty, causal.Context{})
	}
	behind = newDepot(d.t, 9)
	behind.take(d)
	d.write(empty, causal.Context{})
	return d.write(empty, causal.Context{}), behind
}

func TestAWriteReplacesAllThatWasReadThoughItsContextHasNoRoomForTheSums(t *testing.T) {
	d := newDepot(t, 1000)
	d.hearFrom(40, eachPart(1000, `{"$inc":1}`))
	d.write(`{"checked":"no"}`, causal.Context{})
	ctx := d.readShort()
	d.write(eachPart(1000, `{"$inc":2}`), causal.Context{}) // which the read has not seen
	ctx = d.write(`{"checked":"yes","brake-pad-0999":100}`, ctx)
	d.wantField("checked", "yes")
	d.wantField(partName(999), "102")
	d.write(`{"brake-pad-0998":100}`, ctx)
	d.wantField(partName(998), "102")
	d.write("", d.readShort())
	d.shows("")
}

func TestAContextWithNoRoomForItsSumsIsRefusedWhereTheyCannotBeFound(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	york.write(eachPart(1000, `{"$inc":1}`), causal.Context{})
	york.write(`{"other":{"$inc":1}}`, causal.Context{})
	york.hearFrom(40, eachPart(1000, `{"$inc":1}`))
	ctx := york.readShort()
	leeds.mustReadAgain(`{"brake-pad-0000":100}`, ctx)
	ctx = leeds.write(`{"brake-pad-0000":{"$inc":1}}`, ctx)
	crewe.mustReadAgain("", ctx)

	york.write(eachPart(1000, `{"$inc":1}`), causal.Context{}) // and so its earlier sums go
	york.mustReadAgain(`{"brake-pad-0001":100}`, ctx)
	york.write(`{"note":"x"}`, ctx)
}

// Leeds's clock is years behind. Crewe has not changed the document before, and one more run begins after the read.
func TestAContextWithNoRoomForItsDotsServesWhileOthersGoOnWriting(t *testing.T) {
	for _, c := range []struct {
		runs        int // the first leaves room for every dot, and hardly any amount
		patch, want string
	}{{20_100, "", `{"n":1111,"note":"new"}`}, {27_000, `{"n":5}`, `{"n":1116,"note":"new"}`}} {
		d, leeds, crewe := newDepot(t, 1000), newDepot(t, 1), newDepot(t, 2)
		d.now, leeds.now = 1<<40, -1<<40
		leeds.write(`{"n":{"$inc":7}}`, causal.Context{})
		d.take(leeds)
		d.write(`{"n":{"$inc":7},"note":"old"}`, causal.Context{})
		d.hearFrom(c.runs, `{"n":{"$inc":1}}`)
		ctx := d.readShort()

		d.write(`{"n":{"$inc":1},"note":"new"}`, d.readShort())
		leeds.write(`{"n":{"$inc":10}}`, causal.Context{})
		crewe.write(`{"n":{"$inc":100}}`, causal.Context{})
		d.take(leeds)
		d.take(crewe)
		d.hearFrom(1, `{"n":{"$inc":1000}}`)
		d.write(c.patch, ctx)
		d.shows(c.want)
	}
}

func TestAContextWithNoRoomForItsDotsIsRefusedWhereThoseHaveChanged(t *testing.T) {
	d := newDepot(t, 1000)
	d.hearFrom(1, `{"m":{"$inc":1}}`)
	d.hearFrom(27_000, `{"n":{"$inc":1}}`)
	old := d.readShort()
	newDepot(t, 1).mustReadAgain(`{"n":5}`, old)
	d.mustReadAgain(`{"n":5}`, d.write(`{"n":{"$inc":1}}`, old))

	// An increment comes late, from a run that ended among those which the context does not name.
	late := causal.Version{Dot: causal.Dot{Origin: causal.NewOrigin(700, 0), Counter: 1}, Value: []byte(`{"n":{"$inc":1}}`)}
	d.Change(key, causal.Change{Adds: []causal.Version{late}})
	d.Clock.Raise(late.Dot)
	d.mustReadAgain(`{"n":5}`, old)

	old = d.readShort()
	d.write(`{"m":3}`, old)
	d.mustReadAgain(`{"n":5}`, old)
	d.write(`{"n":5}`, d.readShort())
	d.shows(`{"m":3,"n":5}`)
}

// Leeds has yet to get the value that the object is to replace, and the context does not name it.
func TestAnObjectReplacesAValueThatItsContextHasNoRoomForOrIsRefused(t *testing.T) {
	york, leeds := newDepot(t, 700), newDepot(t, 1)
	york.now = -1
	york.write(`{"brakes":"none"}`, causal.Context{})
	york.hearFrom(20_200, `{"n":{"$inc":1}}`)
	ctx := york.readShort()
	leeds.mustReadAgain(`{"brakes":{"pads":{"$inc":4}}}`, ctx)
	leeds.write(`{"n":{"$inc":1}}`, ctx)
	york.write(`{"brakes":{"pads":{"$inc":4}}}`, ctx)
	york.shows(`{"brakes":{"pads":4},"n":20200}`)
}

func TestASetWithTheContextOfAnIncrementReplacesThatOrIsRefused(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	first := york.write(`{"n":{"$inc":5}}`, causal.Context{})
	second := york.write(`{"n":{"$inc":3}}`, causal.Context{})
	for _, patch := range []string{`{"n":100}`, `{"n":null}`, ""} {
		york.mustReadAgain(patch, second)
		leeds.mustReadAgain(patch, second)
	}
	york.mustReadAgain(`{"n":100}`, leeds.write(`{"n":{"$inc":1}}`, york.write(`{"note":"x"}`, second)))
	york.write(`{"n":100}`, first)
	york.shows(`{"n":103,"note":"x"}`)
	york.write(`{"n":200}`, york.write(`{"n":{"$inc":1}}`, york.read()))
	york.shows(`{"n":200,"note":"x"}`)
}

// York may get Crewe's set before the one at Leeds, and must not lose the 5 to a context that saw neither it nor that set.
func TestTheContextOfAnIncrementHasNotSeenWhatAnotherClientReplaced(t *testing.T) {
	leeds, crewe := newDepot(t, 1), newDepot(t, 2)
	leeds.write(`{"n":null}`, leeds.write(`{"n":{"$inc":5}}`, causal.Context{}))
	crewe.mustReadAgain(`{"n":100}`, leeds.write(`{"n":{"$inc":1}}`, causal.Context{}))
}

func TestTheContextOfAClientThatSharesItsSumsStaysSmall(t *testing.T) {
	d := newDepot(t, 1)
	var ctx causal.Context
	for range 200 {
		d.write(`{"n":{"$inc":1}}`, causal.Context{})
		ctx = d.write(`{"n":{"$inc":1}}`, ctx)
	}
	if size := len(ctx.Append(nil)); size > 600 {
		t.Errorf("it has %d bytes", size)
	}
}

// York's patch comes to have nothing left but an offset, so a read that is short of memory lets go of the sums that it had.
func TestAContextWithNoRoomForItsSumsIsRefusedWhereAReadHasLetThemGo(t *testing.T) {
	york := newDepot(t, 1)
	york.write(`{"old":{"$inc":1}}`, causal.Context{})
	york.write(`{"old":null,`+eachPart(2000, `{"$inc":5}`)[1:], york.read())
	york.hearFrom(40, eachPart(1000, `{"$inc":1}`))
	ctx := york.readShort()
	york.write(eachPart(2000, `{"$inc":1}`), causal.Context{})
	york.hearFrom(100, eachPart(1000, `{"$inc":1}`))
	york.mustReadAgain("", ctx)
}

// A depot keeps 16 markers that a write has not seen, so Y's stands for X's.
func TestAContextCannotRemoveAnEmptyObjectThatStandsForOneWhichItHasNotSeen(t *testing.T) {
	long := strings.Repeat("p", document.PathBytesMax-1)
	for _, form := range []struct {
		empty, null string
		between     []string
	}{
		{`{"faults":{}}`, `{"faults":null}`, nil},
		{`{"faults":{}}`, `{"faults":null}`, []string{`{"faults":{"pad":1}}`, `{"faults":{"pad":null}}`, `{"n":{"$inc":1}}`, `{"n":null}`}},
		{`{"` + long + `":{}}`, `{"` + long + `":null}`, nil},
		{`{}`, "", nil},
	} {
		d := newDepot(t, 1)
		for range 16 {
			d.write(form.empty, causal.Context{})
		}
		old := d.read()
		d.write(form.empty, causal.Context{})
		y := d.write(form.empty, causal.Context{})
		d.write(form.null, old)
		for _, patch := range form.between {
			y = d.write(patch, y)
		}
		d.mustReadAgain(form.null, y)
		d.shows(form.empty)
		d.write(form.null, d.read())
	}
}

// Leeds has yet to hear that the count was removed, so the writer's context must still name its increment.
func TestMarksOfEmptyObjectsCrowdNoSumOutOfAContext(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	york.standingIn()
	y := york.write(`{"pads":{"$inc":5}}`, causal.Context{})
	leeds.take(york)
	crewe.take(york)
	crewe.write(`{"pads":null}`, crewe.read())
	york.take(crewe)
	both := func(ctx causal.Context) causal.Context {
		b, written, err := york.try(`{"faults":{}}`, ctx)
		if err != nil {
			t.Fatal(err)
		}
		leeds.Apply(b)
		return written
	}
	for range 17 {
		both(causal.Context{})
		y = both(y)
	}
	leeds.write(`{"pads":100}`, y)
	leeds.shows(`{"faults":{},"pads":100}`)
}

