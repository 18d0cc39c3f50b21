package fileref

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEachPieceIsCheckedByItselfAndTheSumIsTheUsualOne(t *testing.T) {
	for _, size := range []int{0, 1, PieceBytes, PieceBytes + 1, 3 * PieceBytes} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		h := NewHasher()
		for part := range slices.Chunk(data, PieceBytes/2+size%7) { // as an upload does, from one call to the next
			h.Write(part)
			var err error
			if h, err = ParseHasher(h.Append(nil)); err != nil {
				t.Fatal(err)
			}
		}
		ref, tree := h.Sum()
		if ref.SHA256 != sha256.Sum256(data) || !ref.HasTree(tree) || ref.HasTree(append(tree, 0)) {
			t.Fatalf("%d bytes have the wrong sum or tree", size)
		}
		for i, piece := range slices.Collect(slices.Chunk(data, PieceBytes)) {
			if !ref.HasPiece(tree, i, piece) || ref.HasPiece(tree, i+1, piece) || ref.HasPiece(tree, i, piece[1:]) {
				t.Errorf("piece %d of %d bytes is misjudged", i, size)
			} else if piece[len(piece)-1]++; ref.HasPiece(tree, i, piece) {
				t.Errorf("damage to piece %d of %d bytes is not seen", i, size)
			}
		}
	}
}

// Records last for years. The root also shows that Go still saves a hash as it did.
func TestARecordIsEncodedAsItAlwaysWas(t *testing.T) {
	h := NewHasher()
	h.Write(make([]byte, PieceBytes+1))
	ref, _ := h.Sum()
	ref.ID, ref.Type = ID{15: 7}, "a/b"
	const want = "01" + "00000000000000000000000000000007" + "818040" +
		"2cb74edba754a81d121c9db6833704a8e7d417e5b13d1a19f4a52f007d644264" +
		"e966a16f715a9b45ecdc03d653369ec94ea97d1a402375d48d4fb6826e8cf5f8" + "612f62"
	if got := hex.EncodeToString(ref.Append(nil)); got != want {
		t.Errorf("it is %s", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Ref{Size: 7, Type: "image/jpeg"}.Append(nil))
	f.Add(Ref{Size: BytesMax, Type: "a/b; c=d"}.Append(nil))
	f.Fuzz(func(t *testing.T, value []byte) {
		ref, err := Parse(value)
		if err != nil {
			return
		} else if again, err := Parse(ref.Append(nil)); again != ref || ref.Size < 0 || ref.Size > BytesMax {
			t.Errorf("%+v is read back as %+v: %v", ref, again, err)
		}
	})
}

func FuzzCheckType(f *testing.F) {
	for _, seed := range []string{"", "image/jpeg", ` text/plain; charset="utf-8"`, "a/b\r\nSet-Cookie: c", "jpeg"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, given string) {
		stored, err := CheckType(given)
		if _, unread := Parse(Ref{Type: stored}.Append(nil)); err == nil && unread != nil {
			t.Errorf("%q would be stored, and could not be read", stored)
		}
	})
}

func FuzzParseHasher(f *testing.F) {
	h := NewHasher()
	f.Add(h.Append(nil))
	h.Write(make([]byte, PieceBytes+70))
	f.Add(h.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := ParseHasher(data); err == nil {
			h.Write(bytes.Repeat([]byte{1}, 100))
			if ref, tree := h.Sum(); !ref.HasTree(tree) {
				t.Errorf("%d bytes have a tree of %d", ref.Size, len(tree))
			}
		}
	})
}
