package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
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

func TestUpdateDocEditsTwoObjectsThoughOneTakesAValueThatTheOtherHad(t *testing.T) {
	type job struct{ Title, Status string }
	const stored = `{"a":{"Title":"oil","Status":"doing","by":"Ann"},"b":{"Title":"wash","Status":"next","by":"Bo"}}`
	advance := func(jobs *map[string]job) { (*jobs)["a"], (*jobs)["b"] = job{"oil", "done"}, job{"wash", "doing"} }
	if sent, err := patchSent(stored, advance); sent != `{"a":{"Status":"done"},"b":{"Status":"doing"}}` {
		t.Errorf("sent %s, and returned %v", sent, err)
	}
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
