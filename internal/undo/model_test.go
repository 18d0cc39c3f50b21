package undo_test

import (
	"flag"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/undo"
)

var (
	seedsFlag = flag.Uint64("seeds", 500, "histories for the model")
	firstFlag = flag.Uint64("first-seed", 0, "the seed of the model's first history")
)

type field struct{ key, path string }

// A plain value; two plain fields; a set that may become a value, and its elements; a counter; and a reading.
var fields = []field{
	{valueKey, ""}, {docKey, "/a"}, {docKey, "/b"}, {docKey, "/s"}, {docKey, "/s/x"}, {docKey, "/s/y"},
	{docKey, "/n"}, {docKey, "/m"},
}

// writes reports whether e sets or removes a field. An increment or a $max does neither.
func (e *write) writes(f field) bool {
	return e.key == f.key && (slices.Contains(e.objects, f.path) ||
		slices.ContainsFunc(e.scopes, func(scope string) bool { return document.Within(f.path, scope) }))
}

// replaced reports whether e wrote a's field, and its author had seen a, or an edit that had replaced it.
func (w *world) replaced(e *write, a *atom) bool {
	answer, known := w.replaces[[2]any{e, a}]
	if !known {
		answer = e.writes(field{a.of.key, a.path}) && (e.had.Covers(a.of.First) ||
			slices.ContainsFunc(w.writes, func(seen *write) bool { return e.had.Covers(seen.First) && w.replaced(seen, a) }))
		w.replaces[[2]any{e, a}] = answer
	}
	return answer
}

// oracle returns what a field would hold if only some edits had been made. It looks at no edit's waits, bans or time.
func (w *world) oracle(f field, counts func(*write) bool) (left []*atom) {
	for _, e := range w.writes {
		for _, a := range e.atoms {
			if counts(e) && (field{e.key, a.path}) == f &&
				!slices.ContainsFunc(w.writes, func(other *write) bool { return counts(other) && w.replaced(other, a) }) {
				left = append(left, a)
			}
		}
	}
	return left
}

// shown returns the values that some atoms of one field come to.
func shown(atoms []*atom) (values []string) {
	total, best := 0, -1
	for _, a := range atoms {
		if n, _ := strconv.Atoi(a.text); a.operator == "$inc" {
			total += n
		} else if a.operator == "$max" {
			best = max(best, n)
		}
	}
	for _, a := range atoms {
		if n, err := strconv.Atoi(a.text); a.operator == "" && err == nil {
			values = append(values, strconv.Itoa(max(n+total, best)))
		} else if a.operator == "" {
			values = append(values, a.text)
		}
	}
	if len(values) == 0 && len(atoms) > 0 {
		values = []string{strconv.Itoa(max(total, best))}
	}
	return sorted(values)
}

// between reports whether some values are what the live atoms come to with any of the other ideal ones.
func between(values []string, live, ideal []*atom) bool {
	optional := slices.DeleteFunc(slices.Clone(ideal), func(a *atom) bool { return slices.Contains(live, a) })
	if len(values) > 0 { // a total says which increments it has
		total, _ := strconv.Atoi(values[0])
		optional = slices.DeleteFunc(optional, func(a *atom) bool {
			if bit, _ := strconv.Atoi(a.text); a.operator == "$inc" && total&bit != 0 {
				live = append(slices.Clip(live), a)
			}
			return a.operator == "$inc"
		})
	}
	if len(optional) == 0 || slices.Equal(values, shown(live)) {
		return slices.Equal(values, shown(live))
	}
	return between(values, append(slices.Clip(live), optional[0]), optional[1:]) || between(values, live, optional[1:])
}

// beaten reports whether a is a $max that one of the script's may have cut.
func (w *world) beaten(a *atom) bool {
	value, _ := strconv.Atoi(a.text)
	return a.operator == "$max" && slices.ContainsFunc(w.writes, func(e *write) bool {
		return e.author == "script" && slices.ContainsFunc(e.atoms, func(other *atom) bool {
			better, _ := strconv.Atoi(other.text)
			return other.operator == "$max" && better >= value
		})
	})
}

func reasonsFor(plans []undo.Plan, f field) (reasons []undo.Reason) {
	for _, plan := range plans {
		for _, left := range plan.Left {
			if plan.Key == f.key && (left.Path == f.path || left.Reason == undo.WasConflict && document.Within(f.path, left.Path)) {
				reasons = append(reasons, left.Reason)
			}
		}
	}
	return reasons
}

func wrote(plans []undo.Plan) bool {
	return slices.ContainsFunc(plans, func(plan undo.Plan) bool { return plan.Write != nil })
}

