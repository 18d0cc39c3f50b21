package stream

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAPeerWhoseLinkFailedUnderALargeBatchWaitsForSlowFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(time.Second)
		failed, slow := turns.For(1), turns.For(2)
		failed.take(largeBytes)
		failed.Sent(io.EOF)
		slow.take(largeBytes)
		turns.For(3).take(largeBytes)
		time.Sleep(time.Second)
		if failed.take(largeBytes) || !failed.take(largeBytes-1) {
			t.Error("it must wait with a large batch, and only with that")
		}
		if slow.Sent(nil); !failed.take(largeBytes) {
			t.Error("one slow peer keeps it waiting")
		}
		if !turns.For(4).take(largeBytes) {
			t.Error("another peer has to wait")
		}
	})
}
