package parent

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

// Two lives of one edge may both go on with a stream. To show where they parted, the members keep the stream's trail: a short
// hash of each recent operation. The receipt has the latest few, and hands them on to a ring of reserved records.

const (
	// trailPrefix is followed by a stream and a place in its ring.
	trailPrefix = roster.EdgePrefix + "trail/"
	// trailStep weighs a longer receipt, which each operation rewrites, against more records.
	trailStep      = 16
	shortHashBytes = 4
)

// A trailPiece has the short hashes of some operations, of which the last is Made.
type trailPiece struct {
	Made  uint64 `json:"made"`
	Trail []byte `json:"trail"`
}

func trailsOf(edge string) string { return fmt.Sprintf("%s%06x", trailPrefix, wire.StreamTag(edge)) }

func trailKey(stream causal.Origin, number uint64) string {
	return fmt.Sprintf("%s%016x/%03x", trailPrefix, uint64(stream), (number-1)%wire.TrailLength/trailStep)
}

// extendTrail gives a stream's next receipt its trail, or returns the edit that takes that over.
func (p *Parent) extendTrail(last receipt, next *receipt) []causal.Edit {
	if next.Hash == 0 {
		return nil
	} else if last.Made+1 == next.Made {
		next.Trail = slices.Clip(last.Trail)
	}
	if next.Trail = binary.BigEndian.AppendUint32(next.Trail, uint32(next.Hash)); next.Made%trailStep != 0 {
		return nil
	}
	key, piece := trailKey(last.stream, next.Made), trailPiece{next.Made, next.Trail}
	next.Trail = nil
	old, _ := p.read(key) // damage there must not hold up the operation, and leaves only a sibling
	return []causal.Edit{replacing(key, old, piece)}
}

// expireTrails deletes an edge's old trails, if a push has just begun another.
func (p *Parent) expireTrails(ctx context.Context, from sender, push wire.Push) {
	if push.Hash(1) != 0 && push.First <= trailStep && trailStep < push.First+uint64(len(push.Ops)) {
		prefix := trailsOf(from.edge)
		_ = p.expire(ctx, from, prefix, prefix+"\xff", 2*wire.TrailLength/trailStep) // the next stream tries again
	}
}

// trail answers an edge's [wire.Known.Trail].
func (p *Parent) trail(edge string, span wire.Span) ([]uint32, error) {
	if span.Count > wire.TrailAtOnce || span.First == 0 || span.First > wire.CounterMax {
		return nil, refuse(BadRequest, "a trail begins at an operation, and has at most %d", wire.TrailAtOnce)
	}
	last, _, err := p.receipt(span.Stream)
	if err != nil || last.Edge != edge {
		return nil, err
	}
	pieces := []trailPiece{{last.Made, last.Trail}}
	for n := span.First; n < span.First+span.Count+trailStep; n += trailStep {
		record, err := p.read(trailKey(span.Stream, n))
		if err != nil {
			return nil, err
		}
		for _, v := range record.Siblings() {
			if piece := (trailPiece{}); json.Unmarshal(v.Value, &piece) == nil {
				pieces = append(pieces, piece)
			}
		}
	}
	hashes := make([]uint32, span.Count)
	for _, piece := range pieces {
		for n, end := piece.Made, len(piece.Trail); end >= shortHashBytes && n >= span.First; n, end = n-1, end-shortHashBytes {
			if n-span.First < span.Count {
				hashes[n-span.First] = binary.BigEndian.Uint32(piece.Trail[end-shortHashBytes:])
			}
		}
	}
	return hashes, nil
}
