package dict

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/codec"
)

func bookOf(t rapid.TB, e *Encoder) Book {
	r := codec.NewReader(e.AppendBook(nil))
	book := ReadBook(r)
	if err := r.Done(); err != nil {
		t.Fatal(err)
	}
	return book
}

func roundTrip(t rapid.TB, e *Encoder, book Book, text []byte) {
	t.Helper()
	const before = "kept"
	encoded := e.Encode([]byte(before), slices.Clip(text))
	if got := book.Decode([]byte(before), encoded[len(before):]); string(got) != before+string(text) || string(encoded[:len(before)]) != before {
		t.Fatalf("%q came back as %q", text, got)
	}
}

func TestAnyBookGivesBackAnyText(t *testing.T) {
	// Few letters make phrases that start alike, and zeros look like a phrase's padding.
	letter := rapid.SampledFrom([]byte{0, 1, lengthMax, 0xff})
	rapid.Check(t, func(t *rapid.T) {
		var wanted []phrase
		parts := rapid.SliceOfN(rapid.SliceOfN(letter, 2, lengthMax), 1, 50).Draw(t, "phrases")
		for _, b := range parts {
			wanted = append(wanted, phraseOf(b))
		}
		e := newEncoder(wanted)
		book := bookOf(t, e)
		var text []byte
		for range rapid.IntRange(0, 100).Draw(t, "parts") {
			part := rapid.SampledFrom(parts).Draw(t, "part")
			text = append(text, part[:len(part)-rapid.IntRange(0, 2).Draw(t, "cut")]...)
			roundTrip(t, e, book, text)
		}
	})
}

// prose returns a maker of texts, in a language of 300 words that the seed decides.
func prose(seed uint64) func() []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	words := make([]string, 300)
	for i := range words {
		words[i] = fmt.Sprintf("%x ", random.Uint64()>>32)
	}
	return func() (text []byte) {
		for len(text) < 16<<10 {
			text = append(text, words[random.IntN(len(words))]...)
		}
		return text
	}
}

// study shows l texts for some rounds, and skips the waits between them.
func study(l *Learner, text func() []byte, rounds int) *Encoder {
	for end := l.rounds + rounds; l.rounds < end; l.toPass = 0 {
		l.Show(text())
	}
	return l.Best()
}

func TestALearnerFollowsTheDataAndOtherwiseKeepsItsBook(t *testing.T) {
	var l Learner
	for seed := range uint64(2) {
		text := prose(seed)
		e, unseen := study(&l, text, 2*earlyRounds), text()
		if size := len(e.Encode(nil, unseen)); size > len(unseen)/4 {
			t.Errorf("language %d: %d bytes took %d", seed, len(unseen), size)
		}
		roundTrip(t, e, bookOf(t, e), unseen)
		if seed == 0 && study(&l, text, 4) != e {
			t.Error("a book was replaced by one that is no better")
		}
	}
}

func TestNoiseFillsABookAndStillComesBack(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	noise := func() []byte {
		text := make([]byte, 16<<10)
		_, _ = source.Read(text)
		return text
	}
	e := study(new(Learner), noise, earlyRounds)
	if e.phrases[codes-1].length() == 0 {
		t.Error("the last code was not used")
	}
	roundTrip(t, e, bookOf(t, e), noise())
}

func TestEqualBooksAreOne(t *testing.T) {
	book := func(word string) Book { return bookOf(t, newEncoder([]phrase{phraseOf([]byte(word))})) }
	if first, again := book("axle"), book("axle"); first != again || first == book("bogie") {
		t.Error("books are not told apart by their phrases")
	}
}

func FuzzPhrases(f *testing.F) {
	f.Add([]byte("brake pad,pad,ke,\x00\x00\x00"), bytes.Repeat([]byte("brake pad\x00"), 20))
	f.Fuzz(func(t *testing.T, list, text []byte) {
		var wanted []phrase
		for word := range strings.SplitSeq(string(list), ",") {
			if len(word) > 1 {
				wanted = append(wanted, phraseOf([]byte(word)))
			}
		}
		e := newEncoder(wanted)
		roundTrip(t, e, bookOf(t, e), text)
		ReadBook(codec.NewReader(list)).Decode(nil, text) // neither may panic
	})
}

func BenchmarkPhrases(b *testing.B) {
	next := prose(1)
	e, text := study(new(Learner), next, earlyRounds), next()
	book, encoded := bookOf(b, e), e.Encode(nil, text)
	b.Run("encode", func(b *testing.B) {
		for b.SetBytes(int64(len(text))); b.Loop(); {
			encoded = e.Encode(encoded[:0], text)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.SetBytes(int64(len(text))); b.Loop(); {
			text = book.Decode(text[:0], encoded)
		}
	})
}
