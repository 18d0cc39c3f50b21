package feed_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/feed"
)

// Each history is four steps, and a step is a wanted edit, an unwanted one, or a state delta.
func TestAReaderThatFollowsResumeGetsEveryEditInTheLog(t *testing.T) {
	for history := range 3 * 3 * 3 * 3 {
		synctest.Test(t, func(t *testing.T) {
			d, peer := NewDepot(t, 1, func(o *replica.Options) { o.KeepChanges = time.Hour }), NewDepot(t, 2)
			start, _, err := d.Feed().Read(d.Context(), feed.Query{Now: true, Limit: 1})
			Must(t, err)
			wanted, deltas := 0, 0
			for i, rest := 0, history; i < 4; i, rest = i+1, rest/3 {
				switch rest % 3 {
				case 0:
					d.Put("wagon/1", "v", causal.Context{})
					wanted++
				case 1:
					d.Put("part/1", "v", causal.Context{})
				case 2:
					peer.Put("part/2", "v", causal.Context{})
					d.Transfer(peer)
					deltas++
				}
			}
			got, gaps := 0, 0
			for q, more := (feed.Query{After: start.Next, Prefix: "wagon/", Limit: 10}), true; more && gaps <= deltas; {
				page, _, err := d.Feed().Read(d.Context(), q)
				if gap, is := errors.AsType[feed.Gap](err); is {
					q.After, gaps = gap.Resume, gaps+1
					continue
				}
				Must(t, err)
				q.After, more, got = page.Next, page.More, got+len(page.Edits)
			}
			if got != wanted || gaps > deltas || gaps < min(deltas, 1) {
				t.Errorf("history %d: the reader got %d of %d edits, and %d gaps for %d state deltas", history, got, wanted, gaps, deltas)
			}
		})
	}
}

func TestARestartKeepsStableEditsOnlyIfTheFeedWasBeingRead(t *testing.T) {
	for idle, want := range map[time.Duration]error{0: nil, 3 * time.Minute: feed.ErrPositionGone} {
		synctest.Test(t, func(t *testing.T) {
			d := NewDepot(t, 1)
			start, _, err := d.Feed().Read(d.Context(), feed.Query{Now: true, Limit: 1})
			Must(t, err)
			time.Sleep(idle)
			d.Put("wagon/1", "v", causal.Context{})
			d = d.Crash()
			d.Stabilise()
			Must(t, d.Store().Flush(d.Context()))
			time.Sleep(50 * time.Second)
			page, _, err := d.Feed().Read(d.Context(), feed.Query{After: start.Next, Limit: 10})
			if !errors.Is(err, want) || err == nil && len(page.Edits) != 1 {
				t.Errorf("a reader that was idle for %v got %d edits, and %v", idle, len(page.Edits), err)
			}
		})
	}
}
