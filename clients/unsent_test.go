//go:build linux

package clients_test

import (
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"depotledger.example/depot/client"
)

func TestPythonDoesNotDoubtAWriteThatNeverLeft(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	var member *httptest.Server
	member = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		if r.Method != http.MethodGet {
			t.Errorf("it sent %s %s", r.Method, r.URL)
		}
		key := path.Base(r.URL.Path)
		if key == "stop" { // it takes no more calls, and closes this connection once it is idle
			member.Listener.Close()
			defer func() { go member.Close() }()
		}
		io.WriteString(w, `{"key":"`+key+`","context":"c","siblings":[]}`)
	}))
	defer member.Close()
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "testdata/unsent.py", member.URL)
}

func TestGoDoesNotDoubtAWriteThatNeverLeft(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was sent") }))
	defer member.Close()
	depot, err := client.New(member.URL, client.Options{Token: "token\n"})
	must(t, err)
	_, err = depot.Put(t.Context(), "k", nil, "")
	if !errors.Is(err, client.ErrBadRequest) || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("it returned %v", err)
	}
}

func TestJavaScriptNamesTheCauseOfAFailedCall(t *testing.T) {
	t.Parallel()
	project := installPackage(t)
	hangUp := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	untrusted, rude := httptest.NewUnstartedServer(hangUp), httptest.NewServer(hangUp)
	defer rude.Close()
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	run(t, ".", "cp", "testdata/causes.mjs", project)
	run(t, project, "node", "causes.mjs", untrusted.URL, rude.URL)
}

func TestANewClientWithItsOwnFetchCanWriteAfterARefill(t *testing.T) {
	need(t, "Node and npm", "npm", "--version")
	t.Parallel()
	project := installPackage(t)
	run(t, ".", "cp", "testdata/own_fetch.mjs", project)
	run(t, project, "node", "own_fetch.mjs")
}
