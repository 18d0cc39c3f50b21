package delta

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/format"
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
	wire.KindShare:            func(b []byte) ([]byte, error) { q, err := parseShareRequest(b); return q.append(nil), err },
	ofParcel + wire.KindOffer: func(b []byte) ([]byte, error) { l, err := parseLabel(b); return l.append(nil), err },
	wire.KindOffer:            reencodeOffer(format.Current), onLink3 + wire.KindOffer: reencodeOffer(format.Previous),
	wire.KindPart: reencodePart(format.Current), onLink3 + wire.KindPart: reencodePart(format.Previous),
}

const ofParcel, onLink3 = 64, 128

func reencodeOffer(link int) func([]byte) ([]byte, error) {
	return func(b []byte) ([]byte, error) { o, err := parseOffer(b, link); return appendOffer(nil, o, link), err }
}

func reencodePart(link int) func([]byte) ([]byte, error) {
	return func(b []byte) ([]byte, error) {
		coder := partCoder{link: link}
		p, err := coder.parse(partFrames{values: []byte{0}, rest: b})
		if err != nil {
			return nil, err
		}
		return coder.encode(p).rest, nil
	}
}

func TestAPartsColumnsAreCompressedUnlessThatCannotHelp(t *testing.T) {
	noise := make([]byte, 4000)
	_, _ = rand.Read(noise)
	for name, c := range map[string]struct {
		values   []byte
		bytesMax int
	}{
		"text":  {bytes.Repeat([]byte(`{"status":"fit"}`), 250), 100},
		"noise": {noise, len(noise) + 1},
		"huge":  {make([]byte, compressedBytesMax+1), compressedBytesMax + 2},
		"none":  {nil, 1},
	} {
		coder := partCoder{link: format.Current}
		frames := coder.encode(replica.Part{Deltas: causal.Columns{Values: c.values}})
		if p, err := coder.parse(frames); err != nil || !bytes.Equal(p.Deltas.Values, c.values) || len(frames.values) > c.bytesMax {
			t.Errorf("%s takes %d bytes, and reads back as %d: %v", name, len(frames.values), len(p.Deltas.Values), err)
		}
	}
}

func TestAColumnThatWouldExpandPastItsBoundIsRefused(t *testing.T) {
	coder := partCoder{link: format.Current}
	coder.appendColumn(nil, nil)
	if _, err := coder.parseColumn(coder.compressor.EncodeAll(make([]byte, compressedBytesMax+1), []byte{1})); err == nil {
		t.Error("it was expanded")
	}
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
	offer := replica.Offer{
		Snapshot: "s", Clock: clock, Hashes: store.Hashes{1: 1 << 40, 2: 1 << 50}, Watermark: lower, Full: true, Records: 1,
		Bytes: 2, Checked: lower,
	}
	part := replica.Part{
		Deltas:  causal.Columns{Shapes: bytes.Repeat([]byte("shapes"), 20), Numbers: []byte("numbers")},
		Through: "k", Last: true, Read: 2, Sent: 1, Conflicts: []string{"j", "k"},
	}
	shared := label{offer, 3, lower}
	shared.offer.Full = false
	return map[byte][]byte{
		wire.KindShare: shareRequest{"s", 2, 3, clock, true}.append(nil), ofParcel + wire.KindOffer: shared.append(nil),

		wire.KindMessage: n.Append(nil, new(abridge.Abridger)),
		wire.KindAsk:     appendAsk(nil, replica.Ask{Clock: clock, Full: true}, "after"),
		wire.KindProceed: appendAcceptance(nil, true, []string{"k", "l"}),
		wire.KindOffer:   appendOffer(nil, offer, format.Current),
		wire.KindPart:    (&partCoder{link: format.Current}).encode(part).rest,

		onLink3 + wire.KindOffer: appendOffer(nil, offer, format.Previous),
		onLink3 + wire.KindPart:  (&partCoder{link: format.Previous}).encode(part).rest,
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
