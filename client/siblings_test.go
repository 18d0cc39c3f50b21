package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

// crowded answers with one key of so many values of a megabyte, and then does something else.
func crowded(values int, then func(w http.ResponseWriter)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Depot-Session", "s")
		io.WriteString(w, `{"items":[{"key":"k","context":"c","siblings":[{"dot":"first","value":""}`)
		for i := range values {
			fmt.Fprintf(w, `,{"dot":"%d","value":"%s"}`, i, strings.Repeat("v", 1<<20))
		}
		w.(http.Flusher).Flush()
		then(w)
	}
}

func finish(w http.ResponseWriter) { io.WriteString(w, "]}]}\n") }
func cutShort(http.ResponseWriter) { panic(http.ErrAbortHandler) }

func TestValuesAreYieldedBeforeTheirKeyHasAllArrived(t *testing.T) {
	yielded := make(chan struct{})
	c, _ := play(t, client.Options{}, crowded(10, func(w http.ResponseWriter) { <-yielded; finish(w) }))
	n := 0
	for v, err := range c.ScanValues(context.Background(), client.Query{}) {
		if n++; err != nil || v.Key != "k" {
			t.Fatalf("value %d is of %q: %v", n, v.Key, err)
		} else if n == 1 {
			close(yielded)
		}
	}
	if n != 11 {
		t.Errorf("%d values came, want 11", n)
	}
}

func TestAPageIsAskedForAgainOnlyIfNoneOfItWasYielded(t *testing.T) {
	for values, fails := range map[int]bool{2: false, 10: true} {
		c, _ := play(t, client.Options{}, crowded(values, cutShort), crowded(values, finish))
		seen, failed := map[string]bool{}, false
		for v, err := range c.ScanValues(context.Background(), client.Query{}) {
			if failed = err != nil; !failed && seen[v.Sibling.Dot] {
				t.Errorf("%s came twice", v.Sibling.Dot)
			}
			seen[v.Sibling.Dot] = true
		}
		if failed != fails || !failed && len(seen) != values+1 {
			t.Errorf("of %d values, %d came; the scan failed: %v", values+1, len(seen), failed)
		}
	}
}
