package dict

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"pgregory.net/rapid"
)

func train(t rapid.TB, texts [][]byte) *Dictionary {
	d, err := Parse(Train(texts, func() {}))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func roundTrip(t rapid.TB, d *Dictionary, text []byte) (size int) {
	t.Helper()
	const before = "\xff\xff" // a carry must not reach it
	encoded, kept := bytes.CutPrefix(d.Encode([]byte(before), text), []byte(before))
	if got, err := d.Decode(encoded, len(text)); err != nil || !bytes.Equal(got, text) || !kept {
		t.Fatalf("%q came back as %q, %v", text, got, err)
	}
	return len(encoded)
}

func TestAnyDictionaryGivesBackAnyText(t *testing.T) {
	// Few letters make phrases that start alike, and zeros look like a phrase's padding.
	text := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, lengthMax, 0xff}), 0, 200)
	rapid.Check(t, func(t *rapid.T) {
		var sample [][]byte
		for _, text := range rapid.SliceOfN(text, 0, 10).Draw(t, "sample") {
			for range rapid.IntRange(1, 2*usesMin).Draw(t, "times") {
				sample = append(sample, text)
			}
		}
		d := train(t, sample)
		for _, text := range append(sample, text.Draw(t, "alike"), rapid.SliceOf(rapid.Byte()).Draw(t, "any")) {
			roundTrip(t, d, text)
		}
	})
}

// orders returns texts that each hold about 35 bits of choice.
func orders(seed uint64, n int) (texts [][]byte) {
	r, parts := rand.New(rand.NewPCG(seed, 0)), []string{"axle", "brake pad", "buffer", "coupler"}
	for range n {
		texts = append(texts, fmt.Appendf(nil, `{"wagon":%d,"part":%q,"depot":"d%03d","replaced":%t}`, r.IntN(5_000_000), parts[r.IntN(4)], r.IntN(600), r.IntN(2) == 0))
	}
	return texts
}

func TestATextTakesLittleMoreThanItsChoices(t *testing.T) {
	d, size := train(t, orders(1, 4000)), 0
	for _, text := range orders(2, 10_000) { // enough for carries over several bytes
		size += roundTrip(t, d, text)
	}
	if size > 7*10_000 {
		t.Errorf("a text takes %.1f bytes", float64(size)/10_000)
	}
}

// A dictionary is never deleted, so every later version must pass this too.
func TestAStoredDictionaryStillDecodesItsValues(t *testing.T) {
	data, _ := os.ReadFile("testdata/orders.dictionary")
	d, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	const text, encoded = `{"wagon":3141592,"part":"wheel","depot":"d017","replaced":true}`, "\xea\x8b\x75\xe8\x7f\x07\x61\x1b\x6e\x60\x38\xa3\x29\x02\x9e"
	if got, err := d.Decode([]byte(encoded), len(text)); string(got) != text {
		t.Errorf("it gives %q, %v", got, err)
	}
}

func FuzzDictionary(f *testing.F) {
	f.Add(Train(orders(1, 20), func() {}), []byte("text"), uint8(10))
	f.Fuzz(func(t *testing.T, data, text []byte, length uint8) {
		d, err := Parse(data)
		if err != nil {
			return
		}
		if got, err := d.Decode(text, int(length)); err == nil && len(got) != int(length) {
			t.Fatalf("%d bytes came for %d", len(got), length)
		}
		roundTrip(t, d, text)
		wantAsDecode(t, d, nil, Job{Encoded: text, Length: int(length)}, Job{Encoded: d.Encode(nil, text), Length: len(text)})
	})
}

func BenchmarkDictionary(b *testing.B) {
	d, texts := train(b, orders(1, 16_000)), orders(2, 1000)
	var encoded [][]byte
	for _, text := range texts {
		encoded = append(encoded, d.Encode(nil, text))
	}
	b.Run("encode", func(b *testing.B) {
		for i, buf := 0, []byte{}; b.Loop(); i = (i + 1) % len(texts) {
			buf = d.Encode(buf[:0], texts[i])
		}
	})
	b.Run("decode", func(b *testing.B) {
		for i := 0; b.Loop(); i = (i + 1) % len(texts) {
			_, _ = d.Decode(encoded[i], len(texts[i]))
		}
	})
}
