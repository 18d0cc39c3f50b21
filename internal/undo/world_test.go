package undo_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/undo"
)

const docKey, valueKey = document.Prefix + "wagon", "wagon"

var everyKey = keyset.Set{""}

// A world has four depots on the real kernel, some with wrong clocks. The first feeds a real archive's folder.
type world struct {
	*testing.T
	*rand.Rand
	depots   []*causaltest.Depot
	writes   []*write
	readings map[string][]reading
	unique   int
	bits     int // that increments have used
	wall     int64

	folder   *folder.Folder
	lacked   []*write // that a state delta has brought the archive
	replaces map[[2]any]bool
}

// A reading is a context, and all that its depot had, which only the oracle knows.
type reading struct {
	context causal.Context
	had     causal.Clock
}

// A write is an edit, and what its author meant by it.
type write struct {
	causal.Batch
	key, author string
	had         causal.Clock
	atoms       []*atom
	// It replaces what it has seen at the paths of objects, and at and inside those of scopes.
	objects, scopes []string
}

// An atom is a value, a $max or an increment.
type atom struct {
	of             *write
	path, operator string
	text           string
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), readings: map[string][]reading{}, wall: 1e6,
		replaces: map[[2]any]bool{}}
	for i := range 4 {
		w.depots = append(w.depots, causaltest.NewDepot(causal.MemberID(i+1)))
		w.depots[i].Wall = w.wall + w.Int64N(2)*(w.Int64N(4000)-2000)
	}
	var err error
	w.folder, err = folder.Open(folder.Options{FS: disktest.New(), Dir: "/archive", HasRoom: func() bool { return true }})
	w.must(err)
	w.must(w.folder.Complete(t.Context(), everyKey, 1, causal.Clock{}, func(func(folder.Part, error) bool) {}))
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) archive() *causaltest.Depot { return w.depots[0] }
func (w *world) any() *causaltest.Depot     { return w.depots[w.IntN(len(w.depots))] }
func (w *world) now() table.Time            { return table.OfStamp(w.wall) }

func (w *world) merge(record causal.Record) *document.Document {
	doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
	w.must(err)
	return doc
}

func (w *world) read(d *causaltest.Depot, key string) reading {
	record := d.Record(key)
	if key == docKey {
		return reading{causaltest.Carried(w.merge(record).Context(d.Frontier())), d.Clock.Clone()}
	}
	var shown causal.Reading
	for v := range record.All() {
		shown.Show(v)
	}
	return reading{causaltest.Carried(shown.Context(&record.Header, d.Frontier())), d.Clock.Clone()}
}

// shows returns a field's values at a depot, in order.
func (w *world) shows(d *causaltest.Depot, f field) (values []string) {
	if f.key == valueKey {
		for _, v := range d.Record(f.key).Siblings() {
			values = append(values, string(v.Value))
		}
		return sorted(values)
	}
	tree := w.merge(d.Record(f.key)).Tree()
	for name := range jsontext.Pointer(f.path).Tokens() {
		if tree != nil {
			tree = tree.Members[name]
		}
	}
	for i := 0; tree != nil && i < len(tree.Values); i++ {
		values = append(values, string(tree.Values[i]))
	}
	return sorted(values)
}

func sorted(values []string) []string { return slices.Compact(slices.Sorted(slices.Values(values))) }

// write makes a put, a patch or, with no text, a delete. The kernel may refuse it.
func (w *world) write(d *causaltest.Depot, key string, r reading, text []byte, author string) error {
	record, edit := d.Record(key), causal.Edit{Tombstone: text == nil}
	if key == docKey {
		drafted, err := w.merge(record).Prepare(document.Write{
			Patch: text, Context: r.context, ValuesMax: 1000, Origin: d.Origin, Frontier: d.Frontier()})
		if edit = drafted.Edit; err != nil {
			return err
		}
	} else {
		draft, err := causal.NewDraft(r.context, &record.Header, d.Frontier(), d.Origin)
		w.must(err)
		for v := range record.All() {
			draft.Replace(v)
		}
		draft.FinishValue(&edit)
	}
	edit.Key, edit.Value = key, text
	made := &write{Batch: d.Make(edit), key: key, author: author, had: r.had}
	made.Author = []byte(author)
	if text == nil {
		made.scopes = []string{""}
	} else {
		made.describe("", text)
	}
	if w.writes = append(w.writes, made); d == w.archive() {
		w.folder.Append(&made.Batch, w.now())
	}
	return nil
}

