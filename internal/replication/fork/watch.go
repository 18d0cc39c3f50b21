package fork

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
)

// headsPerRound keeps a watch to a thousandth of a busy link's bytes.
const headsPerRound = 32

// A Watch goes on comparing heads over an open link, since two branches can
// reach a cluster at the same moment by different ways. The zero value is ready.
type Watch struct {
	due causal.Clock // the origins that have moved since they were last told
}

// Tell returns a frame for the peer's Hear, or nil. It is given the clock entries that a round has raised.
func (w *Watch) Tell(r *replica.Replica, raised []causal.Dot) []byte {
	if w.due == nil {
		w.due = causal.Clock{}
	}
	for _, d := range raised {
		w.due.Raise(d)
	}
	told := causal.Clock{}
	if own := r.Origin(); w.due[own] > 0 {
		told[own] = 1
		delete(w.due, own)
	}
	for o := range w.due { // from a place chosen by chance
		if len(told) == headsPerRound {
			break
		}
		told[o] = 1
		delete(w.due, o)
	}
	if len(told) == 0 {
		return nil
	}
	return appendHeads(nil, r.Heads().Of(told))
}

// Hear takes a frame from a peer's Watch. It returns an error if the peer holds another branch, and the link must then end.
func (g *Guard) Hear(peer causal.MemberID, frame []byte) error {
	reader := codec.NewReader(frame)
	heads := causal.ReadHeads(reader)
	if reader.Done() != nil || len(heads) > headsPerRound {
		return codec.ErrMalformed
	}
	for _, h := range heads {
		if g.Replica.Heads().Judge(h) == causal.Forked {
			return g.Found(Fork{h.Origin, peer})
		}
	}
	return nil
}
