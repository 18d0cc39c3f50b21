package replication

import (
	"testing"
	"time"
)

func TestBeatsAreNeverFarApartAndEachLongLingerEndsOnOne(t *testing.T) {
	began := time.Unix(0, 0)
	for linger := time.Millisecond; linger < 60*time.Millisecond; linger += 777_777 {
		b := beat{began: began, reviewed: began}
		b.frames.Store(1000)
		b.edits.Store(25_000)
		b.review(began.Add(time.Second), linger, 1)
		if stretched := b.stretch(linger); stretched%linger != 0 || stretched > max(linger, beatMax) || stretched <= beatMax/2 {
			t.Fatalf("a linger of %v became %v", linger, stretched)
		}
		for at := time.Duration(0); at < time.Second; {
			next := b.next(began.Add(at)).Sub(began)
			if lingerEnds := (at/linger + 1) * linger; next <= at || next > at+beatMax || next > lingerEnds && (linger > beatMax/2 || next%linger != 0) {
				t.Fatalf("with a linger of %v, the beat after %v is at %v", linger, at, next)
			}
			at = next
		}
	}
}

func TestAMemberThatAsksForFewerFramesReadsOnceInEachLinger(t *testing.T) {
	const linger = 23 * time.Millisecond
	began := time.Unix(0, 0)
	b := beat{began: began, reviewed: began}
	b.asked.Store(int64(5 * linger))
	for range 150 { // too few for the usual beat
		b.count(100)
	}
	b.review(began.Add(time.Second), linger, 1)
	if next := b.next(began.Add(linger)); next != began.Add(2*linger) {
		t.Errorf("the beat after %v is at %v", linger, next.Sub(began))
	}
}

func TestOnlyABusyMemberWithOneCoreHasABeat(t *testing.T) {
	began := time.Unix(0, 0)
	for _, c := range []struct{ frames, edits, cores int }{{100, 25_000, 1}, {1000, 5000, 1}, {1000, 25_000, 2}} {
		b := beat{began: began, reviewed: began}
		for range c.frames {
			b.count(c.edits / c.frames)
		}
		if b.review(began.Add(time.Second), 6*time.Millisecond, c.cores); !b.next(began).IsZero() || b.stretch(time.Millisecond) != time.Millisecond {
			t.Errorf("%+v has a beat", c)
		}
	}
}
