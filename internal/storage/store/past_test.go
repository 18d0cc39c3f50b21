package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A diary is the metadata of a store's flushes, without the store.
type diary struct {
	Progress
	metadata, past []byte
	totals         []uint64 // of each flush
}

func newDiary() *diary { return &diary{Progress: progressOf(nil), totals: []uint64{0}} }

func (d *diary) flush() {
	metadata := d.append(nil)
	d.metadata, d.past, d.totals = metadata, remember(d.past, d.metadata, metadata), append(d.totals, d.Clock.Total())
}

// recalled returns the clocks that the past holds, newest first.
func (d *diary) recalled() []causal.Clock {
	clocks := []causal.Clock{d.Clock}
	for _, s := range parsePast(d.past, d.Clock) {
		clocks = append(clocks, clocks[len(clocks)-1].Clone())
		s.undo(clocks[len(clocks)-1])
	}
	return clocks
}

func TestThePastHoldsTrueClocksAndAtMostDoublesAGap(t *testing.T) {
	d, random := newDiary(), rand.New(rand.NewPCG(1, 1))
	flushed := map[uint64]causal.Clock{0: {}}
	for range 500 {
		for range random.IntN(4) {
			d.Clock[causal.Origin(1+random.IntN(len(d.totals)))] += 1 << random.IntN(12)
		}
		d.flush()
		now, clocks := d.Clock.Total(), d.recalled()
		flushed[now] = d.Clock.Clone()
		totals := make([]uint64, len(clocks))
		for i, c := range clocks {
			totals[i] = c.Total()
			if want, ok := flushed[totals[i]]; !ok || !maps.Equal(c, want) {
				t.Fatalf("it recalls %v, which no flush had", c)
			}
		}
		for _, total := range d.totals {
			i := slices.IndexFunc(totals, func(recalled uint64) bool { return recalled <= total })
			if i < 0 || now-totals[i] > 2*(now-total) {
				t.Fatalf("at %d edits, the flush at %d has no clock near it among %d", now, total, len(clocks))
			}
		}
	}
}

// A repair can be backdated only to a flush that the past has (R13).
func TestAShortPastHoldsEveryFlush(t *testing.T) {
	const flushes = 50
	d := newDiary()
	for range flushes {
		d.Clock[1] += 10
		d.flush()
	}
	if clocks := d.recalled(); len(clocks) != 1+flushes {
		t.Errorf("it recalls %d clocks", len(clocks))
	}
}

func TestThePastStaysSmallAmongAThousandMembers(t *testing.T) {
	const members, pastRuns = 1000, 5
	d := newDiary()
	write := func(incarnation uint64) {
		for m := range causal.MemberID(members) {
			d.Clock[causal.NewOrigin(m+1, incarnation)] += 750
		}
		d.flush()
	}
	for incarnation := range uint64(pastRuns) {
		write(incarnation)
	}
	d.Watermark = d.Clock.Clone()
	if write(pastRuns); len(d.past) > 4*members {
		t.Errorf("with a watermark one flush behind, it takes %d bytes", len(d.past))
	}
	for range 300 {
		write(pastRuns)
	}
	if clocks := d.recalled(); len(d.past) > pastBytesMax/2 || !maps.Equal(clocks[len(clocks)-1], d.Watermark) {
		t.Errorf("with a stalled watermark, %d clocks take %d bytes, or the oldest is not that", len(clocks), len(d.past))
	}
	for incarnation := range uint64(50) {
		if write(pastRuns + 1 + incarnation); len(d.past) > pastBytesMax || len(d.recalled()) < 2 {
			t.Fatalf("after %d restarts of every member, %d clocks take %d bytes", incarnation, len(d.recalled()), len(d.past))
		}
	}
}

func TestAPastThatCannotBeTrustedIsEmpty(t *testing.T) {
	d := newDiary()
	for n := range uint64(5) {
		d.Clock[causal.Origin(1+n%3)] += 100 >> n
		d.flush()
	}
	if len(parsePast(d.past, d.Clock)) < 2 {
		t.Fatal("nothing was remembered")
	}
	later := append([]byte{pastFormat + 1}, d.past[1:len(d.past)-pastCheckBytes]...)
	bad := [][]byte{codec.AppendFixed(later, pastCheck(later, d.Clock))}
	for i := range 8 * len(d.past) {
		flipped := slices.Clone(d.past)
		flipped[i/8] ^= 1 << (i % 8)
		bad = append(bad, flipped, d.past[:i/8])
	}
	for _, past := range bad {
		if steps := parsePast(past, d.Clock); steps != nil {
			t.Errorf("%x reads as %v", past, steps)
		}
	}
	if d.Clock[1]++; parsePast(d.past, d.Clock) != nil {
		t.Error("it was read with another clock")
	}
}
