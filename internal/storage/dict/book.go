// Package dict compresses with a book of 4,096 phrases, which is learned from
// the data. Each phrase is written as its code, and two codes take three bytes.
//
// A general compressor learns the names and words of small records afresh in
// every block. A book has learned them once, and so is both quicker and denser.
// It does badly on data that repeats itself only nearby, and it enlarges noise,
// so a Chooser compares. The idea is FSST's (Boncz, Neumann and Leis, 2020),
// and journal/phrase-books.md has the figures.
package dict

import (
	"encoding/binary"
	"runtime"
	"slices"
	"unique"

	"depotledger.example/depot/internal/codec"
)

const (
	codeBits = 12
	codes    = 1 << codeBits
	// The first codes are the single bytes, so that anything can be written.
	singles = 256
	// A phrase and its length are moved in one instruction.
	phraseBytes = 16
	lengthMax   = phraseBytes - 1
	// A text of warmFromBytes needs much of the book. On a busy host little of that is still in
	// the cache, and fetching all its lines in order is quicker than missing them one by one.
	warmFromBytes, lineBytes = 4 << 10, 64
)

// A phrase is its bytes, then zeros, and last its length.
type phrase [phraseBytes]byte

// phraseOf keeps as much of b as fits.
func phraseOf(b []byte) (p phrase) {
	p[lengthMax] = byte(copy(p[:lengthMax], b))
	return p
}

func (p *phrase) length() int   { return int(p[lengthMax] % phraseBytes) }
func (p *phrase) bytes() []byte { return p[:p.length()] }

// A Book says what each code stands for. Equal books share their memory, and so
// their place in the processor's cache. The zero Book cannot decode.
type Book struct{ phrases unique.Handle[string] }

// ReadBook reads what Encoder.AppendBook wrote.
func ReadBook(r *codec.Reader) Book {
	phrases := make([]byte, 0, codes*phraseBytes)
	for range codes {
		b := r.Bytes()
		if len(b) > lengthMax {
			r.Fail()
		}
		p := phraseOf(b)
		phrases = append(phrases, p[:]...)
	}
	return Book{unique.Make(string(phrases))}
}

// Decode appends to b the text that the book's Encoder was given. Any bytes decode to something.
func (k Book) Decode(b, encoded []byte) []byte {
	phrases := k.phrases.Value()[:codes*phraseBytes]
	if len(encoded) >= warmFromBytes/3 {
		var sum byte
		for at := 0; at < len(phrases); at += lineBytes {
			sum += phrases[at]
		}
		runtime.KeepAlive(sum)
	}
	// put moves a whole phrase, and leaves what is too much to be overwritten.
	put := func(b []byte, code uint) []byte {
		p := phrases[code%codes*phraseBytes:][:phraseBytes]
		copy(b[len(b):len(b)+phraseBytes], p)
		return b[:len(b)+int(p[lengthMax])]
	}
	for ; len(encoded) >= 3; encoded = encoded[3:] {
		two := uint(binary.LittleEndian.Uint16(encoded)) | uint(encoded[2])<<16
		b = put(put(slices.Grow(b, 2*phraseBytes), two), two>>codeBits)
	}
	if len(encoded) == 2 {
		b = put(slices.Grow(b, phraseBytes), uint(binary.LittleEndian.Uint16(encoded)))
	}
	return b
}
