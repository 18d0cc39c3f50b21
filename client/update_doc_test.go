package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"depotledger.example/depot/client"
)

type brakes struct {
	Pads string `json:"pads"`
}

type wagon struct {
	Status string          `json:"status,omitempty"`
	Note   string          `json:"note,omitempty"`
	Mass   int64           `json:"mass,omitempty"`
	Brakes *brakes         `json:"brakes"`
	Parts  map[string]bool `json:"parts"`
	Stock  client.Counter  `json:"stock"`
}

func TestUpdateDocSendsOnlyWhatChanged(t *testing.T) {
	const read = `{"key":"k","context":"seen","conflicts":[{"path":"/status"},{"path":"/parts/a~1b"},{"path":"/stock"}],
		"doc":{"note":"n","mass":9007199254740993,"brakes":{"pads":"worn","maker":"unknown to us"},"parts":{"axle":true},"owner":"unknown too"}}`
	for _, c := range []struct {
		change func(*wagon)
		sends  string
		err    error
	}{
		{change: func(*wagon) {}},
		{change: func(w *wagon) { w.Brakes.Pads = "<new>" }, sends: `{"brakes":{"pads":"<new>"}}`},
		{change: func(w *wagon) { w.Note = "" }, sends: `{"note":null}`},
		{change: func(w *wagon) { w.Brakes = nil }, err: client.ErrUnseenField},
		{change: func(w *wagon) { w.Note, w.Brakes.Pads = "m", "new" }, sends: `{"brakes":{"pads":"new"},"note":"m"}`},
		{change: func(w *wagon) { w.Parts = map[string]bool{"door": true} }, sends: `{"parts":{"axle":null,"door":true}}`},
		{change: func(w *wagon) { w.Mass++; w.Stock.Add(-4) }, sends: `{"mass":9007199254740994,"stock":{"$inc":-4}}`},
		{change: func(w *wagon) { w.Status = "fit" }, err: client.ErrUnseenConflict},
		{change: func(w *wagon) { w.Parts["a/b"] = true }, err: client.ErrUnseenConflict},
		{change: func(w *wagon) { w.Parts = nil }, err: client.ErrUnseenConflict},
	} {
		sent := make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Depot-Session", "s")
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPatch && r.Header.Get("Depot-Context") == "seen" {
				sent <- string(body)
			}
			io.WriteString(w, read)
		}))
		depot, _ := client.New(server.URL, client.Options{})
		_, err := client.UpdateDoc(context.Background(), depot, "k", func(w *wagon) error { c.change(w); return nil })
		server.Close()
		close(sent)
		if got := <-sent; got != c.sends || !errors.Is(err, c.err) {
			t.Errorf("sent %s, and returned %v; want %s and %v", got, err, c.sends, c.err)
		}
	}
}

type part struct {
	Kind  string          `json:"kind"`
	Spare *client.Counter `json:"spare,omitempty"`
}

// A defect is left out once it is empty, as a field with omitzero is.
type defect struct{ Note string }

type oldWagon struct {
	Parts, Removed []part
	Bays           map[string]part
	Readings       []any
	Pair           [2]int
	Defect         defect
	Status         string
}

func (w oldWagon) MarshalJSON() ([]byte, error) {
	fields := map[string]any{"Parts": w.Parts, "Removed": w.Removed, "Bays": w.Bays, "Readings": w.Readings, "Pair": w.Pair, "Status": w.Status}
	if w.Defect != (defect{}) {
		fields["Defect"] = w.Defect
	}
	return json.Marshal(fields)
}

