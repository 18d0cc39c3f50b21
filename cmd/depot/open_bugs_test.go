package main

import (
	"net/http"
	"testing"

	"depotledger.example/depot/internal/bugtest"
)

func TestAProxysBare204DoesNotPassForADelete(t *testing.T) {
	bugtest.ExpectFailure(t, "Public4b", `depot role exited with 0, want 7`, func(t *testing.T) {
		url := fakeMember(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
		wantExit(t.Context(), t, 7, nil, "role", "delete", "crew", "--url", url)
	})
}
