package causal_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/codec"
)

// fuzzFormat checks that whatever parse accepts survives being encoded again.
func fuzzFormat[T interface{ Append([]byte) []byte }](f *testing.F, seed T, parse func([]byte) (T, error)) {
	encoded := seed.Append(nil)
	if again, err := parse(encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) {
		f.Fatalf("%v reads back as %v, %v", seed, again, err)
	}
	for cut := range encoded {
		if _, err := parse(encoded[:cut]); err == nil {
			f.Fatalf("the first %d of %d bytes were accepted", cut, len(encoded))
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		v, err := parse(data)
		if err != nil {
			return
		}
		if again, err := parse(v.Append(nil)); err != nil || !bytes.Equal(again.Append(nil), v.Append(nil)) {
			t.Fatalf("%v reads back as %v, %v", v, again, err)
		}
	})
}

func FuzzClock(f *testing.F) {
	fuzzFormat(f, causal.Clock{1: 2, 3: 400}, func(data []byte) (causal.Clock, error) {
		r := codec.NewReader(data)
		c := causal.ReadClock(r)
		return c, r.Done()
	})
}

var (
	someDots    = []causal.Dot{{Origin: 1, Counter: 2}, {Origin: 3, Counter: 400}}
	someSet     = causal.DotSet{{Origin: 1, Through: 2}, {Origin: 1, After: 7, Through: 9}, {Origin: 3, After: 5, Through: 400}}
	someVersion = causal.Version{Dot: someDots[1], Time: 5, Author: []byte("crew"), Value: []byte("pad replaced"), Cut: "\x06"}
	someCuts    = []causal.VersionCut{{Dot: someDots[0], Cut: "\x02"}, {Dot: someDots[1], Cut: causal.CutAll}}
	someBans    = causal.Bans{
		{Scope: causal.Everything, Selection: causal.Selection{Dots: someSet, Until: []causal.Deadline{{Origin: 1, Stamp: 9}, {Origin: 2, Stamp: 4}}}},
		{Scope: causal.Scope{Path: "/pads"}, Selection: causal.Selection{Dots: someSet}},
		{Scope: causal.Scope{Path: "/pads/left", Inside: true}, Selection: causal.Selection{Dots: someSet}},
	}
	someCounts = causal.Counts{
		{Path: "/km", Dot: someDots[0], Amount: causal.Amount{Low: -3, Wraps: 1}, Time: 7, Author: "crew"},
		{Path: "/km", Dot: someDots[1], Amount: causal.Amount{Low: 1 << 40}},
	}
	someHeader  = causal.Header{Gone: []causal.Dropped{{Dot: someDots[0], Stamp: 3}}, Floor: 2, Bans: someBans, Sums: someCounts, Offsets: someCounts}
	someContext = causal.Context{
		Seen: someSet, Except: someSet[1:2], Partial: true, Unshown: someSet[1:], Needs: someDots, Bans: someBans, Mark: causal.Head{Dot: someDots[0]},
		Horizon: causal.Horizon{Baseline: causal.BaselineName{Dot: someDots[1], Number: 3}, Floor: 9, Exceptions: []causal.Origin{1, 3}},
		Tally:   causal.Tally{Counts: someCounts, Mixed: someCounts, Markers: someCounts, Summary: "digested"},
	}
)

// Whatever context parses must also be safe to write with.
func FuzzContext(f *testing.F) {
	fuzzFormat(f, someContext, func(data []byte) (causal.Context, error) {
		c, err := causal.ParseContext(data)
		if d := newDepot(1); err == nil {
			d.Clock.Join(causal.Clock{1: 5, 3: 400})
			c := c
			c.Horizon.Baseline = causal.BaselineName{}
			if e, answer, err := (causaltest.Values{}).Draft(d.Depot, causaltest.Op{Key: wagon, Text: "x", Context: c}); err == nil {
				causaltest.Answered(answer(d.Make(e).First), c)
			}
		}
		return c, err
	})
}

func FuzzAnswer(f *testing.F) {
	fuzzFormat(f, causal.Answer{Context: someContext, Whole: true}, func(data []byte) (causal.Answer, error) {
		r := codec.NewReader(data)
		a := causal.ReadAnswer(r)
		return a, r.Done()
	})
}

func FuzzSkipExtras(f *testing.F) {
	own := causal.Counts{{Path: "/km", Amount: causal.Amount{Low: -3, Wraps: 1}, Time: 7, Author: "crew"}, {Path: "/kn"}}
	for _, e := range []causal.Edit{{}, {Versionless: true, Sums: own, Terms: []byte("terms")}, {Offsets: someCounts}} {
		f.Add(append(e.AppendExtras(nil), "and a key"...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reading, skipping := codec.NewReader(data), codec.NewReader(data)
		skipped := causal.SkipExtras(skipping)
		if new(causal.Edit).ReadExtras(reading); !reading.Failed() && len(skipped) != len(data)-len(reading.Rest()) {
			t.Fatalf("it skips %d bytes of %x, and reads all but %d", len(skipped), data, len(reading.Rest()))
		}
	})
}

// Whatever batch parses must leave a record that parses, since a depot cannot refuse another's edit.
func FuzzBatch(f *testing.F) {
	edit := causal.Edit{
		Key: wagon, Value: []byte("x"), Bans: someBans, Sums: causal.Counts{{Path: "/km", Amount: causal.Amount{Low: 4}}}, Offsets: someCounts,
		Awaits: []causal.Awaited{{Dot: someDots[0], Effect: causal.DropsTombstone, Stamp: 3}, {Dot: someDots[1], Effect: causal.Cuts, Cut: "\x02"}},
	}
	seed := causal.Batch{First: someDots[1], Time: 5, Edits: []causal.Edit{edit, {Key: "k", Tombstone: true}}}
	fuzzFormat(f, seed, func(data []byte) (causal.Batch, error) {
		b, err := causal.ParseBatch(data)
		if err != nil {
			return b, err
		} else if first, edits, err := causal.BatchSpan(data); err != nil || first != b.First || edits != len(b.Edits) {
			panic("BatchSpan disagrees with ParseBatch")
		} else if !slices.EqualFunc(slices.Collect(causal.BatchKeys(data, nil)), b.Edits, func(key string, e causal.Edit) bool { return key == e.Key }) {
			panic("BatchKeys disagrees with ParseBatch")
		}
		record := seed.Change(0)
		for i := range b.Edits {
			record = record.Then(b.Change(i))
		}
		if _, err := new(causal.Parser).Change(record.Append(nil)); err != nil {
			panic("a good batch has made a bad record")
		}
		return b, nil
	})
}

func FuzzChange(f *testing.F) {
	seed := causal.Change{Header: someHeader, Adds: []causal.Version{someVersion}, Removes: someDots, Cuts: someCuts}
	fuzzFormat(f, seed, func(data []byte) (causal.Change, error) { return new(causal.Parser).Change(data) })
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
		err = c.Each(origins, func(d *causal.Delta) error {
			d.Lacked, d.Gone = slices.Clone(d.Lacked), slices.Clone(d.Gone)
			deltas = append(deltas, *d)
			return nil
		})
		return deltas, err
	}
	earlier := causal.Version{Dot: someDots[0], Time: someVersion.Time - 1000, Tombstone: true, Value: []byte{}}
	seed := []causal.Delta{
		{Key: wagon, Header: someHeader, Lacked: []causal.Version{someVersion}, Shared: someDots, Cuts: someCuts},
		{Key: wagon + "/1", Lacked: []causal.Version{earlier}, Through: someDots[1]},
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
