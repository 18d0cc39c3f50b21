package link3

import (
	"depotledger.example/depot/internal/frame"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/storage/wal"
)

// lentBytesMin is the least of a batch whose values are not copied, since every link sends it at once.
const lentBytesMin = 128 << 10

// An Encoder makes the frames of the live lane. The zero value is ready.
type Encoder struct{ frame.Encoder }

// Append is as in stream.Encoder.
func (e *Encoder) Append(to []byte, entry *wal.Entry) []byte {
	if len(entry.Batch) >= lentBytesMin {
		return e.Lend(to, entry.Batch)
	}
	return e.Encoder.Append(to, entry.Batch)
}

// A Decoder reads the frames of either lane. The zero value is ready.
type Decoder struct{ frame.Decoder }

// Batches returns a frame's batches, which have no packed form.
func (d *Decoder) Batches(payload []byte) ([]packed.Batch, error) {
	plain, err := d.Decoder.Batches(payload)
	return packed.Wrap(plain), err
}
