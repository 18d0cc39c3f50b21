package index

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHeadStartsKeepToTheirShareAndShortQueriesShareOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var savings headStarts
		query := func(work time.Duration) (unyielding time.Duration) {
			given := savings.take()
			p := pace{savings: &savings, headStartEnds: time.Now().Add(given)}
			time.Sleep(work)
			p.endHeadStart()
			p.endHeadStart()
			return min(given, work)
		}
		const short, flood = headStartMax / 3, 1000
		for n := range 3 {
			if got := query(short); got != short {
				t.Errorf("short query %d of a burst has a head start of %v, want %v", n, got, short)
			}
		}
		var unyielding time.Duration
		for range flood {
			unyielding += query(short)
		}
		if most := headStartMax + flood*short/headStartShare; unyielding > most {
			t.Errorf("a flood of queries does not give way for %v, want at most %v", unyielding, most)
		}
		time.Sleep(time.Hour)
		if got := query(time.Second); got != headStartMax {
			t.Errorf("after a quiet hour a head start is %v, want %v", got, headStartMax)
		}
	})
}
