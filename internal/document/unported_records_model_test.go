//go:build unported

package document_test

// A depot holds one document, whose values are stored as they are.
type depot struct {
	*causaltest.Depot
	t     fataler
	now   int64 // by its own clock, which may be wrong
	loss  *document.Loss
	forks causal.Forks
	wraps bool // as in format 2
	// hashes says that it writes format 2, in which lines say how far they can be traced.
	hashes bool
	// ahead says that it replaces running sums that have not arrived, as release 1.0 does.
	ahead bool
}

func (d *depot) read() causal.Context {
	ctx, _ := causal.ParseContext(d.merge().Context(d.Watermark).Append(nil))
	return append(causal.Context{}, ctx...) // only a blind write has a nil one
}

// try makes a patch, or a delete if that is empty.
func (d *depot) try(patch string, ctx causal.Context) (b causal.Batch, written causal.Context, err error) {
	w := document.Write{Context: ctx, Blind: ctx.Seen == nil, Dot: d.NextDot(), Cover: d.Cover, Forks: d.forks, ValuesMax: 1024, Loss: d.loss, Wraps: d.wraps}
	w.Repeats, w.Stable = d.hashes, d.Watermark
	if patch != "" {
		if w.Patch, err = document.CheckPatch([]byte(patch)); err != nil {
			return b, causal.Context{}, err
		}
	}
	prepare := (*document.Document).Prepare
	if d.ahead {
		prepare = (*document.Document).PrepareAhead
	}
	drafted, err := prepare(d.merge(), w)
	if err != nil {
		return b, causal.Context{}, err
	}
	e, written := drafted.As(w.Dot, d.now)
	e.Key = key
	if b, err = causal.ParseBatch(causal.Batch{First: w.Dot, Time: d.now, Follows: d.follows(), Edits: []causal.Edit{e}}.Append(nil)); err != nil {
		return b, causal.Context{}, err
	}
	written[0].Mark = b.Mark()
	d.Apply(b)
	for _, value := range drafted.Sequels {
		d.Apply(causal.Batch{First: d.NextDot(), Time: d.now, Edits: []causal.Edit{{Key: key, Value: value}}})
	}
	return b, written, nil
}

func (d *depot) collapse() {
	d.Records[key] = d.merge().Collapse(d.Watermark, func(value []byte) []byte { return value })
}

// fold makes the edit by which release 1.0 seals or folds the document's counters, if they are ready for one.
func (d *depot) fold(unanimous func(causal.Dot) bool) (b causal.Batch, made bool) {
	f, ready := d.merge().Fold(d.Cover, unanimous)
	if !ready {
		return b, false
	}
	f.Key = key
	b, err := causal.ParseBatch(causal.Batch{First: d.NextDot(), Follows: d.follows(), Edits: []causal.Edit{f}}.Append(nil))
	if err != nil {
		d.t.Fatalf("fold: %v", err)
	}
	d.Apply(b)
	return b, true
}

// A world is some depots, and clients who carry contexts of any age between them.
type world struct {
	depots  []*depot
	batches causaltest.Model
	history documenttest.History
	copies  bool
	// hasty depots fold without waiting for each other, which is worse than any fault makes them.
	hasty, wiped bool
	// careless depots mislay any edits, and others only increments that have been replaced.
	careless bool
	mislaid  causaltest.Model
	restarts uint64
	folded   bool // or sealed, by any depot
	reached  *reached
	checked  map[*depot]uint64
}

func (w *world) writeTo(d *depot, batches *causaltest.Model) documenttest.Accept {
	d.hashes, d.ahead = true, w.history.Counting // since those that fold are of release 1.0
	return func(patch string, ctx causal.Context) (causal.Context, error) {
		b, written, err := d.try(patch, ctx)
		if err == nil {
			*batches = append(*batches, b)
		}
		return written, err
	}
}

func (w *world) Transfer(t *rapid.T) { w.depot(t).Join(w.depot(t).Depot, []string{key}) }

func (w *world) Trim(t *rapid.T) {
	d := w.depot(t)
	d.Trim(w.depot(t).Depot)
	d.collapse()
}

