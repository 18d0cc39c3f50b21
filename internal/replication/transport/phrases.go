package transport

import (
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/dict"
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
	// After about each trialBytes, which would pay for sending a book, a frame is packed
	// both ways. Phrases are then used if they take under phrasedPercent of the bytes.
	trialBytes, phrasedPercent = 1 << 20, 115
	// Only a connection that carries trialBytes in busyTime repays the time and memory that learning takes.
	busyTime = 5 * time.Second
)

// phrasing is the sender's choice of how to pack records.
type phrasing struct {
	chooser *dict.Chooser
	given   *dict.Encoder // the book that the peer has
	codes   []byte

	busy      bool
	carried   int // bytes since countedAt
	countedAt time.Time
}

func newPhrasing(l *dict.Learner) phrasing {
	terms := dict.Terms{Percent: phrasedPercent, FirstBytes: trialBytes, TrialBytes: trialBytes}
	return phrasing{chooser: dict.NewChooser(l, terms), countedAt: time.Now()}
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
	if p.carried += len(payload); p.carried >= trialBytes {
		p.busy, p.carried, p.countedAt = time.Since(p.countedAt) < busyTime, 0, time.Now()
	}
	var packed []byte
	var phrased bool
	p.codes, phrased = p.chooser.Pack(append(p.codes[:0], packedPhrases), payload, func() int {
		packed = c.pack(payload)
		return len(packed)
	})
	if phrased {
		packed = p.codes
	}
	if book := p.chooser.Used(); phrased && book != p.given {
		p.given = book
		c.Queue(kindBook, book.AppendBook(nil))
	}
	c.queuePacked(kind, payload, packed)
}

func (c *Conn) hearBook(payload []byte) error {
	r := codec.NewReader(payload)
	c.heardBook = dict.ReadBook(r)
	return r.Done()
}

// unphrase returns the payload, which must be of the given length.
func (c *Conn) unphrase(codes []byte, length int) ([]byte, error) {
	const slack = 32 // lets the book copy whole phrases
	if c.heardBook == (dict.Book{}) || max(len(codes), length) > phrasedBytesMax {
		return nil, codec.ErrMalformed
	}
	payload := c.heardBook.Decode(make([]byte, 0, length+slack), codes)
	if len(payload) != length {
		return nil, codec.ErrMalformed
	}
	return payload, nil
}
