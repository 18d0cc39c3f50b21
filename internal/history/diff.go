package history

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

const (
	// diffBytesMax bounds what one page merges for its diffs, which is the record once for each edit.
	diffBytesMax = 64 << 20
	// differencesBytesMax bounds the diffs themselves.
	differencesBytesMax = 8 << 20
)

// A Difference is one field's values just before an edit, and just after. Several values are a conflict.
// A plain value has the empty path, and each sibling is a JSON string, or {"base64": …} if it is not text.
type Difference struct {
	Path          string // a JSON Pointer
	Before, After [][]byte
}

// Bytes returns about how much memory d takes.
func (d *Difference) Bytes() (n int) {
	const valueBytes = 32
	for _, value := range slices.Concat(d.Before, d.After) {
		n += valueBytes + len(value)
	}
	return n + len(d.Path)
}

// A passedRow is one that a page has been through.
type passedRow struct {
	*table.Row
	listed bool
}

// addDiffs gives the page's last edits their diffs. The rows are all that their key has in their time, the latest
// first.
func (l *lister) addDiffs(rows []passedRow) error {
	for len(rows) > 0 && !rows[len(rows)-1].listed {
		rows = rows[:len(rows)-1]
	}
	if len(rows) == 0 {
		return nil
	}
	s, err := l.stateBefore(rows[len(rows)-1].Position, true)
	if unanswerable(err) {
		return nil
	} else if err != nil {
		return err
	}
	var before fields
	edit := len(l.page.Edits)
	for _, row := range slices.Backward(rows) {
		if row.listed && before == nil {
			before = l.fieldsOf(s)
		}
		if err := l.apply(s, row.Row); err != nil {
			return err
		} else if !row.listed {
			before = nil
			continue
		}
		after := l.fieldsOf(s)
		if edit--; before != nil && after != nil && !s.base.Base.Clock.Covers(row.Dot) {
			l.page.Edits[edit].Diff = l.differences(before, after)
		}
		before = after
	}
	return nil
}

// fields has a record's values by their paths.
type fields map[string][][]byte

// fieldsOf returns nil if the page has no time left for the record, or that cannot be read whole.
func (l *lister) fieldsOf(s *state) fields {
	if l.diffBytes -= s.Bytes(); l.diffBytes < 0 || l.bytes > pageBytesMax+differencesBytesMax {
		return nil
	}
	record, f := l.record(s), fields{}
	if !document.IsKey(s.key) {
		for _, v := range record.Versions {
			f[""] = append(f[""], Spell(v.Value))
		}
		return f
	}
	doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
	if err != nil || doc.Partial() {
		return nil
	}
	view := doc.View()
	f.addMembers("", view.JSON)
	for _, c := range view.Conflicts {
		for _, v := range c.Values {
			f[c.Path] = append(f[c.Path], v.JSON)
		}
	}
	return f
}

// Spell returns a plain value as a Difference has it.
func Spell(value []byte) (text []byte) {
	if utf8.Valid(value) {
		text, _ = jsontext.AppendQuote(nil, value)
	} else {
		text, _ = json.Marshal(map[string][]byte{"base64": value})
	}
	return text
}

func (f fields) addMembers(path jsontext.Pointer, object []byte) {
	for name, value := range document.Members(object) {
		if inner := path.AppendToken(name); value[0] == '{' && len(value) > len("{}") {
			f.addMembers(inner, value)
		} else {
			f[string(inner)] = [][]byte{value}
		}
	}
}

// differences is never nil.
func (l *lister) differences(before, after fields) []Difference {
	changed := map[string]bool{}
	for _, side := range []fields{before, after} {
		for path := range side {
			if !slices.EqualFunc(before[path], after[path], bytes.Equal) {
				changed[path] = true
			}
		}
	}
	diff := []Difference{}
	for _, path := range slices.Sorted(maps.Keys(changed)) {
		diff = append(diff, Difference{path, before[path], after[path]})
		l.bytes += diff[len(diff)-1].Bytes()
	}
	return diff
}
