package api

import (
	"testing"
	"time"
)

func TestTimesAreWrittenToTheMillisecond(t *testing.T) {
	for _, ms := range []int64{0, 7, 1_798_000_000_040, 1_798_000_000_999, 1 << 62, -1} {
		at := time.UnixMilli(ms).UTC()
		if got, want := string(appendTime([]byte("at "), at)), at.Format("at 2006-01-02T15:04:05.000Z"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
