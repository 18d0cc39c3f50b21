package history_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

var (
	seedsFlag = flag.Int("seeds", 4, "histories for the model")

	everyKey  = keyset.Set{""}
	modelKeys = []string{document.Prefix + "wagon/1", document.Prefix + "wagon/2", "wagon/1"}
)

// A model has real replicas with wrong clocks make concurrent edits, and feeds the first one's log to a folder. The
// oracle is the kernel's own merge, in the order of delivery, of the edits that the archive dates up to some time.
type model struct {
	*testing.T
	*rand.Rand
	depots   []*Depot
	contexts map[string][]causal.Context
	replayed map[[2]int]uint64

	files    *disktest.Disk
	folder   *folder.Folder
	batches  []*causal.Batch // of the first depot's log, with their values decoded
	withheld []*causal.Batch // to be filled later, out of order
	gaps     bool
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), contexts: map[string][]causal.Context{},
		replayed: map[[2]int]uint64{}}
	m.files, m.gaps = disktest.New(), seed%2 == 1
	for i, skew := range []time.Duration{0, -time.Hour, 24 * time.Hour, -30 * time.Millisecond} {
		m.depots = append(m.depots, NewDepot(t, causal.MemberID(i+1), Roomy, func(o *replica.Options) {
			o.WallClock, o.KeepChanges = func() time.Time { return time.Now().Add(skew) }, time.Hour
		}))
	}
	m.open()
	t.Cleanup(func() { m.folder.Close() })
	m.takeBase()
	return m
}

func (m *model) open() {
	var err error
	m.folder, err = folder.Open(folder.Options{FS: m.files, Dir: "/archive", HasRoom: func() bool { return true },
		OnDamage: func(err error) { m.Error(err) }})
	Must(m, err)
}

func now() table.Time { return table.EndOf(time.Now()) }

func (m *model) write() {
	d, key := m.depots[m.IntN(len(m.depots))], modelKeys[max(0, m.IntN(12)-9)]
	op := kv.Op{Key: key, Context: d.MustGet(key).Context, Value: fmt.Append(nil, m.IntN(100))}
	if m.contexts[key] = append(m.contexts[key], op.Context); m.IntN(6) == 0 { // one that may have seen what d lacks
		op.Context = m.contexts[key][max(0, len(m.contexts[key])-1-m.IntN(8))]
	}
	if m.IntN(20) == 0 {
		op.Delete, op.Value = true, nil
	} else if document.IsKey(key) {
		patches := []string{`{"a":%d}`, `{"a":%d,"b":{"c":true}}`, `{"b":{"d":%d}}`, `{"b":null,"e":%d}`,
			`{"n":{"$inc":%d}}`, `{"n":%d}`, `{"top":{"$max":%d}}`}
		op.Value = fmt.Appendf(nil, patches[m.IntN(len(patches))], m.IntN(100))
	}
	_, _, _ = d.Write(d.Context(), kv.Request{Ops: []kv.Op{op}}) // a refusal makes no edit
}

func (m *model) replay(to, from int) {
	head := m.depots[from].Log().Head()
	m.depots[to].MustDeliver(m.depots[from].Batches(m.replayed[[2]int{to, from}] + 1)...)
	m.replayed[[2]int{to, from}] = head
}

func (m *model) follow() {
	for _, encoded := range m.depots[0].Batches(uint64(len(m.batches)) + 1) {
		b, err := causal.ParseBatch(encoded)
		Must(m, err)
		for i := range b.Edits {
			if e := &b.Edits[i]; len(e.Value) > 0 && folder.Keeps(everyKey, e.Key) {
				e.Value, err = m.depots[0].KV().Decode(e.Value)
				Must(m, err)
			}
		}
		if m.batches = append(m.batches, &b); m.gaps && m.IntN(40) == 0 {
			m.withheld = append(m.withheld, &b)
		} else {
			m.folder.Append(&b, now())
		}
	}
}

func (m *model) flush() {
	m.folder.Freeze()
	Must(m, m.folder.Flush(m.Context()))
}

// fill makes one table of the withheld edits, whichever bases they lie between.
func (m *model) fill() {
	filled, view := folder.NewMemtable(everyKey), m.folder.View(nil)
	defer view.Close()
	for _, b := range m.withheld {
		dots := causal.Range{Origin: b.First.Origin, After: b.First.Counter - 1, Through: b.Last().Counter}
		_, before := view.Bounds(dots, view.Runs)
		m.folder.Fill(filled, b, min(before, now()))
	}
	Must(m, m.folder.Save(m.Context(), filled))
	m.withheld = nil
}

func (m *model) takeBase() {
	m.follow()
	m.flush()
	d := m.depots[0]
	Must(m, m.folder.Complete(m.Context(), everyKey, now(), d.Whole(), func(yield func(folder.Part, error) bool) {
		for _, key := range modelKeys {
			record, err := d.Store().Get(key)
			Must(m, err)
			record.Versions = slices.Clone(record.Siblings())
			for i := range record.Versions {
				record.Versions[i].Value, err = d.KV().Decode(record.Versions[i].Value)
				Must(m, err)
			}
			yield(folder.Part{Key: key, Record: record}, nil)
		}
	}))
	time.Sleep(2 * time.Millisecond)
}

