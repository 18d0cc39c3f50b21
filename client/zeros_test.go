package client_test

import (
	"encoding/json"
	"errors"
	"log/slog"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

func wantSent[T any](t *testing.T, stored string, change func(*T), want string, wantErr error) {
	t.Helper()
	if got, err := patchSent(stored, change); got != want || !errors.Is(err, wantErr) {
		t.Errorf("of %s it sent %s, and returned %v; want %s and %v", stored, got, err, want, wantErr)
	}
}

func TestUpdateDocSavesAZeroOrRefuses(t *testing.T) {
	const contested = `{},"conflicts":[{"path":"/Fit"}]`
	type plain struct{ Fit bool }
	fail := func(w *plain) { w.Fit = false }
	wantSent(t, `{"Fit":true}`, fail, `{"Fit":false}`, nil)
	wantSent(t, `{"Fit":false,"other":1}`, fail, ``, nil)
	wantSent(t, `{}`, fail, ``, client.ErrUnseenField)
	wantSent(t, `null`, fail, ``, client.ErrUnseenField)
	wantSent(t, contested, fail, ``, client.ErrUnseenConflict)
	wantSent(t, `{}`, func(w *struct{ Brakes plain }) { fail(&w.Brakes) }, ``, client.ErrUnseenField)
	wantSent(t, `{"Axles":[{}]}`, func(w *struct{ Axles []plain }) { fail(&w.Axles[0]) }, ``, client.ErrUnseenField)

	type clear struct {
		Fit   *bool
		Note  string `json:",omitempty"`
		Exams client.Counter
		Due   time.Time
	}
	failClearly := func(w *clear) { w.Fit = new(bool) }
	wantSent(t, `{}`, failClearly, `{"Fit":false}`, nil)
	wantSent(t, contested, failClearly, ``, client.ErrUnseenConflict)
	wantSent(t, contested, func(w *clear) { w.Note = "seen" }, `{"Note":"seen"}`, nil)
	wantSent(t, `null`, func(*clear) {}, ``, nil)
}

func TestUpdateDocKnowsAZeroHoweverItIsSpelled(t *testing.T) {
	type named struct{ Level slog.Level } // whose zero is "INFO"
	inform := func(w *named) { w.Level = slog.LevelInfo }
	wantSent(t, `{"Level":"WARN"}`, inform, `{"Level":"INFO"}`, nil)
	wantSent(t, `{}`, inform, ``, client.ErrUnseenField)
	wantSent(t, `{},"conflicts":[{"path":"/Level"}]`, inform, ``, client.ErrUnseenConflict)
	wantSent(t, `{}`, func(w *struct{ Level *slog.Level }) { w.Level = new(slog.Level) }, `{"Level":"INFO"}`, nil)

	type quoted struct {
		MM int64 `json:",string"`
	}
	wantSent(t, `{}`, func(w *quoted) { w.MM = 0 }, ``, client.ErrUnseenField)
	wantSent(t, `{}`, func(w *quoted) { w.MM = 9 }, `{"MM":"9"}`, nil)
}

func TestUpdateDocNeverSwapsAZeroAndANull(t *testing.T) {
	type plain struct{ Wear []float64 }
	wantSent(t, `{"Wear":[null,0,3]}`, func(w *plain) { w.Wear[0] = 2 }, ``, client.ErrUnseenField)
	wantSent(t, `{"Wear":[1.5,null,3]}`, func(w *plain) { w.Wear[0] = 0 }, ``, client.ErrUnseenField)
	wantSent(t, `{"Wear":[1.5,null,3]}`, func(w *plain) { w.Wear[0], w.Wear[1] = 0, 2 }, ``, client.ErrUnseenField)
	wantSent(t, `{"Wear":[1.5,null,3]}`, func(w *plain) { w.Wear[1] = 2 }, `{"Wear":[1.5,2,3]}`, nil)
	wantSent(t, `{"Wear":[1.5,null,3]}`, func(w *struct{ Wear []*float64 }) { *w.Wear[0] = 0 }, `{"Wear":[0,null,3]}`, nil)
}

func TestUpdateDocCopiesNoRoundedInteger(t *testing.T) {
	const stored = `{"sim":8944501234567890123,"history":[]}`
	type doc = map[string]any
	wantSent(t, stored, func(d *doc) { (*d)["first"] = (*d)["sim"] }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(d *doc) { (*d)["history"] = []any{(*d)["sim"]} }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(d *doc) { (*d)["first"] = 7 }, `{"first":7}`, nil)
}

func TestUpdateDocCopiesNoRoundedFraction(t *testing.T) {
	const stored = `{"rate":0.12345678901234567890123,"half":0.50000000000000000001,"mass":1.50}`
	type doc = map[string]any
	wantSent(t, stored, func(d *doc) { (*d)["first"] = (*d)["rate"] }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(d *doc) { (*d)["first"] = []any{(*d)["half"]} }, ``, client.ErrUnseenField)
	wantSent(t, stored, func(d *doc) { (*d)["first"] = []any{(*d)["mass"], 10.5, 0.55} }, `{"first":[1.5,10.5,0.55]}`, nil)
}

func TestARoundedFieldStopsNoEditThatMerelyHasItsDigits(t *testing.T) {
	const stored = `{"Load":0.9999999999999999,"Count":3,"Road":"none"}`
	type wagon struct {
		Load  float32
		Count client.Counter
		Road  string
	}
	wantSent(t, stored, func(w *wagon) { w.Count.Add(1) }, `{"Count":{"$inc":1}}`, nil)
	wantSent(t, stored, func(w *wagon) { w.Road = "road 1" }, `{"Road":"road 1"}`, nil)
}

// A tagList spells its zero as an empty array.
type tagList []string

func (l tagList) MarshalJSON() ([]byte, error) { return json.Marshal(append([]string{}, l...)) }

func TestUpdateDocDoesNotDropAZeroOverAConflict(t *testing.T) {
	const contested = `{},"conflicts":[{"path":"/Count"},{"path":"/Tags"}]`
	type stock struct {
		Count client.Counter
		Note  string `json:",omitempty"`
	}
	type sparse struct {
		Count client.Counter `json:",omitzero"`
	}
	wantSent(t, contested, func(s *stock) { s.Count = client.Counter{} }, ``, client.ErrUnseenConflict)
	wantSent(t, contested, func(s *sparse) { s.Count = client.Counter{} }, ``, client.ErrUnseenConflict)
	wantSent(t, contested, func(s *struct{ Tags tagList }) { s.Tags = tagList{} }, ``, client.ErrUnseenConflict)
	wantSent(t, contested, func(s *stock) { s.Note = "low" }, `{"Note":"low"}`, nil)
	wantSent(t, `{}`, func(s *stock) { *s = stock{Note: "new"} }, `{"Note":"new"}`, nil)
}

func TestUpdateDocLeavesOutAZeroStructThoughItHasACounter(t *testing.T) {
	type spares struct {
		Count client.Counter
		Bin   string
	}
	type wagon struct {
		Status string `json:",omitempty"`
		Spares spares `json:",omitzero"`
	}
	const contested = `{},"conflicts":[{"path":"/Spares/Count"}]`
	for _, stored := range []string{`{}`, contested, `{"Spares":{"Count":0}}`, `{"Spares":{"Count":0,"Bin":"","by":"jo"}}`} {
		wantSent(t, stored, func(w *wagon) { w.Status = "fit" }, `{"Status":"fit"}`, nil)
	}
	wantSent(t, `{}`, func(w *wagon) { w.Spares.Bin = "a" }, `{"Spares":{"Bin":"a"}}`, nil)
	wantSent(t, `{}`, func(w *wagon) { w.Spares.Count.Add(2) }, ``, client.ErrUnseenField) // Bin may have been set, or left
	wantSent(t, `{"Spares":{"Count":0,"Bin":""}}`, func(w *wagon) { w.Spares.Count.Add(2) }, `{"Spares":{"Count":{"$inc":2}}}`, nil)
	wantSent(t, `{"Spares":{"Count":0,"Bin":"a"}}`, func(w *wagon) { w.Spares.Bin = "" }, `{"Spares":{"Bin":""}}`, nil)
	wantSent(t, contested, func(w *wagon) { w.Spares.Bin = "a" }, `{"Spares":{"Bin":"a"}}`, nil)
	wantSent(t, contested, func(w *wagon) { w.Spares.Count = client.Counter{} }, ``, client.ErrUnseenConflict)
	wantSent(t, contested, func(w *wagon) { w.Spares = spares{} }, ``, client.ErrUnseenConflict)
	wantSent(t, contested, func(w *wagon) { w.Spares.Count.Add(2) }, ``, client.ErrUnseenField)
	wantSent(t, `{"Spares":{"Count":0}},"conflicts":[{"path":"/Spares/Bin"}]`, func(w *wagon) { w.Status, w.Spares.Bin = "fit", "" }, ``, client.ErrUnseenConflict)
	recount := func(w *wagon) { w.Spares = spares{}; w.Spares.Count.Add(2) }
	wantSent(t, contested, recount, ``, client.ErrUnseenConflict)
	wantSent(t, `{"Spares":{"Count":0}}`, recount, ``, client.ErrUnseenField)
	wantSent(t, `{"Spares":{"Count":0,"Bin":""}}`, recount, `{"Spares":{"Count":2}}`, nil)
}
