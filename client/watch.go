package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// silenceMax is three of the gaps between a replica's keep-alive comments. A proxy may hold a dead stream open for ever.
const silenceMax = 45 * time.Second

var errSilent = fmt.Errorf("the replica has sent nothing for %v", silenceMax)

// An EventKind says what a watch is reporting.
type EventKind string

// The kinds of event.
const (
	// Ready comes once, first: every change from now on will be reported.
	Ready EventKind = "ready"
	// Change carries a key's new state. Changes to one key may be merged.
	Change EventKind = "change"
	// Reset says that changes were skipped: scan again.
	Reset EventKind = "reset"
)

// An Event is one report from a watch.
type Event struct {
	Kind     EventKind
	ID       string   // for [Client.WatchFrom]
	Item     Item     // of a Change to a value
	Document Document // of a Change, from [Client.WatchDocs]
}

// Watch yields changes to the keys under prefix, as this replica sees them. It
// reconnects and resumes by itself, after 45 seconds of silence too, and ends with an error
// when ctx does or the replica refuses it for good. To mirror a prefix, scan on Ready and on Reset.
func (c *Client) Watch(ctx context.Context, prefix string, opts ...WatchOption) iter.Seq2[Event, error] {
	return c.WatchFrom(ctx, prefix, "", opts...)
}

// WatchFrom is Watch, resumed after an earlier watch's event.
func (c *Client) WatchFrom(ctx context.Context, prefix, eventID string, opts ...WatchOption) iter.Seq2[Event, error] {
	return c.events(ctx, watch{prefix: prefix, lastID: eventID}, opts)
}

// A WatchOption changes one watch.
type WatchOption func(*watch)

// NoContexts is [Query.NoContexts] for a watch.
func NoContexts() WatchOption { return func(w *watch) { w.noContexts = true } }

func (c *Client) events(ctx context.Context, from watch, opts []WatchOption) iter.Seq2[Event, error] {
	for _, opt := range opts {
		opt(&from)
	}
	return func(yield func(Event, error) bool) {
		w := from
		w.client, w.yield = c, yield
		for {
			err := w.follow(ctx)
			if err == nil {
				return
			}
			if !c.shouldRetry(ctx, err) && !w.awaitsToken(ctx, err) || !sleep(ctx, backoff(w.failures, err)) {
				if ctx.Err() != nil {
					err = ctx.Err()
				}
				yield(Event{}, err)
				return
			}
			w.failures++
		}
	}
}

// A watch is the state that outlasts each of its connections.
type watch struct {
	client           *Client
	prefix, lastID   string
	docs, noContexts bool
	yield            func(Event, error) bool
	announced        bool      // Ready has been yielded
	failures         int       // since the last event
	refusedAt        time.Time // when its token was first refused since then
}

// awaitsToken reports whether a watch that has lost its token should go on asking for another.
func (w *watch) awaitsToken(ctx context.Context, err error) bool {
	if !w.client.mayRenew(ctx, err) {
		return false
	} else if w.refusedAt.IsZero() {
		w.refusedAt = time.Now()
		return true
	}
	return w.announced && time.Since(w.refusedAt) < w.client.opts.RetryFor
}

// follow reads one connection. It returns nil only when the consumer has had enough.
func (w *watch) follow(ctx context.Context) error {
	resumed := w.lastID != ""
	path := "/v1/watch?prefix=" + url.QueryEscape(w.prefix)
	if w.docs {
		path += "&docs=true"
	}
	if w.noContexts {
		path += "&contexts=false"
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(silenceMax, func() { cancel(errSilent) })
	resp, err := w.client.send(ctx, call{method: http.MethodGet, path: path, lastEventID: w.lastID})
	silence.Stop()
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	for stream := bufio.NewReader(timedReader{resp.Body, silence, silenceMax}); ; {
		event, err := readEvent(stream, w.docs)
		if err != nil {
			return noAnswer{fmt.Errorf("watch %s: %w", w.client.base, err)}
		}
		w.failures, w.refusedAt = 0, time.Time{}
		if event.ID != "" {
			w.lastID = event.ID
		}
		if event.Kind == Change && event.ID != "" { // the others may only echo the ID that was asked for, which may be of a lost disk
			keepSession(&w.client.session, "", sessionOfEvent(event.ID))
		}
		if event.Kind == Ready && w.announced {
			if resumed {
				continue
			}
			event.Kind = Reset // With no place to resume from, changes may have been missed.
		}
		w.announced = true
		if !w.yield(event, nil) {
			return nil
		}
	}
}

// readEvent returns the next whole server-sent event of a kind that we know.
func readEvent(stream *bufio.Reader, docs bool) (Event, error) {
	var event Event
	var data []byte
	for {
		line, err := stream.ReadBytes('\n')
		if err != nil {
			return Event{}, err
		}
		line = bytes.TrimRight(line, "\r\n")
		field, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch {
		case string(field) == "event":
			event.Kind = EventKind(value)
		case string(field) == "id":
			event.ID = string(value)
		case string(field) == "data":
			data = append(data, value...)
		case len(line) > 0: // a comment
		case event.Kind == Change && docs:
			err := json.Unmarshal(data, &event.Document)
			return event, err
		case event.Kind == Change:
			err := json.Unmarshal(data, &event.Item)
			return event, err
		case event.Kind == Ready || event.Kind == Reset:
			return event, nil
		default:
			event, data = Event{}, nil
		}
	}
}
