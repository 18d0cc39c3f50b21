package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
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
		``, client.ErrUnseenField)
}

func TestUpdateDocRefusesToChangeANameThatItsTypeRespells(t *testing.T) {
	type yard struct{ Bays map[int]string }
	const stored = `{"Bays":{"09":"a","10":"b"}}`
	wantSent(t, stored, func(y *yard) { delete(y.Bays, 9) }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(y *yard) { y.Bays[9] = "c" }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(y *yard) { y.Bays[10] = "c" }, `{"Bays":{"10":"c"}}`, nil)
	type bareYard struct {
		Bays map[int]string `json:",omitempty"`
	}
	wantSent(t, `{"Bays":{"09":"a","9":"b"}}`, func(y *bareYard) { delete(y.Bays, 9) }, ``, client.ErrUnseenField)
	wantSent(t, `{"Bays":{"09":"a","9":"b"}}`, func(y *yard) { delete(y.Bays, 9) }, ``, client.ErrUnseenField)
}

type fitting struct{ ID string }

// A pair reads its two elements by index.
type pair [2]float64

func (p *pair) UnmarshalJSON(text []byte) error {
	var both []float64
	err := json.Unmarshal(text, &both)
	*p = pair{both[0], both[1]}
	return err
}

type sortedNumbers []int

func (s sortedNumbers) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.Sorted(slices.Values(s)))
}

// A fussyWagon has a field of each kind that is not written as it was stored.
type fussyWagon struct {
	Name   string
	Rack   rack
	Fitted map[string]fitting
	Axles  map[int]float64
	At     pair
	Roads  sortedNumbers
}

// A checkedWagon reads only a document with a name, and a brittleWagon panics at any other.
type (
	checkedWagon fussyWagon
	brittleWagon fussyWagon
)

func (w *checkedWagon) UnmarshalJSON(text []byte) error {
	if err := json.Unmarshal(text, (*fussyWagon)(w)); err != nil || w.Name != "" {
		return err
	}
	return errors.New("no name")
}

func (w *brittleWagon) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*fussyWagon)(w))
	_ = w.Name[0]
	return err
}

// merged applies a merge patch.
func merged(doc, patch any) any {
	fields, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	result, _ := doc.(map[string]any)
	if result == nil {
		result = map[string]any{}
	}
	for name, value := range fields {
		if result[name] = merged(result[name], value); value == nil {
			delete(result, name)
		}
	}
	return result
}

func TestUpdateDocMakesEachPairOfChangesOrRefusesForEveryKindOfType(t *testing.T) {
	const stored = `{"Name":"7","old":1,"Rack":[{"ID":"a","km":1},{"ID":"b","km":2}],"Fitted":{"left":{"ID":"w","by":"jo"}},
		"Axles":{"09":4,"10":5},"At":[53.90,-1.10],"Roads":[3,1,2]}`
	changes := []struct {
		change    func(*fussyWagon)
		mayRefuse bool
	}{
		{change: func(w *fussyWagon) { w.Name = "8" }},
		{func(w *fussyWagon) { delete(w.Fitted, "left") }, true},
		{change: func(w *fussyWagon) { w.Axles[10] = 2 }},
		{change: func(w *fussyWagon) { w.At[0] = 54 }},
		{change: func(w *fussyWagon) { w.Roads = w.Roads[1:] }},
		{func(w *fussyWagon) { w.Rack = w.Rack[1:] }, true},
		{func(w *fussyWagon) { delete(w.Axles, 9) }, true},
		{func(w *fussyWagon) { w.Axles[9] = 7 }, true},
	}
	shown := func(doc []byte, change func(*fussyWagon)) string {
		var w fussyWagon
		if err := json.Unmarshal(doc, &w); err != nil {
			t.Fatal(err)
		}
		change(&w)
		slices.SortFunc(w.Rack, func(a, b struct{ ID string }) int { return strings.Compare(a.ID, b.ID) })
		text, _ := json.Marshal(w)
		return string(text)
	}
	for kind, update := range map[string]func(func(*fussyWagon)) (string, error){
		"plain": func(f func(*fussyWagon)) (string, error) { return patchSent(stored, f) },
		"checked": func(f func(*fussyWagon)) (string, error) {
			return patchSent(stored, func(w *checkedWagon) { f((*fussyWagon)(w)) })
		},
		"brittle": func(f func(*fussyWagon)) (string, error) {
			return patchSent(stored, func(w *brittleWagon) { f((*fussyWagon)(w)) })
		},
	} {
		for i, a := range changes {
			for j, b := range changes[:i+1] {
				both := func(w *fussyWagon) {
					if a.change(w); j != i {
						b.change(w)
					}
				}
				sent, err := update(both)
				if errors.Is(err, client.ErrUnseenField) && sent == "" && (a.mayRefuse || b.mayRefuse) {
					continue
				}
				var doc, patch any
				if err := errors.Join(err, json.Unmarshal([]byte(stored), &doc), json.Unmarshal([]byte(sent), &patch)); err != nil {
					t.Errorf("%s, changes %d and %d: %v", kind, i, j, err)
					continue
				}
				result, _ := json.Marshal(merged(doc, patch))
				if shown(result, func(*fussyWagon) {}) != shown([]byte(stored), both) || !strings.Contains(string(result), `{"ID":"b","km":2}`) ||
					!strings.Contains(string(result), `"by":"jo"`) {
					t.Errorf("%s, changes %d and %d: it sent %s", kind, i, j, sent)
				}
			}
		}
	}
}

