package feed_test

import (
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/feed"
)

func keepAMonth(o *replica.Options) { o.KeepChanges = 30 * 24 * time.Hour }

func fromStart(d *Depot) feed.Page {
	page, _, err := d.Feed().Read(d.Context(), feed.Query{Prefix: "wheelset/", Limit: 100})
	Must(d.T, err)
	return page
}

func TestAFeedThatSkipsAStateDeltaSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		york, leeds := NewDepot(t, 1, keepAMonth), NewDepot(t, 2, keepAMonth)
		york.Put("wheelset/1", "31", causal.Context{})
		if page := fromStart(york); len(page.Edits) != 1 || !page.GoneBefore.IsZero() {
			t.Fatalf("a whole feed gives %+v", page)
		}
		leeds.Transfer(york)
		if page := fromStart(leeds); len(page.Edits) != 0 || page.GoneBefore.IsZero() {
			t.Fatalf("after a state delta the feed gives %+v", page)
		}
		leeds.Put("wheelset/2", "30", causal.Context{})
		time.Sleep(time.Minute)
		if page := fromStart(leeds); len(page.Edits) != 1 || page.GoneBefore.UnixMilli() != page.Edits[0].Time {
			t.Fatalf("the feed does not begin at its first edit: %+v", page)
		}
	})
}

func TestAFeedThatTheLogsLimitCutsShortSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, SmallLog, keepAMonth)
		d.Put("wheelset/1", "31", causal.Context{})
		if time.Sleep(3 * d.Opts.Round); d.Feed().CutShort() {
			t.Fatal("a whole feed is said to be cut short")
		}
		for i := 0; d.Log().Oldest().Position() == 1; i++ {
			d.Put(Numbered(i), string(Noise(4<<10)), causal.Context{})
			d.Stabilise()
			synctest.Wait()
		}
		time.Sleep(2 * d.Opts.Round)
		if page := fromStart(d); len(page.Edits) != 0 || page.GoneBefore.IsZero() || !d.Feed().CutShort() {
			t.Fatalf("the feed gives %+v, and is cut short: %v", page, d.Feed().CutShort())
		}
	})
}
