package heaplimit

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestBothEndsOfASweepAreNoticed(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	begun, ended := nextSweep()
	if runtime.Gosched(); len(begun)+len(ended) > 0 {
		t.Fatal("a sweep was noticed with no collection")
	}
	runtime.GC()
	<-begun
	<-ended
}
