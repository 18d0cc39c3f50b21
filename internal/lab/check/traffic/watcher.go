package traffic

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

const (
	// quietTime without an event is taken to mean that a stream has said all that it has to say.
	quietTime = 2 * time.Second
	// eventBytesMax is room for a key with a thousand siblings.
	eventBytesMax = 32 << 20
)

// watcher follows one shelf at one member, and resumes whenever its connection breaks.
type watcher struct {
	traffic *Traffic
	space   *space
	member  Member
	lastID  string
	opened  history.Time // when the connection on which the stream began was asked for

	mu        sync.Mutex
	stream    history.Stream
	connected bool
	ended     error // why the last connection did, or could not be made
	lastEvent history.Time
}

func (w *watcher) run(ctx context.Context) {
	for sleep(ctx, retryPause) {
		err := w.follow(ctx)
		w.mu.Lock()
		w.connected, w.ended = false, err
		w.mu.Unlock()
	}
}

func (w *watcher) prefix() string { return w.space.keys.run + "/" + shelves[0] + "/" }

func (w *watcher) follow(ctx context.Context) error {
	api := w.traffic.api
	asked, resumed := api.record.Now(), w.lastID != ""
	path := "/v1/watch?" + url.Values{"prefix": {w.prefix()}, "docs": {strconv.FormatBool(w.space.documents)}}.Encode()
	response, err := api.open(ctx, http.MethodGet, w.member.URL+path, map[string]string{"last-event-id": w.lastID}, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, eventBytesMax)
	fields := map[string]string{}
	for lines.Scan() {
		if lines.Text() != "" {
			name, value, _ := strings.Cut(lines.Text(), ":")
			fields[name] += strings.TrimPrefix(value, " ")
			continue
		}
		if id, ok := fields["id"]; ok {
			w.lastID = id
		}
		if event := fields["event"]; event != "" {
			w.handle(event, fields["data"], asked, event == "reset" || event == "ready" && !resumed)
		}
		clear(fields)
	}
	return cmp.Or(lines.Err(), io.EOF)
}

func (w *watcher) handle(event, data string, asked history.Time, begins bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	record := w.traffic.api.record
	w.connected, w.lastEvent = true, record.Now()
	if begins {
		w.opened = asked
		w.stream = history.Stream{ID: int(w.traffic.serial.Add(1)), Member: w.member.Name, Prefix: w.prefix(), Since: w.lastEvent}
	}
	if event != "change" {
		return
	}
	// Nothing says how long an event may wait in a queue, so it is only known to be newer than its stream.
	op := &history.Op{Kind: history.Change, Documents: w.space.documents, Member: w.member.Name, Start: w.opened, End: w.lastEvent, Stream: w.stream.ID, Status: http.StatusOK}
	var wire wireItem
	if err := json.Unmarshal([]byte(data), &wire); err != nil || !strings.HasPrefix(wire.Key, w.prefix()) {
		op.Flaw = "not a key under the watched prefix: " + data
	} else if op.Items, _, err = w.traffic.api.decode(wire, w.space.documents); err != nil {
		op.Flaw = fmt.Sprintf("%v, in %s", err, data)
	}
	record.Add(history.Entry{Op: op})
}

// quiet returns the stream, if it is connected and has had nothing to say for a while.
func (w *watcher) quiet() (history.Stream, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.connected:
		return w.stream, fmt.Errorf("it is not ready, and its last attempt ended with: %v", w.ended)
	case w.traffic.api.record.Now()-w.lastEvent <= quietTime:
		return w.stream, errors.New("its events do not stop")
	}
	return w.stream, nil
}
