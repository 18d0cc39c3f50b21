package ranges

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A member that cannot be called hears only from those that it has links with. To accept
// a loss every member must be asked, so requests for such a one are relayed by one of those.

var errNoRelay = errors.New("this member has no link to the one that is wanted")

func appendRelay(b []byte, to causal.MemberID, request []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(append(b, requestRelay), to), request)
}

// IsRelay reports whether a request is to be passed on to another member.
func IsRelay(request []byte) bool { return codec.NewReader(request).Uint() == requestRelay }

func serveRelay(ctx context.Context, peers Peers, relay *codec.Reader) (reply []byte, err error) {
	to, request := causal.MemberID(relay.Uint()), relay.Bytes()
	if relay.Done() != nil || IsRelay(request) {
		return nil, codec.ErrMalformed
	} else if !slices.Contains(peers.Linked(), to) {
		return nil, errNoRelay
	}
	return peers.AskRange(ctx, to, request)
}

// ask sends a peer a request, by its relay if it has been given one.
func (r *Repairer) ask(ctx context.Context, peer causal.MemberID, request []byte) (reply []byte, err error) {
	if relay, found := r.relays[peer]; found {
		return r.Peers.AskRange(ctx, relay, appendRelay(nil, peer, request))
	}
	return r.Peers.AskRange(ctx, peer, request)
}

// findRelays gives each peer that cannot be called a relay, and returns those that can now be asked, and those that cannot.
func (r *Repairer) findRelays(ctx context.Context, peers []causal.MemberID) (inReach, silent []causal.MemberID) {
	greeting := appendReach(nil, nil)
	callable, unwell, uncallable := r.poll(ctx, peers, greeting)
	inReach = slices.Concat(callable, unwell)
	for _, peer := range uncallable {
		if able, _, _ := r.poll(ctx, callable, appendRelay(nil, peer, greeting)); len(able) > 0 {
			r.relays[peer] = able[0]
			inReach = append(inReach, peer)
		} else {
			silent = append(silent, peer)
		}
	}
	return inReach, silent
}
