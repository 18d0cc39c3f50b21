package fileref

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"

	"depotledger.example/depot/internal/codec"
)

// A Tree has the state of the file's SHA-256 at the end of each piece but the last. A piece is right if it takes the
// hash from the state before it to the state after it, or to the Ref's sum. So one pass over a file gives both its
// usual sum and a check for each piece, where hashing the pieces apart would take a second pass.
type Tree []byte

// crypto/sha256 saves a hash as a tag, its state, a block of unhashed bytes and the length so far.
// Package hash promises that later versions of Go can read that.
const (
	savedTag   = "sha\x03"
	stateBytes = sha256.Size
)

// TreeSize returns the bytes of the file's Tree.
func (r Ref) TreeSize() int { return max(r.Pieces()-1, 0) * stateBytes }

// HasTree reports whether a tree is the file's.
func (r Ref) HasTree(tree Tree) bool {
	return len(tree) == r.TreeSize() && (len(tree) == 0 || sha256.Sum256(tree) == r.Root)
}

// HasPiece reports whether some bytes are a piece of the file. The tree must have passed HasTree.
func (r Ref) HasPiece(tree Tree, piece int, data []byte) bool {
	if piece < 0 || piece >= r.Pieces() || len(data) != r.PieceSize(piece) {
		return false
	}
	h := sha256.New()
	if piece > 0 {
		saved := append(append([]byte(savedTag), tree.after(piece-1)...), make([]byte, sha256.BlockSize)...)
		saved = binary.BigEndian.AppendUint64(saved, uint64(piece)*PieceBytes)
		if h.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved) != nil {
			return false
		}
	}
	if h.Write(data); piece == r.Pieces()-1 {
		return [sha256.Size]byte(h.Sum(nil)) == r.SHA256
	}
	return string(stateOf(h)) == string(tree.after(piece))
}

func (t Tree) after(piece int) []byte { return t[piece*stateBytes:][:stateBytes] }

func save(h hash.Hash) []byte {
	saved, _ := h.(encoding.BinaryMarshaler).MarshalBinary() // SHA-256 never fails to
	return saved
}

func stateOf(h hash.Hash) []byte { return save(h)[len(savedTag):][:stateBytes] }

// A Hasher is given a file's bytes in order, and makes its Ref and its Tree.
type Hasher struct {
	hash hash.Hash
	size int64
	tree Tree
}

// NewHasher returns one that has had no bytes.
func NewHasher() *Hasher { return &Hasher{hash: sha256.New()} }

// Write never fails.
func (h *Hasher) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		inPiece := int(h.size % PieceBytes)
		if inPiece == 0 && h.size > 0 {
			h.tree = append(h.tree, stateOf(h.hash)...)
		}
		n := min(len(rest), PieceBytes-inPiece)
		h.hash.Write(rest[:n])
		h.size, rest = h.size+int64(n), rest[n:]
	}
	return len(p), nil
}

// Size returns how many bytes it has had.
func (h *Hasher) Size() int64 { return h.size }

// Sum describes the bytes so far. The Ref has neither an ID nor a type.
func (h *Hasher) Sum() (Ref, Tree) {
	r := Ref{Size: h.size, SHA256: [sha256.Size]byte(h.hash.Sum(nil))}
	if len(h.tree) > 0 {
		r.Root = sha256.Sum256(h.tree)
	}
	return r, append(Tree{}, h.tree...)
}

// Append encodes h, so that an upload can go on after a restart without reading its bytes again.
func (h *Hasher) Append(b []byte) []byte {
	return append(codec.AppendBytes(codec.AppendUint(b, h.size), save(h.hash)), h.tree...)
}

// ParseHasher reads what Append wrote.
func ParseHasher(data []byte) (*Hasher, error) {
	h, in := NewHasher(), codec.NewReader(data)
	size, saved := in.Uint(), in.Bytes()
	h.size, h.tree = int64(size), append(Tree{}, in.Rest()...)
	if in.Failed() || size > BytesMax || len(h.tree) != (Ref{Size: h.size}).TreeSize() ||
		h.hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved) != nil {
		return nil, codec.ErrMalformed
	}
	return h, nil
}
