package clients_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

// goPatch returns the patch that Go's UpdateDoc sends for a change to a document.
func goPatch[T any](t *testing.T, stored string, change func(*T)) (string, error) {
	var patch []byte
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Depot-Session", "s")
		fmt.Fprintf(w, `{"context":"seen","doc":%s}`, stored)
	})
	mux.HandleFunc("PATCH /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		patch, _ = io.ReadAll(r.Body)
		fmt.Fprint(w, "{}")
	})
	server := httptest.NewServer(mux)
	depot, err := client.New(server.URL, client.Options{})
	if err == nil {
		_, err = client.UpdateDoc(t.Context(), depot, "k", func(value *T) error { change(value); return nil })
	}
	server.Close()
	return string(patch), err
}

// A fitness reads any word but "fit" as "other".
type fitness string

func (f *fitness) UnmarshalText(text []byte) error {
	if *f = "other"; string(text) == "fit" {
		*f = "fit"
	}
	return nil
}

func TestGoWritesBackNoStringThatItsTypeHasChanged(t *testing.T) {
	type wagon struct {
		Checks []struct {
			By    string
			Grade fitness
		}
	}
	sent, err := goPatch(t, `{"Checks":[{"By":"jo","Grade":"cracked"}]}`, func(w *wagon) { w.Checks[0].By = "al" })
	if !errors.Is(err, client.ErrUnseenField) && !strings.Contains(sent, "cracked") {
		t.Errorf("it sent %s, and returned %v", sent, err)
	}
}

func TestGoCopiesNoRoundedNumberFromAKeyThatItsTypeRespells(t *testing.T) {
	type yard struct{ Km map[fitness]float64 }
	sent, err := goPatch(t, `{"Km":{"worn":9007199254740993}}`, func(y *yard) { y.Km["fit"] = y.Km["other"] })
	if !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("it sent %s, and returned %v", sent, err)
	}
}

// A price is written with two decimals.
type price float64

func (p price) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, "%.2f", float64(p)), nil }

func TestGoCopiesNoNumberThatItsTypeMovesAndRoundsByItsOwnRule(t *testing.T) {
	type yard struct{ Fee map[fitness]price }
	sent, err := goPatch(t, `{"Fee":{"worn":1.234}}`, func(y *yard) { y.Fee["fit"] = y.Fee["other"] })
	if !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("it sent %s, and returned %v", sent, err)
	}
}

func TestGoChangesAMapsKeyBesideAnUnreadableConflictInAnotherCase(t *testing.T) {
	type yard struct{ Bays map[string]int }
	const stored = `{"Bays":{"a":1}},"conflicts":[{"path":"/Bays/A","values":[{"value":"shut"},{"value":3}]}]`
	if _, err := goPatch(t, stored, func(y *yard) { y.Bays["a"] = 2 }); err != nil {
		t.Error(err)
	}
}

// A seal reads only an object with an ID.
type seal struct{ ID string }

func (s *seal) UnmarshalJSON(text []byte) error {
	type plain seal
	if err := json.Unmarshal(text, (*plain)(s)); err != nil || s.ID != "" {
		return err
	}
	return errors.New("no ID")
}

// A van is written as a storedVan, whose name for the seal is not its own.
type (
	van       struct{ Seal seal }
	storedVan struct {
		Seal seal `json:"door,omitzero"`
	}
)

func (v van) MarshalJSON() ([]byte, error)     { return json.Marshal(storedVan(v)) }
func (v *van) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, (*storedVan)(v)) }

func TestGoDropsNoUndeclaredFieldOfAClearedStructUnderAnInventedName(t *testing.T) {
	sent, err := goPatch(t, `{"door":{"ID":"a","by":"jo"}}`, func(v *van) { v.Seal = seal{} })
	if !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("it sent %s, and returned %v", sent, err)
	}
}

func TestGoTellsEditsFromARemovalThatLooksTheSame(t *testing.T) {
	type wagon struct{ Axles []struct{ Exams int } }
	sent, err := goPatch(t, `{"Axles":[{"Exams":1},{"Exams":2,"defect":"cracked"}]}`, func(w *wagon) {
		w.Axles = w.Axles[:1]
		w.Axles[0].Exams++
	})
	if strings.Contains(sent, "cracked") {
		t.Errorf("it sent %s, and returned %v", sent, err)
	}
}

type numberedRoad struct{ N int }

// sortedRoads are written in the order of their numbers.
type sortedRoads []numberedRoad

func (s sortedRoads) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.SortedFunc(slices.Values(s), func(a, b numberedRoad) int { return a.N - b.N }))
}

func TestGoTakesNoNumberOfASortedArrayForARoundedOne(t *testing.T) {
	type yard struct {
		Roads sortedRoads
		Free  int
	}
	if _, err := goPatch(t, `{"Roads":[{"N":3,"by":"jo"},{"N":2}],"Free":7}`, func(y *yard) { y.Free = 2 }); err != nil {
		t.Error(err)
	}
}

// A partsList needs its part 0, and counts the bytes that it reads.
type partsList struct{ Parts map[int]struct{ Qty int } }

var partsListBytes int

func (p *partsList) UnmarshalJSON(text []byte) error {
	type plain partsList
	partsListBytes += len(text)
	err := json.Unmarshal(text, (*plain)(p))
	if _, has := p.Parts[0]; !has {
		return errors.New("no part 0")
	}
	return err
}

func TestGoRefusesToEditManyPartialEntriesWithoutReadingEach(t *testing.T) {
	parts := map[int]any{}
	for i := range 100 {
		parts[i] = map[string]any{"Qty": 10 * i, "bin": "b"}
	}
	stored, _ := json.Marshal(map[string]any{"Parts": parts})
	_, err := goPatch(t, string(stored), func(p *partsList) {
		for i, part := range p.Parts {
			part.Qty++
			p.Parts[i] = part
		}
	})
	if !errors.Is(err, client.ErrUnseenField) {
		t.Fatal(err)
	} else if times := partsListBytes / len(stored); times > 5 {
		t.Errorf("the type read the document %d times", times)
	}
}

func TestGoNamesEditWhenItRefusesToReorderElementsWithAZeroTime(t *testing.T) {
	type wagon struct {
		Jobs []struct {
			ID  string
			Due time.Time `json:",omitzero"`
		}
	}
	const stored = `{"Jobs":[{"ID":"b","Due":"0001-01-01T00:00:00Z"},{"ID":"a"}]}`
	if _, err := goPatch(t, stored, func(w *wagon) { slices.Reverse(w.Jobs) }); !strings.Contains(fmt.Sprint(err), "Edit") {
		t.Error(err)
	}
}
