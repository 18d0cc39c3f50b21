package watch

import (
	"context"
	"errors"
	"strings"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/signal"
)

const (
	// watchPause keeps the hub from waking for every edit.
	watchPause = 2 * time.Millisecond
	// A stretch of the log ends after about so many entries, or wanted keys: some milliseconds' work.
	watchEntriesMax, watchKeysMax = 16 << 10, 1 << 10
	// roomEvents is as many as the log gives at once.
	roomEvents = 1024
)

// errSkipped says that keys may have changed with no batch in the log to say so.
var errSkipped = errors.New("changes were skipped")

// A position is one in the log.
type position uint64

func (p position) LogPosition() uint64 { return uint64(p) }

// An edited key is all that a watcher needs of an edit, since it shows the key as it is by then.
type edited struct {
	position
	key string
}

func (e edited) Memory() int { return 24 + len(e.key) }

// A reader finds edited keys in the log, for the hub or for one watcher that is behind. It is a fanout.Reader.
type reader struct {
	ws     *Watches
	events *engine.Subscription
	prefix []byte         // of all the wanted keys, so that a batch without it need not be parsed
	pace   budget.Pace    // zero for the hub, which all the others wait for
	room   []engine.Event // nil, but for the hub
}

// A hubReader is the hub's, whose prefix changes as watchers come and go.
type hubReader struct{ reader }

func (r *hubReader) Advance(ctx context.Context, wanted func(key string) bool, take func(edited)) (atEnd bool, _ error) {
	r.prefix = append(r.prefix[:0], r.ws.hub.SharedPrefix()...)
	return r.reader.Advance(ctx, wanted, take)
}

func (r *reader) At() position { return position(r.events.Passed()) }

func (r *reader) Await(ctx context.Context) {
	due := time.Now().Add(watchPause)
	_ = r.events.Await(ctx) // the next stretch meets any error
	signal.Sleep(ctx, time.Until(due))
}

// Advance takes all that it is behind by, up to a stretch: on a busy core each call waits its turn, and then for a sync.
func (r *reader) Advance(_ context.Context, wanted func(key string) bool, take func(edited)) (atEnd bool, _ error) {
	from, end := r.events.Passed(), r.ws.eng.Applied()
	until := min(end, from+watchEntriesMax)
	if synced := r.ws.eng.Log().Synced(); from < synced {
		until = min(until, synced) // what is durable need not wait for what came after it
	}
	var texts codec.Texts
	for keys := 0; keys < watchKeysMax; {
		events, err := r.events.NextUntil(until, r.room)
		if err != nil || len(events) == 0 {
			return until == end, err
		}
		r.pace.Yield()
		r.ws.entriesRead.Add(int64(len(events)))
		for i := range events {
			event := &events[i]
			if event.Reset != nil && !event.Repaired {
				return false, errSkipped
			} else if !event.MayEdit(r.prefix) {
				continue
			}
			for key := range causal.BatchKeys(event.Batch, &texts) {
				if wanted(key) {
					take(edited{position(event.Position), strings.Clone(key)}) // or it would keep the others
					keys++
				}
			}
		}
		clear(events) // which would keep the log's buffers alive
	}
	return false, nil
}