func TestUpdateDocCopiesNoRoundedNumberFromARespelledName(t *testing.T) {
	type yard struct{ Bays map[int]float64 }
	wantSent(t, `{"Bays":{"09":9007199254740993}}`, func(y *yard) { y.Bays[10] = y.Bays[9] }, ``, client.ErrUnseenField)
}

func TestUpdateDocRefusesToWriteBesideAConflictThatItsTypeRespells(t *testing.T) {
	type defect struct {
		Note string `json:"note,omitempty"`
	}
	type wagon struct {
		Status string         `json:"status,omitempty"`
		Bays   map[int]string `json:"bays,omitempty"`
		Defect *defect        `json:"defect,omitempty"`
		Road   int            `json:"road,omitempty"`
	}
	for path, change := range map[string]func(*wagon){
		"/Status":      func(w *wagon) { w.Status = "fit" },
		"/bays/09":     func(w *wagon) { w.Bays = map[int]string{9: "fit"} },
		"/Defect/note": func(w *wagon) { w.Defect = &defect{"fit"} },
		"/defect/Note": func(w *wagon) { w.Defect = &defect{"fit"} },
	} {
		stored := `{"road":1},"conflicts":[{"path":"` + path + `","values":[{"value":"a"},{"value":"b"}]}]`
		wantSent(t, stored, change, ``, client.ErrUnseenConflict)
		wantSent(t, stored, func(w *wagon) { w.Road = 2 }, `{"road":2}`, nil)
	}
}

func TestUpdateDocChangesAValueThatItsTypeRespells(t *testing.T) {
	type line struct {
		Price float64 `json:",string"`
		Paid  bool
	}
	wantSent(t, `{"Qty":"5"}`, func(o *struct{ Qty json.Number }) { o.Qty = "15" }, `{"Qty":15}`, nil)
	wantSent(t, `{"Lines":[{"Price":"12.50","Paid":false}]}`, func(o *struct{ Lines []line }) { o.Lines[0].Paid = true },
		`{"Lines":[{"Price":"12.5","Paid":true}]}`, nil)
}

func TestUpdateDocTellsAMapsKeyFromAConflictInAnotherCase(t *testing.T) {
	type yard struct{ Bays map[string]string }
	const stored = `{"Bays":{"a":"taken"}},"conflicts":[{"path":"/Bays/A","values":[{"value":"shut"},{"value":"open"}]}]`
	wantSent(t, stored, func(y *yard) { y.Bays["a"] = "free" }, `{"Bays":{"a":"free"}}`, nil)
	wantSent(t, stored, func(y *yard) { y.Bays["A"] = "free" }, ``, client.ErrUnseenConflict)
}

// A bogie has two axles, unless it says otherwise.
type bogie struct {
	Axles int
	Note  string
}

func (b *bogie) UnmarshalJSON(text []byte) error {
	type plain bogie
	b.Axles = 2
	return json.Unmarshal(text, (*plain)(b))
}

func updated[T any](stored string, change func(*T)) (string, error) {
	return sends(`{"siblings":[{"value":`+strconv.Quote(stored)+`}]}`, func(depot *client.Client) error {
		_, err := client.Update(context.Background(), depot, "k", func(a, _ T) T { return a }, func(value *T) error { change(value); return nil })
		return err
	})
}

func TestUpdatePairsNoNumberWithAnUndeclaredOne(t *testing.T) {
	if got, err := updated(`{"Note":"a","height":2.8}`, func(b *bogie) { b.Note += "b" }); got != `{"Axles":2,"Note":"ab"}` || err != nil {
		t.Errorf("beside a default it sent %s, and returned %v", got, err)
	}
	if got, err := updated(`{"Metres":16777217,"serviced":16777216}`, func(*struct{ Metres float32 }) {}); !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("of a rounded number it sent %s, and returned %v", got, err)
	}
}

