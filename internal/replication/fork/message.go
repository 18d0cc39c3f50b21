package fork

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// questionsMax bounds the searches of its log that one meeting can ask of a peer.
const questionsMax = 64

// A hello is what each end of a meeting says first.
type hello struct {
	heads     []causal.Head // one for each origin in the clock
	questions []causal.Head // see Guard.questions
	note      []byte        // see Guard.MeetWith
}

func (h hello) all() []causal.Head { return slices.Concat(h.heads, h.questions) }

func appendHeads(b []byte, heads []causal.Head) []byte {
	return codec.AppendList(b, heads, causal.Head.Append)
}

func (h hello) append(b []byte) []byte {
	return append(appendHeads(appendHeads(b, h.heads), h.questions), h.note...)
}

func parseHello(payload []byte) (hello, error) {
	r := codec.NewReader(payload)
	h := hello{causal.ReadHeads(r), causal.ReadHeads(r), slices.Clone(r.Take(uint64(len(r.Rest()))))}
	if len(h.questions) > questionsMax {
		r.Fail()
	}
	return h, r.Done()
}

// A verdict answers a hello.
type verdict struct {
	findings []causal.Finding // one for each of hello.all
	// has is what the judge had, once it had judged, of the asker's own origins and of those that have left its clock.
	has causal.Clock
	// ends has the heads of the retired origins that the asker has more of. No hello had those.
	ends []causal.Head
}

func (v verdict) append(b []byte) []byte {
	b = codec.AppendList(b, v.findings, func(f causal.Finding, b []byte) []byte { return append(b, byte(f)) })
	return appendHeads(v.has.Append(b), v.ends)
}

func parseVerdict(payload []byte, asked int) (verdict, error) {
	r := codec.NewReader(payload)
	findings := codec.ReadList(r, 1, func(r *codec.Reader) causal.Finding { return causal.Finding(r.Narrow(1)) })
	if len(findings) != asked || slices.ContainsFunc(findings, func(f causal.Finding) bool { return f > causal.Forked }) {
		r.Fail()
	}
	return verdict{findings, causal.ReadClock(r), causal.ReadHeads(r)}, r.Done()
}
