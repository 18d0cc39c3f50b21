package abridge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

func TestAbridgedClocksComeOutAsTheyWentIn(t *testing.T) {
	const counterMax = 1 << 62 // of a valid dot
	random := rand.New(rand.NewPCG(1, 2))
	var sender, receiver Abridger
	for range 2000 {
		dots := make([]causal.Dot, random.IntN(40))
		for i := range dots {
			dots[i] = causal.Dot{Origin: causal.Origin(random.IntN(300)), Counter: 1 + random.Uint64N(counterMax)>>random.IntN(64)}
		}
		if random.IntN(4) > 0 { // a peer may relay a clock in any order
			slices.SortFunc(dots, causal.Dot.Compare)
		}
		r := codec.NewReader(sender.Append(nil, dots))
		got := receiver.Read(r)
		if r.Done() != nil || !slices.Equal(got, dots) {
			t.Fatalf("%v came as %v, %v", dots, got, r.Done())
		}
		if !slices.IsSortedFunc(receiver.known, byOrigin) {
			t.Fatalf("it knows %v, out of order", receiver.known)
		}
	}
}

func TestAKnownOriginTakesTwoBytes(t *testing.T) {
	clock := causal.Clock{}
	for m := range causal.MemberID(600) {
		clock[causal.NewOrigin(m+1, uint64(m)*0x9e3779b97f4a7c15)] = 1e6
	}
	var a Abridger
	a.Append(nil, clock.Dots())
	for o := range clock {
		clock[o] += 40
	}
	if got := len(a.Append(nil, clock.Dots())); got > 2*len(clock)+2 {
		t.Errorf("%d entries took %d bytes", len(clock), got)
	}
}

func TestAnAbridgedClockCannotNameWhatIsUnknownOrEmpty(t *testing.T) {
	for name, encoded := range map[string][]byte{"an unknown place": {1, 2, 0}, "a counter of zero": {1, 1, 9}} {
		a, r := Abridger{known: []causal.Dot{{Origin: 7, Counter: 5}}}, codec.NewReader(encoded)
		if dots := a.Read(r); r.Done() == nil {
			t.Errorf("%s was read as %v", name, dots)
		}
	}
}

func FuzzAbridgedClocks(f *testing.F) {
	someDots := []causal.Dot{{Origin: 1, Counter: 2}, {Origin: 3, Counter: 400}}
	var sender Abridger
	f.Add(sender.Append(sender.Append(nil, someDots), someDots))
	f.Fuzz(func(t *testing.T, data []byte) {
		var receiver, sender, next Abridger
		for r := codec.NewReader(data); r.More(); {
			if dots := receiver.Read(r); !r.Failed() && !slices.Equal(next.Read(codec.NewReader(sender.Append(nil, dots))), dots) {
				t.Fatalf("%v cannot be passed on", dots)
			}
		}
	})
}
