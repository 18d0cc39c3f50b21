package causal_test

import (
	"bytes"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// fuzzFormat checks that whatever parse accepts survives being encoded again.
func fuzzFormat[T interface{ Append([]byte) []byte }](f *testing.F, seed T, parse func([]byte) (T, error)) {
	encoded := seed.Append(nil)
	if again, err := parse(encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) {
		f.Fatalf("%v reads back as %v, %v", seed, again, err)
	}
	for cut := range encoded {
		if _, err := parse(encoded[:cut]); err == nil {
			f.Fatalf("the first %d of %d bytes were accepted", cut, len(encoded))
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		v, err := parse(data)
		if err != nil {
			return
		}
		if again, err := parse(v.Append(nil)); err != nil || !bytes.Equal(again.Append(nil), v.Append(nil)) {
			t.Fatalf("%v reads back as %v, %v", v, again, err)
		}
	})
}

func FuzzClock(f *testing.F) {
	fuzzFormat(f, causal.Clock{1: 2, 3: 400}, func(data []byte) (causal.Clock, error) {
		r := codec.NewReader(data)
		c := causal.ReadClock(r)
		return c, r.Done()
	})
}
