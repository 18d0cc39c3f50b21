package replica

import (
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
)

func TestTheLastPageOfTheFeedHasAnEditThatAReadHasJustShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		defer d.stop()
		d.put("wagon/7", "stopped", causal.Context{})
		position := d.applied.Add(^uint64(0)) + 1 // as if its writer were held up just after changing the store
		d.want("wagon/7", "stopped")
		pages := make(chan FeedPage, 1)
		go func() {
			page, _, _ := d.Feed().Read(t.Context(), FeedQuery{Limit: 10})
			pages <- page
		}()
		synctest.Wait()
		d.applied.Store(position)
		d.progressed.Send()
		if page := <-pages; len(page.Edits) != 1 {
			t.Errorf("the page is %+v", page)
		}
	})
}
