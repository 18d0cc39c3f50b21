package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/lab/records"
)

// The fields of queryIndexes, in its order.
const (
	odometerField = iota
	statusField
	depotField
	indexedFields
)

// A truth is the indexed fields of every document, edit by edit. It is worked out from the patches, and owes nothing to any member.
// A value is an odometer's reading, or else the number of a string in the order in which those were met.
type truth struct {
	catalog records.Catalog
	strings map[string]int32
	changes []fieldChange
	// values are those after the first applied changes.
	values  [indexedFields][]int32
	applied int
}

type fieldChange struct{ edit, record, field, value int32 }

// fieldsIn calls use with each indexed field of a document or a patch.
func (t *truth) fieldsIn(object []byte, use func(field int, value int32)) {
	for name, text := range document.Members(object) {
		if field := slices.IndexFunc(queryIndexes, func(i client.IndexSpec) bool { return i.Fields[0][1:] == name }); field >= 0 {
			use(field, t.valueOf(text))
		}
	}
}

func (t *truth) valueOf(text json.RawMessage) int32 {
	if text[0] != '"' {
		n, _ := strconv.Atoi(string(text))
		return int32(n)
	}
	n, met := t.strings[string(text)]
	if !met {
		n = int32(len(t.strings))
		t.strings[string(text)] = n
	}
	return n
}

// note takes the patch that follows so many edits.
func (t *truth) note(edit, record int, patch []byte) {
	t.fieldsIn(patch, func(field int, value int32) {
		t.changes = append(t.changes, fieldChange{int32(edit), int32(record), int32(field), value})
	})
}

// seed gives every document its first values.
func (t *truth) seed() {
	var text []byte
	for i := range t.catalog.Records {
		text = t.catalog.AppendValue(text[:0], t.catalog.Key(i), records.NewID(records.Founder, i))
		t.fieldsIn(text, func(field int, value int32) { t.values[field] = append(t.values[field], value) })
	}
}

// A window is the edits that a member may or may not have had when it answered. It had all the earlier ones.
type window struct{ from, to int }

// advance applies the edits before a window, and returns that window's changes of a field.
func (t *truth) advance(w window, field int) (within []fieldChange) {
	for _, c := range t.changes[t.applied:] {
		if int(c.edit) < w.from {
			t.values[c.field][c.record] = c.value
			t.applied++
		} else if int(c.edit) >= w.to {
			break
		} else if int(c.field) == field {
			within = append(within, c)
		}
	}
	return within
}

// An answer is what a member said of the documents whose field is at least from, and below to.
type answer struct {
	window           window
	field            int
	from, to         int32
	counted, reverse bool
	took             time.Duration
	count            int64
	page             []match
}

type match struct{ value, record int32 }

func (m match) compare(other match) int {
	return cmp.Or(cmp.Compare(m.value, other.value), cmp.Compare(m.record, other.record))
}

// matchOf returns a document's place in the index of a field.
func (t *truth) matchOf(d client.Document, field int) (m match) {
	m.record = int32(sort.Search(t.catalog.Records, func(i int) bool { return t.catalog.Key(i).String() >= d.Key }))
	m.value = -1
	t.fieldsIn(d.Doc, func(f int, value int32) {
		if f == field {
			m.value = value
		}
	})
	return m
}

// check passes an answer that is exactly right after some edit of its window. Answers must come in the order of their windows.
func (t *truth) check(a answer) error {
	changes, values := t.advance(a.window, a.field), t.values[a.field]
	order := match.compare
	if a.reverse {
		order = func(a, b match) int { return b.compare(a) }
	}
	// No value beyond the end of a full page matters.
	if full := len(a.page) == pageMatches; full && a.reverse {
		a.from = max(a.from, a.page[pageMatches-1].value)
	} else if full {
		a.to = min(a.to, a.page[pageMatches-1].value+1)
	}
	var count int64
	var matches []match
	for record, value := range values {
		if uint32(value-a.from) < uint32(max(a.to-a.from, 0)) { // one branch, which is seldom taken
			if count++; !a.counted {
				matches = append(matches, match{value, int32(record)})
			}
		}
	}
	slices.SortFunc(matches, order)
	changed := map[int32]int32{}
	for a.counted && count != a.count || !a.counted && !slices.Equal(a.page, matches[:min(len(matches), pageMatches)]) {
		if len(changes) == 0 {
			return fmt.Errorf("%s from %d to %d gives a count of %d and the page %v, which is right after no edit from %d to %d",
				queryIndexes[a.field].Name, a.from, a.to, a.count, a.page, a.window.from, a.window.to)
		}
		c := changes[0]
		before, again := changed[c.record]
		if changes, changed[c.record] = changes[1:], c.value; !again {
			before = values[c.record]
		}
		if a.from <= before && before < a.to {
			count, matches = count-1, slices.DeleteFunc(matches, func(m match) bool { return m.record == c.record })
		}
		if m := (match{c.value, c.record}); a.from <= c.value && c.value < a.to {
			at, _ := slices.BinarySearchFunc(matches, m, order)
			count, matches = count+1, slices.Insert(matches, at, m)
		}
	}
	return nil
}

// checkGroups passes those of a field, once a member has every edit.
func (t *truth) checkGroups(field int, groups []client.Group) error {
	t.advance(window{math.MaxInt, math.MaxInt}, field)
	want, got := map[int32]int64{}, map[int32]int64{}
	for _, value := range t.values[field] {
		want[value]++
	}
	for _, g := range groups {
		got[t.valueOf(g.Value)] += g.Count
	}
	if !maps.Equal(got, want) {
		return fmt.Errorf("the %d groups of %s are not the %d that the patches make", len(got), queryIndexes[field].Name, len(want))
	}
	return nil
}
