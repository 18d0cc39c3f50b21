package stability

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"depotledger.example/depot/internal/causal"
)

func TestASeriesCarriesEachClockExactlyAboveTheWatermark(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := newCluster(2)
	sender, receiver := &c.depots[0].origins, &c.depots[1].origins
	var sent, heard packed
	clock, watermark := causal.Clock{}, causal.Clock{}
	for range 2000 {
		for range random.IntN(1 << random.IntN(10)) {
			origin := causal.Origin(random.IntN(3 * blockOrigins))
			if clock[origin] = random.Uint64N(5); clock[origin] == 0 {
				delete(clock, origin)
			}
		}
		receiver.setWatermark(watermark.Clone()) // it hears of each rise late
		watermark.Raise(causal.Dot{Origin: causal.Origin(random.IntN(3 * blockOrigins)), Counter: random.Uint64N(4)})
		sender.setWatermark(watermark)
		next := sender.apply(nil, Difference{Changed: clock.Dots()})
		sent, heard = next, receiver.apply(heard, sender.difference(sent, next))

		got := causal.Clock{}
		for d := range receiver.dots(heard) {
			got.Raise(d)
		}
		if got, want := got.Beyond(watermark), clock.Beyond(watermark); got.Digest() != want.Digest() {
			t.Fatalf("%v came as %v", want, got)
		}
	}
}

// The watermark rises while reports are under way, so that some name those origins and some do not.
func TestReportsOfThousandsOfPastRunsCostNoMoreThanOne(t *testing.T) {
	const members, runs = 40, 5000
	c, past := newCluster(members), causal.Clock{}
	for run := range uint64(runs) {
		past[causal.NewOrigin(causal.MemberID(1+run%members), run)] = 1
	}
	relay, last := c.depots[0], c.depots[1]
	var out link
	for i, author := range c.depots[2:] {
		if author.clock = past; i == members/2 {
			for _, d := range []*depot{relay, last} {
				d.watermark = past.Clone()
				d.step(c.now)
			}
		} else if i > members/2 && i%2 == 0 {
			author.watermark = past.Clone()
		}
		author.step(c.now)
		before := out.bytes
		new(link).carry(author.Tracker, relay.Tracker, author.self, c.now)
		if !out.carry(relay.Tracker, last.Tracker, author.self, c.now) || i > 0 && out.bytes-before > 32 {
			t.Fatalf("report %d took %d bytes", i, out.bytes-before)
		}
	}
	if a, b := last.members[3].clock, last.members[members].clock; unsafe.StringData(string(a[0])) != unsafe.StringData(string(b[0])) {
		t.Error("equal clocks do not share their memory")
	}
}