// A renumbered reads its Number from a former name too.
type renumbered[F float32 | float64] struct{ Number []F }

func (r *renumbered[F]) UnmarshalJSON(text []byte) error {
	var read struct {
		Serial *F
		Number []F
	}
	err := json.Unmarshal(text, &read)
	if r.Number = read.Number; read.Serial != nil {
		r.Number = append(r.Number, *read.Serial)
	}
	return err
}

func TestUpdateStoresNoRoundedNumberThatItsTypeHasMoved(t *testing.T) {
	for stored, want := range map[string][2]error{
		`{"serial":9007199254740993}`:                             {client.ErrUnseenField, client.ErrUnseenField},
		`{"serial":-0.12345678901234567890}`:                      {client.ErrUnseenField, client.ErrUnseenField},
		`{"serial":16777217,"Number":[16777216],"by":"16777217"}`: {client.ErrUnseenField, nil},
		`{"serial":1e-60}`:                                        {client.ErrUnseenField, nil},
		`{"serial":1.50e3}`:                                       {nil, nil},
		`{"undeclared":16777217,"serial":16777216}`:               {nil, nil},
		`{"undeclared":0.10000000000000000001,"Number":[0.1]}`:    {nil, nil},
		`{"undeclared":1e999999999,"serial":1}`:                   {nil, nil},
	} {
		_, narrow := updated(stored, func(*renumbered[float32]) {})
		_, wide := updated(stored, func(*renumbered[float64]) {})
		if !errors.Is(narrow, want[0]) || !errors.Is(wide, want[1]) {
			t.Errorf("%s: a float32 gives %v, and a float64 %v", stored, narrow, wide)
		}
	}
	if _, err := updated(`{"serial":16777217}`, func(r *renumbered[float32]) { r.Number[0] = 7 }); err != nil {
		t.Errorf("replacing the number gives %v", err)
	}
}

// A seal reads only an object with an ID.
type seal struct{ ID string }

func (s *seal) UnmarshalJSON(text []byte) error {
	if err := json.Unmarshal(text, (*fitting)(s)); err != nil || s.ID != "" {
		return err
	}
	return errors.New("no ID")
}

func TestUpdateDocDropsNoUndeclaredFieldOfAClearedStructThatValidates(t *testing.T) {
	type van struct {
		Door  seal            `json:"door,omitzero"`
		Hatch *seal           `json:",omitempty"`
		Spare map[string]seal `json:",omitempty"`
	}
	const one = `{"ID":"a","by":"jo"}`
	wantSent(t, `{"door":`+one+`}`, func(v *van) { v.Door = seal{} }, ``, client.ErrUnseenField)
	wantSent(t, `{"door":{"ID":"a"}}`, func(v *van) { v.Door = seal{} }, `{"door":null}`, nil)
	wantSent(t, `{"Hatch":`+one+`}`, func(v *van) { v.Hatch = nil }, ``, client.ErrUnseenField)
	wantSent(t, `{"Spare":{"a":`+one+`,"b":{"ID":"b"}}}`, func(v *van) { delete(v.Spare, "a") }, ``, client.ErrUnseenField)
	wantSent(t, `{"7":{"door":`+one+`}}`, func(v *map[string]*van) { (*v)["7"].Door = seal{} }, ``, client.ErrUnseenField)
}

// A meteredWagon is a checkedWagon that counts the bytes that it reads.
type meteredWagon fussyWagon

var meteredBytes int

func (w *meteredWagon) UnmarshalJSON(text []byte) error {
	meteredBytes += len(text)
	return (*checkedWagon)(w).UnmarshalJSON(text)
}

func TestUpdateDocReadsADocumentOnlyAFewTimesHoweverManyEntriesChange(t *testing.T) {
	fitted := map[int]any{}
	for i := range 200 {
		fitted[i] = map[string]string{"ID": "old"}
	}
	stored, _ := json.Marshal(map[string]any{"Name": "7", "by": "jo", "At": []int{1, 2}, "Fitted": fitted})
	meteredBytes = 0
	_, err := patchSent(string(stored), func(w *meteredWagon) {
		for name := range w.Fitted {
			w.Fitted[name] = fitting{"new" + name}
		}
	})
	if err != nil || meteredBytes > 5*len(stored) {
		t.Errorf("the type read %d bytes for a document of %d, and the error was %v", meteredBytes, len(stored), err)
	}
}
