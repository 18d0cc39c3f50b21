package mesh

import (
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/phrase"
)

// A frame of a few edits is too short for zstd to learn much from, and it would learn the
// same in each. So a member learns a book of phrases from what it sends, and gives
// that to each peer once. See journal/link-compression.md.
const (
	// kindBook is a frame that Receive keeps to itself.
	kindBook = 0xff
	// packedPhrases comes before codes in the last book. No zstd frame starts with it.
	packedPhrases = 'p'
	// A longer frame has a large value, which gains more from its own repeats.
	phrasedBytesMax = 256 << 10
	// After each trialBytes, which would pay for sending a book, a frame is packed
	// both ways. Phrases are then used if they take under phrasedPercent of the bytes.
	trialBytes, phrasedPercent = 1 << 20, 115
	// Only a connection that carries trialBytes in busyTime repays the time and memory that learning takes.
	busyTime = 5 * time.Second
)

// phrasing is the sender's choice of how to pack records.
type phrasing struct {
	book       *phrase.Encoder // the one that the peer has
	sinceTrial int             // bytes
	triedAt    time.Time
	busy       bool
	ratioMax   float64 // of phrased bytes to plain ones, or zero if phrases lost the last trial
}

// QueueRecords is Queue for a payload that is mostly keys and values.
func (c *Conn) QueueRecords(kind byte, payload []byte) {
	p := &c.phrasing
	// Phrases stand in only for zstd. In a hurry, S2 is cheaper still for a short
	// frame; otherwise a long one is part of a backlog, which zstd makes a little smaller.
	if short := len(payload) <= hurriedBytesMax; short == c.Hurried || len(payload) > phrasedBytesMax {
		c.Queue(kind, payload)
		return
	}
	if p.busy {
		c.packer.learner.Show(payload)
	}
	if p.sinceTrial += len(payload); p.sinceTrial >= trialBytes {
		c.try(payload)
	}
	if p.ratioMax > 0 {
		c.packed = p.book.Encode(append(c.packed[:0], packedPhrases), payload)
		if float64(len(c.packed)) <= p.ratioMax*float64(len(payload)) {
			c.queuePacked(kind, payload)
			return
		}
	}
	c.Queue(kind, payload)
}

// try decides whether to use phrases until the next trial, and sends a better book if one is due.
func (c *Conn) try(payload []byte) {
	p, book := &c.phrasing, c.packer.learner.Best()
	p.busy, p.triedAt = time.Since(p.triedAt) < busyTime, time.Now()
	if p.sinceTrial, p.ratioMax = 0, 0; book == nil {
		return
	}
	c.pack(payload)
	allowed := len(c.packed) * phrasedPercent / 100
	if c.packed = book.Encode(c.packed[:0], payload); len(c.packed) >= min(allowed, len(payload)) {
		return
	}
	// Frames differ, and one that is a little worse than this is not worth packing twice.
	p.ratioMax = float64(len(c.packed)) / float64(len(payload)) * 5 / 4
	if book != p.book {
		p.book = book
		c.Queue(kindBook, book.AppendBook(nil))
	}
}

func (c *Conn) hearBook(payload []byte) error {
	r := codec.NewReader(payload)
	c.heardBook = phrase.ReadBook(r)
	return r.Done()
}

// unphrase returns the payload, which must be of the given length.
func (c *Conn) unphrase(codes []byte, length int) ([]byte, error) {
	const slack = 32 // lets the book copy whole phrases
	if c.heardBook == (phrase.Book{}) || max(len(codes), length) > phrasedBytesMax {
		return nil, codec.ErrMalformed
	}
	payload := c.heardBook.Decode(make([]byte, 0, length+slack), codes)
	if len(payload) != length {
		return nil, codec.ErrMalformed
	}
	return payload, nil
}
