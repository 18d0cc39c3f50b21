package lsm

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// probeBackward walks some span backward, and returns the error that ended the walk. Up to there it must give
// every key. It has its own random numbers, so that it leaves the subject's history as it is.
func (s *subject) probeBackward(keys int) error {
	s.t.Helper()
	random := rand.New(rand.NewPCG(uint64(len(s.want)), uint64(len(s.notes))))
	to := random.IntN(keys + 1)
	from := to - random.IntN(to+1)>>random.IntN(6)
	return s.wantBackward(from, to)
}

func (s *subject) wantBackward(from, to int) error {
	s.t.Helper()
	w := s.Walk()
	defer w.Close()
	w.SeekBack(key(from), key(to))
	for n := to - 1; n >= from; n-- {
		want, held := s.want[string(key(n))]
		if hole, met := errors.AsType[*HoleError](w.Err()); met && isBelow(key(n), hole.To) {
			return hole
		} else if !held {
			continue
		}
		if !w.Valid() || !bytes.Equal(w.Key(), key(n)) || string(w.Value()) != want {
			s.t.Fatalf("a backward walk stands at %s (valid: %v, %v), want %s with its value", w.Key(), w.Valid(), w.Err(), key(n))
		}
		w.Next()
	}
	if w.Valid() {
		s.t.Fatalf("a backward walk to %d went on to %s", from, w.Key())
	}
	return w.Err()
}

func TestABackwardWalkHoldsFewLargeValuesAtOnce(t *testing.T) {
	const keys, valueBytes = 300, 30 << 10
	s := newSubject(t, options(vfstest.NewMem()), 1)
	for n := range keys {
		value := bytes.Repeat(key(n), valueBytes/len(key(n)))
		s.want[string(key(n))] = string(value)
		s.Apply([]sstable.Entry{{Key: key(n), Value: value, Whole: true}})
	}
	must(t, s.wantBackward(0, keys))
	w := s.Walk()
	defer w.Close()
	for w.SeekBack(nil, key(keys)); w.Valid(); w.Next() {
		if held := len(w.window.entries) * valueBytes; held > windowBytesMax {
			t.Fatalf("it holds %d bytes", held)
		}
	}
}

func TestABackwardWalkGivesTheKeysAboveAHoleAndThenEnds(t *testing.T) {
	s := newSubject(t, options(vfstest.NewMem()), 1)
	for n := range 100 {
		s.want[string(key(n))] = "value"
		s.Apply([]sstable.Entry{{Key: key(n), Value: []byte("value"), Whole: true}})
	}
	s.flush()
	s.AddHole(Range{key(20), key(30)}, errors.New("lost"))
	s.AddHole(Range{key(40), key(50)}, errors.New("lost"))
	must(t, s.wantBackward(50, 100))
	must(t, s.wantBackward(30, 40))
	if hole, met := errors.AsType[*HoleError](s.wantBackward(0, 100)); !met || !bytes.Equal(hole.To, key(50)) {
		t.Errorf("the walk ended with %v, want the higher hole", hole)
	}
}
