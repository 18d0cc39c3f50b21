package ranges

import (
	"fmt"
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/storage/store"
)

var (
	someRanges = []store.Range{{From: "a", To: "b"}, {From: "x"}}
	someClock  = causal.Clock{causal.NewOrigin(1, 1): 7}
	someAsk    = repair.Ask{Wants: []repair.Want{{Ranges: someRanges, Lacking: someClock}}, BytesMax: 1 << 20}
	someLabel  = repair.Label{Ranges: someRanges, Clock: someClock, Watermark: someClock, Heads: []causal.Head{{Dot: someClock.Dots()[0]}}}
)

func TestAnAskAndALabelSurviveTheWire(t *testing.T) {
	if ask, err := parseAsk(AppendAsk(nil, someAsk)); err != nil || !reflect.DeepEqual(ask, someAsk) {
		t.Errorf("the ask is %v: %v", ask, err)
	}
	if label, err := parseLabel(appendLabel(nil, someLabel)); err != nil || !reflect.DeepEqual(label, someLabel) {
		t.Errorf("the label is %v: %v", label, err)
	}
}

func piece(key string, more bool) string {
	var change causal.Change
	return string(codec.AppendBool(codec.AppendBytes(codec.AppendBytes(nil, key), change.Append(nil)), more))
}

func TestPiecesMustComeInOrder(t *testing.T) {
	for frame, ok := range map[string]bool{
		piece("a", true) + piece("a", false) + piece("b", false): true,
		piece("a", false) + piece("a", false):                    false,
		piece("b", false) + piece("a", false):                    false,
		piece("a", true) + piece("b", false):                     false,
		piece("a", false)[:3]:                                    false,
	} {
		r := pieceReader{put: func(store.Piece) error { return nil }}
		if err := r.read([]byte(frame)); (err == nil) != ok {
			t.Errorf("%q gave %v", frame, err)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(AppendAsk(nil, someAsk))
	f.Add(appendLabel(nil, someLabel))
	f.Add([]byte(piece("a", false)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, _ = parseAsk(frame)
		_, _ = parseLabel(frame)
		_ = (&pieceReader{put: func(store.Piece) error { return nil }}).read(frame)
	})
}

// Link 3 shares this codec. Its pieces are stored changes, which are as release 3.0 stores them for as long as it is used.
func TestAnAskAndALabelAreThoseOfRelease3(t *testing.T) {
	const ask = "80804001020161016201780001000001000000000107"
	const label = "020161016201780001000001000000000107010000010000000001070100000100000000010700000000000000"
	if got := fmt.Sprintf("%x %x", AppendAsk(nil, someAsk), appendLabel(nil, someLabel)); got != ask+" "+label {
		t.Errorf("they are %s", got)
	}
}