func TestUpdateDocKeepsWhatItsTypeDoesNotHoldOrRefuses(t *testing.T) {
	const (
		axle, pads = `{"serial":"AX-1","kind":"axle"}`, `{"kind":"pad","serial":1},{"kind":"pad","serial":2}`
		hose       = `{"kind":"hose","spare":800}`
		readings   = `{"at":9007199254740993},{"mass":1.50},9007199254740993`
		read       = `{"context":"seen","doc":{"Parts":[` + axle + `,` + pads + `,` + hose + `],"Readings":[` + readings + `],
			"Bays":{"a":{"kind":"door","serial":"D-1"}},"Pair":[1,2,3],"Defect":{"Note":"cracked","photo":"p/991"},"status":"fit"}}`
	)
	for name, c := range map[string]struct {
		change func(*oldWagon)
		sends  string
		err    error
	}{
		"an element is added": {change: func(w *oldWagon) { w.Parts = append(w.Parts, part{Kind: "door"}) },
			sends: `{"Parts":[` + axle + `,` + pads + `,` + hose + `,{"kind":"door"}]}`},
		"a number is added to rounded ones": {change: func(w *oldWagon) { w.Readings = append(w.Readings, 7) },
			sends: `{"Readings":[` + readings + `,7]}`},

		"an element is removed":                     {change: func(w *oldWagon) { w.Parts = w.Parts[1:] }, err: client.ErrUnseenField},
		"an element that is all declared is edited": {change: func(w *oldWagon) { w.Parts[3].Kind = "pipe" }, err: client.ErrUnseenField},
		"a rounded number is replaced":              {change: func(w *oldWagon) { w.Readings[2] = 7 }, err: client.ErrUnseenField},
		"an entry is deleted":                       {change: func(w *oldWagon) { delete(w.Bays, "a") }, err: client.ErrUnseenField},
		"the last field is cleared":                 {change: func(w *oldWagon) { w.Defect.Note = "" }, err: client.ErrUnseenField},

		"an element with more fields is edited":      {change: func(w *oldWagon) { w.Parts[0].Kind = "wheel" }, err: client.ErrUnseenField},
		"an element with a rounded number is edited": {change: func(w *oldWagon) { w.Readings[0].(map[string]any)["ok"] = true }, err: client.ErrUnseenField},
		"elements with more fields change places":    {change: func(w *oldWagon) { w.Parts[0], w.Parts[3] = w.Parts[3], w.Parts[0] }, err: client.ErrUnseenField},
		"one of two that look alike is removed":      {change: func(w *oldWagon) { w.Parts = slices.Delete(w.Parts, 1, 2) }, err: client.ErrUnseenField},
		"an element moves to another array":          {change: func(w *oldWagon) { w.Removed, w.Parts = w.Parts[:1], w.Parts[1:] }, err: client.ErrUnseenField},
		"all of them move, and another comes":        {change: func(w *oldWagon) { w.Removed, w.Parts = append(w.Parts, part{}), nil }, err: client.ErrUnseenField},
		"an entry is renamed":                        {change: func(w *oldWagon) { w.Bays = map[string]part{"b": w.Bays["a"]} }, err: client.ErrUnseenField},
		"the type holds too few elements":            {change: func(w *oldWagon) { w.Pair[0] = 7 }, err: client.ErrUnseenField},
		"a name is stored in another case":           {change: func(w *oldWagon) { w.Status = "stopped" }, err: client.ErrUnseenField},
		"a counter in an array is added to":          {change: func(w *oldWagon) { w.Removed = []part{{Spare: new(client.Counter)}}; w.Removed[0].Spare.Add(-4) }, err: client.ErrBadRequest},
	} {
		sent := make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Depot-Session", "s")
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPatch {
				sent <- string(body)
			}
			io.WriteString(w, read)
		}))
		depot, _ := client.New(server.URL, client.Options{})
		_, err := client.UpdateDoc(context.Background(), depot, "k", func(w *oldWagon) error { c.change(w); return nil })
		server.Close()
		close(sent)
		if got := <-sent; got != c.sends || !errors.Is(err, c.err) {
			t.Errorf("%s: sent %s, and returned %v; want %s and %v", name, got, err, c.sends, c.err)
		}
	}
}

// patchSent returns what UpdateDoc sends for a change to a stored document.
func patchSent[T any](stored string, change func(*T)) (string, error) {
	sent := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPatch {
			sent <- string(body)
		}
		io.WriteString(w, `{"context":"seen","doc":`+stored+`}`)
	}))
	depot, _ := client.New(server.URL, client.Options{})
	_, err := client.UpdateDoc(context.Background(), depot, "k", func(value *T) error { change(value); return nil })
	server.Close()
	close(sent)
	return <-sent, err
}