func (w *world) Check(t *rapid.T) {
	w.history.MayDoubt = w.folded && (w.hasty || w.wiped || w.copies)
	for i, d := range w.depots {
		if w.checked[d] == d.Clock.Total() && w.history.Counting { // those histories are long
			continue
		}
		w.checked[d] = d.Clock.Total()
		if got, want := d.merge().View(), w.replayed(t, d).merge().View(); !reflect.DeepEqual(got, want) {
			t.Fatalf("depot %d shows %.200q, and the same edits replayed give %.200q", i, documenttest.Facts(got), documenttest.Facts(want))
		}
		if err := w.history.Judge(d.merge().View(), d.Covers); err != nil && !(w.copies && w.history.Increments) {
			t.Fatalf("depot %d: %v", i, err)
		}
		if doubted := documenttest.Doubted(documenttest.Facts(d.merge().View())); doubted == nil {
			if d.merge().HasFold() {
				w.reached.sure++
			}
		} else if w.reached.doubted++; !w.history.MayDoubt {
			t.Fatalf("depot %d does not know the total of %q, though nothing has gone wrong", i, doubted)
		}
	}
}

func TestEveryDepotShowsWhatTheSlowModelDoes(t *testing.T) {
	for i := range 8 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			rapid.Check(t, world{copies: i%4 < 2, history: documenttest.History{Increments: i%4 > 0, Recovered: i%4 < 2}, reached: &reached{}}.play)
		})
	}
}

func newDepot(t fataler, member causal.MemberID) *depot {
	return &depot{Depot: causaltest.NewDepot(member), t: t}
}

func (d *depot) follows() (link causal.Link) {
	if d.hashes {
		link = causal.FirstLink(d.Origin)
	}
	return link
}

func (d *depot) merge() *document.Document {
	doc, err := document.Merge(d.Records[key], func(v causal.Version) ([]byte, error) { return v.Value, nil })
	if err != nil {
		d.t.Fatalf("merge: %v", err)
	}
	return doc
}

func (w *world) depot(t *rapid.T) *depot { return rapid.SampledFrom(w.depots).Draw(t, "depot") }

func (w *world) Read(t *rapid.T) {
	d := w.depot(t)
	w.history.Offer(d.read(), d.Covers)
}

func (w *world) Write(t *rapid.T) {
	d := w.depot(t)
	d.now = 1000 * int64(len(w.batches)+rapid.IntRange(0, 9).Draw(t, "skew"))
	w.history.Write(t, d.read(), d.Covers, w.writeTo(d, &w.batches))
}

// Mislay has a depot make edits that it sends to nobody, and then start again on a disk from before those.
// Either they are increments that a client replaces at once, which leaves no room for doubt, or they are anything.
func (w *world) Mislay(t *rapid.T) {
	if !w.history.Counting || len(w.mislaid) > 0 {
		t.Skip()
	}
	d := w.depot(t)
	disk := newDepot(t, d.Origin.Member())
	disk.take(d)
	disk.Origin, disk.now = d.Origin, 1000*int64(len(w.batches))
	w.restart(d)
	for range rapid.IntRange(1, 2).Draw(t, "edits") {
		if w.wiped = w.wiped || w.careless; w.careless {
			w.history.Write(t, disk.read(), disk.Covers, w.writeTo(disk, &w.mislaid))
		} else {
			w.history.Carry(t, `{"n":{"$inc":512}}`, disk.read(), disk.Covers, disk.Covers, w.writeTo(disk, &w.mislaid))
		}
	}
	if w.history.Offer(disk.read(), disk.Covers); !w.careless {
		patch := rapid.SampledFrom([]string{`{"n":1000}`, `{"n":null}`, ""}).Draw(t, "patch")
		before := len(w.batches)
		w.history.Carry(t, patch, disk.read(), disk.Covers, d.Covers, w.writeTo(d, &w.batches))
		w.wiped = w.wiped || len(w.batches) == before // it was refused (R29), so they have not been replaced
	}
}

// Find puts back the disk that has the mislaid edits, which takes longer than a fold.
func (w *world) Find(t *rapid.T) {
	if len(w.mislaid) == 0 {
		t.Skip()
	} else if rapid.IntRange(0, 7).Draw(t, "found") == 7 {
		w.batches, w.mislaid = append(w.batches, w.mislaid...), nil
	}
}

