package delta

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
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

func appendOffer(b []byte, o replica.Offer) []byte {
	b = o.Watermark.Append(o.Clock.Append(codec.AppendBytes(b, o.Snapshot)))
	b = codec.AppendUint(codec.AppendUint(codec.AppendBool(o.Hashes.Append(b, o.Clock), o.Full), o.Records), o.Bytes)
	b = appendValues(appendValues(codec.AppendList(b, o.Holes, store.Range.Append), o.Roster), o.Dictionaries)
	return causal.AppendRetirements(o.Lives.Append(b, o.Clock), o.Retirements)
}

func parseOffer(payload []byte) (replica.Offer, error) {
	r := codec.NewReader(payload)
	o := replica.Offer{Snapshot: string(r.Bytes()), Clock: causal.ReadClock(r), Watermark: causal.ReadClock(r)}
	o.Hashes, o.Full, o.Records, o.Bytes = store.ReadHashes(r, o.Clock), r.Bool(), r.Uint(), int64(r.Uint()&(1<<63-1))
	o.Holes, o.Roster, o.Dictionaries = store.Union(codec.ReadList(r, 2, store.ReadRange)), readValues(r), readValues(r)
	o.Lives, o.Retirements = causal.ReadLives(r, o.Clock), causal.ReadRetirements(r)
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
	return codec.AppendList(codec.AppendBool(b, full), named, func(key string, b []byte) []byte { return codec.AppendBytes(b, key) })
}

func parseAcceptance(payload []byte) (full bool, named []string, err error) {
	r := codec.NewReader(payload)
	full, named = r.Bool(), codec.ReadList(r, 1, func(r *codec.Reader) string { return string(r.Bytes()) })
	return full, named, r.Done()
}

// appendPart leaves out the values, which go ahead in a frame of their own.
func appendPart(b []byte, p replica.Part) []byte {
	b = codec.AppendBool(codec.AppendBytes(b, p.Through), p.Last)
	b = codec.AppendUint(codec.AppendUint(b, p.Read), p.Sent)
	return codec.AppendBytes(codec.AppendBytes(b, p.Deltas.Shapes), p.Deltas.Numbers)
}

func parsePart(payload []byte) (replica.Part, error) {
	r := codec.NewReader(payload)
	p := replica.Part{Through: string(r.Bytes()), Last: r.Bool(), Read: int(uint32(r.Uint())), Sent: int(uint32(r.Uint()))}
	p.Deltas = causal.Columns{Shapes: r.Bytes(), Numbers: r.Bytes()}
	return p, r.Done()
}
