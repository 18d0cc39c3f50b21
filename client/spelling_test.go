package client_test

import (
	"encoding/json"
	"slices"
	"testing"

	"depotledger.example/depot/client"
)

// A sortedSet is written in order, whatever order it was read in.
type sortedSet []string

func (s sortedSet) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.Sorted(slices.Values(s)))
}

func TestUpdateDocRemovesTheRightElementOfAnArrayThatItsTypeReorders(t *testing.T) {
	type wagon struct{ Parts sortedSet }
	for _, stored := range []string{`"a","b","c"`, `"a","c","b"`, `"b","a","c"`, `"b","c","a"`, `"c","a","b"`, `"c","b","a"`} {
		for gone, left := range map[string]string{"a": `"b","c"`, "b": `"a","c"`, "c": `"a","b"`} {
			remove := func(w *wagon) { w.Parts = slices.DeleteFunc(w.Parts, func(part string) bool { return part == gone }) }
			wantSent(t, `{"Parts":[`+stored+`]}`, remove, `{"Parts":[`+left+`]}`, nil)
		}
	}
}

// A rack is written in reverse, and shows only a part of each element.
type rack []struct{ ID string }

func (r rack) MarshalJSON() ([]byte, error) {
	reversed := slices.Clone([]struct{ ID string }(r))
	slices.Reverse(reversed)
	return json.Marshal(reversed)
}

func TestUpdateDocKeepsTheUnseenFieldsOfReorderedElements(t *testing.T) {
	wantSent(t, `{"Parts":[{"ID":"a","km":1},{"ID":"b","km":2}]}`, func(w *struct{ Parts rack }) { w.Parts = w.Parts[1:] },
		`{"Parts":[{"ID":"b","km":2}]}`, nil)
}

func TestUpdateDocRefusesToChangeANameThatItsTypeRespells(t *testing.T) {
	type yard struct{ Bays map[int]string }
	const stored = `{"Bays":{"09":"a","10":"b"}}`
	wantSent(t, stored, func(y *yard) { delete(y.Bays, 9) }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(y *yard) { y.Bays[9] = "c" }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(y *yard) { y.Bays[10] = "c" }, `{"Bays":{"10":"c"}}`, nil)
	wantSent(t, `{"Bays":{"09":"a","9":"b"}}`, func(y *yard) { delete(y.Bays, 9) }, ``, client.ErrUnseenField)
}
