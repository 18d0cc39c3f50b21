package client_test

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"depotledger.example/depot/client"
)

// sends returns the body of the write that use makes, if any, at a replica that gives one answer to everything.
func sends(answer string, use func(*client.Client) error) (string, error) {
	sent := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		if body, _ := io.ReadAll(r.Body); r.Method != http.MethodGet {
			sent <- string(body)
			io.WriteString(w, "{}")
		} else {
			io.WriteString(w, answer)
		}
	}))
	depot, _ := client.New(server.URL, client.Options{})
	err := use(depot)
	server.Close()
	close(sent)
	return <-sent, err
}

func TestANewCounterSetsItsFieldThoughThatReadsAsZero(t *testing.T) {
	type store struct {
		Pads client.Counter `json:"pads,omitzero"`
	}
	const zero, conflict, absent = `{"doc":{"pads":0}}`, `{"doc":{},"conflicts":[{"path":"/pads"}]}`, `{"doc":{}}`
	const set, increment = `{"pads":100}`, `{"pads":{"$inc":100}}`
	for _, c := range []struct {
		read     string
		replaces bool
		sends    string
		err      error
	}{
		{zero, true, set, nil}, {conflict, true, "", client.ErrUnseenConflict}, {absent, true, increment, nil},
		{zero, false, increment, nil}, {conflict, false, increment, nil}, {absent, false, increment, nil},
	} {
		got, err := sends(c.read, func(depot *client.Client) error {
			_, err := client.UpdateDoc(context.Background(), depot, "k", func(s *store) error {
				if c.replaces {
					s.Pads = client.Counter{}
				}
				s.Pads.Add(100)
				return nil
			})
			return err
		})
		if got != c.sends || !errors.Is(err, c.err) {
			t.Errorf("%+v: sent %s, and returned %v", c, got, err)
		}
	}
}

func TestUpdateDoesNotWriteBackAnIntegerThatItHasRounded(t *testing.T) {
	const read = `{"siblings":[{"value":"{\"parts\":[{\"serial\":9007199254740993}],\"mass\":1.50}"}]}`
	for field, want := range map[string]error{"mass": client.ErrUnseenField, "parts": nil} {
		got, err := sends(read, func(depot *client.Client) error {
			_, err := client.Update(context.Background(), depot, "k", nil, func(v *map[string]any) error { (*v)[field] = 7; return nil })
			return err
		})
		if !errors.Is(err, want) || (got == "") != (want != nil) {
			t.Errorf("a change of %s sent %s, and returned %v", field, got, err)
		}
	}
}

func TestUpdateDoesNotWriteBackWhatDecodingHasChanged(t *testing.T) {
	type part struct {
		Serial any    `json:"serial"`
		Name   string `json:"name"`
	}
	for _, stored := range []string{`{"Serial":9007199254740993}`, `{"serial":0.12345678901234567890123}`, "{\"name\":\"pad-\xe4\"}"} {
		read := `{"siblings":[{"value_base64":"` + base64.StdEncoding.EncodeToString([]byte(stored)) + `"}]}`
		got, err := sends(read, func(depot *client.Client) error {
			_, err := client.Update(context.Background(), depot, "k", nil, func(*part) error { return nil })
			return err
		})
		if !errors.Is(err, client.ErrUnseenField) {
			t.Errorf("%q: sent %s, and returned %v", stored, got, err)
		}
	}
}

func TestTextThatIsNotUTF8IsRefusedAndNotReplaced(t *testing.T) {
	for text, want := range map[string]error{"pad-\xe4": client.ErrBadRequest, "pad-\ufffd": nil} {
		for _, write := range []func(*client.Client) error{
			func(depot *client.Client) error {
				_, err := depot.Patch(context.Background(), "k", map[string]any{"parts": map[string]bool{text: true}}, "")
				return err
			},
			func(depot *client.Client) error {
				_, err := client.UpdateDoc(context.Background(), depot, "k", func(w *wagon) error { w.Note = text; return nil })
				return err
			},
			func(depot *client.Client) error {
				_, err := client.Update(context.Background(), depot, "k", nil, func(v *[]string) error { *v = []string{text}; return nil })
				return err
			},
		} {
			if got, err := sends(`{"doc":{}}`, write); !errors.Is(err, want) || (got == "") != (want != nil) {
				t.Errorf("%q: sent %s, and returned %v", text, got, err)
			}
		}
	}
}

// A watch that reconnects would be given the same dead connection.
func TestAGatewayIsNotOfferedHTTP2(t *testing.T) {
	offered := make(chan []string, 1)
	gateway := httptest.NewUnstartedServer(nil)
	gateway.Config.ErrorLog = log.New(io.Discard, "", 0)
	gateway.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered <- hello.SupportedProtos
		return nil, nil
	}}
	gateway.StartTLS()
	defer gateway.Close()
	depot, _ := client.New(gateway.URL, client.Options{NoRetry: true})
	if _, err := depot.Get(context.Background(), "k"); len(offered) == 0 {
		t.Fatalf("there was no handshake: %v", err)
	} else if protocols := <-offered; slices.Contains(protocols, "h2") {
		t.Errorf("it offered %q", protocols)
	}
}

// An indexed has a second way to what it holds, which its UnmarshalJSON sets up.
type indexed[H any] struct {
	Held  H
	index H
}

func (x *indexed[H]) UnmarshalJSON(text []byte) error {
	var read struct{ Held H }
	err := json.Unmarshal(text, &read)
	x.Held, x.index = read.Held, read.Held
	return err
}

// editByIndex edits a part through each kind of value that can be shared.
func editByIndex[P any](t *testing.T, stored string, edit func(*P), want string) {
	t.Helper()
	direct, keyed := func(s string) string { return `{"Held":` + s + `}` }, func(s string) string { return `{"Held":{"a":` + s + `}}` }
	wantSent(t, direct(stored), func(x *indexed[*P]) { edit(x.index) }, direct(want), nil)
	wantSent(t, keyed(stored), func(x *indexed[map[string]*P]) { edit(x.index["a"]) }, keyed(want), nil)
	wantSent(t, keyed(stored), func(x *indexed[map[string]P]) { part := x.index["a"]; edit(&part); x.index["a"] = part }, keyed(want), nil)
	wantSent(t, keyed(direct(stored)), func(x *indexed[map[string]indexed[*P]]) { edit(x.index["a"].index) }, keyed(direct(want)), nil)
}

func TestUpdateDocSendsAnEditThatIsMadeThroughATypesOwnIndex(t *testing.T) {
	editByIndex(t, `{"ID":"a"}`, func(p *fitting) { p.ID = "b" }, `{"ID":"b"}`)
	editByIndex(t, `{"ID":"a"}`, func(p *any) { (*p).(map[string]any)["ID"] = "b" }, `{"ID":"b"}`)
	for _, stored := range []string{`{"Km":0}`, `{"Km":7}`} {
		editByIndex(t, stored, func(p *struct{ Km client.Counter }) { p.Km.Add(5) }, `{"Km":{"$inc":5}}`)
	}
}
