package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryCallGetsItsPatienceAndLittleMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d deadlines
		for range 100 {
			at, _ := d.next().Deadline()
			if left := time.Until(at); left < nodePatience || left > nodePatience+time.Second {
				t.Fatalf("a call was given %s", left)
			}
			time.Sleep(70 * time.Millisecond)
		}
		<-d.next().Done()
	})
}
