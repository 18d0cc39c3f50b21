package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/cli/exit"
)

// These exit codes need a member that misbehaves, or an interrupt at one moment.
// The scripts in testdata have the rest.

func wantExit(ctx context.Context, t *testing.T, want int, stdin io.Reader, args ...string) {
	t.Helper()
	var said strings.Builder
	if got := run(ctx, args, stdin, &said, &said); got != want {
		t.Errorf("depot %s exited with %d, want %d:\n%s", args[0], got, want, &said)
	}
}

func fakeMember(t *testing.T, handle http.HandlerFunc) (url string) {
	t.Setenv("DEPOT_TOKEN", "any")
	t.Setenv("DEPOT_RETRY_FOR", "0")
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAWriteThatGetsNoAnswerExitsWith7AndAReadWith5(t *testing.T) {
	url := fakeMember(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	wantExit(t.Context(), t, 7, nil, "put", "k", "v", "--add", "--url", url)
	wantExit(t.Context(), t, 5, nil, "get", "k", "--url", url)
}

func TestAnInterruptExitsWith130UnlessAWriteIsInDoubt(t *testing.T) {
	for want, args := range map[int][]string{130: {"get", "k"}, 7: {"put", "k", "", "--add"}} {
		ctx, interrupt := context.WithCancel(t.Context())
		url := fakeMember(t, func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			interrupt()
			<-r.Context().Done()
		})
		wantExit(ctx, t, want, nil, append(args, "--url", url)...)
	}
}

func TestAnInterruptedRestoreExitsWith130(t *testing.T) {
	dir := t.TempDir()
	wantExit(t.Context(), t, 0, strings.NewReader("york 127.0.0.1:1"), "cluster", "init", dir, "--members", "-")
	backup, source, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer backup.Close()
	defer source.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	wantExit(ctx, t, 130, nil, "restore", fmt.Sprint("/dev/fd/", backup.Fd()), "--dir", filepath.Join(dir, "york"))
}

func TestReplicasThatDifferExitWith8IfTheirClocksAreEqualAndElseWith9(t *testing.T) {
	// One document answers the status, the digest, the scan and the read.
	replica := func(name, clock string) string {
		return fakeMember(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Depot-Session", "s")
			item := fmt.Sprintf(`"key":"k","siblings":[{"dot":"1-1","value":%q}]`, name)
			fmt.Fprintf(w, `{"name":%q,"clock_digest":%q,"digest":%[1]q,"count":1,%[3]s,"items":[{%[3]s}]}`, name, clock, item)
		})
	}
	york := replica("york", "1")
	wantExit(t.Context(), t, 8, nil, "verify", replica("leeds", "1"), "--url", york, "--settle", "0")
	wantExit(t.Context(), t, 9, nil, "verify", replica("leeds", "2"), "--url", york, "--settle", "0")
}

// holding returns a member whose one answer serves for any read. It passes writes on.
func holding(t *testing.T, answer string, write http.HandlerFunc) (url string) {
	return fakeMember(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		if r.Method == http.MethodGet {
			io.WriteString(w, answer)
		} else {
			write(w, r)
		}
	})
}

func saved(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, `{"dot":"1-2","context":"c"}`) }

const oldRecord = `{"key":"k","context":"c","siblings":[{"dot":"1-1","value":"worn"}],"doc":{"pads":"worn"}}`

func TestAWriteInDoubtShowsWhatItMayHaveReplaced(t *testing.T) {
	url := holding(t, oldRecord, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	for _, args := range [][]string{{"put", "k", "v"}, {"delete", "k"}, {"delete", "k", "--docs"}, {"patch", "k", `{"pads":"new"}`}} {
		var out, said strings.Builder
		if code := run(t.Context(), append(args, "--url", url), nil, &out, &said); code != 7 || out.Len() > 0 || !strings.Contains(said.String(), "worn") {
			t.Errorf("%s exited with %d, printed %q and said %q", args, code, &out, &said)
		}
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestACommandFailsIfItsOutputCannotBeWritten(t *testing.T) {
	url := holding(t, oldRecord, saved)
	for _, args := range [][]string{{"get", "k"}, {"put", "k", "v"}} {
		if code := run(t.Context(), append(args, "--url", url), nil, fullDisk{}, io.Discard); code != exit.Failed {
			t.Errorf("%s exited with %d", args, code)
		}
	}
}

func TestADeleteOfPartOfADocumentSaysThatSomeIsLeft(t *testing.T) {
	url := holding(t, `{"key":"k","context":"c","doc":{"pads":"worn"},"partial":true}`, saved)
	wantExit(t.Context(), t, exit.Failed, nil, "delete", "k", "--docs", "--url", url)
}

func TestAProxysPageExitsAsNoAnswerDoes(t *testing.T) {
	for _, status := range []int{200, 404, 502, 503} {
		url := fakeMember(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(status)
			w.Write([]byte(`{"id":"7","code":"maintenance"}`))
		})
		for code, commands := range map[int][][]string{
			7: {{"put", "k", "v", "--add"}, {"token", "revoke", "an-id"}, {"issuer", "block", "fitter"}, {"role", "delete", "crew"}},
			5: {{"get", "k"}, {"scan"}, {"export"}, {"status"}, {"member", "list"}, {"backup", "-"}},
		} {
			for _, words := range commands {
				wantExit(t.Context(), t, code, nil, append(words, "--url", url)...)
			}
		}
	}
}

func TestAListFailsIfItsDocumentsCannotBeRead(t *testing.T) {
	url := fakeMember(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/docs" {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Depot-Session", "s")
		io.WriteString(w, `{"items":[`+oldRecord+`,`+oldRecord+`]}`)
	})
	wantExit(t.Context(), t, 5, nil, "scan", "--reverse", "--limit", "1", "--url", url)
	wantExit(t.Context(), t, 5, nil, "scan", "--reverse", "--limit", "1", "--keys-only", "--url", url)
}

func TestAReaderOfTheFeedIsGivenItsPositionThoughTheMemberGoesDown(t *testing.T) {
	url := fakeMember(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("after") != "now" {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Depot-Session", "s")
		io.WriteString(w, `{"changes":[],"next":"p1"}`)
	})
	var said strings.Builder
	if code := run(t.Context(), []string{"changes", "--after", "now", "--follow", "--url", url}, nil, &said, &said); code != 5 || !strings.Contains(said.String(), "--after p1") {
		t.Errorf("it exited with %d, and said %s", code, &said)
	}
}

func TestAProxysBare204DoesNotPassForADelete(t *testing.T) {
	url := fakeMember(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	for _, kind := range []string{"role", "issuer", "schema", "index"} {
		wantExit(t.Context(), t, 7, nil, kind, "delete", "crew", "--url", url, "--retry-for", "0")
	}
}
