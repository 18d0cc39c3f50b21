package signed

import (
	"bytes"
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
)

// From the hashes of two of its own writes, a client could work out what was written between them.
func TestAContextShowsNoHash(t *testing.T) {
	signer, version := New([]byte("secret")), causal.Head{Dot: causal.Dot{Origin: 1, Counter: 2}, Digest: 1<<50 | 12345}
	seen := causal.Context{Mark: version}
	text := string(signer.AppendContext(nil, "k", seen))
	raw, _ := encoding.DecodeString(text)
	if bytes.Contains(raw, version.Append(nil)) {
		t.Error("the hash is in it")
	}
	if again := string(signer.AppendContext(nil, "k", seen)); again != text {
		t.Error("a retry would get another text")
	}
	if opened, err := signer.OpenContext("k", text); err != nil || !reflect.DeepEqual(opened, seen) {
		t.Errorf("it opens as %v, with %v", opened, err)
	}
	if _, err := signer.OpenContext("other", text); err == nil {
		t.Error("it opens for another key")
	}
	for i := range 8 * len(raw) {
		flipped := bytes.Clone(raw)
		flipped[i/8] ^= 1 << (i % 8)
		if _, err := signer.OpenContext("k", encoding.EncodeToString(flipped)); err == nil {
			t.Errorf("it opens with bit %d flipped", i)
		}
	}
}