func (m *model) step() {
	switch n := m.IntN(2000); {
	case n < 1000:
		m.write()
	case n < 1700:
		m.replay(m.IntN(len(m.depots)), m.IntN(len(m.depots)))
	case n < 1950:
		m.follow()
	case n < 1980:
		m.flush()
	case n < 1996:
		_, err := m.folder.Compact(m.Context(), folder.MergeBytesMax, func() {})
		Must(m, err)
	case n < 1998:
		m.fill()
	case n < 1999:
		m.flush()
		m.files = m.files.Crash(0, 0)
		m.folder.Close()
		m.open()
	case m.IntN(2) == 0:
		m.takeBase()
	}
	time.Sleep(time.Duration(m.IntN(3)) * time.Millisecond)
}

func (m *model) present() history.Present {
	clock := m.depots[0].Whole()
	return history.Present{Cover: causal.Cover{Clock: clock}, Followed: clock,
		Makings: func(causal.Origin) remaking.Makings { return remaking.Makings{} }}
}

// list returns every edit, from pages of any size.
func (m *model) list(view *folder.View) (edits []history.Edit, gaps uint64) {
	for q := (history.Query{Keys: everyKey, Until: table.Never}); ; {
		q.Limit = 1 + m.IntN(300)
		page, err := history.List(view, m.present(), q)
		if Must(m, err); len(page.Edits) > q.Limit {
			m.Fatalf("a page of %d has %d edits", q.Limit, len(page.Edits))
		}
		if edits, q.After = append(edits, page.Edits...), page.Next; q.After.Key == "" {
			return edits, page.GapEdits
		}
	}
}

// shown returns what a client would see of a record.
func (m *model) shown(key string, record causal.Record) (seen []any) {
	record.Versions = record.Siblings()
	item, err := kv.DetachedItem(m.Context(), key, record)
	Must(m, err)
	return describe(item)
}

func describe(item kv.Item) (seen []any) {
	for _, v := range item.Siblings {
		seen = append(seen, v.Dot, string(v.Value))
	}
	for _, c := range item.Document.Conflicts {
		for _, v := range c.Values {
			seen = append(seen, c.Path, string(v.JSON))
		}
	}
	return append(seen, string(item.Document.JSON))
}

func (m *model) past(view *folder.View, key string, at table.Time) []any {
	past, err := history.At(view, m.present(), key, at)
	Must(m, err)
	var record causal.Change
	Must(m, record.Parse(past.Record))
	return m.shown(key, record.Record())
}

func (m *model) check() (folds int) {
	view := m.folder.View(func(string) bool { return true })
	defer view.Close()
	rows := map[causal.Dot]*table.Row{}
	for _, t := range view.Tables {
		c := t.Cursor()
		for row := c.Seek(table.Position{}); row != nil; row = c.Next() {
			rows[row.Dot], folds = row, folds+min(len(row.Fold), 1)
		}
	}
	edits, gaps := m.list(view)
	places := map[causal.Dot]int{}
	for i, e := range edits {
		places[e.Dot] = i
	}
	if len(places) != len(edits) || len(edits) != len(rows) || gaps > 0 {
		m.Fatalf("%d edits are listed of %d, with %d distinct and %d in gaps", len(edits), len(rows), len(places), gaps)
	}
	for _, b := range m.batches {
		if e := &b.Edits[0]; !folder.Keeps(everyKey, e.Key) {
			continue
		} else if i, listed := places[b.First]; !listed || !bytes.Equal(edits[i].Value, e.Value) ||
			edits[i].Time > time.Now().UnixMilli() {
			m.Fatalf("%s is missing, or is not as it was made", b.First)
		}
		for _, a := range b.Edits[0].Awaits {
			if !m.gaps && places[a.Dot] < places[b.First] {
				m.Fatalf("%s is shown before %s, which it awaits", b.First, a.Dot)
			}
		}
	}
	for range 40 {
		key, begins := modelKeys[m.IntN(len(modelKeys))], view.Bases[0].Base.Time
		at := table.EndOf((begins + table.Time(m.Int64N(int64(now()-begins)))).UTC())
		var want causal.Change
		for _, b := range m.batches {
			if b.Edits[0].Key == key && rows[b.First].Time <= at {
				want = want.Then(b.Change(0))
			}
		}
		if got, want := m.past(view, key, at), m.shown(key, want.Record()); !reflect.DeepEqual(got, want) {
			m.Fatalf("%q at %v was\n%q; want\n%q", key, at.UTC(), got, want)
		}
	}
	for _, key := range modelKeys {
		if got, want := m.past(view, key, now()), describe(m.depots[0].MustGet(key)); !reflect.DeepEqual(got, want) {
			m.Fatalf("%q is now\n%q; want\n%q", key, got, want)
		}
	}
	return folds
}

func TestAPastStateIsTheMergeOfTheEditsMadeByThen(t *testing.T) {
	seeds, folds := uint64(*seedsFlag), 0
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, seed)
			for range 4000 {
				m.step()
			}
			m.follow()
			if _, gaps := m.listNow(); gaps != uint64(len(m.withheld)) {
				t.Fatalf("seed %d: %d edits are in named gaps, and %d were withheld", seed, gaps, len(m.withheld))
			}
			m.fill()
			time.Sleep(time.Second)
			t.Log("seed", seed)
			folds += m.check()
		})
	}
	if folds == 0 && !testing.Short() {
		t.Error("no table had a fold")
	}
}

func (m *model) listNow() ([]history.Edit, uint64) {
	view := m.folder.View(func(string) bool { return true })
	defer view.Close()
	return m.list(view)
}
