package archive

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

const (
	// logBytesMax bounds what one call takes from a log, and batchBytesMax is above the largest batch once it is
	// decoded.
	logBytesMax, batchBytesMax = 32 << 20, 128 << 20
	logWindowBytes             = 256 << 10
)

// heldDots returns the edits that the log has of the chosen members.
func (s *Service) heldDots(chosen func(causal.MemberID) bool) causal.DotSet {
	var ranges []causal.Range
	for origin, runs := range s.replica.Log().Held() {
		for i := 0; i < len(runs) && chosen(origin.Member()); i++ {
			ranges = append(ranges, causal.Range{Origin: origin, After: runs[i].After, Through: runs[i].Last})
		}
	}
	return causal.NewDotSet(ranges...)
}

// sendLog writes the first wanted batches that the log has, in its order, with the values of some prefixes decoded.
func (s *Service) sendLog(ctx context.Context, out io.Writer, req request) error {
	if err := s.replica.Enter(); err != nil {
		return err
	}
	defer s.replica.Leave()
	selection := s.replica.Log().Select(func(causal.Origin) uint64 { return 0 })
	held := folder.Common(req.Dots, s.heldDots(func(causal.MemberID) bool { return true }))
	for i, r := range held {
		if i == 0 || r.Origin != held[i-1].Origin {
			selection.Want(r.Origin, r.After, r.Through)
		}
	}
	packer, _ := zstd.NewWriter(out, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(logWindowBytes),
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithZeroFrames(true)) // the options are valid
	task := budget.Task{Budget: s.replica.Options().Budget, Priority: budget.Repair}
	var b causal.Batch
	var encoded, framed []byte
	for room, more := min(req.Bytes, logBytesMax), true; more && room > 0 && ctx.Err() == nil; task.Yield(ctx) {
		entries, again, _ := selection.Next(min(room, authorBytesMin)) // an origin that meets damage stops there
		more = again
		for i := range entries {
			if b.Reset(); b.View(entries[i].Batch, nil) != nil || decode(&b, req.Prefixes, s.replica.KV()) != nil {
				continue // it stays a gap
			}
			encoded = b.Append(encoded[:0])
			framed, room = codec.AppendBytes(framed[:0], encoded), room-len(encoded)
			if _, err := packer.Write(framed); err != nil {
				return err
			}
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return packer.Close()
}

// readBatches reads what sendLog wrote. Each must be wanted, and follow its origin's last.
func readBatches(answer io.Reader, wanted causal.DotSet) (batches []causal.Batch, _ error) {
	unpacker, err := zstd.NewReader(answer, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(4*logWindowBytes))
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	in, had := bufio.NewReader(io.LimitReader(unpacker, logBytesMax+2*batchBytesMax)), causal.Clock{}
	for {
		length, err := binary.ReadUvarint(in)
		if err == io.EOF {
			return batches, nil
		} else if err != nil {
			return nil, err
		} else if length > batchBytesMax {
			return nil, codec.ErrMalformed
		}
		encoded, b := make([]byte, length), causal.Batch{}
		if _, err := io.ReadFull(in, encoded); err != nil {
			return nil, err
		} else if b.View(encoded, nil) != nil || had.Covers(b.First) || !wanted.Has(b.First) || !wanted.Has(b.Last()) {
			return nil, codec.ErrMalformed
		}
		batches = append(batches, b)
		had.Raise(b.Last())
	}
}
