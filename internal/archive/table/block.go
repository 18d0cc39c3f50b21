package table

import (
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

const (
	// A block ends at either of these. It is what a read of one key must unpack from each table.
	blockRowsMax, blockBytesMax = 256, 64 << 10
	// columnBytesMax is above a block that ends in the largest edit, or the largest fold.
	columnBytesMax = 128 << 20
	// nearRows is how far back a row looks for an edit that it awaits, which then takes a byte to name.
	nearRows = 62
)

// A block is its number of rows, and then these columns, each compressed by itself.
const (
	keyColumn     = iota // 0 for the key before, or 1 more than what it shares with that, and the rest
	timeColumn           // milliseconds since the row before, or since the table's earliest for a key's first
	originColumn         // the origin's number in two bytes, or else 0 and the whole origin
	counterColumn        // from that origin's first in the table
	rareColumn           // the finer part of the time, how far the stamp is from that, the index, and the fold
	authorColumn
	awaitsColumn // their number; then for each its effect, how many rows back it is or else 0, and any cut
	farColumn    // the dots of those that are not near, and any stamps
	extrasColumn
	lengthColumn
	valueColumn
	arrivalColumn // the lag, with a low bit which says that another pass follows
	columns
)

// A blockWriter gathers the rows of one block.
type blockWriter struct {
	earliest Time
	firsts   []causal.Dot
	numbers  map[causal.Origin]int // from 1

	columns [columns][]byte
	first   Position
	key     string
	millis  int64
	pass    uint64
	rows    int
	near    []causal.Dropped // the block's rows of the present key
}

func newBlockWriter(runs Runs) *blockWriter {
	w := &blockWriter{firsts: runs.firsts(), numbers: map[causal.Origin]int{}}
	w.earliest, _ = runs.Span()
	for i, d := range w.firsts[:min(len(w.firsts), 1<<16-1)] {
		w.numbers[d.Origin] = i + 1
	}
	return w
}

// startMillis returns what the time of a key's first row is counted from.
func startMillis(earliest Time) int64 { return (earliest % Never).Millis() }

func (w *blockWriter) add(r *Row) {
	c := &w.columns
	if w.rows == 0 {
		w.first, w.key, w.pass = r.Position, "", 0
	}
	if w.rows++; r.Key == w.key {
		c[keyColumn] = append(c[keyColumn], 0)
	} else {
		shared := 0
		for shared < min(len(w.key), len(r.Key)) && w.key[shared] == r.Key[shared] {
			shared++
		}
		c[keyColumn] = codec.AppendBytes(codec.AppendUint(c[keyColumn], shared+1), r.Key[shared:])
		w.key, w.millis, w.near = r.Key, startMillis(w.earliest), w.near[:0]
	}
	millis := r.Time.Millis()
	c[timeColumn], w.millis = codec.AppendUint(c[timeColumn], millis-w.millis), millis
	w.addDot(r.Dot, &c[originColumn], &c[counterColumn])
	c[rareColumn] = codec.AppendInt(codec.AppendUint(c[rareColumn], r.Time%ticksPerMilli), r.Stamp-millis)
	c[rareColumn] = codec.AppendBytes(codec.AppendUint(c[rareColumn], r.Index), r.Fold)
	c[authorColumn] = codec.AppendBytes(c[authorColumn], r.Author)
	c[awaitsColumn] = codec.AppendUint(c[awaitsColumn], len(r.Awaits))
	for _, a := range r.Awaits {
		w.addAwaited(a, r.Stamp)
	}
	c[extrasColumn] = codec.AppendBytes(c[extrasColumn], r.Extras)
	c[lengthColumn] = codec.AppendUint(c[lengthColumn], len(r.Value))
	c[valueColumn] = append(c[valueColumn], r.Value...)
	if r.Arrival.Pass == w.pass {
		c[arrivalColumn] = append(c[arrivalColumn], r.Arrival.lagBits<<1)
	} else {
		w.pass = r.Arrival.Pass
		c[arrivalColumn] = codec.AppendFixed(append(c[arrivalColumn], r.Arrival.lagBits<<1|1), w.pass)
	}
	w.near = append(w.near, causal.Dropped{Dot: r.Dot, Stamp: r.Stamp})
}

func (w *blockWriter) addDot(d causal.Dot, origins, counters *[]byte) {
	number := w.numbers[d.Origin]
	if number > 0 && d.Counter >= w.firsts[number-1].Counter {
		*origins = binary.BigEndian.AppendUint16(*origins, uint16(number))
		*counters = codec.AppendUint(*counters, d.Counter-w.firsts[number-1].Counter)
	} else {
		*origins = codec.AppendFixed(append(*origins, 0, 0), uint64(d.Origin))
		*counters = codec.AppendUint(*counters, d.Counter)
	}
}

func (w *blockWriter) addAwaited(a causal.Awaited, stamp int64) {
	c, back := &w.columns, 0
	for i := 1; i <= min(len(w.near), nearRows) && back == 0; i++ {
		if row := w.near[len(w.near)-i]; row.Dot == a.Dot && (!a.Dropped() || row.Stamp == a.Stamp) {
			back = i
		}
	}
	c[awaitsColumn] = append(c[awaitsColumn], byte(back<<causal.EffectBits)|byte(a.Effect))
	if a.Effect == causal.Cuts {
		c[awaitsColumn] = codec.AppendBytes(c[awaitsColumn], a.Cut)
	}
	if back == 0 {
		if w.addDot(a.Dot, &c[farColumn], &c[farColumn]); a.Dropped() {
			c[farColumn] = codec.AppendInt(c[farColumn], stamp-a.Stamp)
		}
	}
}

func (w *blockWriter) full() bool {
	bytes := 0
	for _, column := range w.columns {
		bytes += len(column)
	}
	return w.rows >= blockRowsMax || bytes >= blockBytesMax
}

// take appends the block to b, and begins the next. A column's length has a low bit that says it is compressed.
func (w *blockWriter) take(b []byte, packer *zstd.Encoder, scratch *[]byte) []byte {
	b = codec.AppendUint(b, w.rows)
	for i, column := range w.columns {
		if *scratch = packer.EncodeAll(column, (*scratch)[:0]); len(*scratch) < len(column) {
			b = append(codec.AppendUint(b, len(*scratch)<<1|1), *scratch...)
		} else {
			b = append(codec.AppendUint(b, len(column)<<1), column...)
		}
		w.columns[i] = column[:0]
	}
	w.rows = 0
	return b
}

// A blockReader parses the columns of one block.
type blockReader struct {
	columns [columns]codec.Reader
	firsts  []causal.Dot
	texts   codec.Texts
	awaits  []causal.Awaited // the rows share it
}

// parseBlock returns rows that may alias data, and that nothing changes afterwards.
func parseBlock(data []byte, firsts []causal.Dot, earliest Time, unpacker *zstd.Decoder) ([]Row, error) {
	r, b := codec.NewReader(data), blockReader{firsts: firsts}
	n := r.Uint()
	for i := range b.columns {
		length := r.Uint()
		column, err := r.Take(length>>1), error(nil)
		if length&1 == 1 {
			if column, err = unpacker.DecodeAll(column, nil); err != nil {
				return nil, codec.ErrMalformed
			}
		}
		b.columns[i] = *codec.NewReader(column)
	}
	if r.Done() != nil || n == 0 || n > blockRowsMax {
		return nil, codec.ErrMalformed
	}
	rows, c := make([]Row, n), &b.columns
	b.awaits = make([]causal.Awaited, 0, len(c[awaitsColumn].Rest())/2)
	key, millis, keyFirst, pass := "", int64(0), 0, uint64(0)
	for i := range rows {
		if shared := c[keyColumn].Uint(); shared > uint64(len(key))+1 {
			return nil, codec.ErrMalformed
		} else if shared > 0 {
			key, millis, keyFirst = b.texts.Join(key[:shared-1], c[keyColumn].Bytes()), startMillis(earliest), i
		}
		millis += int64(c[timeColumn].Uint())
		row := &rows[i]
		row.Position = Position{key, Time(millis*ticksPerMilli) + Time(c[rareColumn].Uint()),
			b.dot(&c[originColumn], &c[counterColumn])}
		row.Stamp, row.Index, row.Fold = millis+c[rareColumn].Int(), c[rareColumn].Uint(), c[rareColumn].Bytes()
		row.Author, row.Awaits = c[authorColumn].Bytes(), b.awaited(rows[keyFirst:i], row.Stamp)
		row.Extras, row.Value = c[extrasColumn].Bytes(), c[valueColumn].Take(c[lengthColumn].Uint())
		lag := uint8(c[arrivalColumn].Narrow(1))
		if lag&1 == 1 {
			pass = c[arrivalColumn].Fixed()
		}
		row.Arrival = Arrival{pass, lag >> 1}
	}
	for i := range c {
		if err := c[i].Done(); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (b *blockReader) dot(origins, counters *codec.Reader) causal.Dot {
	number := origins.Narrow(2)
	if number == 0 {
		return causal.Dot{Origin: causal.Origin(origins.Fixed()), Counter: counters.Uint()}
	} else if number > uint64(len(b.firsts)) {
		origins.Fail()
		return causal.Dot{}
	}
	first := b.firsts[number-1]
	return causal.Dot{Origin: first.Origin, Counter: first.Counter + counters.Uint()}
}

func (b *blockReader) awaited(near []Row, stamp int64) []causal.Awaited {
	r, far, first := &b.columns[awaitsColumn], &b.columns[farColumn], len(b.awaits)
	for range r.Count(1) {
		code := int(r.Narrow(1))
		a, back := causal.Awaited{Effect: causal.Effect(code % (1 << causal.EffectBits))}, code>>causal.EffectBits
		if a.Effect == causal.Cuts {
			a.Cut = causal.Cut(b.texts.Of(r.Bytes()))
		}
		if back > len(near) {
			r.Fail()
		} else if back > 0 {
			if a.Dot = near[len(near)-back].Dot; a.Dropped() {
				a.Stamp = near[len(near)-back].Stamp
			}
		} else if a.Dot = b.dot(far, far); a.Dropped() {
			a.Stamp = stamp - far.Int()
		}
		b.awaits = append(b.awaits, a)
	}
	return b.awaits[first:len(b.awaits):len(b.awaits)]
}
