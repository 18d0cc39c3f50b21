package delta

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
)

// termsBytesMax bounds an ask and an offer. One for an empty disk has every retirement, of some ten million origins.
const termsBytesMax = 256 << 20

func appendAsk(b []byte, ask replica.Ask, after string) []byte {
	b = ask.Split.Dot.AppendOptional(codec.AppendBytes(ask.Clock.Append(b), ask.Split.Key))
	return codec.AppendBytes(codec.AppendBool(codec.AppendBool(b, ask.Full), ask.TakeHoles), after)
}

func parseAsk(payload []byte) (ask replica.Ask, after string, err error) {
	r := codec.NewReader(payload)
	ask.Clock = causal.ReadClock(r)
	ask.Split.Key, ask.Split.Dot = string(r.Bytes()), causal.ReadOptionalDot(r)
	ask.Full, ask.TakeHoles, after = r.Bool(), r.Bool(), string(r.Bytes())
	return ask, after, r.Done()
}

func appendOffer(b []byte, o replica.Offer, link int) []byte {
	b = o.Watermark.Append(o.Clock.Append(codec.AppendBytes(b, o.Snapshot)))
	b = codec.AppendUint(codec.AppendUint(codec.AppendBool(o.Hashes.Append(b, o.Clock), o.Full), o.Records), o.Bytes)
	b = appendValues(appendValues(codec.AppendList(b, o.Holes, store.Range.Append), o.Roster), o.Dictionaries)
	if b = causal.AppendRetirements(o.Lives.Append(b, o.Clock), o.Retirements); link != format.Previous {
		b = o.Checked.Append(b)
	}
	return b
}

func parseOffer(payload []byte, link int) (replica.Offer, error) {
	r := codec.NewReader(payload)
	o := replica.Offer{Snapshot: string(r.Bytes()), Clock: causal.ReadClock(r), Watermark: causal.ReadClock(r)}
	o.Hashes, o.Full, o.Records, o.Bytes = store.ReadHashes(r, o.Clock), r.Bool(), r.Uint(), int64(r.Uint()&(1<<63-1))
	o.Holes, o.Roster, o.Dictionaries = store.Union(codec.ReadList(r, 2, store.ReadRange)), readValues(r), readValues(r)
	o.Lives, o.Retirements = causal.ReadLives(r, o.Clock), causal.ReadRetirements(r)
	if link != format.Previous {
		o.Checked = causal.ReadClock(r)
	}
	if o.Snapshot == "" || !o.Clock.CoversAll(o.Watermark) {
		r.Fail()
	}
	return o, r.Done()
}

func appendValues(b []byte, values [][]byte) []byte {
	return codec.AppendList(b, values, func(value, b []byte) []byte { return codec.AppendBytes(b, value) })
}

func readValues(r *codec.Reader) [][]byte {
	return codec.ReadList(r, 1, func(r *codec.Reader) []byte { return bytes.Clone(r.Bytes()) })
}

// appendAcceptance answers an offer. It says whether every key is wanted, and names any that are wanted whatever they hold.
func appendAcceptance(b []byte, full bool, named []string) []byte {
	return appendKeys(codec.AppendBool(b, full), named)
}

func parseAcceptance(payload []byte) (full bool, named []string, err error) {
	r := codec.NewReader(payload)
	full, named = r.Bool(), readKeys(r)
	return full, named, r.Done()
}

func appendKeys(b []byte, keys []string) []byte {
	return codec.AppendList(b, keys, func(key string, b []byte) []byte { return codec.AppendBytes(b, key) })
}

func readKeys(r *codec.Reader) []string {
	return codec.ReadList(r, 1, func(r *codec.Reader) string { return string(r.Bytes()) })
}
