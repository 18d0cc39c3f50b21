package delta

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// A part travels as two frames: its values, and the rest. From link 4 each of its columns is compressed, which halves
// a state delta of small patches, and it lists its conflicts. See journal/state-deltas-in-columns.md.

// compressedBytesMax bounds what a column may expand to. A larger one has a large value, which is compressed already.
const compressedBytesMax = 1 << 20

// A partCoder encodes or parses the parts of one connection. The zero value needs its link number.
type partCoder struct {
	link       int
	compressor *zstd.Encoder
	expander   *zstd.Decoder
	frames     partFrames
}

// appendColumn appends a column, compressed if that makes it smaller, after a byte that says which.
func (c *partCoder) appendColumn(b, column []byte) []byte {
	if c.compressor == nil { // the constructors fail only on invalid options
		c.compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressedBytesMax/4), zstd.WithLowerEncoderMem(true))
	}
	if start := len(b); len(column) <= compressedBytesMax {
		if b = c.compressor.EncodeAll(column, append(b, 1)); len(b)-start <= len(column) {
			return b
		}
		b = b[:start]
	}
	return append(append(b, 0), column...)
}

func (c *partCoder) parseColumn(b []byte) ([]byte, error) {
	if len(b) == 0 || b[0] > 1 {
		return nil, codec.ErrMalformed
	} else if b[0] == 0 {
		return b[1:], nil
	} else if c.expander == nil {
		c.expander, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(compressedBytesMax))
	}
	column, err := c.expander.DecodeAll(b[1:], nil)
	if err != nil {
		return nil, codec.ErrMalformed
	}
	return column, nil
}

// partFrames are the payloads of a part's two frames.
type partFrames struct{ values, rest []byte }

// encode returns frames that last until the next call.
func (c *partCoder) encode(p replica.Part) partFrames {
	f := &c.frames
	f.rest = codec.AppendBool(codec.AppendBytes(f.rest[:0], p.Through), p.Last)
	f.rest = codec.AppendUint(codec.AppendUint(f.rest, p.Read), p.Sent)
	if c.link == format.Previous {
		f.rest = codec.AppendBytes(codec.AppendBytes(f.rest, p.Deltas.Shapes), p.Deltas.Numbers)
		return partFrames{p.Deltas.Values, f.rest}
	}
	for _, column := range [][]byte{p.Deltas.Shapes, p.Deltas.Numbers} {
		f.values = c.appendColumn(f.values[:0], column)
		f.rest = codec.AppendBytes(f.rest, f.values)
	}
	f.values, f.rest = c.appendColumn(f.values[:0], p.Deltas.Values), appendKeys(f.rest, p.Conflicts)
	return *f
}

func (c *partCoder) parse(f partFrames) (p replica.Part, err error) {
	r := codec.NewReader(f.rest)
	p = replica.Part{Through: string(r.Bytes()), Last: r.Bool(), Read: int(uint32(r.Uint())), Sent: int(uint32(r.Uint()))}
	p.Deltas = causal.Columns{Shapes: r.Bytes(), Numbers: r.Bytes(), Values: f.values}
	if c.link == format.Previous {
		return p, r.Done()
	}
	if p.Conflicts = readKeys(r); !slices.IsSorted(p.Conflicts) {
		r.Fail()
	}
	for _, column := range []*[]byte{&p.Deltas.Shapes, &p.Deltas.Numbers, &p.Deltas.Values} {
		if *column, err = c.parseColumn(*column); err != nil {
			return p, err
		}
	}
	return p, r.Done()
}

// last reports whether the frames say that they are the last part. It checks nothing else.
func (f partFrames) last() bool {
	r := codec.NewReader(f.rest)
	r.Bytes()
	return r.Bool()
}

func (f partFrames) send(conn *transport.Conn) error {
	conn.Queue(wire.KindValues, f.values)
	conn.Queue(wire.KindPart, f.rest)
	return conn.Flush()
}

func receiveFrames(conn *transport.Conn) (f partFrames, err error) {
	if f.values, err = wire.Expect(conn, wire.KindValues, wire.FrameBytesMax); err == nil {
		f.rest, err = wire.Expect(conn, wire.KindPart, wire.RecordsBytesMax)
	}
	return f, err
}
