package load

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

func TestACrewCatchesAReplicaThatLies(t *testing.T) {
	plan := testPlan()
	plan.Start = time.Now()
	key := plan.Key(3)
	value := client.Sibling{Value: plan.AppendValue(nil, key, records.NewID(records.Founder, 3))}
	other := client.Sibling{Value: plan.AppendValue(nil, plan.Key(4), records.NewID(records.Founder, 4))}
	for want, always := range map[string][]client.Sibling{
		"after a write here replaced it": {value},
		"nobody wrote to it":             {other},
		"twice":                          {value, value},
	} {
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Depot-Session", "s")
			if r.Method == http.MethodPut {
				io.WriteString(w, `{"siblings": 1}`)
				return
			}
			json.NewEncoder(w).Encode(client.Item{Key: key.String(), Siblings: always})
		}))
		d, err := Open(t.Context(), plan, Site{URL: liar.URL, PID: func() int { return 0 }})
		if err != nil {
			t.Fatal(err)
		}
		d.edit(t.Context(), job{id: d.nextID(key), key: key})
		d.edit(t.Context(), job{id: d.nextID(key), key: key})
		if wrong := d.Close().Wrong; len(wrong) == 0 || !strings.Contains(wrong[0], want) {
			t.Errorf("the crew found %q, want %q", wrong, want)
		}
		liar.Close()
	}
}