// judge checks each field after an undo, given its member as it was before. It returns those that have been put right.
func (u *undoer) judge(plans []undo.Plan, was *causaltest.Depot, outcomes map[string]int) (right []field) {
	earlier := func(e *write) bool { return was.Covers(e.First) }
	for _, f := range fields {
		ideal := u.oracle(f, func(e *write) bool { return earlier(e) && e.author == "crew" })
		before := u.oracle(f, earlier)
		live := slices.DeleteFunc(slices.Clone(before), func(a *atom) bool { return a.of.author != "crew" || u.beaten(a) })
		got, reasons := u.shows(u.at, f), reasonsFor(plans, f)
		untouched := slices.Equal(got, u.shows(was, f))
		switch {
		case slices.Equal(got, shown(ideal)):
			if !untouched {
				outcomes["put right"]++
				right = append(right, f)
			}
		case untouched && f.path == "/m" && !slices.Equal(got, shown(before)): // the kernel keeps only the best few
		case len(reasons) == 0:
			u.Fatalf("%q is %v and not %v, and is not listed; it was %v", f, got, shown(ideal), shown(before))
		case !untouched && !between(got, live, ideal):
			u.Fatalf("%q is %v, which loses a crew's edit or brings back what one replaced: it was %v, and should be %v",
				f, got, shown(before), shown(ideal))
		default:
			outcomes[string(reasons[0])]++
		}
	}
	return right
}

// judgeLater checks the fields that were put right, once every depot has the edits that the undo had not seen.
// A field is then right, or in conflict, or has a value that has outlived a concurrent removal (D25).
func (w *world) judgeLater(right []field, had causal.Clock) {
	for _, f := range right {
		got, ideal := w.shows(w.archive(), f), shown(w.oracle(f, func(e *write) bool { return e.author == "crew" }))
		outlived := slices.ContainsFunc(w.writes, func(e *write) bool {
			sets := slices.ContainsFunc(e.atoms, func(a *atom) bool { return a.path == f.path && a.operator == "" })
			return !had.Covers(e.First) && e.author == "crew" && (e.writes(f) && !sets || f.path == "/m" && e.key == docKey)
		})
		if len(got) <= 1 && len(ideal) <= 1 && !slices.Equal(got, ideal) && !outlived {
			w.Fatalf("%q ends as %v and not %v, with no conflict", f, got, ideal)
		}
	}
}

// explain prints a history that has failed.
func (w *world) explain(seed uint64) {
	if !w.Failed() {
		return
	}
	for _, e := range w.writes {
		w.Logf("%s %s %q %s; had %v; %+v", e.First, e.author, e.key, e.Edits[0].Value, e.had, e.Edits[0].Awaits)
	}
	w.Logf("go test ./internal/undo -run CrewsAlone -seeds 1 -first-seed %d", seed)
}

func (w *world) play(outcomes map[string]int) {
	for i := range 160 {
		w.step(i >= 70 && i < 120)
	}
	u := &undoer{world: w, at: w.any()}
	u.query.Edits = history.Query{Keys: everyKey, Author: new("script"), Since: 2, Until: table.Never, Limit: 1}
	w.exchange(w.archive(), w.depots[1], u.at) // the script ran at the first two
	if gaps := u.plan(nil).GapEdits; gaps != uint64(len(w.lacked)) {
		w.Fatalf("%d edits are in named gaps, and the archive lacks %d", gaps, len(w.lacked))
	} else if gaps > 0 {
		outcomes["gap"]++
	}
	w.fillGaps()
	u.query.Edits.Since = w.firstOfScript()

	was := u.at.Clone()
	if w.IntN(3) == 0 {
		u.meddle = func() {
			u.meddle = nil
			w.write(u.at, docKey, w.read(u.at, docKey), []byte(`{"a":"late"}`), "crew")
			was, outcomes["meddled"] = u.at.Clone(), outcomes["meddled"]+1
		}
	}
	plans := u.run()
	right := u.judge(plans, was, outcomes)
	if u.meddle = nil; wrote(u.run()) {
		w.Fatal("it writes again when it is run again")
	}
	for range 15 {
		w.step(false)
	}
	w.exchange(w.depots...)
	w.judgeLater(right, was.Clock)
}

// firstOfScript returns the time that the archive has given the script's first edit, so that a late base can serve.
func (w *world) firstOfScript() table.Time {
	view, first := w.folder.View(func(string) bool { return true }), w.now()
	defer view.Close()
	for _, file := range view.Tables {
		c := file.Cursor()
		for row := c.Seek(table.Position{}); row != nil; row = c.Next() {
			if string(row.Author) == "script" {
				first = min(first, row.Time)
			}
		}
	}
	return first
}

func TestAnUndoLeavesWhatTheCrewsAloneWouldHaveMadeOrListsTheField(t *testing.T) {
	seeds, outcomes := *seedsFlag, map[string]int{}
	if testing.Short() {
		seeds /= 5
	}
	for seed := *firstFlag; seed < *firstFlag+seeds && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			defer w.folder.Close()
			defer w.explain(seed)
			w.play(outcomes)
		})
	}
	t.Log(outcomes)
	for _, outcome := range []string{"put right", "gap", "meddled", string(undo.WasConflict), string(undo.OrderUnknown)} {
		if outcomes[outcome] == 0 && seeds >= 500 {
			t.Errorf("no history had the outcome %q", outcome)
		}
	}
	if listed := outcomes[string(undo.OrderUnknown)] + outcomes[string(undo.Overwritten)]; seeds >= 500 && listed*4 > outcomes["put right"] {
		t.Errorf("too few of the orders are known: %v", outcomes)
	}
}