func (e *write) describe(path string, text []byte) {
	if text[0] != '{' {
		if e.scopes = append(e.scopes, path); string(text) != "null" {
			e.atoms = append(e.atoms, &atom{e, path, "", string(text)})
		}
		return
	}
	for name, member := range document.Members(text) {
		if name[0] == '$' {
			e.atoms = append(e.atoms, &atom{e, path, name, string(member)})
			return
		}
		e.describe(path+"/"+name, member)
	}
	e.objects = append(e.objects, path)
}

// incrementBits is how many increments a history may have. Each is a bit of its own, so a total says which it has.
const incrementBits = 44

func (w *world) invent(key string) []byte {
	if w.unique++; w.IntN(10) == 0 {
		return nil
	} else if key == valueKey {
		return fmt.Appendf(nil, `"v%d"`, w.unique)
	}
	var fields []string
	for _, i := range w.Perm(5)[:1+w.IntN(2)] {
		options := [][]string{
			{`"a":"v#"`, `"a":"v#"`, `"a":null`},
			{`"b":"v#"`, `"b":"v#"`, `"b":null`},
			{`"s":{"x":#}`, `"s":{"y":#}`, `"s":{"x":#}`, `"s":{"x":null}`, `"s":{"y":null}`, `"s":null`, `"s":"v#"`},
			{`"n":{"$inc":^}`, `"n":{"$inc":^}`, `"n":{"$inc":^}`, `"n":%`, `"n":null`},
			{`"m":{"$max":@}`, `"m":{"$max":@}`, `"m":{"$max":@}`, `"m":{"$max":@}`, `"m":@`},
		}[i]
		option := options[w.IntN(len(options))]
		if strings.Contains(option, "^") {
			if w.bits++; w.bits >= incrementBits {
				continue
			}
		}
		fields = append(fields, strings.NewReplacer("#", strconv.Itoa(w.unique), "@", strconv.Itoa(w.IntN(1e6)),
			"^", strconv.Itoa(1<<(w.bits%incrementBits)), "%", strconv.Itoa(w.unique<<incrementBits)).Replace(option))
	}
	return []byte("{" + strings.Join(fields, ",") + "}")
}

func (w *world) deliver(to, from *causaltest.Depot, most int) {
	for _, e := range w.writes {
		if most > 0 && from.Covers(e.First) && to.Readiness(e.Batch) == causal.Ready {
			if to.Apply(e.Batch); to == w.archive() {
				w.folder.Append(&e.Batch, w.now())
			}
			most--
		}
	}
}

func (w *world) exchange(depots ...*causaltest.Depot) {
	for range 2 {
		for _, to := range depots {
			for _, from := range depots {
				w.deliver(to, from, len(w.writes))
			}
		}
	}
}

func (w *world) stateDelta(to, from *causaltest.Depot) {
	for _, e := range w.writes {
		if to == w.archive() && from.Covers(e.First) && !to.Covers(e.First) {
			w.lacked = append(w.lacked, e)
		}
	}
	to.Join(from.Clone())
}

func (w *world) fillGaps() {
	filled, view := folder.NewMemtable(everyKey), w.folder.View(nil)
	defer view.Close()
	for _, e := range w.writes {
		if slices.Contains(w.lacked, e) {
			_, before := view.Bounds(causal.Only(e.First), view.Runs)
			w.folder.Fill(filled, &e.Batch, min(before, w.now()))
		}
	}
	w.must(w.folder.Save(w.Context(), filled))
	w.lacked = nil
}

func (w *world) flush() {
	w.folder.Freeze()
	w.must(w.folder.Flush(w.Context()))
}

