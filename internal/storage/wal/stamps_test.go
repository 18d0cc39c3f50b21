package wal

import "testing"

func TestStampsReachBackAFixedNumberOfEntries(t *testing.T) {
	l := &Log{head: 10}
	stamp := func(position uint64) Stamp { return Stamp(1 + position%1000) }
	for range stampsMax + 5 {
		l.head++
		l.stamps.add(stamp(l.head))
	}
	for position, known := range map[uint64]bool{10: false, 15: false, 16: true, l.head - 5: true, l.head: true, l.head + 1: false} {
		if got := l.Stamp(position); known && got != stamp(position) || !known && got != 0 {
			t.Errorf("position %d has the stamp %d", position, got)
		}
	}
}
