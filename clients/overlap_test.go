//go:build linux

package clients_test

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

func TestASlowAnswerDoesNotSetASessionBack(t *testing.T) {
	t.Parallel()
	overlap(t, sessionAt(1, 255), sessionAt(1, 256), "quick")
}

// If the member was restored between two answers, only the earlier incarnation's session can show what is lost.
// If it only restarted, and is restored before the next call, only the later can.
func TestBothIncarnationsThatAnswerOverlappingCallsAreRemembered(t *testing.T) {
	t.Parallel()
	t.Run("the earlier answers last", func(t *testing.T) { overlap(t, sessionAt(1, 255), sessionAt(2, 256), "quick", "slow") })
	t.Run("the earlier answers first", func(t *testing.T) { overlap(t, sessionAt(2, 256), sessionAt(1, 255), "quick", "slow") })
}

// In overlap, each client reads "slow" and, meanwhile, "quick" and then "release". Once all are answered it reads "last", and then "afresh".
func overlap(t *testing.T, slow, quick string, kept ...string) {
	for name, play := range map[string]func(t *testing.T, url string){
		"go": func(t *testing.T, url string) {
			depot, err := client.New(url, client.Options{})
			must(t, err)
			get := func(keys ...string) {
				for _, key := range keys {
					if _, err := depot.Get(t.Context(), key); err != nil {
						t.Error(err)
					}
				}
			}
			answered := make(chan struct{})
			go func() { get("slow"); close(answered) }()
			get("quick")
			_, err = depot.Fork().Get(t.Context(), "release")
			must(t, err)
			<-answered
			get("last", "afresh")
		},
		"python": func(t *testing.T, url string) {
			need(t, "Python", "python3", "--version")
			run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "testdata/overlap.py", url)
		},
		"node": func(t *testing.T, url string) {
			run(t, ".", "node", "testdata/overlap.mjs", url, filepath.Join(installPackage(t), "node_modules/depot-ledger/dist/index.js"), url)
		},
		"console": func(t *testing.T, url string) {
			need(t, "Node", "node", "--version")
			dir := t.TempDir()
			run(t, dir, "sh", "-c", `echo '{"type": "module"}' >package.json`)
			run(t, ".", "cp", "-r", "../internal/console/static/.", dir)
			run(t, ".", "node", "testdata/overlap.mjs", url, filepath.Join(dir, "api.js"), "token")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sessions := map[string]string{"slow": slow, "quick": quick, "last": sessionAt(3, 1)}
			asked, released, sent := make(chan struct{}), make(chan struct{}), make(chan string, 2)
			member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				key := cmp.Or(r.URL.Query().Get("key"), path.Base(r.URL.Path))
				switch key {
				case "slow":
					close(asked)
					<-released
				case "quick":
					<-asked
				case "release":
					close(released)
				default:
					sent <- r.Header.Get("Depot-Session")
				}
				w.Header().Set("Depot-Session", cmp.Or(sessions[key], sessions["last"]))
				io.WriteString(w, `{"key":"`+key+`","context":"c","siblings":[]}`)
			}))
			defer member.Close()
			play(t, member.URL)
			var want []string
			for _, answer := range kept {
				want = append(want, sessions[answer])
			}
			if len(sent) != cap(sent) {
				t.Fatal("it did not make all its calls")
			} else if got := <-sent; got != strings.Join(want, ",") {
				t.Errorf("it sent %s, and not the sessions of the answers %q", got, kept)
			} else if got := <-sent; got != sessions["last"] { // as another member's would be
				t.Errorf("it sent %s, and not the session of an answer that nothing overlapped", got)
			}
		})
	}
}

func sessionAt(incarnation, position uint64) string {
	session := make([]byte, 49)
	binary.BigEndian.PutUint64(session[9:], position)
	binary.BigEndian.PutUint64(session[17:], incarnation)
	return base64.RawURLEncoding.EncodeToString(session)
}
