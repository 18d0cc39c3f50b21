package traffic

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

func TestAWatchThatCannotResumeIsNotLeftOutOfASurvey(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/watch" || r.Header.Get("Last-Event-ID") != "" {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		io.WriteString(w, "event: ready\nid: 1\ndata: {}\n\n")
	}))
	defer member.Close()
	record, err := history.Create(filepath.Join(t.TempDir(), "record"), history.Header{})
	if err != nil {
		t.Fatal(err)
	}
	defer record.Close()
	traffic := Start(Config{Members: []Member{{"scanned", member.URL}, {"gone", member.URL}}, Rate: 1, Duration: time.Second}, record)
	defer traffic.Close()

	timeUp, cancel := context.WithCancel(t.Context())
	cancel()
	survey := &history.Survey{Absent: map[string]string{"gone": "its disk was destroyed"}}
	traffic.hearWatches(t.Context(), timeUp, survey)
	if len(survey.Streams) > 0 || len(survey.Unheard) != 1 || !strings.Contains(survey.Unheard["scanned"], "400") {
		t.Errorf("streams %v, unheard %v", survey.Streams, survey.Unheard)
	}
}