// WriteMore makes writes twice as likely.
func (w *world) WriteMore(t *rapid.T) { w.Write(t) }

// Deliver offers a depot any edit at all, and leaves the order to Readiness.
func (w *world) Deliver(t *rapid.T) {
	if len(w.batches) == 0 {
		t.Skip()
	}
	d := w.depot(t)
	for _, b := range rapid.SliceOfN(rapid.SampledFrom(w.batches), 1, 12).Draw(t, "edits") {
		if d.Readiness(b) == causal.Ready {
			d.Apply(b)
		}
	}
}

// Spread brings every depot up to date.
func (w *world) Spread(t *rapid.T) {
	if !w.history.Counting {
		t.Skip()
	}
	for _, d := range w.depots {
		w.catchUp(d)
	}
}

func (w *world) catchUp(d *depot) {
	for _, b := range w.batches {
		if d.Readiness(b) == causal.Ready {
			d.Apply(b)
		}
	}
}

func (w *world) Fold(t *rapid.T) {
	d := w.depot(t)
	if w.history.Counting && !w.hasty {
		w.catchUp(d)
	}
	b, made := d.fold(func(dot causal.Dot) bool {
		return w.hasty || !slices.ContainsFunc(w.depots, func(other *depot) bool { return !other.Covers(dot) || !d.Clock.CoversAll(other.Clock) })
	})
	if made {
		w.batches, w.folded = append(w.batches, b), true
	} else if !w.history.Counting {
		t.Skip() // or it would take the place of a step that does something
	}
}

func (w *world) Copy(t *rapid.T) {
	if !w.copies {
		t.Skip()
	}
	w.batches = w.batches.WithCopies(t)
}

// Restart takes a fresh origin, perhaps on an empty disk.
func (w *world) Restart(t *rapid.T) {
	d := w.depot(t)
	if rapid.IntRange(0, 3).Draw(t, "wiped") == 3 && (w.hasty || !w.history.Counting) {
		*d, w.wiped = *newDepot(t, d.Origin.Member()), true
	} else if rapid.IntRange(0, 1).Draw(t, "restarted") == 0 {
		return
	}
	w.restart(d)
}

func (w *world) restart(d *depot) {
	w.restarts++
	d.Origin = causal.NewOrigin(d.Origin.Member(), w.restarts+1)
}

// replayed returns a depot that was sent the edits that d has had, and never trimmed.
func (w *world) replayed(t *rapid.T, d *depot) *depot {
	fresh := newDepot(t, 100)
	for _, b := range w.batches {
		if d.Clock.Covers(b.First) {
			fresh.Apply(b)
		}
	}
	return fresh
}

// play has depots and clients do anything in any order, and then delivers every edit.
func (w world) play(t *rapid.T) {
	w.checked = map[*depot]uint64{}
	for member := range rapid.IntRange(2, 4).Draw(t, "depots") {
		w.depots = append(w.depots, newDepot(t, causal.MemberID(member+1)))
	}
	t.Repeat(rapid.StateMachineActions(&w))
	if w.history.Counting { // a fold takes many steps, and so does what can go wrong after one
		for range 3 {
			t.Repeat(rapid.StateMachineActions(&w))
		}
	}
	w.batches = append(w.batches, w.mislaid...)
	for _, d := range w.depots {
		if w.catchUp(d); slices.ContainsFunc(w.batches, func(b causal.Batch) bool { return !d.Clock.Covers(b.First) }) {
			t.Fatal("an edit waits for one that was made after it")
		}
	}
	clear(w.checked)
	w.Check(t)
}

// Depots that wait for each other always come to the model's total. Hasty or careless ones may show a conflict, and never another number.
func TestFoldedCountersShowWhatTheSlowModelDoes(t *testing.T) {
	for i := range 6 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			w := world{hasty: i%3 == 2, careless: i%3 > 0, history: documenttest.History{Increments: true, Counting: true}, reached: &reached{}}
			if rapid.Check(t, w.play); w.reached.sure == 0 || w.hasty && w.reached.doubted == 0 {
				t.Errorf("too little was folded: %+v", *w.reached)
			}
			t.Logf("%+v", *w.reached)
		})
	}
}

