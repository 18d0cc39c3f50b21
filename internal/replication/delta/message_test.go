package delta

import (
	"bytes"
	"runtime"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/storage/store"
)

// reencoders parse each kind of message, a link's too, and encode what they found.
var reencoders = map[byte]func([]byte) ([]byte, error){
	wire.KindMessage: func(b []byte) ([]byte, error) {
		n, err := protocol.ParseMessage(b, new(abridge.Abridger))
		return n.Append(nil, new(abridge.Abridger)), err
	},
	wire.KindAsk: func(b []byte) ([]byte, error) { a, after, err := parseAsk(b); return appendAsk(nil, a, after), err },
	wire.KindProceed: func(b []byte) ([]byte, error) {
		full, named, err := parseAcceptance(b)
		return appendAcceptance(nil, full, named), err
	},
	wire.KindOffer: func(b []byte) ([]byte, error) { o, err := parseOffer(b); return appendOffer(nil, o), err },
	wire.KindPart:  func(b []byte) ([]byte, error) { p, err := parsePart(b); return appendPart(nil, p), err },
}

func samples() map[byte][]byte {
	clock, lower, stamp := causal.Clock{1: 200, 2: 3}, causal.Clock{1: 100}, stability.Stamp{Beat: 9, Since: 4}
	claims := &stability.Claims{Clock: stability.Difference{Gone: lower.Dots(), Changed: clock.Dots()}}
	n := protocol.Message{
		Status:  protocol.Status{Behind: true, Limits: protocol.Limits{Room: 1 << 20, Pace: 2000}, Ready: true, Busy: true, Load: 40, Serving: 1},
		Summary: &protocol.Summary{Clock: clock.Dots(), Watermark: lower.Dots(), Reported: 5}, Owes: true,
		Distances: []protocol.Distance{{Member: 4, Hops: 2}}, From: causal.Clock{3: 1}.Dots(),
		Interests: []protocol.Interest{{Member: 5}, {Member: 6, Edits: true, Reports: true, Has: stamp}},
		Reports:   []stability.Report{{Member: 7, Stamp: stamp, Claims: claims}, {Member: 8, Stamp: stamp}},
		Delivered: clock.Dots(), Short: lower.Dots(),
	}
	return map[byte][]byte{
		wire.KindMessage: n.Append(nil, new(abridge.Abridger)),
		wire.KindAsk:     appendAsk(nil, replica.Ask{Clock: clock, Full: true}, "after"),
		wire.KindProceed: appendAcceptance(nil, true, []string{"k", "l"}),
		wire.KindOffer:   appendOffer(nil, replica.Offer{Snapshot: "s", Clock: clock, Hashes: store.Hashes{1: 1 << 40, 2: 1 << 50}, Watermark: lower, Full: true, Records: 1, Bytes: 2}),
		wire.KindPart:    appendPart(nil, replica.Part{Deltas: causal.Columns{Shapes: []byte("shapes"), Numbers: []byte("numbers")}, Through: "k", Last: true, Read: 2, Sent: 1}),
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