func (w *world) takeBase() {
	w.flush()
	clock := w.archive().Clock.Clone()
	w.must(w.folder.Complete(w.Context(), everyKey, w.now()+999, clock, func(yield func(folder.Part, error) bool) {
		for _, key := range []string{docKey, valueKey} {
			record := w.archive().Record(key)
			if record.Versions = slices.Clone(record.Siblings()); key == docKey {
				for i := range record.Versions {
					document.Shrink(&record.Versions[i])
				}
			}
			yield(folder.Part{Key: key, Record: record}, nil)
		}
	}))
}

// crewWrites uses a new context, or now and then an old one, which may be another depot's.
func (w *world) crewWrites(d *causaltest.Depot) {
	key := []string{docKey, docKey, docKey, valueKey}[w.IntN(4)]
	r := w.read(d, key)
	if w.readings[key] = append(w.readings[key], r); w.IntN(4) == 0 {
		r = w.readings[key][max(0, len(w.readings[key])-1-w.IntN(3))]
	}
	_ = w.write(d, key, r, w.invent(key), "crew") // a refusal makes no edit
}

func (w *world) step(script bool) {
	w.wall += 10
	for _, d := range w.depots {
		d.Wall += 10
	}
	switch d, n := w.any(), w.IntN(100); {
	case n < 12 && script:
		d, key := w.depots[w.IntN(2)], []string{docKey, docKey, docKey, valueKey}[w.IntN(4)]
		_ = w.write(d, key, w.read(d, key), w.invent(key), "script")
	case n < 20:
		w.crewWrites(d)
	case n < 24:
		w.stateDelta(d, w.any())
	case n < 78:
		w.deliver(d, w.any(), 1+w.IntN(8))
	case n < 80:
		w.exchange(w.depots...)
	case n < 81:
		w.fillGaps()
	case n < 82:
		w.folder.BeginPass()
	case n < 83:
		w.flush()
	case n < 84:
		w.takeBase()
	default:
		stable := d.Clock.Clone()
		for _, other := range w.depots {
			stable.Meet(other.Clock)
		}
		d.Watermark.Join(stable)
		d.Compact(docKey)
		d.Compact(valueKey)
	}
}

// An undoer is the undo.Member of one depot.
type undoer struct {
	*world
	at    *causaltest.Depot
	query undo.Query
	// meddle, unless it is nil, is called between a plan and its write.
	meddle func()
}

func (u *undoer) plan(only []string) undo.Page {
	u.deliver(u.archive(), u.at, len(u.writes)) // an archive waits for what its asker has
	clock, q := u.archive().Clock.Clone(), u.query
	q.Only = only
	page, err := undo.PlanPage(u.Context(), u.folder, func() history.Present {
		return history.Present{Cover: causal.Cover{Clock: clock}, Followed: clock,
			Makings: func(causal.Origin) remaking.Makings { return remaking.Makings{} }}
	}, q)
	u.must(err)
	return page
}

func (u *undoer) Replan(keys []string) ([]undo.Plan, error) { return u.plan(keys).Plans, nil }
func (u *undoer) Refusal(error) (undo.Reason, string)       { return "", "" }

func (u *undoer) Write(plans []*undo.Plan) error {
	if u.meddle != nil {
		u.meddle()
	}
	for _, plan := range plans {
		record := u.at.Record(plan.Key)
		record.Versions = record.Siblings()
		item, err := kv.DetachedItem(u.Context(), plan.Key, record)
		u.must(err)
		if _, err := kv.MeetDetached(kv.Op{If: &plan.Write.If}, item); err != nil {
			return err
		}
	}
	for _, plan := range plans {
		u.must(u.write(u.at, plan.Key, u.read(u.at, plan.Key), bytes.Clone(plan.Write.Value), "undo"))
	}
	return nil
}

// run makes every page's writes, and returns the plans.
func (u *undoer) run() (plans []undo.Plan) {
	for u.query.Edits.After.Key = ""; ; {
		u.query.Edits.Limit = 1 + u.IntN(6)
		page := u.plan(nil)
		u.must(undo.Apply(u.Context(), u, &page))
		if plans, u.query.Edits.After.Key = append(plans, page.Plans...), page.Next; page.Next == "" {
			return plans
		}
	}
}
