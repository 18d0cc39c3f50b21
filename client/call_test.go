package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

// A script is a replica that gives its answers in turn, and then the last for ever.
type script struct {
	mu       sync.Mutex
	requests []*http.Request
}

func play(t *testing.T, opts client.Options, answers ...http.HandlerFunc) (*client.Client, *script) {
	t.Helper()
	s := &script{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		s.mu.Lock()
		answer := answers[min(len(s.requests), len(answers)-1)]
		s.requests = append(s.requests, r)
		s.mu.Unlock()
		answer(w, r)
	}))
	t.Cleanup(server.Close)
	c, err := client.New(server.URL, opts)
	if err != nil {
		t.Fatal(err)
	}
	return c, s
}

// sent returns one header of each request so far.
func (s *script) sent(header string) (values []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.requests {
		values = append(values, r.Header.Get(header))
	}
	return values
}

func answer(session, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Depot-Session", session)
		io.WriteString(w, body)
	}
}

func refuse(status int, code client.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"status":%d,"code":%q}`, status, string(code))
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

var saved = answer("s1", `{"dot":"d1","context":"c1"}`)

func TestARetriedWriteKeepsItsIdempotencyKey(t *testing.T) {
	c, s := play(t, client.Options{}, hangUp, refuse(500, client.ErrOutcomeUnknown), refuse(503, client.ErrOverloaded), saved)
	for range 2 {
		if result, err := c.Put(context.Background(), "k", []byte("v"), ""); err != nil || result.Dot != "d1" {
			t.Fatal(result, err)
		}
	}
	keys := s.sent("Idempotency-Key")
	if len(keys) != 5 || keys[0] == "" || len(slices.Compact(slices.Clone(keys))) != 2 || keys[3] == keys[4] {
		t.Errorf("want one key four times and then another, got %q", keys)
	}
}

func TestAFailedWriteSaysWhetherItMayHaveBeenMade(t *testing.T) {
	type answers = []http.HandlerFunc
	forbidden := refuse(403, client.ErrForbidden)
	for name, tc := range map[string]struct {
		answers answers
		inDoubt bool
	}{
		"refused":                     {answers{forbidden}, false},
		"busy, then refused":          {answers{refuse(503, client.ErrOverloaded), forbidden}, false},
		"unanswered, then refused":    {answers{hangUp, forbidden}, true},
		"a proxy's 503, then refused": {answers{refuse(503, ""), forbidden}, true},
		"cut short, then refused":     {answers{answer("s", `{"dot":`), forbidden}, true},
	} {
		t.Run(name, func(t *testing.T) {
			// The first call leaves a connection to reuse, on which net/http would retry unasked.
			c, _ := play(t, client.Options{}, append(answers{saved}, tc.answers...)...)
			if _, err := c.Delete(context.Background(), "k", "c0"); err != nil {
				t.Fatal(err)
			}
			_, err := c.Delete(context.Background(), "k", "c1")
			if !errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrOutcomeUnknown) != tc.inDoubt {
				t.Errorf("got %v; want forbidden, and in doubt = %v", err, tc.inDoubt)
			}
		})
	}
}

func TestAWriteThatNeverConnectedIsNotInDoubt(t *testing.T) {
	c, _ := client.New("http://127.0.0.1:1", client.Options{RetryFor: 50 * time.Millisecond})
	if _, err := c.Put(context.Background(), "k", nil, ""); err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestAWriteCancelledInFlightIsInDoubt(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	c, _ := play(t, client.Options{}, func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-r.Context().Done()
	})
	if _, err := c.Put(ctx, "k", []byte("v"), ""); !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestNoRetryMakesOneBareAttempt(t *testing.T) {
	c, s := play(t, client.Options{NoRetry: true}, refuse(503, client.ErrDiskFull), saved)
	_, err := c.Put(context.Background(), "k", nil, "")
	if problem := (*client.Error)(nil); !errors.As(err, &problem) || problem.Status != 503 || problem.Code != client.ErrDiskFull {
		t.Errorf("got %v", err)
	}
	if keys := s.sent("Idempotency-Key"); !slices.Equal(keys, []string{""}) {
		t.Errorf("sent the keys %q", keys)
	}
}

func TestAValueThatCannotBeDecodedIsNotAskedForAgain(t *testing.T) {
	c, _ := play(t, client.Options{}, refuse(500, client.ErrUndecodable), answer("s1", "{}"))
	if _, err := c.Get(context.Background(), "k"); !errors.Is(err, client.ErrUndecodable) {
		t.Errorf("got %v", err)
	}
}

func TestTheSessionIsCarriedUntilItIsDropped(t *testing.T) {
	c, s := play(t, client.Options{}, answer("s1", "{}"), answer("s2", "{}"), refuse(409, client.ErrSessionLost))
	c.Get(context.Background(), "k")
	c.Fork().Get(context.Background(), "k")
	if _, err := c.Get(context.Background(), "k"); !errors.Is(err, client.ErrSessionLost) {
		t.Errorf("got %v", err)
	}
	c.Get(context.Background(), "k")
	c.SetSession("")
	c.Get(context.Background(), "k")
	if got, want := s.sent("Depot-Session"), []string{"", "s1", "s1", "s1", ""}; !slices.Equal(got, want) {
		t.Errorf("sent the sessions %q, want %q", got, want)
	}
}

func TestAStrangers404IsNotAnAbsentKey(t *testing.T) {
	c, _ := play(t, client.Options{NoRetry: true}, http.NotFound)
	if item, err := c.Get(context.Background(), "k"); err == nil {
		t.Errorf("got %+v and no error", item)
	}
}

func TestScanGoesOnPastAnEmptyPage(t *testing.T) {
	c, _ := play(t, client.Options{},
		answer("s", `{"items":[{"key":"a"}],"next":"a"}`), answer("s", `{"items":[],"next":"m"}`), answer("s", `{"items":[{"key":"z"}]}`))
	var keys string
	for item, err := range c.Scan(context.Background(), client.Query{}) {
		if err != nil {
			t.Fatal(err)
		}
		keys += item.Key
	}
	if keys != "az" {
		t.Errorf("scanned %q", keys)
	}
}

func TestAWriteThatAnotherCallsFailureCutsShortIsInDoubt(t *testing.T) {
	for _, cause := range []error{&client.Error{Status: 403, Code: client.ErrForbidden}, &net.OpError{Op: "dial", Err: io.EOF}} {
		ctx, cancel := context.WithCancelCause(context.Background())
		defer cancel(nil)
		c, _ := play(t, client.Options{}, func(_ http.ResponseWriter, r *http.Request) {
			cancel(cause)
			<-r.Context().Done()
		})
		if _, err := c.Put(ctx, "k", []byte("v"), ""); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("got %v", err)
		}
	}
}

func TestWatchResumesAfterItsLastWholeEvent(t *testing.T) {
	c, s := play(t, client.Options{},
		answer("s", "event: ready\ndata: {}\n\n"),
		answer("s", "event: ready\nid: 1\ndata: {}\n\n: keep-alive\n\nevent: change\nid: 2\ndata: {\"key\":\"a\"}\n\nevent: change\nid: 3\ndata: {\"ke"),
		refuse(503, client.ErrSyncing),
		answer("s", "event: ready\nid: 2\ndata: {}\n\nevent: change\nid: 3\ndata: {\"key\":\"b\"}\n\n"),
		refuse(401, client.ErrUnauthenticated))
	var got []string
	var last error
	for event, err := range c.Watch(context.Background(), "") {
		got, last = append(got, string(event.Kind)+event.Item.Key), err
	}
	// The first connection gave no place to resume from, hence the reset.
	if want := []string{"ready", "reset", "changea", "changeb", ""}; !slices.Equal(got, want) || !errors.Is(last, client.ErrUnauthenticated) {
		t.Errorf("got %q and %v, want %q and a refusal", got, last, want)
	}
	if ids, want := s.sent("Last-Event-ID"), []string{"", "", "2", "2", "3"}; !slices.Equal(ids, want) {
		t.Errorf("resumed from %q, want %q", ids, want)
	}
}

func TestUpdateRereadsACrowdedKey(t *testing.T) {
	c, s := play(t, client.Options{},
		answer("s", `{"context":"c1","siblings":[{"value":"1"}]}`), refuse(409, client.ErrTooManySiblings),
		answer("s", `{"context":"c2","siblings":[{"value":"7"},{"value":"3"}]}`), saved)
	got, err := client.Update(context.Background(), c, "k", func(a, b int) int { return max(a, b) }, func(n *int) error { *n++; return nil })
	if contexts := s.sent("Depot-Context"); got != 8 || err != nil || !slices.Equal(contexts, []string{"", "c1", "", "c2"}) {
		t.Errorf("got %d and %v, with the contexts %q", got, err, contexts)
	}
}

func TestUpdateNeverDropsASiblingItCannotRead(t *testing.T) {
	c, s := play(t, client.Options{}, answer("s", `{"context":"c1","siblings":[{"value":"1"},{"value":"pad replaced"}]}`), saved)
	_, err := client.Update(context.Background(), c, "k", func(a, b int) int { return a }, func(*int) error { return nil })
	if calls := len(s.sent("")); err == nil || calls != 1 {
		t.Errorf("got %v after %d calls", err, calls)
	}
}

func TestAWriteInDoubtIsNotSentOnAConnectionThatWasMadeTooLate(t *testing.T) {
	const retryFor = 500 * time.Millisecond
	var dials atomic.Int32
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if dials.Add(1) > 1 {
			time.Sleep(retryFor) // a lid is closed
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	c, _ := play(t, client.Options{RetryFor: retryFor, HTTPClient: &http.Client{Transport: transport}}, hangUp, saved)
	if _, err := c.Patch(context.Background(), "k", map[string]any{"n": client.Inc(1)}, ""); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("got %v", err)
	}
}

// A map's values have no address, so a method that needs one is not found.
func TestUpdateStoresNothingThatItCouldNotReadAgain(t *testing.T) {
	type loads = map[string]big.Int
	c, s := play(t, client.Options{}, answer("s", `{"context":"c1","siblings":[{"value":"{\"coal\":12345}"}]}`), saved)
	_, err := client.Update(context.Background(), c, "k", func(a, _ loads) loads { return a }, func(*loads) error { return nil })
	if calls := len(s.sent("")); err == nil || calls != 1 {
		t.Errorf("got %v after %d calls", err, calls)
	}
}

func TestAnAnswerMayOutlastTheTimeoutWhileItKeepsComing(t *testing.T) {
	const timeout, pieces = time.Second, 30
	c, _ := play(t, client.Options{NoRetry: true, AttemptTimeout: timeout}, func(w http.ResponseWriter, r *http.Request) {
		for range pieces {
			answer("s", " ")(w, r)
			http.NewResponseController(w).Flush()
			time.Sleep(timeout / (pieces - 5))
		}
		io.WriteString(w, `{"items":[]}`)
	})
	if _, err := c.ScanDocsPage(context.Background(), client.Query{}); err != nil {
		t.Error(err)
	}
}
