package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"depotledger.example/depot/client"
)

// Each of these shows the type the same change as an edit in place would, which would leave the serial to another part.
func TestUpdateDocRefusesToReplaceAPartWithOneOfItsKind(t *testing.T) {
	type part struct{ Kind, Status string }
	const front = `"front":{"Kind":"disc","Status":"worn","serial":1}`
	scrap := func(parts *map[string]part) {
		old := (*parts)["front"]
		old.Status = "scrapped"
		(*parts)["removed"], (*parts)["front"] = old, part{"disc", "new"}
	}
	for name, stored := range map[string]string{
		"to a new field":    `{` + front + `}`,
		"to an empty field": `{` + front + `,"removed":{}}`,
		"over another part": `{` + front + `,"removed":{"Kind":"drum","Status":"cracked"}}`,
	} {
		if sent, err := patchSent(stored, scrap); !errors.Is(err, client.ErrUnseenField) {
			t.Errorf("%s: sent %s, and returned %v", name, sent, err)
		}
	}
}

func TestUpdateDocEditsTwoLikeObjectsOnlyIfItsTypeHoldsThemWhole(t *testing.T) {
	type job struct{ Title, Status string }
	const stored = `{"a":{"Title":"oil","Status":"doing","by":"Ann"},"b":{"Title":"wash","Status":"next","by":"Bo"}}`
	advance := func(jobs *map[string]job) { (*jobs)["a"], (*jobs)["b"] = job{"oil", "done"}, job{"wash", "doing"} }
	wantSent(t, stored, advance, ``, client.ErrUnseenField)
	wantSent(t, `{"a":{"Title":"oil","Status":"doing"},"b":{"Title":"wash","Status":"next"}}`, advance,
		`{"a":{"Status":"done"},"b":{"Status":"doing"}}`, nil)
}

// A count of zero looks like that of the field in conflict, which was not shown.
func TestUpdateDocRefusesToMoveAZeroCounterOntoAConflict(t *testing.T) {
	type stock struct{ Spare, Pads client.Counter }
	for _, doc := range []string{`{"Spare":0}`, `{}`} {
		member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Depot-Session", "s")
			io.WriteString(w, `{"context":"c","doc":`+doc+`,"conflicts":[{"path":"/Pads"}]}`)
		}))
		defer member.Close()
		depot, _ := client.New(member.URL, client.Options{})
		_, inStruct := client.UpdateDoc(context.Background(), depot, "k", func(s *stock) error {
			s.Pads = s.Spare
			s.Pads.Add(100)
			return nil
		})
		_, inMap := client.UpdateDoc(context.Background(), depot, "k", func(s *map[string]client.Counter) error {
			spare := (*s)["Spare"]
			spare.Add(100)
			(*s)["Pads"] = spare
			return nil
		})
		if !errors.Is(inStruct, client.ErrUnseenConflict) || !errors.Is(inMap, client.ErrUnseenConflict) {
			t.Errorf("%s: a struct got %v, and a map %v", doc, inStruct, inMap)
		}
	}
}

func TestUpdateDocIncrementsAZeroCounterThatStaysInItsField(t *testing.T) {
	type axle struct{ Km client.Counter }
	drive := func(axles *map[string]*axle) { (*axles)["front"].Km.Add(5) }
	if sent, err := patchSent(`{"front":{"Km":0}}`, drive); sent != `{"front":{"Km":{"$inc":5}}}` {
		t.Errorf("sent %s, and returned %v", sent, err)
	}
}

type examined struct{ Exams int }

// everyRow returns each array of three elements that have counts of 1 to 3.
func everyRow() (rows [][]examined) {
	for n := range 27 {
		rows = append(rows, []examined{{n%3 + 1}, {n/3%3 + 1}, {n/9 + 1}})
	}
	return rows
}

// changeAxles gives an undeclared defect to the axles in a bit set. It returns the axles as stored, and as sent.
func changeAxles(row []examined, defects int, change func([]examined) []examined) (stored, sent []map[string]int, err error) {
	for i, axle := range row {
		if stored = append(stored, map[string]int{"Exams": axle.Exams}); defects>>i&1 == 1 {
			stored[i]["defect"] = i + 1
		}
	}
	text, _ := json.Marshal(stored)
	patch, err := patchSent(fmt.Sprintf(`{"Axles":%s}`, text), func(w *struct{ Axles []examined }) { w.Axles = change(w.Axles) })
	var doc struct{ Axles []map[string]int }
	if err == nil {
		err = json.Unmarshal([]byte(patch), &doc)
	}
	return stored, doc.Axles, err
}

