//go:build linux

package clients_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/bugtest"
)

// The type shows the same change as if the part had stayed, and a scrapped one had been added.
func TestUpdateDocRefusesToReplaceAPartWithOneOfItsKind(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Clients11", "the new part has the old one's serial", func(t *testing.T) {
		type part struct{ Kind, Status string }
		member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, `{"context":"c","doc":{"front":{"Kind":"disc","Status":"worn","serial":1}}}`)
		}))
		defer member.Close()
		depot, err := client.New(member.URL, client.Options{})
		must(t, err)
		_, err = client.UpdateDoc(t.Context(), depot, "k", func(parts *map[string]part) error {
			old := (*parts)["front"]
			old.Status = "scrapped"
			(*parts)["removed"], (*parts)["front"] = old, part{"disc", "new"}
			return nil
		})
		if err == nil {
			t.Error("it was written, so the new part has the old one's serial")
		} else if !errors.Is(err, client.ErrUnseenField) {
			t.Error(err)
		}
	})
}

// A count of zero looks like that of the field in conflict, which was not shown.
func TestUpdateDocRefusesToMoveAZeroCounterOntoAConflict(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Clients11", "sent as an increment", func(t *testing.T) {
		type stock struct{ Spare, Pads client.Counter }
		member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, `{"context":"c","doc":{"Spare":0},"conflicts":[{"path":"/Pads"}]}`)
		}))
		defer member.Close()
		depot, err := client.New(member.URL, client.Options{})
		must(t, err)
		_, err = client.UpdateDoc(t.Context(), depot, "k", func(s *stock) error {
			s.Pads = s.Spare
			s.Pads.Add(100)
			return nil
		})
		if err == nil {
			t.Error("it was sent as an increment")
		} else if !errors.Is(err, client.ErrUnseenConflict) {
			t.Error(err)
		}
	})
}