func TestUpdateDocSetsACounterThatWasNotReadFromItsField(t *testing.T) {
	type axle struct{ Km client.Counter }
	type omitted struct{ N client.Counter }
	type embedded struct{ Pads client.Counter }
	type yard struct {
		embedded
		Axles map[string]axle
		Spare *axle
		Any   any
		Self  *yard   `json:"-"`
		Hoses omitted `json:",omitzero"`
	}
	driven := func(a axle) axle { a.Km.Add(120); return a }
	for want, change := range map[string]func(*yard){
		`{"Axles":{"a":{"Km":{"$inc":120}}}}`:   func(y *yard) { y.Self, y.Axles["a"] = y, driven(y.Axles["a"]) },
		`{"Axles":{"new":{"Km":{"$inc":120}}}}`: func(y *yard) { y.Axles["new"] = driven(axle{}) },
		`{"Axles":{"a":null,"b":{"Km":80120}}}`: func(y *yard) { y.Axles = map[string]axle{"b": driven(y.Axles["a"])} },
		`{"Spare":{"Km":80120}}`:                func(y *yard) { *y.Spare = driven(y.Axles["a"]) },
		`{"Any":{"Km":80120}}`:                  func(y *yard) { y.Any = driven(y.Axles["a"]) },
		`{"Any":{"$inc":3}}`:                    func(y *yard) { y.Any = client.Inc(3) },
		`{"Pads":100}`:                          func(y *yard) { y.Pads = client.Counter{}; y.Pads.Add(100) },
		`{"Hoses":{"N":12}}`:                    func(y *yard) { y.Hoses = omitted{}; y.Hoses.N.Add(12) },
	} {
		if got, err := patchSent(`{"Pads":800,"Hoses":{"N":90},"Axles":{"a":{"Km":80000}},"Spare":{"Km":7}}`, change); got != want || err != nil {
			t.Errorf("sent %s, and returned %v; want %s", got, err, want)
		}
	}
}

func TestUpdateDocRefusesToMoveAValueWithMoreFieldsThoughItIsEditedToo(t *testing.T) {
	type fitted struct {
		Kind string
		Note string `json:",omitempty"`
	}
	type train struct {
		Front, Rear *fitted
		Bays        map[string]fitted
		List, Scrap []fitted
		Log         struct{ By string }
		Spare       fitted `json:",omitzero"`
		Kind        string `json:",omitempty"`
		Changes     client.Counter
	}
	const stored = `{"Front":{"Kind":"disc","serial":1},"Rear":{"Kind":"drum","serial":2},"Bays":{"a":{"Kind":"axle","serial":3}},
		"List":[{"Kind":"door","serial":4},{"Kind":"hose"}],"Log":{"By":"Ann"},"Spare":{"Kind":"pad","serial":5}}`
	cracked := func(f fitted) fitted { f.Note = "cracked"; return f }
	for name, c := range map[string]struct {
		change func(*train)
		sends  string // or else it is refused
	}{
		"to a new entry":              {change: func(w *train) { w.Bays = map[string]fitted{"b": cracked(w.Bays["a"])} }},
		"to another array":            {change: func(w *train) { w.List, w.Scrap = w.List[1:], []fitted{cracked(w.List[0])} }},
		"out of an array":             {change: func(w *train) { w.List, w.Bays["b"] = w.List[1:], cracked(w.List[0]) }},
		"over another":                {change: func(w *train) { *w.Front, w.Rear = cracked(*w.Rear), nil }},
		"two change places":           {change: func(w *train) { w.Front, w.Rear = w.Rear, w.Front }},
		"and another takes its place": {change: func(w *train) { w.Bays["b"], *w.Front = cracked(*w.Front), fitted{Kind: "new"} }},
		"up, over its parent":         {change: func(w *train) { w.Kind, w.Rear = w.Rear.Kind, nil }},
		"out of a field that is left out once it is empty": {change: func(w *train) { w.Bays["b"], w.Spare = w.Spare, fitted{} }},
		"one is edited, and another added":                 {change: func(w *train) { w.Front.Kind, w.Bays["b"] = "worn", fitted{Kind: "new"} }},
		"unedited, and its like takes its place":           {change: func(w *train) { w.Bays["b"], *w.Front = *w.Front, cracked(*w.Front) }},
		"it is only removed":                               {change: func(w *train) { w.Rear, w.Log.By = nil, "Bob"; w.Changes.Add(1) }},
		"it is edited beside objects of other kinds": {func(w *train) { w.Front.Kind, w.Log.By = "worn", "Bob"; w.Changes.Add(1) },
			`{"Changes":{"$inc":1},"Front":{"Kind":"worn"},"Log":{"By":"Bob"}}`},
		"two are removed": {change: func(w *train) { w.Rear, w.List = nil, w.List[1:] }},
		"it has no more":  {change: func(w *train) { w.List, w.Scrap = w.List[:1], []fitted{cracked(w.List[1])} }},
	} {
		if got, err := patchSent(stored, c.change); got != c.sends || errors.Is(err, client.ErrUnseenField) != (c.sends == "") {
			t.Errorf("%s: sent %s, and returned %v; want %q", name, got, err, c.sends)
		}
	}
}

