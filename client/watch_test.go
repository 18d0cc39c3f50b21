//go:build go1.25

package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/client"
)

func TestAWatchLeavesASilentStreamAndNoOther(t *testing.T) {
	const head = "HTTP/1.1 200 OK\r\nDepot-Session: s\r\n\r\nevent: ready\nid: 1\ndata: {}\n\n"
	change := func(key string) string { return "event: change\nid: " + key + "\ndata: {\"key\":\"" + key + "\"}\n\n" }
	// Each connection sends its pieces 15 seconds apart, and then stays open in silence.
	connections := [][]string{
		{},
		slices.Concat([]string{head}, slices.Repeat([]string{": keep-alive\n\n"}, 10), []string{change("a"), change("b"), "event: cha"}),
		{head, change("c")},
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			pieces := connections[0]
			connections = connections[1:]
			go io.Copy(io.Discard, far)
			go func() {
				for _, piece := range pieces {
					time.Sleep(15 * time.Second)
					io.WriteString(far, piece)
				}
			}()
			return near, nil
		}
		c, err := client.New("http://depot", client.Options{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}})
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for event, err := range c.Watch(ctx, "") {
			if got = append(got, string(event.Kind)+event.Item.Key); err != nil || event.Item.Key == "c" {
				break
			}
			time.Sleep(time.Minute) // a slow consumer
		}
		if want := []string{"ready", "changea", "changeb", "changec"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}
