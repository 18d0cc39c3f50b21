package replication

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/stability"
)

// reencoders parse each kind of message, and encode what they found.
var reencoders = map[byte]func([]byte) ([]byte, error){
	kindNews: func(b []byte) ([]byte, error) {
		n, err := parseNews(b, new(causal.Abridger))
		return n.append(nil, new(causal.Abridger)), err
	},
	kindReplay: func(b []byte) ([]byte, error) { q, err := parseReplayRequest(b); return q.append(nil), err },
	kindAsk:    func(b []byte) ([]byte, error) { a, after, err := parseAsk(b); return appendAsk(nil, a, after), err },
	kindOffer:  func(b []byte) ([]byte, error) { o, err := parseOffer(b); return appendOffer(nil, o), err },
	kindPart:   func(b []byte) ([]byte, error) { p, err := parsePart(b); return appendPart(nil, p), err },
}

func samples() map[byte][]byte {
	clock, lower, stamp := causal.Clock{1: 200, 2: 3}, causal.Clock{1: 100}, stability.Stamp{Beat: 9, Since: 4}
	claims := &stability.Claims{Clock: stability.Difference{Gone: lower.Dots(), Changed: clock.Dots()}}
	n := news{
		mood: moodReady | moodBusy, round: true, tooFar: true, clock: clock.Dots(), watermark: lower.Dots(), has: causal.Clock{3: 1}.Dots(),
		distances: []distance{{4, 2}}, unsubscribe: []causal.MemberID{5}, subscribe: []subscription{{6, stamp}},
		reports: []stability.Report{{Member: 7, Stamp: stamp, Claims: claims}, {Member: 8, Stamp: stamp}},
	}
	return map[byte][]byte{
		kindNews:   n.append(nil, new(causal.Abridger)),
		kindReplay: replayRequest{has: lower, until: clock, follow: true}.append(nil),
		kindAsk:    appendAsk(nil, replica.Ask{Clock: clock, Listed: []string{"k"}, Full: true}, "after"),
		kindOffer:  appendOffer(nil, replica.Offer{Snapshot: "s", Clock: clock, Copies: causal.Copies{{Origin: 7, Of: causal.Dot{Origin: 8, Counter: 9}}}, Watermark: lower, Full: true, Records: 1, Bytes: 2}),
		kindPart:   appendPart(nil, replica.Part{Deltas: causal.Columns{Shapes: []byte("shapes"), Numbers: []byte("numbers")}, Through: "k", Last: true, Read: 2, Sent: 1}),
	}
}

func TestEveryMessageReadsBackWholeAndNeverInPart(t *testing.T) {
	for kind, sample := range samples() {
		if again, err := reencoders[kind](sample); err != nil || !bytes.Equal(again, sample) {
			t.Errorf("kind %d reads back as %x, %v", kind, again, err)
		}
		for cut := 1; cut < len(sample); cut++ {
			if _, err := reencoders[kind](sample[:cut]); err == nil {
				t.Errorf("kind %d was accepted with %d of its %d bytes", kind, cut, len(sample))
			}
		}
	}
}

func TestAFrameOfZerosCostsNoMemoryToRefuse(t *testing.T) {
	zeros := make([]byte, 4<<20)
	for kind, reencode := range reencoders {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := reencode(zeros)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > uint64(len(zeros)) {
			t.Errorf("kind %d took %d bytes, and gave: %v", kind, spent, err)
		}
	}
}

// Each report copies the list of the last one's blocks, and each entry may copy a block.
func TestAShortFrameCannotRepeatALongClockWithoutEnd(t *testing.T) {
	var long []causal.Dot
	for origin := range causal.Origin(reportEntriesMax) {
		long = append(long, causal.Dot{Origin: origin, Counter: 1})
	}
	for story, c := range map[string]struct {
		clock stability.Difference
		most  int
	}{
		"spelt out":        {stability.Difference{Changed: long}, 2},
		"taken away":       {stability.Difference{Gone: long}, 2},
		"changed a little": {stability.Difference{Changed: long[:100]}, reportEntriesMax/100 + 1},
		"left as it was":   {stability.Difference{}, namedMax},
	} {
		for reports, refused := range map[int]bool{c.most: false, c.most + 1: true} {
			n := news{reports: slices.Repeat([]stability.Report{{Member: 1, Claims: &stability.Claims{Clock: c.clock}}}, reports)}
			if _, err := parseNews(n.append(nil, new(causal.Abridger)), new(causal.Abridger)); (err != nil) != refused {
				t.Errorf("%d reports of a clock %s gave: %v", reports, story, err)
			}
		}
	}
}

// Parsing may spoil its input.
func FuzzMessage(f *testing.F) {
	for kind, sample := range samples() {
		f.Add(kind, sample)
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		if reencode := reencoders[kind]; reencode != nil {
			if once, err := reencode(bytes.Clone(payload)); err == nil {
				if twice, err := reencode(bytes.Clone(once)); err != nil || !bytes.Equal(once, twice) {
					t.Fatalf("%x reads back as %x, %v", once, twice, err)
				}
			}
		}
	})
}