func TestUpdateDocLeavesUndeclaredFieldsWithTheirElementsWhateverIsEdited(t *testing.T) {
	t.Parallel()
	for _, row := range [][]examined{{{1}, {2}, {3}}, {{1}, {1}, {2}}, {{1}, {2}, {1}}, {{1}, {2}, {2}}, {{1}, {1}, {1}}} {
		for _, edited := range everyRow() {
			for defects := 0; defects < 8 && !slices.Equal(row, edited); defects++ {
				stored, sent, err := changeAxles(row, defects, func(axles []examined) []examined { copy(axles, edited); return axles })
				if defects != 0 && errors.Is(err, client.ErrUnseenField) {
					continue
				}
				want := make([]map[string]int, len(row))
				for i := range want {
					want[i] = maps.Clone(stored[i])
					want[i]["Exams"] = edited[i].Exams
				}
				if fmt.Sprint(sent) != fmt.Sprint(want) {
					t.Errorf("%v, edited to %v: it sent %v, and returned %v", stored, edited, sent, err)
				}
			}
		}
	}
}

func TestUpdateDocOnlyAppendsToElementsWithUndeclaredFields(t *testing.T) {
	row := []examined{{1}, {2}, {3}}
	for defects := range 8 {
		for i := range len(row) + 1 {
			stored, sent, err := changeAxles(row, defects, func(axles []examined) []examined { return slices.Insert(axles, i, examined{4}) })
			if defects != 0 && i < len(row) {
				wantRefusal(t, sent, err)
			} else if want := slices.Insert(stored, i, map[string]int{"Exams": 4}); fmt.Sprint(sent) != fmt.Sprint(want) {
				t.Errorf("it sent %v, and returned %v; want %v", sent, err, want)
			}
		}
		for i := range row {
			stored, sent, err := changeAxles(row, defects, func(axles []examined) []examined { return slices.Delete(axles, i, i+1) })
			if defects != 0 {
				wantRefusal(t, sent, err)
			} else if want := slices.Delete(stored, i, i+1); fmt.Sprint(sent) != fmt.Sprint(want) {
				t.Errorf("it sent %v, and returned %v; want %v", sent, err, want)
			}
		}
	}
}

func TestUpdateDocReordersElementsThatHaveNoUndeclaredField(t *testing.T) {
	reverse := func(w *struct{ Log []any }) { slices.Reverse(w.Log) }
	wantSent(t, `{"Log":[{"at":1e3},{"at":1.50}]}`, reverse, `{"Log":[{"at":1.50},{"at":1e3}]}`, nil)
	wantSent(t, `{"Log":[{"at":9007199254740993},{"at":1.50}]}`, reverse, ``, client.ErrUnseenField)
}

func wantRefusal(t *testing.T, sent []map[string]int, err error) {
	t.Helper()
	if sent != nil || !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("it sent %v, and returned %v; want a refusal", sent, err)
	}
}

func TestUpdateDocMovesNoElementWithAStoredZeroThatItsTypeLeavesOut(t *testing.T) {
	type job struct {
		ID   string
		Done bool           `json:",omitempty"`
		Note string         `json:",omitempty"`
		Km   int            `json:",omitempty"`
		Wear float64        `json:",omitempty"`
		Tags []string       `json:",omitempty"`
		Bins map[string]int `json:",omitempty"`
	}
	reverse := func(w *struct{ Jobs []job }) { slices.Reverse(w.Jobs) }
	for name, zero := range map[string]string{"Done": `false`, "Note": `""`, "Km": `0`, "Wear": `0.0`, "Tags": `[]`, "Bins": `{}`} {
		first := `{"ID":"b","` + name + `":` + zero + `}`
		wantSent(t, `{"Jobs":[`+first+`,{"ID":"a"}]}`, reverse, ``, client.ErrUnseenField)
		wantSent(t, `{"Jobs":[{"ID":"b","other":`+zero+`},{"ID":"a"}]}`, reverse, ``, client.ErrUnseenField)
	}
}

func TestUpdateDocRemovesAnElementThoughAnotherIsSpelledOtherwise(t *testing.T) {
	type check struct{ State, By string }
	const failed = `{"State":"failed","By":"al"}`
	wantSent(t, `{"Checks":[{"State":"ok","By":"al"},`+failed+`,{"By":"al","State":"ok"}]}`, func(w *struct{ Checks []check }) { w.Checks = w.Checks[1:] },
		`{"Checks":[`+failed+`,{"By":"al","State":"ok"}]}`, nil)
}
