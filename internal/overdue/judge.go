package overdue

import (
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

// A verdict is what a cutoff means for a document.
type verdict int

const (
	absent verdict = iota
	// undated has no time in the field, has some other value there too, or is too large to be read whole.
	undated
	// current has a time that is not before the cutoff.
	current
	// sealed would be overdue, but has been signed.
	sealed
	overdue
)

// judge depends on nothing but the document's edits, so members that have the same ones agree.
func judge(doc *document.Document, field string, cutoff time.Time) verdict {
	if !doc.Exists() {
		return absent
	} else if doc.Partial() { // its context would leave some patches out, and so would its delete
		return undated
	}
	f := doc.Field(field)
	if len(f.Values) == 0 {
		return undated
	}
	v := overdue
	for _, value := range f.Values { // in a conflict the latest counts
		if t, isTime := parseTime(value); !isTime {
			return undated
		} else if !t.Before(cutoff) {
			v = current
		}
	}
	switch {
	case v == current:
	case doc.Conflicted() && slices.ContainsFunc(doc.ViewOf([]string{field}).Conflicts, hasOtherThanTimes):
		v = undated
	case doc.Sealed():
		v = sealed
	}
	return v
}

// hasOtherThanTimes finds what a Field's values leave out: an object in the field's place, or a conflict above it.
func hasOtherThanTimes(c document.Conflict) bool {
	return slices.ContainsFunc(c.Values, func(v document.Value) bool {
		_, isTime := parseTime(v.JSON)
		return !isTime
	})
}

// parseTime reads a JSON string of RFC 3339. Programs write the year 1 or the start of 1970 to mean "never", so no
// time up to then counts as one.
func parseTime(value []byte) (_ time.Time, isTime bool) {
	const bytesMax = 256 // with every letter escaped
	if len(value) > bytesMax || len(value) == 0 || value[0] != '"' {
		return time.Time{}, false
	}
	text, err := jsontext.AppendUnquote(make([]byte, 0, 40), value)
	var t time.Time
	if err == nil {
		err = t.UnmarshalText(text)
	}
	return t, err == nil && t.Unix() > 0
}