func TestUpdateStoresAFieldThatMarshalsByAPointer(t *testing.T) {
	const stored = `{"Tonnes":123456}`
	type load struct{ Tonnes big.Int }
	sent := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPut {
			sent <- string(body)
			saved(w, r)
			return
		}
		io.WriteString(w, `{"context":"seen","siblings":[{"value":`+strconv.Quote(stored)+`}]}`)
	}))
	depot, _ := client.New(server.URL, client.Options{})
	_, err := client.Update(context.Background(), depot, "k", func(a, _ load) load { return a }, func(*load) error { return nil })
	server.Close()
	close(sent)
	if got := <-sent; got != stored || err != nil {
		t.Errorf("sent %s, and returned %v", got, err)
	}
}

func TestUpdateDocAddsTheFirstElementOfASetBesideFieldsThatItDoesNotDeclare(t *testing.T) {
	type kit struct {
		Parts map[string]struct{} `json:",omitempty"`
	}
	if got, err := patchSent(`{"other":1}`, func(k *kit) { k.Parts = map[string]struct{}{"a": {}} }); got != `{"Parts":{"a":{}}}` || err != nil {
		t.Errorf("sent %s, and returned %v", got, err)
	}
}

func TestUpdateDocRefusesAnEditBesideANewObjectThatMayBeAMove(t *testing.T) {
	type task struct {
		Title string
		Done  bool
		Inner *task `json:",omitempty"`
	}
	tick := func(tasks *map[string]task) {
		(*tasks)["a"], (*tasks)["b"] = task{Title: "oil", Done: true}, task{Title: "wash"}
	}
	if got, err := patchSent(`{"a":{"Title":"oil","Done":false,"by":"Ann"}}`, tick); !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("sent %s, and returned %v", got, err)
	}
	begin := func(root *task) { root.Title, root.Done, root.Inner = "service", true, &task{Title: "wash"} }
	if got, err := patchSent(`{"Title":"oil","Done":false,"by":"Ann"}`, begin); !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("sent %s, and returned %v", got, err)
	}
	nest := func(root *task) { was := *root; *root = task{Title: "service", Inner: &was} }
	if got, err := patchSent(`{"Title":"oil","Done":false,"by":"Ann"}`, nest); !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("sent %s, and returned %v", got, err)
	}
}

func TestUpdateDocRefusesATypeThatCannotReadWhatItWrites(t *testing.T) {
	if got, err := patchSent(`{"coal":12345}`, func(loads *map[string]big.Int) { (*loads)["coal"] = *big.NewInt(7) }); got != "" || err == nil {
		t.Errorf("sent %s, and returned %v", got, err)
	}
}

func TestUpdateDocSeesAMoveIntoAListThatHasItsLike(t *testing.T) {
	type part struct{ Kind string }
	type bogie struct {
		Front part
		Scrap []part
	}
	scrap := func(b *bogie) { b.Scrap, b.Front = append(b.Scrap, b.Front), part{"drum"} }
	if got, err := patchSent(`{"Front":{"Kind":"disc","serial":1},"Scrap":[{"Kind":"disc"}]}`, scrap); !errors.Is(err, client.ErrUnseenField) {
		t.Errorf("sent %s, and returned %v", got, err)
	}
}

func TestUpdateDocTakesNoObjectForItsOwnCopy(t *testing.T) {
	if got, err := patchSent(`{"id":9007199254740993}`, func(doc *map[string]any) { (*doc)["gone"] = nil }); got != "" || err != nil {
		t.Errorf("sent %s, and returned %v", got, err)
	}
}
